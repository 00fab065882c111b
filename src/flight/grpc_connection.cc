#include "flight/grpc_connection.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <format>
#include <string_view>
#include <utility>

#include <arrow/util/base64.h>
#include <nghttp2/nghttp2.h>

#include "base/check.h"
#include "base/error_reason.h"
#include "security/token_list.h"

namespace buftree {
namespace {

// Stream windows bound the memory, so the connection's window only has to cover the network.
constexpr int32_t kConnectionWindowBytes = 64 * kMiB;
constexpr uint32_t kMaxFrameBytes = 256 * kKiB;
// Each write wakes the client, so a few connections at a time use larger ones.
constexpr size_t kWriteBytes = 64 * kKiB;
constexpr size_t kLargeWriteBytes = 512 * kKiB;
constexpr size_t kMaxLargeWriteCount = 4;
constexpr size_t kMaxHeaderValueBytes = 256;
// Strangers must not use up the limit on connections.
constexpr Duration kAuthenticationTimeout = std::chrono::seconds(10);
// How long a client that reads nothing can delay the close after GOAWAY.
constexpr Duration kTerminationTimeout = std::chrono::milliseconds(500);
// Clients reject trailers above 8 KiB, which hold the message twice, once percent-encoded.
constexpr size_t kMaxStatusMessageBytes = 1800;

struct ErrorClass {
  std::string_view prefix;
  std::string_view grpc_status;
  // Whether Arrow's client has a FlightStatusDetail for `grpc_status`. Otherwise binary details
  // make it report an internal error.
  bool has_extra_info = true;
};

ErrorClass ClassifyError(const Status& status) {
  if (IsUnauthenticated(status)) return {"denied: ", "16"};          // UNAUTHENTICATED
  if (IsPermissionDenied(status)) return {"denied: ", "7"};          // PERMISSION_DENIED
  if (status.IsInvalid()) return {"invalid: ", "3", false};          // INVALID_ARGUMENT
  if (IsRefusal(status)) return {"refused: ", "14"};                 // UNAVAILABLE
  if (IsUnknownOutcome(status)) return {"unknown: ", "2"};           // UNKNOWN
  if (status.IsNotImplemented()) return {"invalid: ", "12", false};  // UNIMPLEMENTED
  return {"failed: ", "13"};                                         // INTERNAL
}

// Shortens `message` at a UTF-8 character boundary.
std::string TruncateMessage(std::string message) {
  size_t size = std::min(message.size(), kMaxStatusMessageBytes);
  while (size > 0 && (message[size] & 0xC0) == 0x80) --size;
  message.resize(size);
  return message;
}

std::string EncodePercent(std::string_view message) {
  std::string encoded;
  for (const unsigned char byte : message) {
    if (byte >= ' ' && byte <= '~' && byte != '%') {
      encoded += static_cast<char>(byte);
    } else {
      encoded += std::format("%{:02X}", byte);
    }
  }
  // An HTTP/2 field value must not end with a space.
  return encoded.erase(encoded.find_last_not_of(' ') + 1);
}

// nghttp2 copies `name` and `value`, and does not modify them.
nghttp2_nv MakeHeader(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

using HeaderList = std::vector<std::pair<std::string_view, std::string>>;

std::vector<nghttp2_nv> ViewHeaders(const HeaderList& headers) {
  std::vector<nghttp2_nv> views;
  views.reserve(headers.size());
  for (const auto& [name, value] : headers) views.push_back(MakeHeader(name, value));
  return views;
}

HeaderList MakeResponseHeaders() {
  return {{":status", "200"}, {"content-type", "application/grpc"}};
}

// REQUIRES: `call` has a final status.
HeaderList MakeTrailers(const GrpcCall& call) {
  const Status& status = *call.GetFinalStatus();
  if (status.ok()) return {{"grpc-status", "0"}};
  const ErrorClass error = ClassifyError(status);
  const std::string message = TruncateMessage(std::string(error.prefix) + status.message());
  // Without the x-arrow trailers, Arrow's client puts its own text before the message.
  const arrow::StatusCode arrow_code =
      status.IsInvalid() || status.IsNotImplemented() ? status.code() : arrow::StatusCode::IOError;
  HeaderList trailers = {{"grpc-status", std::string(error.grpc_status)},
                         {"grpc-message", EncodePercent(message)},
                         {"x-arrow-status", std::to_string(static_cast<int>(arrow_code))},
                         {"x-arrow-status-message-bin", arrow::util::base64_encode(message)}};
  const std::string reason = arrow::util::base64_encode(FormatReason(GetReason(status)));
  if (reason.empty()) return trailers;
  trailers.emplace_back("x-arrow-status-detail-bin", reason);
  // grpc-go before 2023 reports INTERNAL unless this is a google.rpc.Status, and later ignores it.
  if (error.has_extra_info && !call.IsGrpcGo()) {
    trailers.emplace_back("grpc-status-details-bin", reason);
  }
  return trailers;
}

}  // namespace

// nghttp2's submit functions fail only for a stream that is gone, or when memory is exhausted.
class GrpcConnection::Stream final : public Http2Stream {
 public:
  Stream(GrpcConnection& connection, int32_t id)
      : connection_(connection),
        id_(id),
        call_(std::make_shared<GrpcCall>(connection.context_.runtime,
                                         std::exchange(connection.request_headers_, {}), *this)) {}
  ~Stream() { call_->DetachStream(); }

