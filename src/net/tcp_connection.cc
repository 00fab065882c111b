#include "net/tcp_connection.h"

#include <algorithm>
#include <cstring>
#include <iterator>
#include <ranges>
#include <utility>
#include <vector>

namespace buftree {
namespace {

// Asio passes at most this many buffers to one system call.
constexpr size_t kMaxBuffersPerWrite = 64;

}  // namespace

auto TcpConnection::MakeCompletion(void (TcpConnection::*on_transferred)(size_t)) {
  return [self = shared_from_this(), on_transferred](const asio::error_code& error, size_t size) {
    if (self->is_closed_) return;
    if (error) {
      self->handlers_.on_error(Status::IOError(error.message()));
    } else {
      std::invoke(on_transferred, *self, size);
    }
  };
}

void TcpConnection::AttachStream(std::unique_ptr<ByteStream> stream) {
  stream_ = std::move(stream);
  ++counters_.connection_count;
  ReadAhead();
  WriteQueuedBuffers();
}

bool TcpConnection::Send(Frame frame) {
  const size_t size = CountEncodedBytes(frame);
  if (!budget_.TryReserveSend(size, queued_bytes_)) return false;
  queued_bytes_ += size;
  const bool was_idle = send_queue_.empty();
  std::ranges::move(EncodeFrame(std::move(frame)), std::back_inserter(send_queue_));
  if (was_idle && IsConnected()) WriteQueuedBuffers();
  return true;
}

void TcpConnection::Close() {
  is_closed_ = true;
  if (IsConnected()) {
    --counters_.connection_count;
    // The stream object stays, because a pending read refers to it.
    stream_->Close();
  }
  send_queue_.clear();
  budget_.ReleaseSend(std::exchange(queued_bytes_, 0));
  budget_.ReleaseReceive(std::exchange(reserved_receive_bytes_, 0));
}

void TcpConnection::AddElapsedTime(Duration elapsed) {
  time_since_send_ += elapsed;
  time_since_receive_ += elapsed;
}

void TcpConnection::WriteQueuedBuffers() {
  if (send_queue_.empty()) return;
  std::vector<asio::const_buffer> buffers;
  for (const Bytes& bytes : send_queue_ | std::views::take(kMaxBuffersPerWrite)) {
    buffers.emplace_back(bytes->data(), bytes->size());
  }
  buffers.front() += send_offset_;
  stream_->WriteSome(buffers, MakeCompletion(&TcpConnection::HandleWrite));
}

void TcpConnection::HandleWrite(size_t size) {
  counters_.sent_bytes += size;
  time_since_send_ = {};
  budget_.ReleaseSend(size);
  queued_bytes_ -= size;
  send_offset_ += size;
  while (!send_queue_.empty() && std::cmp_greater_equal(send_offset_, send_queue_[0]->size())) {
    send_offset_ -= send_queue_.front()->size();
    send_queue_.pop_front();
  }
  // The kernel forgets this whenever an acknowledgement has waited in vain. Bulk frames are
  // usually longer than one TCP segment, and are then acknowledged at once anyway.
  if (channel_ == Channel::kSmall && send_queue_.empty()) stream_->DelayAcknowledgement();
  WriteQueuedBuffers();
}

void TcpConnection::ReadAhead() {
  std::char_traits<char>::move(read_ahead_buffer_.data(), buffered_.data(), buffered_.size());
  stream_->ReadSome(asio::buffer(read_ahead_buffer_) + buffered_.size(),
                    MakeCompletion(&TcpConnection::HandleReadAhead));
}

void TcpConnection::HandleReadAhead(size_t size) {
  CountReceivedBytes(size);
  buffered_ = {read_ahead_buffer_.data(), buffered_.size() + size};
  while (buffered_.size() >= sizeof prefix_) {
    std::memcpy(&prefix_, buffered_.data(), sizeof prefix_);
    buffered_.remove_prefix(sizeof prefix_);
    if (const Status status = ValidateFramePrefix(prefix_, channel_); !status.ok()) {
      handlers_.on_error(status);
      return;
    }
    if (buffered_.size() < prefix_.body_size) {
      budget_.ReserveReceive(prefix_.body_size,
                             [self = shared_from_this()] { return self->BeginBody(); });
      return;
    }
    body_ = buffered_.substr(0, prefix_.body_size);
    buffered_.remove_prefix(prefix_.body_size);
    if (!DeliverFrame()) return;
  }
  ReadAhead();
}

bool TcpConnection::BeginBody() {
  if (is_closed_) return false;
  reserved_receive_bytes_ = prefix_.body_size;
  // Waiting for memory was not the peer's silence.
  time_since_receive_ = {};
  body_.resize_and_overwrite(prefix_.body_size, [](char*, size_t size) { return size; });
  body_offset_ = std::exchange(buffered_, {}).copy(body_.data(), body_.size());
  ReadBody();
  return true;
}

void TcpConnection::ReadBody() {
  stream_->ReadSome(asio::buffer(body_) + body_offset_, MakeCompletion(&TcpConnection::HandleBody));
}

void TcpConnection::HandleBody(size_t size) {
  CountReceivedBytes(size);
  body_offset_ += size;
  if (body_offset_ < body_.size()) {
    ReadBody();
    return;
  }
  budget_.ReleaseReceive(std::exchange(reserved_receive_bytes_, 0));
  if (DeliverFrame()) ReadAhead();
}

bool TcpConnection::DeliverFrame() {
  Result<Frame> frame = DecodeFrame(prefix_, MakeBytes(std::exchange(body_, {})));
  if (!frame.ok()) {
    handlers_.on_error(frame.status());
    return false;
  }
  handlers_.on_frame(std::move(*frame));
  return !is_closed_;
}

void TcpConnection::CountReceivedBytes(size_t size) {
  counters_.received_bytes += size;
  time_since_receive_ = {};
}

}  // namespace buftree
