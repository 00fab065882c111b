#include "etcd/cluster_identity.h"

#include "etcd/etcd.pb.h"
#include "etcd/etcd_methods.h"
#include "etcd/logged_read.h"
#include "etcd/supervisor.pb.h"

namespace buftree {
namespace {

constexpr char kIdentityKey[] = "/buftree-supervisor/identity";

etcd::PutRequest MakePut(ClusterIdentity identity) {
  supervisor::v2::ClusterIdentity message;
  message.set_id(identity.id);
  message.set_is_in_every_directory(identity.is_in_every_directory);
  etcd::PutRequest request;
  request.set_key(kIdentityKey);
  request.set_value(message.SerializeAsString());
  return request;
}

}  // namespace

Result<ClusterIdentity> ReadClusterIdentity(HedgedClient& etcd) {
  ARROW_ASSIGN_OR_RAISE(const auto transaction,
                        etcd.Call<etcd::TransactionResponse>(etcd::kTransactionMethod,
                                                             etcd::MakeLoggedRead(kIdentityKey)));
  ARROW_ASSIGN_OR_RAISE(const auto range, etcd::GetLoggedReadResult(transaction));
  supervisor::v2::ClusterIdentity message;
  if (!range.pairs().empty() && !message.ParseFromString(range.pairs(0).value())) {
    return MakeCorruption("etcd key ", kIdentityKey, " is malformed");
  }
  return ClusterIdentity{message.id(), message.is_in_every_directory()};
}

Result<ClusterIdentity> CreateClusterIdentity(HedgedClient& etcd, uint64_t id) {
  etcd::TransactionRequest request;
  etcd::Comparison& is_absent = *request.add_comparisons();
  is_absent.set_key(kIdentityKey);
  is_absent.set_target(etcd::Comparison::TARGET_MOD_REVISION);
  is_absent.set_mod_revision(0);
  *request.add_on_success()->mutable_put() = MakePut({.id = id});
  ARROW_RETURN_NOT_OK(etcd.Call<etcd::Empty>(etcd::kTransactionMethod, request));
  return ReadClusterIdentity(etcd);
}

Status UpdateClusterIdentity(HedgedClient& etcd, ClusterIdentity identity) {
  return etcd.Call<etcd::Empty>(etcd::kPutMethod, MakePut(identity)).status();
}

}  // namespace buftree
