#include "vhost/mapping.h"

#include <gtest/gtest.h>

#include <thread>

namespace atsfs::vhost {
namespace {

// The rest is only counted, and not mapped.
TEST(Mapping, AllTogetherLeaveTheDaemonItsAddressSpaceUntilTheyAreUnmapped) {
  const AddressSpace rest = take_address_space(address_space_for_guests - 96 * GiB).value();
  const Descriptor file(make_memory_file("guest", 64 * GiB)->release(),
                        std::make_shared<BackgroundCloser>());
  auto map = [&] { return Mapping::map(file, {.bytes = 64 * GiB}); };
  {
    const auto first = map();
    ASSERT_TRUE(first);
    EXPECT_TRUE(failed_with(map(), Code::too_large));
  }
  for (int tries = 0; !map(); ++tries) {
    ASSERT_LT(tries, 60'000);
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace
}  // namespace atsfs::vhost
