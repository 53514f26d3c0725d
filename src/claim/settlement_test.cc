#include "claim/settlement.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

using enum SwapReply;
using enum ReadBack;
using enum Settlement;

TEST(Settlement, OfEveryReplyAndReadBack) {
  const struct {
    SwapReply reply;
    ReadBack found;
    Settlement at_first, at_last;
  } table[] = {
      {miscompare, desired, won, won},
      {miscompare, changed, lost, lost},
      {miscompare, unchanged, lost, lost},
      {miscompare, unreadable, try_again, unknown},
      {failure, desired, won, won},
      {failure, changed, lost, lost},
      {failure, unchanged, try_again, unknown},
      {failure, unreadable, try_again, unknown},
      {no_space, desired, won, won},
      {no_space, changed, lost, lost},
      {no_space, unchanged, unknown, unknown},
      {no_space, unreadable, unknown, unknown},
  };
  for (const auto& row : table) {
    SCOPED_TRACE(&row - table);
    EXPECT_EQ(settle({row.reply, row.found}), row.at_first);
    EXPECT_EQ(settle({row.reply, row.found, false, true}), row.at_last);
  }
}

TEST(Settlement, AnOwnerWritesOverDamageButNotForEver) {
  for (SwapReply reply : {miscompare, failure, no_space}) {
    for (ReadBack found : {changed, unchanged}) {
      Evidence evidence{.reply = reply, .found = found, .is_our_damage = true};
      EXPECT_EQ(settle(evidence), overwrite);
      evidence.is_last_try = true;
      EXPECT_EQ(settle(evidence), found == changed || reply == miscompare ? lost : unknown);
    }
  }
}

}  // namespace
}  // namespace atsfs
