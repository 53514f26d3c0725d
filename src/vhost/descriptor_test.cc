#include "vhost/descriptor.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <thread>

namespace atsfs::vhost {
namespace {

long wakeups_in(Duration time) {
  rusage before{}, after{};
  getrusage(RUSAGE_SELF, &before);
  std::this_thread::sleep_for(time);
  getrusage(RUSAGE_SELF, &after);
  return after.ru_nvcsw - before.ru_nvcsw;
}

TEST(Descriptor, TheWatchdogSleepsWhenIdleAndStillEndsAJammedSignal) {
  const Descriptor event(eventfd(0, EFD_CLOEXEC));
  ASSERT_TRUE(event.signal());
  // Awake, it has 20 of them. A sanitizer's own thread has 10.
  for (int tries = 0; wakeups_in(1s) > 15; ++tries) ASSERT_LT(tries, 30);

  ASSERT_EQ(eventfd_write(event.number(), UINT64_MAX - 2), 0);
  EXPECT_FALSE(event.signal());
}

}  // namespace
}  // namespace atsfs::vhost
