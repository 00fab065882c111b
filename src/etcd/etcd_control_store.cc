#include "etcd/etcd_control_store.h"

#include <bit>
#include <cstring>
#include <format>
#include <random>

#include <google/protobuf/io/coded_stream.h>
#include <xxhash.h>

#include "base/check.h"
#include "etcd/etcd.pb.h"
#include "etcd/etcd_methods.h"
#include "etcd/hedged_client.h"
#include "etcd/logged_read.h"

namespace buftree {
namespace {

constexpr char kValueVersion = 1;
constexpr size_t kValueHeaderBytes = 1 + sizeof(uint64_t);
constexpr size_t kMaxEntryBytes = kMiB;
// Small enough not to delay the appends that are replicated behind a chunk.
constexpr size_t kChunkBytes = 128 * kKiB;
constexpr uint64_t kPageEntryCount = 256;
constexpr uint64_t kLargeEntryPageCount = kMaxGrpcResponseBytes / kMaxEntryBytes / 2;
// Bounds the repetitions that concurrent checkpoints can cause.
constexpr int kMaxCheckpointAttempts = 8;

struct Manifest {
  uint64_t index = 0;
  uint64_t id = 0;
  uint64_t chunk_count = 0;
};

struct StoredManifest {
  Manifest manifest;
  int64_t revision = 0;  // 0 if there is no checkpoint.
};

template <typename Fixed>
std::string EncodeFixed(const Fixed& value) {
  static_assert(std::endian::native == std::endian::little);
  static_assert(std::has_unique_object_representations_v<Fixed>);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::string EncodeValue(std::string_view payload) {
  std::string value = kValueVersion + EncodeFixed(XXH3_64bits(payload.data(), payload.size()));
  return value.append(payload);
}

Result<std::string_view> DecodeValue(const etcd::KeyValue& pair, size_t min_payload_bytes = 0) {
  const std::string_view value = pair.value();
  if (!value.empty() && value[0] != kValueVersion) {
    return MakeCorruption("etcd key ", pair.key(), " has format version ", int{value[0]},
                          ", expected ", int{kValueVersion});
  }
  if (value.size() < kValueHeaderBytes + min_payload_bytes ||
      value != EncodeValue(value.substr(kValueHeaderBytes))) {
    return MakeCorruption("etcd key ", pair.key(), " fails its checksum");
  }
  return value.substr(kValueHeaderBytes);
}

template <typename Fixed>
Result<Fixed> DecodeFixed(const etcd::KeyValue& pair) {
  ARROW_ASSIGN_OR_RAISE(const std::string_view payload, DecodeValue(pair, sizeof(Fixed)));
  Fixed value;
  std::memcpy(&value, payload.data(), sizeof(value));
  return value;
}

Result<LogHead> DecodeHead(const etcd::RangeResponse& response) {
  if (response.pairs().empty()) return LogHead{};
  return DecodeFixed<LogHead>(response.pairs(0));
}

Status CheckValues(const etcd::RangeResponse& range) {
  for (const etcd::KeyValue& pair : range.pairs()) ARROW_RETURN_NOT_OK(DecodeValue(pair));
  return Status::OK();
}

bool StartsWithKey(const etcd::RangeResponse& range, const std::string& key) {
  return !range.pairs().empty() && range.pairs(0).key() == key;
}

uint64_t GenerateId() {
  thread_local std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

etcd::KeyRange MakeRange(const std::string& key, const std::string& end_key = "") {
  etcd::KeyRange range;
  range.set_key(key);
  range.set_end_key(end_key);
  return range;
}

etcd::PutRequest MakePut(const std::string& key, std::string_view payload) {
  etcd::PutRequest request;
  request.set_key(key);
  request.set_value(EncodeValue(payload));
  return request;
}

etcd::Comparison CompareRevision(const std::string& key, int64_t revision) {
  etcd::Comparison comparison;
  comparison.set_key(key);
  comparison.set_target(etcd::Comparison::TARGET_MOD_REVISION);
  comparison.set_mod_revision(revision);
  return comparison;
}

etcd::Comparison ComparePayload(const std::string& key, std::string_view payload) {
  etcd::Comparison comparison;
  comparison.set_key(key);
  comparison.set_target(etcd::Comparison::TARGET_VALUE);
  comparison.set_value(EncodeValue(payload));
  return comparison;
}

// Every request is hedged, so each one is harmless when it is executed again at any later time.
class EtcdControlStore final : public ControlStore {
 public:
  explicit EtcdControlStore(const EtcdStoreOptions& options)
      : client_(options.endpoints, options.stop_token, options.credentials),
        prefix_(options.key_prefix),
        head_key_(prefix_ + "head"),
        manifest_key_(prefix_ + "checkpoint"),
        may_have_single_voter_(options.may_have_single_voter),
        asks_second_member_(options.asks_second_member),
        read_revision_(options.read_revision) {}

  Result<LogHead> ReadHead() override {
    if (!asks_second_member_) {
      ARROW_ASSIGN_OR_RAISE(const auto response, ReadRange(head_key_));
      return DecodeHead(response);
    }
    // Each read is linearizable, so the later of two heads is too.
    LogHead latest;
    int answer_count = 0;
    const auto record_head = [&](const etcd::TransactionResponse& response) -> Status {
      ARROW_ASSIGN_OR_RAISE(const auto range, etcd::GetLoggedReadResult(response));
      ARROW_ASSIGN_OR_RAISE(const LogHead head, DecodeHead(range));
      if (head.index >= latest.index) latest = head;
      return CountAnswer(answer_count);
    };
    ARROW_RETURN_NOT_OK(client_.CallUntilAccepted<etcd::TransactionResponse>(
        etcd::kTransactionMethod, etcd::MakeLoggedRead(head_key_), record_head));
    return latest;
  }

  Result<bool> CompareAndAppend(LogHead expected, uint64_t term,
                                const std::string& entry) override {
    BUFTREE_CHECK(entry.size() <= kMaxEntryBytes);
    const LogHead head{term, expected.index + 1};
    const std::string entry_key = GetEntryKey(head.index);
    const uint64_t append_id = GenerateId();

    etcd::TransactionRequest request;
    *request.add_comparisons() = expected == LogHead{}
                                     ? CompareRevision(head_key_, 0)
                                     : ComparePayload(head_key_, EncodeFixed(expected));
    *request.add_on_success()->mutable_put() = MakePut(head_key_, EncodeFixed(head));
    *request.add_on_success()->mutable_put() = MakePut(entry_key, EncodeFixed(append_id) + entry);
    *request.add_on_failure()->mutable_read() = MakeRange(entry_key);
    *request.add_on_failure()->mutable_read() = MakeRange(head_key_);

    bool is_appended = false;
    bool has_entry = false;
    int answer_count = 0;
    const auto record_outcome = [&](const etcd::TransactionResponse& response) -> Status {
      is_appended = response.succeeded();
      if (is_appended) return Status::OK();
      if (response.responses_size() != 2) return MakeCorruption("etcd omits a transaction's reads");
      // The comparison also fails after another copy of this request has succeeded.
      for (const etcd::KeyValue& pair : response.responses(0).read().pairs()) {
        ARROW_ASSIGN_OR_RAISE(const auto stored_id, DecodeFixed<uint64_t>(pair));
        has_entry = true;
        is_appended = stored_id == append_id;
      }
      if (is_appended) return Status::OK();
      ARROW_RETURN_NOT_OK(DecodeHead(response.responses(1).read()));
      return CountAnswer(answer_count);
    };
    const bool had_single_voter = may_have_single_voter_();
    ARROW_RETURN_NOT_OK(client_.CallUntilAccepted<etcd::TransactionResponse>(
        etcd::kTransactionMethod, request, record_outcome));
    if (is_appended && (had_single_voter || may_have_single_voter_())) {
      ARROW_RETURN_NOT_OK(ConfirmAppend(entry_key, append_id));
    }
    if (is_appended || has_entry) return is_appended;

    ARROW_ASSIGN_OR_RAISE(const StoredManifest stored, ReadManifest());
    if (stored.manifest.index < head.index) return false;
    return MakeUnknownOutcome("control log entry ", head.index, " was replaced by a checkpoint");
  }

  Result<std::vector<std::string>> ReadEntries(uint64_t first_index) override {
    const std::string first_key = GetEntryKey(first_index);
    auto response = ReadImmutableRange(first_key, GetEntryKey(first_index + kPageEntryCount));
    if (IsRefusal(response.status())) {
      response = ReadImmutableRange(first_key, GetEntryKey(first_index + kLargeEntryPageCount));
    }
    ARROW_RETURN_NOT_OK(response.status());
    std::vector<std::string> entries;
    for (const etcd::KeyValue& pair : response->pairs()) {
      if (pair.key() != GetEntryKey(first_index + entries.size())) break;
      ARROW_ASSIGN_OR_RAISE(const std::string_view payload, DecodeValue(pair, sizeof(uint64_t)));
      entries.emplace_back(payload.substr(sizeof(uint64_t)));
    }
    return entries;
  }

  Status WriteCheckpoint(const ControlCheckpoint& checkpoint) override {
    const std::string_view contents = checkpoint.contents;
    Manifest manifest{.index = checkpoint.index, .id = GenerateId()};
    for (size_t offset = 0; offset < contents.size(); offset += kChunkBytes) {
      const etcd::PutRequest request = MakePut(GetChunkKey(manifest, manifest.chunk_count++),
                                               contents.substr(offset, kChunkBytes));
      ARROW_RETURN_NOT_OK(client_.Call<etcd::Empty>(etcd::kPutMethod, request));
    }
    for (int attempt = 0; attempt < kMaxCheckpointAttempts; ++attempt) {
      ARROW_ASSIGN_OR_RAISE(const StoredManifest stored, ReadManifest());
      if (stored.revision != 0 && stored.manifest.index >= manifest.index) {
        return stored.manifest.id == manifest.id ? Status::OK() : DeleteChunks(manifest);
      }
      ARROW_ASSIGN_OR_RAISE(const auto response, PublishManifest(manifest, stored.revision));
      if (response.succeeded()) return Status::OK();
    }
    return Status::IOError("checkpoint ", checkpoint.index, " conflicts with concurrent ones");
  }

  Result<std::optional<ControlCheckpoint>> ReadCheckpoint() override {
    int64_t previous_revision = 0;
    for (int attempt = 0; attempt < kMaxCheckpointAttempts; ++attempt) {
      ARROW_ASSIGN_OR_RAISE(const StoredManifest stored, ReadManifest());
      if (stored.revision == 0) return std::nullopt;
      if (stored.revision == previous_revision) {
        return MakeCorruption("checkpoint ", stored.manifest.index, " lacks a chunk");
      }
      ARROW_ASSIGN_OR_RAISE(auto contents, ReadChunks(stored.manifest));
      if (contents) return ControlCheckpoint{stored.manifest.index, std::move(*contents)};
      previous_revision = stored.revision;
    }
    return Status::IOError("the checkpoint was replaced during each of ", kMaxCheckpointAttempts,
                           " reads");
  }

 private:
  std::string GetEntryKey(uint64_t index) const {
    return std::format("{}entry/{:016x}", prefix_, index);
  }

  std::string GetChunkKey(const Manifest& manifest, uint64_t chunk_number) const {
    return std::format("{}chunk/{:016x}/{:016x}/{:016x}", prefix_, manifest.index, manifest.id,
                       chunk_number);
  }

  etcd::KeyRange MakeRead(const std::string& key, const std::string& end_key = "") const {
    etcd::KeyRange range = MakeRange(key, end_key);
    range.set_revision(read_revision_);
    range.set_is_serializable(read_revision_ != 0);
    return range;
  }

  // Counts a valid answer that a diverged member could have given. Succeeds if it is the last
  // needed.
  Status CountAnswer(int& answer_count) const {
    if (++answer_count > 1 || !asks_second_member_) return Status::OK();
    return Status::IOError("only one etcd member gave a valid answer");
  }

  Result<etcd::RangeResponse> ReadRange(const std::string& key, const std::string& end_key = "") {
    if (read_revision_ != 0) return ReadUnloggedRange(key, end_key);
    int answer_count = 0;
    etcd::RangeResponse range;
    const auto record_range = [&](const etcd::TransactionResponse& response) -> Status {
      ARROW_ASSIGN_OR_RAISE(range, etcd::GetLoggedReadResult(response));
      ARROW_RETURN_NOT_OK(CheckValues(range));
      return StartsWithKey(range, key) ? Status::OK() : CountAnswer(answer_count);
    };
    ARROW_RETURN_NOT_OK(client_.CallUntilAccepted<etcd::TransactionResponse>(
        etcd::kTransactionMethod, etcd::MakeLoggedRead(key, end_key), record_range));
    return range;
  }

  // Costs no sync, but may be stale after an election.
  Result<etcd::RangeResponse> ReadUnloggedRange(const std::string& key,
                                                const std::string& end_key) {
    return client_.CallUntilAccepted<etcd::RangeResponse>(etcd::kRangeMethod,
                                                          MakeRead(key, end_key), CheckValues);
  }

  // Entries and chunks never change, so a stale answer is wrong only if it lacks `key`.
  Result<etcd::RangeResponse> ReadImmutableRange(const std::string& key,
                                                 const std::string& end_key = "") {
    ARROW_ASSIGN_OR_RAISE(etcd::RangeResponse range, ReadUnloggedRange(key, end_key));
    if (StartsWithKey(range, key)) return range;
    return ReadRange(key, end_key);
  }

  // A single voter may have restarted without the entry since it acknowledged it.
  Status ConfirmAppend(const std::string& entry_key, uint64_t append_id) {
    ARROW_ASSIGN_OR_RAISE(const auto range, ReadImmutableRange(entry_key));
    for (const etcd::KeyValue& pair : range.pairs()) {
      ARROW_ASSIGN_OR_RAISE(const auto stored_id, DecodeFixed<uint64_t>(pair));
      if (stored_id == append_id) return Status::OK();
    }
    return MakeUnknownOutcome("etcd acknowledged key ", entry_key, ", but no longer has it");
  }

  Result<StoredManifest> ReadManifest() {
    ARROW_ASSIGN_OR_RAISE(const auto response, ReadRange(manifest_key_));
    if (response.pairs().empty()) return StoredManifest{};
    ARROW_ASSIGN_OR_RAISE(const auto manifest, DecodeFixed<Manifest>(response.pairs(0)));
    return StoredManifest{manifest, response.pairs(0).mod_revision()};
  }

  // Also deletes the chunks of older checkpoints, finished or not.
  Result<etcd::TransactionResponse> PublishManifest(const Manifest& manifest,
                                                    int64_t expected_revision) {
    etcd::TransactionRequest request;
    *request.add_comparisons() = CompareRevision(manifest_key_, expected_revision);
    *request.add_on_success()->mutable_put() = MakePut(manifest_key_, EncodeFixed(manifest));
    *request.add_on_success()->mutable_erase() =
        MakeRange(GetEntryKey(0), GetEntryKey(manifest.index + 1));
    *request.add_on_success()->mutable_erase() =
        MakeRange(GetChunkKey({}, 0), GetChunkKey({.index = manifest.index}, 0));
    return client_.Call<etcd::TransactionResponse>(etcd::kTransactionMethod, request);
  }

  Status DeleteChunks(const Manifest& manifest) {
    const etcd::KeyRange range =
        MakeRange(GetChunkKey(manifest, 0), GetChunkKey(manifest, manifest.chunk_count));
    return client_.Call<etcd::Empty>(etcd::kDeleteRangeMethod, range).status();
  }

  // Returns nothing if a chunk is missing.
  Result<std::optional<std::string>> ReadChunks(const Manifest& manifest) {
    std::string contents;
    for (uint64_t number = 0; number < manifest.chunk_count; ++number) {
      ARROW_ASSIGN_OR_RAISE(const auto response, ReadImmutableRange(GetChunkKey(manifest, number)));
      if (response.pairs().empty()) return std::nullopt;
      ARROW_ASSIGN_OR_RAISE(const std::string_view chunk, DecodeValue(response.pairs(0)));
      contents.append(chunk);
    }
    return contents;
  }

  HedgedClient client_;
  const std::string prefix_;
  const std::string head_key_;
  const std::string manifest_key_;
  const std::function<bool()> may_have_single_voter_;
  const bool asks_second_member_;
  const int64_t read_revision_;
};

}  // namespace

std::unique_ptr<ControlStore> CreateEtcdControlStore(const EtcdStoreOptions& options) {
  return std::make_unique<EtcdControlStore>(options);
}

uint64_t ParseCheckpointClusterId(std::string_view key, std::string_view value) {
  if (!key.contains("chunk/") || !key.ends_with("/0000000000000000")) return 0;
  // A chunk may end within the message, so only its first fields are read.
  constexpr uint32_t kFormatVersionTag = 0x08;
  constexpr uint32_t kClusterRecordTag = 0x12;
  constexpr uint32_t kClusterIdTag = 0x09;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(value.data()),
                                               static_cast<int>(value.size()));
  uint64_t number = 0;
  const bool has_id = input.Skip(kValueHeaderBytes) && input.ReadTag() == kFormatVersionTag &&
                      input.ReadVarint64(&number) && input.ReadTag() == kClusterRecordTag &&
                      input.ReadVarint64(&number) && input.ReadTag() == kClusterIdTag &&
                      input.ReadLittleEndian64(&number);
  return has_id ? number : 0;
}

}  // namespace buftree