  const std::shared_ptr<GrpcCall>& GetCall() const { return call_; }

  void GrantWindow(size_t byte_count) override {
    nghttp2_submit_window_update(connection_.session_, NGHTTP2_FLAG_NONE, id_,
                                 static_cast<int32_t>(byte_count));
    connection_.ScheduleFlush();
  }

  void ResumeOutput() override {
    StartResponse();
    nghttp2_session_resume_data(connection_.session_, id_);
    connection_.ScheduleFlush();
  }

  // A client applies its `retryPolicy` only to an error that comes without headers before it.
  void StartResponse() override {
    if (std::exchange(has_response_, true)) return;
    HeaderList headers = MakeResponseHeaders();
    const std::optional<Status>& status = call_->GetFinalStatus();
    if (status) headers.append_range(MakeTrailers(*call_));
    const std::vector<nghttp2_nv> views = ViewHeaders(headers);
    const nghttp2_data_provider2 provider{.source = {}, .read_callback = ProvideData};
    nghttp2_submit_response2(connection_.session_, id_, views.data(), views.size(),
                             status ? nullptr : &provider);
    connection_.ScheduleFlush();
  }

  void Reset(ResetReason reason) override {
    nghttp2_submit_rst_stream(
        connection_.session_, NGHTTP2_FLAG_NONE, id_,
        reason == ResetReason::kDeadline ? NGHTTP2_CANCEL : NGHTTP2_ENHANCE_YOUR_CALM);
    connection_.ScheduleFlush();
  }

  bool AssignConnection(uint64_t owner, size_t max_connection_count) override {
    if (connection_.owner_) return true;
    size_t& connection_count = connection_.context_.connection_counts[owner];
    if (connection_count >= max_connection_count) return false;
    ++connection_count;
    connection_.owner_ = owner;
    return true;
  }

 private:
  static nghttp2_ssize ProvideData(nghttp2_session* session, int32_t stream_id, uint8_t* buffer,
                                   size_t capacity, uint32_t* flags, nghttp2_data_source*,
                                   void* user_data) {
    GrpcCall* call = static_cast<GrpcConnection*>(user_data)->FindCall(stream_id);
    if (call == nullptr || call->IsClosed()) return NGHTTP2_ERR_DEFERRED;
    const size_t size = call->TakeOutput({buffer, capacity});
    if (call->GetFinalStatus() && !call->HasQueuedOutput()) {
      *flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
      const HeaderList trailers = MakeTrailers(*call);
      const std::vector<nghttp2_nv> views = ViewHeaders(trailers);
      if (nghttp2_submit_trailer(session, stream_id, views.data(), views.size()) != 0) {
        return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
      }
    } else if (size == 0) {
      return NGHTTP2_ERR_DEFERRED;
    }
    return static_cast<nghttp2_ssize>(size);
  }

  GrpcConnection& connection_;
  const int32_t id_;
  const std::shared_ptr<GrpcCall> call_;
  bool has_response_ = false;
};

GrpcCall* GrpcConnection::FindCall(int32_t stream_id) const {
  const auto stream = streams_.find(stream_id);
  return stream == streams_.end() ? nullptr : stream->second->GetCall().get();
}

struct GrpcConnection::Callbacks {
  static GrpcConnection& GetConnection(void* user_data) {
    return *static_cast<GrpcConnection*>(user_data);
  }

