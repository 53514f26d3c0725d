// Bytes on their way to or from a socket, always in one piece.
#pragma once

#include <cstring>
#include <span>

#include "base/buffers.h"

namespace atsfs::san {

class ByteQueue {
 public:
  std::span<const uint8_t> contents() const { return {buffer_.data() + begin_, size()}; }
  size_t size() const { return end_ - begin_; }

  void consume(size_t bytes) {
    begin_ += bytes;
    if (begin_ == end_) begin_ = end_ = 0;
  }

  // Room for at least `bytes`. Fill some of it, then commit() that much.
  std::span<uint8_t> space(size_t bytes) {
    if (buffer_.size() - end_ < bytes && begin_ > 0) {
      std::memmove(buffer_.data(), buffer_.data() + begin_, size());
      end_ -= std::exchange(begin_, 0);
    }
    if (buffer_.size() - end_ < bytes) buffer_.resize(2 * (end_ + bytes));
    return std::span(buffer_).subspan(end_);
  }
  void commit(size_t bytes) { end_ += bytes; }

  void append(std::span<const uint8_t> bytes) {
    if (bytes.empty()) return;
    std::memcpy(space(bytes.size()).data(), bytes.data(), bytes.size());
    commit(bytes.size());
  }

 private:
  Bytes buffer_;
  size_t begin_ = 0, end_ = 0;
};

}  // namespace atsfs::san
