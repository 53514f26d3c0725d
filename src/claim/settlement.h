// What a compare-and-write that did not report a win comes to, once its sector has been read back.
#pragma once

namespace atsfs {

enum class SwapReply { miscompare, failure, no_space };
enum class ReadBack {
  unreadable,
  desired,    // what we sent
  unchanged,  // what we compared with
  changed,    // anything else
};

enum class Settlement {
  won,        // by this command, or an earlier copy of it
  lost,       // unless a peer has written since we won, which the record itself must tell
  overwrite,  // compare with the damage next
  try_again,
  unknown,  // the caller gets the error, and must doubt its claim
};

struct Evidence {
  SwapReply reply;
  ReadBack found;
  bool is_our_damage = false;  // what was found is no record, and its owner may write over that
  bool is_last_try = false;
};

constexpr Settlement settle(Evidence evidence) {
  const auto [reply, found, is_our_damage, is_last_try] = evidence;
  if (found == ReadBack::desired) return Settlement::won;
  if (is_our_damage && !is_last_try) return Settlement::overwrite;
  if (found == ReadBack::changed) return Settlement::lost;
  if (found == ReadBack::unchanged && reply == SwapReply::miscompare) return Settlement::lost;
  return is_last_try || reply == SwapReply::no_space ? Settlement::unknown : Settlement::try_again;
}

}  // namespace atsfs