  // The headers of a rejected block, or of trailers, must not carry over to the next call.
  static int BeginHeaders(nghttp2_session*, const nghttp2_frame*, void* user_data) {
    GetConnection(user_data).request_headers_ = {};
    return 0;
  }

  static int ReceiveHeader(nghttp2_session*, const nghttp2_frame*, const uint8_t* name,
                           size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                           void* user_data) {
    const std::string_view name_text(reinterpret_cast<const char*>(name), name_size);
    const std::string_view value_text(reinterpret_cast<const char*>(value),
                                      std::min(value_size, kMaxHeaderValueBytes));
    GrpcCall::Headers& headers = GetConnection(user_data).request_headers_;
    if (name_text == ":path") headers.method = value_text;
    if (name_text == "authorization") headers.authorization = value_text;
    if (name_text == "buftree-heartbeats") headers.requests_heartbeats = value_text == "1";
    if (name_text == "user-agent") headers.is_grpc_go = value_text.contains("grpc-go/");
    if (name_text == "grpc-previous-rpc-attempts") headers.is_retry = value_text != "0";
    if (name_text == "grpc-timeout") headers.timeout = ParseGrpcTimeout(value_text);
    return 0;
  }

  static void OpenStream(GrpcConnection& connection, int32_t stream_id) {
    const auto& stream = connection.streams_[stream_id] =
        std::make_unique<Stream>(connection, stream_id);
    connection.context_.start_call(stream->GetCall());
  }

  static int ReceiveFrame(nghttp2_session*, const nghttp2_frame* frame, void* user_data) {
    const nghttp2_frame_hd& header = frame->hd;
    if (header.type != NGHTTP2_HEADERS && header.type != NGHTTP2_DATA) return 0;
    if (header.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      OpenStream(GetConnection(user_data), header.stream_id);
    }
    GrpcCall* call = GetConnection(user_data).FindCall(header.stream_id);
    if (call != nullptr && (header.flags & NGHTTP2_FLAG_END_STREAM) != 0) call->EndInput();
    return 0;
  }

  static int ReceiveData(nghttp2_session* session, uint8_t, int32_t stream_id, const uint8_t* data,
                         size_t size, void* user_data) {
    if (GrpcCall* call = GetConnection(user_data).FindCall(stream_id)) {
      call->AppendInput({reinterpret_cast<const char*>(data), size});
    }
    return nghttp2_session_consume_connection(session, size);
  }

  // After the trailers, tells a client that is still writing to stop.
  static int FinishSendingFrame(nghttp2_session* session, const nghttp2_frame* frame, void*) {
    const nghttp2_frame_hd& header = frame->hd;
    if (header.type == NGHTTP2_HEADERS && (header.flags & NGHTTP2_FLAG_END_STREAM) != 0 &&
        nghttp2_session_get_stream_remote_close(session, header.stream_id) == 0) {
      nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, header.stream_id, NGHTTP2_NO_ERROR);
    }
    return 0;
  }

  static int CloseStream(nghttp2_session*, int32_t stream_id, uint32_t, void* user_data) {
    GetConnection(user_data).streams_.erase(stream_id);
    return 0;
  }

  static nghttp2_session* CreateSession(GrpcConnection& connection) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* options = nullptr;
    BUFTREE_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
    BUFTREE_CHECK(nghttp2_option_new(&options) == 0);
    nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, BeginHeaders);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, ReceiveHeader);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, ReceiveFrame);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, ReceiveData);
    nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, FinishSendingFrame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, CloseStream);
    nghttp2_option_set_no_auto_window_update(options, 1);
    // One refusal makes a client cancel all its pipelined batches, with their frames in flight.
    const uint64_t burst = 16 * uint64_t{connection.context_.max_stream_count};
    nghttp2_option_set_stream_reset_rate_limit(options, burst, burst);
    nghttp2_option_set_glitch_rate_limit(options, burst, burst);
    nghttp2_session* session = nullptr;
    BUFTREE_CHECK(nghttp2_session_server_new2(&session, callbacks, &connection, options) == 0);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

