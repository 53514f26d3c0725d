// What `atsfs limit` has set for an image. It is kept in an extended attribute, which every version
// preserves, and whose name the kernel reserves for root.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace atsfs {

inline constexpr const char* caps_xattr = "trusted.atsfs.limit";

// Each is for a second, and 0 is no cap.
struct Caps {
  uint64_t requests = 0, bytes = 0;

  explicit operator bool() const { return requests != 0 || bytes != 0; }
  bool operator==(const Caps&) const = default;
};

std::string encode_caps(Caps caps);  // iops=500 bandwidth=1048576
// Root may have written anything there. A word that is not understood caps nothing.
Caps decode_caps(std::string_view text);
std::string describe_caps(Caps caps);  // 500 requests/s, 1 MiB/s

inline Caps with_inherited(Caps own, Caps inherited) {
  return {own.requests ? own.requests : inherited.requests,
          own.bytes ? own.bytes : inherited.bytes};
}

}  // namespace atsfs
