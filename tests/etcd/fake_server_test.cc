// Answers that a real etcd gives only in states that a test cannot reach quickly.

#include <functional>
#include <string>
#include <thread>

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/grpcpp.h>
#include <gtest/gtest.h>

#include "etcd/etcd.pb.h"
#include "etcd/etcd_cluster.h"
#include "etcd/etcd_control_store.h"
#include "etcd/etcd_methods.h"
#include "etcd/hedged_client.h"
#include "etcd/membership.h"
#include "etcd/supervisor.grpc.pb.h"

namespace buftree {
namespace {

// Ends each call with the status that `handle_call` returns for its method, and with the serialized
// response that it sets.
class FakeServer {
 public:
  using CallHandler = std::function<grpc::Status(const std::string& method, std::string& response)>;

  explicit FakeServer(const CallHandler& handle_call, const std::string& address = "127.0.0.1:0") {
    grpc::ServerBuilder builder;
    builder.AddListeningPort(address, grpc::InsecureServerCredentials(), &port_);
    builder.RegisterAsyncGenericService(&service_);
    queue_ = builder.AddCompletionQueue();
    server_ = builder.BuildAndStart();
    thread_ = std::thread(&FakeServer::ServeCalls, this, handle_call);
  }

  ~FakeServer() {
    server_->Shutdown(gpr_inf_past(GPR_CLOCK_MONOTONIC));
    thread_.join();
    queue_->Shutdown();
    WaitForEvent();
  }

  std::string GetAddress() const { return "127.0.0.1:" + std::to_string(port_); }

 private:
  bool WaitForEvent() {
    void* tag = nullptr;
    bool is_ok = false;
    return queue_->Next(&tag, &is_ok) && is_ok;
  }

  void ServeCalls(const CallHandler& handle_call) {
    while (true) {
      grpc::GenericServerContext context;
      grpc::GenericServerAsyncReaderWriter stream(&context);
      service_.RequestCall(&context, &stream, queue_.get(), queue_.get(), this);
      if (!WaitForEvent()) return;
      std::string response;
      const grpc::Status status = handle_call(context.method(), response);
      const grpc::Slice bytes(response);
      stream.WriteAndFinish(grpc::ByteBuffer(&bytes, 1), {}, status, this);
      WaitForEvent();
    }
  }

