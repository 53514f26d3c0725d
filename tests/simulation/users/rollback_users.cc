#include "tests/simulation/users/rollback_users.h"

#include "base/hooks.h"
#include "volume/snapshots.h"

namespace atsfs::sim {
namespace {

constexpr const char* file_name = "rolled back";
constexpr uint64_t places[] = {100, page_bytes, block_bytes + page_bytes};
constexpr size_t most_kept = 3;

}  // namespace

Task<> RollbackUsers::use(Client& client, Dice& dice) {
  if (!busy_.insert(&client.life()).second) co_return;
  (void)co_await take_turn(client, dice);
  busy_.erase(&client.life());
}

Task<Status> RollbackUsers::take_turn(Client& client, Dice& dice) {
  Life& life = client.life();
  Result<SharedFile> opened = co_await client.open(in_root(file_name));
  if (failed_with(opened, Code::not_found)) opened = co_await client.create(in_root(file_name));
  CO_ASSIGN(const SharedFile file, std::move(opened));
  const Status rewritten = co_await rewrite(life, *file, !dice.one_in(3));
  CO_TRY(co_await file->close());
  CO_TRY(rewritten);
  if (kept_.size() > most_kept) {
    const std::string name = kept_.front().name;
    kept_.pop_front();
    const Asking asking = referee_.asking(life);
    CO_TRY(
        judge(life, "remove " + name, co_await life.volume().snapshots().remove(file->id(), name)));
  }
  if (kept_.empty()) co_return ok();
  co_return co_await roll_back(life, file->id(), dice.pick_from(kept_));
}

Task<Status> RollbackUsers::rewrite(Life& life, CheckedFile& file, bool takes_a_snapshot) {
  CO_TRY(co_await file.set_access(Access::exclusive));
  CO_TRY(co_await file.verify());
  Kept next{std::to_string(names_++)};
  for (const uint64_t place : places) {
    CO_TRY(co_await file.write(place, place % page_bytes ? 100 : page_bytes));
    auto is_ours = [&](const Edit& edit) { return edit.author == &life.fate; };
    const auto& edits = file.history().content.edits();
    next.writes.push_back(*std::find_if(edits.rbegin(), edits.rend(), is_ours));
  }
  if (!takes_a_snapshot) co_return ok();
  const Asking asking = referee_.asking(life);
  CO_TRY(judge(life, "take " + next.name,
               co_await life.volume().snapshots().create({file.id()}, next.name)));
  if (!life.has_crashed()) kept_.push_back(std::move(next));
  co_return ok();
}

Task<Status> RollbackUsers::roll_back(Life& life, FileId file, Kept snapshot) {
  std::vector<Edit*> edits;
  edits.reserve(snapshot.writes.size());
  for (const Edit& write : snapshot.writes) {
    edits.push_back(&referee_.file(file).content.begin({.first = write.first,
                                                        .last = write.last,
                                                        .size = write.size,
                                                        .stamp = write.stamp,
                                                        .author = &life.fate,
                                                        .when = {referee_.now()}}));
  }
  const Asking asking = referee_.asking(life);
  const Status status = co_await life.volume().snapshots().roll_back(file, snapshot.name);
  for (Edit* edit : edits) {
    edit->when.ended = referee_.now();
    edit->refused = !status && is_refusal(status.error().code);
    edit->succeeded = status && !life.has_crashed();
    if (edit->succeeded) edit->synced = edit->published = edit->when.ended;
  }
  if (status) reached("file_was_rolled_back");
  co_return judge(life, "roll back to " + snapshot.name, status);
}

Status RollbackUsers::judge(Life& life, const std::string& what, Status status) {
  trace("{} '{}': {} -> {}", life.fate.name, file_name, what,
        status ? "ok" : status.error().message);
  referee_.check_outcome(life, error_of(status));
  return status;
}

}  // namespace atsfs::sim
