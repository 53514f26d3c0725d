// Who could write a file on this host with no lock, and so is kept out by none. `atsfs cp` asks the
// daemon by an extended attribute that is never stored, and that no right is needed to read.
#pragma once

#include "locks/holdings.h"

namespace atsfs {

inline constexpr const char* local_writers_xattr = "system.atsfs.writers";

// The attribute is this one byte.
enum class LocalWriters : char {
  nobody = 'n',
  newcomers = 'l',  // nobody yet, but under this host's writer lease a reader's lock stops none
  program = 'p',
  guest = 'g',
};

// While a lock of just this byte is held, nothing on this host can open the file for writing. So
// `atsfs cp` can look for writers and then replace it, and none comes in between.
inline constexpr ByteRange replacement_byte{uint64_t(1) << 62, uint64_t(1) << 62};

}  // namespace atsfs
