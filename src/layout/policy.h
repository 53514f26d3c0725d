// What a directory lays down for all files beneath it: a quota, a weight, and caps (see caps.h).
// All are extended attributes that only root can set.
#pragma once

namespace atsfs {

inline constexpr const char* quota_xattr = "trusted.atsfs.quota";              // bytes, in decimal
inline constexpr const char* total_limit_xattr = "trusted.atsfs.total_limit";  // as caps are
inline constexpr const char* weight_xattr = "trusted.atsfs.weight";            // in decimal
inline constexpr unsigned max_weight = 1000;
// The root directory has this before any directory has a policy. Until then no host looks for one.
inline constexpr const char* policies_xattr = "trusted.atsfs.policies";
// And this before any file has a snapshot: see map/headroom.h.
inline constexpr const char* snapshots_xattr = "trusted.atsfs.has_had_snapshots";
// With a host's name after it, the root directory has this while that host is drained.
inline constexpr const char* drained_xattr = "trusted.drained.";

}  // namespace atsfs
