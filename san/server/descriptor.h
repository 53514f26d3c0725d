// An open file, closed with its owner.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "base/result.h"

namespace atsfs::san {

class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_;
};

inline std::unexpected<Error> system_failure(std::string_view what) {
  bool full = errno == ENOSPC || errno == EDQUOT || errno == EFBIG;
  return fail(full ? Code::no_space : Code::io, "{}: {}", what, std::strerror(errno));
}

}  // namespace atsfs::san
