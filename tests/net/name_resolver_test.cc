#include "net/name_resolver.h"

#include <atomic>
#include <chrono>
#include <future>
#include <memory>
#include <optional>

#include <gtest/gtest.h>

#include "io/asio_runtime.h"
#include "net/tcp_socket.h"
#include "net/tcp_transport.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

// Every name is that of the loopback address, but "silent" resolves only when the test allows it.
class NameResolverTest : public testing::Test {
 protected:
  using Outcome = std::shared_ptr<std::optional<Status>>;

  NameResolverTest() {
    asio::use_service<NameResolver>(runtime_->GetContext())
        .set_lookup_function([answer = answer_.get_future().share(),
                              count = silent_lookup_count_](const std::string& host) {
          if (host == "silent") {
            ++*count;
            answer.wait();
          }
          return NameResolver::Addresses{asio::ip::address_v4::loopback()};
        });
  }

  Outcome StartConnection(const std::string& host, Duration timeout) {
    const HostPort address{host, HostPort::Parse(server_->GetAddress())->port};
    const Outcome outcome = std::make_shared<std::optional<Status>>();
    ConnectSocket(runtime_->GetContext(), address.ToString(), {.role = Handshake::Role::kClient},
                  {.connect = timeout}, {}, [outcome](const Result<EstablishedSocket>& socket) {
                    *outcome = socket.status();
                  });
    return outcome;
  }

  Status WaitForOutcome(const Outcome& outcome) {
    while (!*outcome) runtime_->GetContext().run_one();
    return outcome->value();
  }

  // Its destruction ends the lookups that are left, after that of the event loop.
  std::promise<void> answer_;
  std::shared_ptr<std::atomic<int>> silent_lookup_count_ = std::make_shared<std::atomic<int>>();
  std::unique_ptr<AsioRuntime> runtime_ = std::make_unique<AsioRuntime>();
  std::unique_ptr<Transport> server_ = OpenTcpTransport(*runtime_, {}).ValueOrDie();
};

TEST_F(NameResolverTest, NameWithoutAnAnswerDelaysNoOtherAndNoShutdown) {
  const Outcome silent_outcome = StartConnection("silent", 1h);
  EXPECT_EQ(WaitForOutcome(StartConnection("other", 60s)), Status::OK());
  EXPECT_FALSE(silent_outcome->has_value());
}

TEST_F(NameResolverTest, RetriesTimeOutAndShareOneLookup) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(WaitForOutcome(StartConnection("silent", 10ms)).message(),
              "connection set-up timed out");
  }
  const Outcome outcome = StartConnection("silent", 60s);
  runtime_->GetContext().poll();
  answer_.set_value();
  EXPECT_EQ(WaitForOutcome(outcome), Status::OK());
  EXPECT_EQ(*silent_lookup_count_, 1);

  // A replaced machine may have another address.
  EXPECT_EQ(WaitForOutcome(StartConnection("silent", 60s)), Status::OK());
  EXPECT_EQ(*silent_lookup_count_, 2);
}

}  // namespace
}  // namespace buftree
