// The part of CheckedSnapshots that makes clones.
#include "base/hooks.h"
#include "image/image.h"
#include "map/origin.h"
#include "tests/simulation/users/checked_snapshots.h"

namespace atsfs::sim {

Task<Status> CheckedSnapshots::clone(Client& client, FileId file, std::string name, Place place) {
  Life& life = client.life();
  const Taken& taken = taken_.at(file).at(name);
  ATSFS_ASSERT(taken.command->outcome == SnapshotHistory::Outcome::made);
  const Moment began = referee_.now();
  const Result<FileId> made = co_await client.clone(file, name, taken.taker, std::move(place));
  const Interval when{began, referee_.now()};
  if (made || made.error().message.starts_with("there is no snapshot"))
    co_await check_presence(life, file, name, when, made.has_value());
  CO_TRY(made);
  reached("snapshot_was_cloned");
  (void)co_await compare_with_its_snapshot(life, *made, taken.seen);
  co_return ok();
}

// The history allows either outcome of a write that met the cut. The snapshot has only one.
Task<Status> CheckedSnapshots::compare_with_its_snapshot(Life& life, FileId clone,
                                                         std::map<uint64_t, Bytes> seen) {
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await life.volume().open(clone));
  for (const auto& [offset, wanted] : seen) {
    Bytes found(SnapshotReaders::read_bytes);
    const iovec into = as_iovec(found);
    const Result<uint64_t> length = co_await handle->read(offset, {&into, 1});
    if (!length || life.has_crashed() || referee_.file(clone).content.has_own_edits()) break;
    found.resize(*length);
    require(found == wanted, "P11", "clone {} differs from its snapshot at {}", clone.index,
            offset);
    const auto& origin = handle->image().content()->map()->origin();
    if (origin && origin->is_open() && origin->map().origin()) reached("clone_was_cloned");
  }
  co_return co_await handle->close();
}

Task<Status> CheckedSnapshots::clone_some(Client& client, FileId file, Place place, Dice& dice) {
  std::vector<std::string> names;
  for (const auto& [name, taken] : taken_[file]) {
    const auto removal = taken.command->removals.find(file);
    const bool is_gone =
        removal != taken.command->removals.end() && removal->second.ended.has_come();
    if (taken.command->outcome == SnapshotHistory::Outcome::made && (!is_gone || dice.one_in(8)))
      names.push_back(name);
  }
  if (names.empty() || dice.one_in(4)) {
    names = {fmt::format("{:05}", names_++)};
    CO_TRY(co_await take_group(client.life(), {file}, {file}, names[0]));
    if (client.life().has_crashed()) co_return fail(Code::fenced, "it has crashed");
  }
  co_return co_await clone(client, file, dice.pick_from(names), std::move(place));
}

}  // namespace atsfs::sim
