#include "layout/rights_date.h"

#include <algorithm>

namespace atsfs {

// Big-endian, with no leading zeros.
uint64_t rights_date(const XattrRecord& record) {
  const auto note = std::ranges::find(record.xattrs, "", &Xattr::name);
  uint64_t version = 0;
  if (note == record.xattrs.end()) return version;
  for (const char byte : note->value) version = version << 8 | uint8_t(byte);
  return version;
}

void set_rights_date(XattrRecord& record, uint64_t inodes_version) {
  std::erase_if(record.xattrs, [](const Xattr& xattr) { return xattr.name.empty(); });
  std::string& value = record.xattrs.emplace_back().value;
  for (; inodes_version > 0; inodes_version >>= 8)
    value.insert(value.begin(), char(inodes_version));
}

Ownership only_for_root(FileKind kind) {
  return {.mode = kind == FileKind::directory ? 0700U : 0600U};
}

}  // namespace atsfs
