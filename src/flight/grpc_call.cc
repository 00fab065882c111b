#include "flight/grpc_call.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/parse_number.h"

namespace buftree {
namespace {

// A message is preceded by a compression flag and its big-endian size.
constexpr size_t kPrefixBytes = 1 + sizeof(uint32_t);

constexpr Duration kTransferTimeout = std::chrono::seconds(60);
constexpr Duration kContendedTransferTimeout = std::chrono::seconds(2);
constexpr Duration kMaxBudgetDelay = std::chrono::milliseconds(500);

Status MakeCancellation() { return Status::Cancelled("the client has cancelled the call"); }

}  // namespace

std::optional<Duration> ParseGrpcTimeout(std::string_view text) {
  constexpr size_t kMaxDigitCount = 8;
  if (text.empty() || text.size() > kMaxDigitCount + 1) return std::nullopt;
  const std::optional<uint32_t> count = ParseNumber<uint32_t>(text.substr(0, text.size() - 1));
  if (!count) return std::nullopt;
  switch (text.back()) {
    case 'H':
      return std::chrono::hours(*count);
    case 'M':
      return std::chrono::minutes(*count);
    case 'S':
      return std::chrono::seconds(*count);
    case 'm':
      return std::chrono::milliseconds(*count);
    case 'u':
      return std::chrono::microseconds(*count);
    case 'n':
      return std::chrono::ceil<Duration>(std::chrono::nanoseconds(*count));
    default:
      return std::nullopt;
  }
}

GrpcCall::GrpcCall(Runtime& runtime, Headers headers, Http2Stream& stream)
    : runtime_(runtime),
      headers_(std::move(headers)),
      stream_(&stream),
      input_changed_(runtime),
      output_changed_(runtime) {}

std::function<bool()> GrpcCall::MakeClosedPredicate() const {
  return [is_closed = is_closed_] { return is_closed->load(); };
}

bool GrpcCall::HasInput() const {
  if (IsClosed() || is_input_ended_) return true;
  return message_ != nullptr ? missing_bytes_ == 0 : lookahead_.size() >= kPrefixBytes;
}

Task<bool> GrpcCall::WaitForInput(Duration timeout) {
  return input_changed_.WaitUntil([this] { return HasInput(); }, timeout);
}

uint32_t GrpcCall::ReadLengthPrefix() const {
  uint32_t big_endian = 0;
  std::memcpy(&big_endian, lookahead_.data() + 1, sizeof big_endian);
  return std::byteswap(big_endian);
}

Result<std::optional<size_t>> GrpcCall::GetMessageSize() const {
  if (IsClosed()) return MakeCancellation();
  if (lookahead_.empty()) return std::nullopt;
  if (lookahead_.size() < kPrefixBytes) return Status::Invalid("truncated gRPC message prefix");
  if (lookahead_.front() != 0) return Status::NotImplemented("gRPC compression is not supported");
  return ReadLengthPrefix();
}

Status GrpcCall::BeginMessage() {
  if (IsClosed()) return MakeCancellation();
  const size_t size = ReadLengthPrefix();
  ARROW_ASSIGN_OR_RAISE(message_, arrow::AllocateBuffer(size));
  const size_t copied_bytes =
      lookahead_.copy(message_->mutable_data_as<char>(), size, kPrefixBytes);
  lookahead_ = lookahead_.substr(kPrefixBytes + copied_bytes);
  missing_bytes_ = size - copied_bytes;
  if (!is_input_ended_) stream_->GrantWindow(kPrefixBytes + size);
  return Status::OK();
}

Result<Bytes> GrpcCall::TakeMessage() {
  if (IsClosed()) return MakeCancellation();
  if (missing_bytes_ > 0) return Status::Invalid("truncated gRPC message");
  return std::exchange(message_, nullptr);
}

void GrpcCall::DisableRetries() {
  if (!IsClosed()) stream_->StartResponse();
}

size_t GrpcCall::QueueMessage(std::vector<Bytes> parts) {
  if (IsClosed()) return 0;
  uint32_t size = 0;
  for (const Bytes& part : parts) size += part->size();
  const uint32_t big_endian = std::byteswap(size);
  output_.push_back(MakeBytes(
      std::string(1, '\0').append(reinterpret_cast<const char*>(&big_endian), sizeof big_endian)));
  for (Bytes& part : parts) {
    if (part->size() > 0) output_.push_back(std::move(part));
  }
  stream_->ResumeOutput();
  return size;
}

Task<Status> GrpcCall::WriteMessage(std::vector<Bytes> parts) {
  QueueMessage(std::move(parts));
  return FlushOutput({});
}

Task<Status> GrpcCall::FlushOutput(Budget::Reservation memory) {
  Status status = co_await WaitForOutput(memory);
  memory.Shrink(0);
  co_return status;
}

Task<Status> GrpcCall::WaitForOutput(const Budget::Reservation& memory) {
  const Time start_time = runtime_.GetTime();
  while (!co_await output_changed_.WaitUntil([this] { return output_.empty(); }, kPollInterval)) {
    // A status cannot follow part of a message.
    if (!CheckTransferTime(start_time, memory).ok()) Reset();
  }
  co_return IsClosed() ? MakeCancellation() : Status::OK();
}

Status GrpcCall::CheckTransferTime(Time start_time, const Budget::Reservation& memory) const {
  const Duration timeout =
      memory.HasDelayedOthers(kMaxBudgetDelay) ? kContendedTransferTimeout : kTransferTimeout;
  if (runtime_.GetTime() - start_time < timeout) return Status::OK();
  return MakeRefusal("a message was not transferred within ", timeout / std::chrono::seconds(1),
                     " s");
}

void GrpcCall::Finish(Status status) {
  final_status_ = std::move(status);
  lookahead_ = {};
  message_ = nullptr;
  missing_bytes_ = 0;
  if (!IsClosed()) stream_->ResumeOutput();
}

void GrpcCall::Reset(ResetReason reason) {
  if (IsClosed()) return;
  stream_->Reset(reason);
  DetachStream();
}

bool GrpcCall::AssignConnection(uint64_t owner, size_t max_connection_count) {
  return IsClosed() || stream_->AssignConnection(owner, max_connection_count);
}

void GrpcCall::AppendInput(std::string_view data) {
  if (final_status_ || IsClosed()) return;
  if (missing_bytes_ > 0) {
    char* output = message_->mutable_data_as<char>() + message_->size() - missing_bytes_;
    const size_t copied_bytes = data.copy(output, missing_bytes_);
    missing_bytes_ -= copied_bytes;
    data.remove_prefix(copied_bytes);
  }
  lookahead_ += data;
  if (HasInput()) input_changed_.NotifyAll();
}

void GrpcCall::EndInput() {
  is_input_ended_ = true;
  input_changed_.NotifyAll();
}

size_t GrpcCall::TakeOutput(std::span<uint8_t> buffer) {
  size_t size = 0;
  while (size < buffer.size() && !output_.empty()) {
    const std::string_view part = ViewBytes(output_.front());
    const size_t copied_bytes = part.copy(reinterpret_cast<char*>(buffer.data()) + size,
                                          buffer.size() - size, output_offset_);
    size += copied_bytes;
    output_offset_ += copied_bytes;
    if (output_offset_ == part.size()) {
      output_.pop_front();
      output_offset_ = 0;
    }
  }
  if (output_.empty()) output_changed_.NotifyAll();
  return size;
}

void GrpcCall::DetachStream() {
  stream_ = nullptr;
  *is_closed_ = true;
  output_.clear();
  input_changed_.NotifyAll();
  output_changed_.NotifyAll();
}

}  // namespace buftree
