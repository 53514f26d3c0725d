#include "layout/containers.h"

#include <algorithm>
#include <array>

namespace atsfs {
namespace {

struct Signature {
  std::string_view format, magic;
  size_t offset = 0;
};

constexpr size_t telling_bytes = 68;
constexpr auto signatures = std::to_array<Signature>({{"qcow2", "QFI\xfb"},
                                                      {"QED", {"QED\0", 4}},
                                                      {"VMDK", "KDMV"},
                                                      {"VMDK", "COWD"},
                                                      {"VMDK", "# Disk DescriptorFile"},
                                                      {"VHDX", "vhdxfile"},
                                                      {"VHD", "conectix"},
                                                      {"VDI", "\x7f\x10\xda\xbe", 64},
                                                      {"Parallels", "WithoutFreeSpace"},
                                                      {"Parallels", "WithouFreSpacExt"}});

}  // namespace

std::string_view container_beginning_with(Buffers start) {
  std::array<uint8_t, telling_bytes> bytes{};
  const uint64_t length = std::min<uint64_t>(bytes.size(), total_bytes(start));
  gather(slice(start, 0, length), std::span(bytes).first(length));
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  for (const auto& [format, magic, offset] : signatures) {
    if (text.substr(offset).starts_with(magic)) return format;
  }
  return {};
}

}  // namespace atsfs
