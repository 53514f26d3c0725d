// The place that a busy guest reads over and over, and that nobody changes meanwhile.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

namespace atsfs {

class UnchangingPlace {
 public:
  static constexpr int changed_read = 3;  // the exit code

  // Ends the process unless these are the bytes of the first read. Any thread may call it.
  void compare(std::span<const uint8_t> bytes) {
    std::call_once(noted_, [&] { first_.assign(bytes.begin(), bytes.end()); });
    if (!std::ranges::equal(bytes, first_)) _exit(changed_read);
  }

 private:
  std::once_flag noted_;
  std::vector<uint8_t> first_;
};

}  // namespace atsfs
