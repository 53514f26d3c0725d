#include "device/name_handover.h"

#include "device/paths/path_keys.h"
#include "device/scsi/scsi.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

void add(Bytes& status, uint64_t key, const std::string& initiator) {
  Bytes descriptor(24 + 4 + round_up(initiator.size() + 1, 4));
  scsi::put_number(descriptor, 0, 8, key);
  scsi::put_number(descriptor, 20, 4, descriptor.size() - 24);
  std::ranges::copy(initiator, descriptor.begin() + 28);
  status.insert(status.end(), descriptor.begin(), descriptor.end());
  scsi::put_number(status, 4, 4, status.size() - 8);
}

TEST(FullStatus, ShowsWhichHostsHaveANameUnlessItIsCutShort) {
  const auto key = DeviceRig::key_of;
  Bytes status(8);
  add(status, key(1).value, "iqn.site:A,i,0x800000000001");
  add(status, path_key(key(2), 11), "iqn.site:a:path12");
  add(status, key(3).value, "iqn.site:a2");
  add(status, key(4).value, "iqn.site:a:observer:path2");
  add(status, leavers_key(key(5)), "iqn.site:a");
  EXPECT_EQ(keys_under_name(status, "iqn.site:a"), (std::set{key(1), key(2)}));
  for (size_t bytes = 0; bytes < status.size(); ++bytes) {
    EXPECT_FALSE(keys_under_name(std::span(status).first(bytes), "iqn.site:a"));
  }
}

}  // namespace
}  // namespace atsfs
