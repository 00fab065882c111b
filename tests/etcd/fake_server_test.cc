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

// Ends each call with the status that `get_status` returns for its method. Transactions succeed.
class FakeServer {
 public:
  using StatusFunction = std::function<grpc::Status(const std::string& method)>;

  explicit FakeServer(const StatusFunction& get_status) {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_);
    builder.RegisterAsyncGenericService(&service_);
    queue_ = builder.AddCompletionQueue();
    server_ = builder.BuildAndStart();
    thread_ = std::thread(&FakeServer::ServeCalls, this, get_status);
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

  void ServeCalls(const StatusFunction& get_status) {
    while (true) {
      grpc::GenericServerContext context;
      grpc::GenericServerAsyncReaderWriter stream(&context);
      service_.RequestCall(&context, &stream, queue_.get(), queue_.get(), this);
      if (!WaitForEvent()) return;
      etcd::TransactionResponse response;
      response.set_succeeded(context.method() == etcd::kTransactionMethod);
      const grpc::Slice bytes(response.SerializeAsString());
      stream.WriteAndFinish(grpc::ByteBuffer(&bytes, 1), {}, get_status(context.method()), this);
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
  const FakeServer lagging([](const std::string&) {
    return grpc::Status(grpc::RESOURCE_EXHAUSTED, "etcdserver: too many requests");
  });
  const FakeServer healthy([](const std::string&) { return grpc::Status::OK; });
  HedgedClient client({lagging.GetAddress(), healthy.GetAddress()});
  const CallOptions options{.timeout = std::chrono::minutes(2)};
  EXPECT_EQ(client.Call<etcd::Empty>(etcd::kPutMethod, etcd::Empty(), options).status(),
            Status::OK());
}

TEST(FakeServerTest, AppendToASingleVoterFailsWithoutItsRead) {
  const FakeServer server([](const std::string& method) {
    return method == etcd::kRangeMethod ? grpc::Status(grpc::RESOURCE_EXHAUSTED, "no read")
                                        : grpc::Status::OK;
  });
  const auto store =
      CreateEtcdControlStore({.endpoints = {server.GetAddress()}, .may_have_single_voter = true});
  EXPECT_FALSE(store->CompareAndAppend({}, 1, "entry").ok());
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

}  // namespace
}  // namespace buftree
