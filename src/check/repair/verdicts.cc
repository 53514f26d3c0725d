#include "check/repair/verdicts.h"

#include <initializer_list>

namespace atsfs::check {
namespace {

template <typename State>
class AnyOf {
 public:
  constexpr AnyOf(std::initializer_list<State> states) {
    for (const State state : states) bits_ |= 1U << unsigned(state);
  }
  bool has(State state) const { return bits_ >> unsigned(state) & 1; }

 private:
  unsigned bits_ = 0;
};

using Slot = FileState::Slot;
using Root = FileState::Root;
using enum FileState::Lease;
using enum FileState::Journal;
using enum Verdict;

struct Row {
  AnyOf<Slot> slot;
  AnyOf<FileState::Lease> lease;
  AnyOf<FileState::Journal> journal;
  AnyOf<Root> root;
  Verdict verdict;
};

constexpr AnyOf any_slot{Slot::sound, Slot::lost};
constexpr AnyOf not_lost{Root::sound, Root::anyones};

constexpr Row rows[] = {
    {any_slot, {unheld, tidying, writing, lost}, {silent}, not_lost, keep},
    {any_slot, {tidying, writing}, {has_records}, not_lost, replay},
    // The slot shows that this life wrote no record, or has been recovered.
    {{Slot::sound}, {tidying, writing}, {missing}, not_lost, keep},
    // A tidier changes no content.
    {{Slot::lost}, {tidying}, {missing}, not_lost, keep},
    // The root shows which tenures are this file's, and the latest is the one to apply.
    {any_slot, {lost}, {has_records}, {Root::sound}, replay},
};

}  // namespace

Verdict verdict_on(FileState state) {
  if (state.origin > FileState::Origin::sound) return set_aside;
  for (const Row& row : rows) {
    if (row.slot.has(state.slot) && row.lease.has(state.lease) && row.journal.has(state.journal) &&
        row.root.has(state.root))
      return row.verdict;
  }
  return set_aside;
}

}  // namespace atsfs::check