  int port_ = 0;
  grpc::AsyncGenericService service_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<grpc::Server> server_;
  std::thread thread_;
};

TEST(FakeServerTest, PassesOverAMemberThatLags) {
  const FakeServer lagging([](const std::string&, std::string&) {
    return grpc::Status(grpc::RESOURCE_EXHAUSTED, "etcdserver: too many requests");
  });
  const FakeServer healthy([](const std::string&, std::string&) { return grpc::Status::OK; });
  HedgedClient client({lagging.GetAddress(), healthy.GetAddress()});
  const CallOptions options{.timeout = std::chrono::minutes(2)};
  EXPECT_EQ(client.Call<etcd::Empty>(etcd::kPutMethod, etcd::Empty(), options).status(),
            Status::OK());
}

// Returns a successful transaction whose read has found no key.
std::string MakeTransactionResponse() {
  etcd::TransactionResponse response;
  response.set_succeeded(true);
  response.add_responses()->mutable_read();
  return response.SerializeAsString();
}

Status AppendToSingleVoter(const grpc::Status& read_status) {
  const FakeServer server([&](const std::string& method, std::string& response) {
    if (method == etcd::kRangeMethod) return read_status;
    response = MakeTransactionResponse();
    return grpc::Status::OK;
  });
  const auto store = CreateEtcdControlStore(
      {.endpoints = {server.GetAddress()}, .may_have_single_voter = [] { return true; }});
  return store->CompareAndAppend({}, 1, "entry").status();
}

TEST(FakeServerTest, AppendToASingleVoterFailsWithoutItsRead) {
  EXPECT_FALSE(AppendToSingleVoter({grpc::RESOURCE_EXHAUSTED, "no read"}).ok());
}

TEST(FakeServerTest, AppendToASingleVoterFailsIfARestartHasLostIt) {
  EXPECT_FALSE(AppendToSingleVoter(grpc::Status::OK).ok());
}

TEST(FakeServerTest, PlainReadDoesNotProveThatAKeyIsAbsent) {
  const FakeServer server([](const std::string& method, std::string&) {
    return method == etcd::kRangeMethod ? grpc::Status::OK
                                        : grpc::Status(grpc::RESOURCE_EXHAUSTED, "no quorum");
  });
  const auto store = CreateEtcdControlStore({.endpoints = {server.GetAddress()}});
  EXPECT_FALSE(store->ReadHead().ok());
  EXPECT_FALSE(store->ReadEntries(1).ok());
  EXPECT_FALSE(store->ReadCheckpoint().ok());
}

TEST(FakeServerTest, LearnerWaitsUntilEveryVoterHasAppliedTheRemoval) {
  const EtcdCluster cluster;
  const MemberOptions options = cluster.GetOptions(2);
  etcd::MemberAddResponse members;
  for (const HostPort& address : options.coordinator_addresses) {
    members.add_members()->add_peer_urls(GetPeerUrl(address, /*uses_tls=*/false));
  }
  members.mutable_members(2)->set_is_learner(true);
  const auto handle_call = [&](const std::string& method, std::string& response) {
    if (method == etcd::kMemberAddMethod) response = members.SerializeAsString();
    return grpc::Status::OK;
  };
  std::atomic<bool> is_lagging = true;
  const FakeServer current(handle_call, cluster.GetEndpoints()[0]);
  const FakeServer lagging(
      [&](const std::string& method, std::string& response) {
        return is_lagging ? grpc::Status(grpc::UNAVAILABLE, "etcdserver: request timed out")
                          : handle_call(method, response);
      },
      cluster.GetEndpoints()[1]);
  RejoinClient client(options, {});
  EXPECT_FALSE(client.ReplaceWithLearner().ok());
  is_lagging = false;
  EXPECT_EQ(RetryUntilOk([&] { return client.ReplaceWithLearner(); }).size(), 3);
}

class SlowDiskSupervisor final : public supervisor::v2::Supervisor::Service {
  grpc::Status GetMemberState(grpc::ServerContext* /*context*/,
                              const supervisor::v2::GetMemberStateRequest* request,
                              supervisor::v2::GetMemberStateResponse* response) override {
    if (request->includes_position()) {
      std::this_thread::sleep_for(CallOptions().timeout + std::chrono::seconds(1));
      response->set_index(7);
    }
    return grpc::Status::OK;
  }
};

TEST(FakeServerTest, SupervisorThatReadsItsLogSlowlyIsAwaited) {
  SlowDiskSupervisor service;
  int port = 0;
  grpc::ServerBuilder builder;
  builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port);
  builder.RegisterService(&service);
  const auto server = builder.BuildAndStart();
  SupervisorClient client(
      {HostPort{"127.0.0.1", static_cast<uint16_t>(port - kSupervisorPortOffset)}});
  // A supervisor repeats this call until it succeeds.
  EXPECT_EQ(RetryUntilOk([&] { return client.CollectStates(); }).front().position.index, 7);
}

TEST(FakeServerTest, SupervisorWhoseEveryReadExceedsTheInitialTimeoutIsAwaited) {
  SlowDiskSupervisor service;
  int port = 0;
  grpc::ServerBuilder builder;
  builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port);
  builder.RegisterService(&service);
  const auto server = builder.BuildAndStart();
  SupervisorClient client(
      {HostPort{"127.0.0.1", static_cast<uint16_t>(port - kSupervisorPortOffset)}}, {}, {},
      /*initial_log_timeout=*/CallOptions().timeout);
  EXPECT_EQ(RetryUntilOk([&] { return client.CollectStates(); }).front().position.index, 7);
}

}  // namespace
}  // namespace buftree
