#include "cli/backup/keep_rule.h"

#include <gmock/gmock.h>

namespace atsfs::cli::backup {
namespace {

using testing::ElementsAre;
using testing::IsSupersetOf;

class DisksHistory : public testing::Test {
 protected:
  void back_up(const std::string& job, const std::string& rule, int64_t first_day, int count = 1,
               int64_t days_between = 1) {
    for (int round = 0; round < count; ++round) {
      Backup& backup = record_.backups.emplace_back();
      backup.identity = ++identities_;
      backup.hour = (day_zero + first_day + round * days_between) * 24;
      backup.job = job;
      backup.keep = rule;
      backup.is_whole = true;
      Rules rules = other_jobs_;
      rules[job] = rule;
      ASSERT_TRUE(drop_expired(record_, rules));
      most_kept_ = std::max(most_kept_, record_.backups.size());
    }
  }

  std::vector<int64_t> days_of(std::string_view job) const {
    std::vector<int64_t> days;
    for (const Backup& backup : record_.backups) {
      if (backup.job == job) days.push_back(backup.hour / 24 - day_zero);
    }
    return days;
  }
  void set_other_jobs(Rules rules) { other_jobs_ = std::move(rules); }
  size_t most_kept() const { return most_kept_; }

 private:
  static constexpr int64_t day_zero = 20'820;  // 2 January 2027

  DiskRecord record_;
  Rules other_jobs_;  // that have the disk too
  uint64_t identities_ = 0;
  size_t most_kept_ = 0;
};

TEST_F(DisksHistory, AgesByTheRuleThatItWasTakenUnder) {
  back_up("gold", "7d", 0, 7);
  back_up("tin", "1", 7, 3);
  EXPECT_THAT(days_of("gold"), ElementsAre(3, 4, 5, 6));
  back_up("tin", "1", 10, 4);
  EXPECT_THAT(days_of("gold"), ElementsAre());
  EXPECT_THAT(days_of("tin"), ElementsAre(13));
}

TEST_F(DisksHistory, IsNotDisplacedByAnotherJobsBackupOfTheSameDay) {
  back_up("gold", "7d", 0);
  back_up("tin", "1", 0, 3);
  EXPECT_THAT(days_of("gold"), ElementsAre(0));
}

TEST_F(DisksHistory, LosesOneBackupToAClockThatIsFarAhead) {
  back_up("gold", "12m", 0, 12, 31);
  back_up("tin", "2d", 342, 2);
  back_up("tin", "2d", 1100);
  back_up("tin", "2d", 344);
  EXPECT_EQ(days_of("gold").size(), 11);
}

TEST_F(DisksHistory, OutlastsALastRoundWhoseClockWasBehind) {
  back_up("gold", "12m", 0, 12, 31);
  back_up("gold", "12m", -730);
  back_up("tin", "2d", 342, 2);
  EXPECT_EQ(days_of("gold").size(), 12);
}

TEST_F(DisksHistory, TakesNoMoreRoomInANewJobWithTheSameRule) {
  back_up("old", "30d", 0, 30);
  back_up("new", "30d", 30, 40);
  EXPECT_EQ(most_kept(), 30);
  EXPECT_THAT(days_of("old"), ElementsAre());
}

TEST_F(DisksHistory, RunsOutUnderABareNumberToo) {
  back_up("old", "30", 0, 30);
  back_up("new", "30", 30, 40);
  EXPECT_EQ(most_kept(), 30);
}

TEST_F(DisksHistory, KeepsWhatASecondJobHadAdopted) {
  back_up("first", "7d", 0, 7);
  back_up("second", "30d", 7, 13);
  back_up("third", "1", 20, 2);
  EXPECT_THAT(days_of("first"), IsSupersetOf({0, 6}));
}

TEST_F(DisksHistory, IsNotAgedByWhatAnotherJobTookBesideIt) {
  set_other_jobs({{"weekly", "7"}, {"nightly", "10d"}});
  for (int week = 0; week < 7; ++week) {
    back_up("nightly", "10d", week * 7, 7);
    back_up("weekly", "7", week * 7 + 6);
  }
  set_other_jobs({});
  back_up("nightly", "10d", 49);
  EXPECT_THAT(days_of("weekly"), ElementsAre(13, 20, 27, 34, 41, 48));
}

TEST_F(DisksHistory, StaysForGoodIfItsJobKeptAllButThatOfTheNextJobDoesNot) {
  back_up("archive", "", 0, 3);
  back_up("tin", "1", 3, 100);
  EXPECT_THAT(days_of("archive"), ElementsAre(0, 1, 2));
  EXPECT_THAT(days_of("tin"), ElementsAre(102));
}

}  // namespace
}  // namespace atsfs::cli::backup
