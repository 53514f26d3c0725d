#include "daemon/page_maker.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

FileId file(uint32_t index) { return {{index}, 1}; }

struct PageMakerTest : testing::Test {
  Activity activity;
  const Instant start{};
  PageMaker maker{activity, start};
};

TEST_F(PageMakerTest, GivesRatesSinceTheLastSample) {
  const auto meter = activity.meter(file(1));
  for (int request = 0; request < 100; ++request)
    meter->record(Operation::write, 8 * KiB, 2ms, true);
  maker.sample(start + 5s);
  const StatusPage page = maker.page(start + 5s);
  EXPECT_EQ(page.traffic, (Rates{.write = {20, 160, 2000}}));
  EXPECT_EQ(page.images, (std::vector<ImageStatus>{{file(1), page.traffic}}));

  maker.sample(start + 10s);
  EXPECT_EQ(maker.page(start + 10s), StatusPage{});
}

TEST_F(PageMakerTest, PutsTroubleBeforeTheBusiestAndFitsItsSector) {
  std::vector<std::shared_ptr<Activity::Meter>> meters;
  for (uint32_t index = 0; index < 30; ++index) {
    meters.push_back(activity.meter(file(index)));
    meters.back()->record(Operation::read, index * MiB, 1ms, true);
  }
  activity.note_damage(file(100), start);
  const auto long_wait = meters[0]->begin_request(start);
  const auto short_wait = meters[1]->begin_request(start + 8s);
  maker.sample(start + 1s);

  const StatusPage page = maker.page(start + 9s);
  ASSERT_EQ(page.images.size(), images_on_a_page);
  EXPECT_TRUE(fits_in_sector(page));
  EXPECT_EQ(page.images[0], (ImageStatus{.file = file(100), .has_met_damage = true}));
  EXPECT_EQ(std::pair(page.images[1].file, int(page.images[1].waited_seconds)),
            std::pair(file(0), 9));
  EXPECT_EQ(page.images[2].file, file(29));
  EXPECT_EQ(page.waiting_images, 1);

  meters[0]->end_request(long_wait);
  meters[1]->end_request(short_wait);
  EXPECT_EQ(maker.page(start + 20s).waiting_images, 0);
}

}  // namespace
}  // namespace atsfs
