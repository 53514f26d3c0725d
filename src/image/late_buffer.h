// The memory of a read, which is asked for only once the read has nothing but the array to wait
// for. It is private: until the read has succeeded it may hold another file's bytes.
#pragma once

#include "base/buffers.h"
#include "base/task.h"

namespace atsfs {

class LateBuffer {
 public:
  uint64_t size() const { return size_; }
  virtual Task<iovec> take() = 0;
  // The read must begin again, and may wait for a peer first.
  virtual void drop() = 0;

 protected:
  explicit LateBuffer(uint64_t size) : size_(size) {}
  ~LateBuffer() = default;

 private:
  const uint64_t size_;
};

}  // namespace atsfs
