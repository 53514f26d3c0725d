#include "tests/simulation/users/guest.h"

#include <algorithm>

#include "cluster/events.h"
#include "image/tickets.h"

namespace atsfs::sim {

Task<Status> Guest::attach(Client& client, Place place, Access access) {
  Result<SharedFile> file = co_await client.open(place);
  if (failed_with(file, Code::not_found)) {
    file = co_await client.create(place);
    if (file && access == Access::shared) {
      (void)co_await (*file)->close();
      file = co_await client.open(place);
    }
  }
  CO_TRY(file);
  tickets::show((*file)->handle(), Credential::needless());
  const Status held = co_await (access == Access::none ? (*file)->write(0, page_bytes)
                                                       : (*file)->set_access(access));
  if (!held || life().has_crashed()) {
    (void)co_await (*file)->close();
    co_return held ? fail(Code::fenced, "crashed") : held;
  }
  Disk& disk = disks_.emplace_back((*file)->id(), access, leased_by(), *file);
  disk.file->keep_token(keeper_of(disk));
  co_return ok();
}

// A host that was paused may answer a request long after the lease that it took has ended.
Moment Guest::leased_by() { return std::min(referee_.now(), life().fate.recovered); }

std::function<void(const Token&)> Guest::keeper_of(Disk& disk) {
  return [this, &disk](const Token& token) {
    if (!life().has_crashed()) disk.kept = save(token);
  };
}

void Guest::suspend(Disk& disk, Life& next, bool has_died) {
  if (disk.file) disk.suspended = std::exchange(disk.file, nullptr)->take_handle();
  if (!has_died) return disk.suspended->note_fence();
  disk.suspended = next.volume().restore(load_token(disk.kept).value());
  disk.suspended->keep_token(keeper_of(disk));
}

Task<> Guest::require_errors(Disk& disk) {
  Bytes bytes(sector_bytes);
  const iovec piece = as_iovec(bytes);
  const Status written = co_await disk.suspended->write(0, {&piece, 1});
  const Result<uint64_t> read = co_await disk.suspended->read(0, {&piece, 1});
  const Status synced = co_await disk.suspended->sync();
  require(failed_with(written, Code::fenced) && failed_with(read, Code::fenced) &&
              failed_with(synced, Code::fenced),
          "P3", "a suspended handle of {} was served", life().fate.name);
}

Task<std::optional<Refusal>> Guest::wake(Life& next) {
  const bool has_died = life().fate.ended.has_come();
  lives_.push_back(&next);
  for (Disk& disk : disks_) suspend(disk, next, has_died);
  const Moment began = referee_.now();
  std::vector<Attempt*> attempts;
  for (Disk& disk : disks_) {
    co_await require_errors(disk);
    attempts.push_back(&referee_.handoffs().begin(Attempt{next.machine().name, disk.id, {began}}));
  }

  std::vector<Handle*> handles;
  for (Disk& disk : disks_) {
    if (has_died && co_await next.volume().carry_on(*disk.suspended) && !next.has_crashed()) {
      note_woken(disk, began, false);
    } else {
      handles.push_back(disk.suspended.get());
    }
  }
  std::optional<Refusal> refusal;
  if (!handles.empty()) refusal = co_await next.volume().resume(handles);
  for (Attempt* attempt : attempts) attempt->when.ended = referee_.now();
  if (next.has_crashed()) co_return Refusal{{}, {Code::fenced, "crashed"}};
  trace("{}: a guest wakes -> {}", next.fate.name, refusal ? refusal->error.message : "ok");
  referee_.check_outcome(next, refusal ? &refusal->error : nullptr);
  if (refusal && refusal->is_final()) require_cause(*refusal);

  for (Disk& disk : disks_) {
    if (disk.file) continue;
    if (refusal) {
      co_await require_errors(disk);
    } else {
      note_woken(disk, began, true);
    }
  }
  for (Disk& disk : disks_) {
    if (disk.file) (void)co_await disk.file->verify();
  }
  co_return refusal;
}

bool Guest::is_ours(const Fate* life) const {
  return std::ranges::any_of(lives_, [&](const Life* ours) { return &ours->fate == life; });
}

void Guest::note_woken(Disk& disk, Moment began, bool by_resume) {
  FileHistory& history = referee_.file(disk.id);
  for (const Edit& edit : history.content.edits()) {
    require(
        is_ours(edit.author) || !edit.succeeded || edit.stamp == 0 || edit.when.began < disk.since,
        "P4", "a guest of {} went on after {} had written to its disk", life().fate.name,
        edit.author->name);
  }
  for (const Hold& hold : history.leases.holds()) {
    const bool is_later = hold.when.began > disk.since && hold.when.began < hold.life->recovered;
    const bool takes_it = hold.writable || disk.is_written();
    require(!by_resume || is_ours(hold.life) || !takes_it || !is_later, "resume",
            "a guest of {} was resumed after {} had held its disk", life().fate.name,
            hold.life->name);
  }
  disk.since = leased_by();
  const Moment now = referee_.now();
  for (const Life* earlier : lives_) history.content.note_synced(earlier->fate, {now, now});
  disk.file = std::make_shared<CheckedFile>(referee_, life(), std::move(disk.suspended), began,
                                            disk.releases);
  disk.file->keep_token(keeper_of(disk));
  disk.file->note_woken(disk.access, began);
}

// Only its event shows that a life unmounted once its slot has been reused, and a slot has few.
bool Guest::is_farewell_overwritten() {
  const std::vector<Life*>& ours = life().machine().mounted;
  const auto present = std::ranges::find(ours, &life());
  if (present == ours.begin() || !(*std::prev(present))->fate.is_leaving) return false;
  const Incarnation last = (*std::prev(present))->volume().incarnation();
  const Geometry& geometry = referee_.cluster().geometry();
  SectorBytes bytes;
  referee_.cluster().array().peek(geometry.event(last), bytes);
  const auto event = decode<EventRecord>(bytes, geometry, geometry.event(last));
  if (event && event->record.victim.number <= last.number) return false;
  // It is read during the mount, so a life that ended later is no excuse.
  return std::ranges::any_of(referee_.cluster().lives(), [&](Life& other) {
    const Moment ending =
        std::min(other.fate.shut_out, other.fate.is_leaving ? other.fate.ended : Moment{});
    if (!other.has_mounted() || ending.time > life().fate.watching_since) return false;
    const Incarnation later = other.volume().incarnation();
    return later.number > last.number && geometry.event(later) == geometry.event(last);
  });
}

void Guest::require_cause(const Refusal& refusal) {
  const Machine& machine = life().machine();
  const Disk& disk = *std::ranges::find(disks_, refusal.file, &Disk::id);
  const bool may_be_lost = machine.has_damaged_memory ||
                           machine.slot_lost_until >= disk.since.time ||
                           machine.mount.machine_id != machine_id_ ||
                           referee_.may_commands_fail() || is_farewell_overwritten();
  auto is_foreign = [&](const Edit& edit) {
    return !is_ours(edit.author) && edit.when.ended > disk.since;
  };
  auto takes_it = [&](const Hold& request) {
    return disk.is_written() && !is_ours(request.life) && request.when.ended > disk.since;
  };
  const SimulatedCluster& cluster = referee_.cluster();
  // A lease that was mended while its holder could answer has lost nothing. D65 is the rest.
  Moment let_go;
  for (const Life* each : lives_) {
    const Fate& fate = each->fate;
    if (fate.ended > disk.since)
      let_go =
          std::min({let_go, fate.deposed, fate.ended, fate.is_leaving ? disk.since : Moment{}});
  }
  const bool is_wanted =
      cluster.was_damaged(cluster.geometry().lease(disk.id.index), let_go.time) ||
      referee_.handoffs().has_rival(disk.id, machine.name, disk.since) ||
      std::ranges::any_of(referee_.file(disk.id).leases.readers_requests(), takes_it) ||
      std::ranges::any_of(referee_.file(disk.id).content.edits(), is_foreign);
  const bool is_loss = refusal.error.message == explain(Verdict::writes_lost).message;
  require(is_loss ? may_be_lost : is_wanted || disk.suspended->token().has_lock, "resume",
          "a guest of {} was refused for nothing: {}", life().fate.name, refusal.error.message);
}

Task<> Guest::end() {
  for (Disk& disk : disks_) {
    (void)co_await (disk.file ? disk.file->close() : disk.suspended->close());
  }
  disks_.clear();
}

}  // namespace atsfs::sim
