#pragma once

// The gRPC method names of etcd's v3 API.
namespace buftree::etcd {

constexpr char kRangeMethod[] = "/etcdserverpb.KV/Range";
constexpr char kPutMethod[] = "/etcdserverpb.KV/Put";
constexpr char kDeleteRangeMethod[] = "/etcdserverpb.KV/DeleteRange";
constexpr char kTransactionMethod[] = "/etcdserverpb.KV/Txn";
constexpr char kMemberListMethod[] = "/etcdserverpb.Cluster/MemberList";
constexpr char kMemberAddMethod[] = "/etcdserverpb.Cluster/MemberAdd";
constexpr char kMemberRemoveMethod[] = "/etcdserverpb.Cluster/MemberRemove";
constexpr char kMemberPromoteMethod[] = "/etcdserverpb.Cluster/MemberPromote";
constexpr char kMemberUpdateMethod[] = "/etcdserverpb.Cluster/MemberUpdate";
constexpr char kHashMethod[] = "/etcdserverpb.Maintenance/HashKV";
constexpr char kStatusMethod[] = "/etcdserverpb.Maintenance/Status";

}  // namespace buftree::etcd