GrpcConnection::GrpcConnection(Context& context, std::unique_ptr<ByteStream> stream)
    : context_(context), stream_(std::move(stream)), session_(Callbacks::CreateSession(*this)) {}

GrpcConnection::~GrpcConnection() { nghttp2_session_del(session_); }

void GrpcConnection::Start() {
  stream_->Start([self = shared_from_this()](const Status& status) {
    status.ok() ? self->StartSession() : self->Close();
  });
  RemoveOwner();
}

void GrpcConnection::ReleaseQuota() {
  if (const auto owner = std::exchange(owner_, std::nullopt)) --context_.connection_counts[*owner];
}

void GrpcConnection::RemoveOwner() {
  ReleaseQuota();
  context_.runtime.Schedule(kAuthenticationTimeout, [connection = weak_from_this()] {
    if (const auto self = connection.lock(); self && !self->owner_) self->Terminate();
  });
}

void GrpcConnection::Terminate() {
  if (is_closed_ || !is_started_) return Close();
  // FlushOutput closes the connection once the frame is written.
  nghttp2_session_terminate_session(session_, NGHTTP2_NO_ERROR);
  ScheduleFlush();
  context_.runtime.Schedule(kTerminationTimeout, [connection = weak_from_this()] {
    if (const auto self = connection.lock()) self->Close();
  });
}

void GrpcConnection::StartSession() {
  is_started_ = true;
  const std::array<nghttp2_settings_entry, 3> settings = {
      {{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, GrpcCall::kWindowBytes},
       {NGHTTP2_SETTINGS_MAX_FRAME_SIZE, kMaxFrameBytes},
       {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, context_.max_stream_count}}};
  BUFTREE_CHECK(
      nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size()) == 0);
  BUFTREE_CHECK(nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0,
                                                      kConnectionWindowBytes) == 0);
  ScheduleFlush();
  ReadInput();
}

void GrpcConnection::Close() {
  if (std::exchange(is_closed_, true)) return;
  ReleaseQuota();
  stream_->Close();
  streams_.clear();
  CountBacklog();
  context_.remove_connection(shared_from_this());
}

void GrpcConnection::ReadInput() {
  stream_->ReadChunk(
      context_.read_buffer,
      [self = shared_from_this()](const asio::error_code& error, std::span<const uint8_t> chunk) {
        if (error || self->is_closed_ ||
            nghttp2_session_mem_recv2(self->session_, chunk.data(), chunk.size()) < 0) {
          return self->Close();
        }
        self->ScheduleFlush();
        self->ReadInput();
        self->CountBacklog();
        self->context_.limit_backlog();
      });
}

void GrpcConnection::CountBacklog() {
  context_.backlog_count -= backlog_count_;
  backlog_count_ =
      is_closed_ ? 0 : streams_.size() + nghttp2_session_get_outbound_queue_size(session_);
  context_.backlog_count += backlog_count_;
}

void GrpcConnection::ScheduleFlush() {
  if (std::exchange(is_flushing_, true)) return;
  context_.runtime.Post([self = shared_from_this()] { self->FlushOutput(); });
}

void GrpcConnection::FlushOutput() {
  if (is_closed_) return;
  const size_t write_bytes =
      context_.large_write_count < kMaxLargeWriteCount ? kLargeWriteBytes : kWriteBytes;
  while (output_.size() < write_bytes) {
    if (output_.size() >= kWriteBytes / 2) output_.reserve(write_bytes + (kWriteBytes / 2));
    const uint8_t* data = nullptr;
    const nghttp2_ssize size = nghttp2_session_mem_send2(session_, &data);
    if (size < 0) return Close();
    if (size == 0) break;
    output_.append(reinterpret_cast<const char*>(data), size);
  }
  CountBacklog();
  if (output_.empty()) {
    is_flushing_ = false;
    if (nghttp2_session_want_read(session_) == 0) Close();
    return;
  }
  const size_t large_count = output_.capacity() >= kLargeWriteBytes ? 1 : 0;
  context_.large_write_count += large_count;
  stream_->Write(asio::buffer(output_),
                 [self = shared_from_this(), large_count](const asio::error_code& error, size_t) {
                   self->context_.large_write_count -= large_count;
                   std::string().swap(self->output_);
                   error ? self->Close() : self->FlushOutput();
                 });
}

}  // namespace buftree
