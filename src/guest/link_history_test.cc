#include "guest/link_history.h"

#include <gmock/gmock.h>

namespace atsfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr pid_t target = 7, manager = 8;

std::vector<uint64_t> published(const LinkHistory& history, const std::vector<ProcessLink>& open) {
  std::vector<uint64_t> hashes;
  for (const ProcessLink& link : history.publishable(open, [](pid_t id) { return id == target; }))
    hashes.push_back(link.hash);
  return hashes;
}

TEST(LinkHistory, PublishesOnlyWhatIsNewerThanTheFirstLook) {
  LinkHistory history;
  std::vector<ProcessLink> open{{.hash = 1, .sent_bytes = 900}};
  EXPECT_THAT(published(history, open), IsEmpty());
  EXPECT_TRUE(history.note(open));
  EXPECT_FALSE(history.note(open));
  open.insert(open.end(), {{.hash = 2, .sent_bytes = 5},
                           {.hash = 3, .sent_bytes = 50},
                           {.hash = 4, .peer = target},
                           {.hash = 4, .peer = target},
                           {.hash = 5, .peer = manager}});
  EXPECT_TRUE(history.note(open));
  EXPECT_THAT(published(history, open), ElementsAre(4, 3, 2, 5));
}

TEST(LinkHistory, ItsRecordTellsNoLookFromOneThatFoundNothing) {
  LinkHistory history{.has_arrived = true, .had = {{UINT64_MAX}}};
  EXPECT_EQ(parse_link_history(to_string(history)), history);
  history.note({});
  EXPECT_EQ(parse_link_history(to_string(history)), history);
  EXPECT_EQ(parse_link_history(""), LinkHistory{});
}

TEST(LinkHistory, ItsChoiceOutlastsACloseAndChangesOnlyForAFarBusierLink) {
  std::vector<LinkHash> chosen;
  EXPECT_FALSE(choose_links(chosen, {}));
  EXPECT_TRUE(choose_links(chosen, {{{1, 100}}}));
  EXPECT_TRUE(choose_links(chosen, {{{2, 10}}}));
  EXPECT_THAT(chosen, ElementsAre(LinkHash{2}, LinkHash{1}));
  EXPECT_FALSE(choose_links(chosen, {{{3, 30}, {2, 20}}}));
  EXPECT_TRUE(choose_links(chosen, {{{3, 300}, {2, 20}}}));
  EXPECT_THAT(chosen, ElementsAre(LinkHash{3}, LinkHash{2}));
}

TEST(LinkHistory, ForgetsTheOldestOfManyLinks) {
  LinkHistory history;
  for (uint64_t hash = 1; hash <= 1000; ++hash) history.note({{{.hash = hash}}});
  EXPECT_EQ(history.had.size(), LinkHistory::max_closed_links + 1);
  EXPECT_EQ(history.had.back().value, 1000U);
}

}  // namespace
}  // namespace atsfs
