#include "mend/mender.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hooks.h"
#include "check/reading/catalog.h"
#include "claim/fencing.h"
#include "cluster/former_hosts.h"
#include "layout/unused.h"
#include "mend/map_mirrors.h"
#include "mend/recount.h"
#include "mend/signs_of_life.h"
#include "mend/used_space.h"

namespace atsfs::mend {
namespace {

constexpr int max_attempts = 4;
constexpr size_t max_pending = 64;
constexpr int beats_until_lasting = 2;  // for which a page must have been unreadable
// One host reads all tables of the largest volume in about an hour and a half.
constexpr uint64_t sectors_per_piece = 256 * KiB / sector_bytes;
constexpr Duration rest_before_patrol = 10min, pause_between_pieces = 4s,
                   pause_between_maps = 500ms;

// Every table of one-sector records but the slots, which each heartbeat reads.
std::vector<Extent> pieces_of_tables(const Geometry& geometry) {
  std::vector<Extent> tables{
      {superblock_address, 1}, {superblock_copy_address, 1}, check::all_events(geometry)},
      pieces;
  std::ranges::copy(tables_of_files(geometry), std::back_inserter(tables));
  tables.push_back(check::all_regions(geometry));
  for (const Extent& table : tables) {
    for (uint64_t done = 0; done < table.sectors; done += sectors_per_piece)
      pieces.push_back({table.first + done, std::min(sectors_per_piece, table.sectors - done)});
  }
  return pieces;
}

Task<Status> clear_events(Job job) {
  for (Sector address : job.drafts.addresses()) CO_TRY(co_await job.drafts.replace(address, {}));
  co_return ok();
}

Task<Status> mend_slots(Job job, RollCall& roll_call) {
  CO_TRY(co_await shut_out_the_owners(job));
  CO_TRY(co_await roll_call.hear_latecomers(job.drafts));
  co_return co_await rebuild_slots(job);
}

Task<Status> rebuild(Kind kind, Job job, RollCall& roll_call) {
  switch (kind) {
    case Kind::superblock:
      return rebuild_superblock(job);
    case Kind::copy:
      return rebuild_copy(job);
    case Kind::slots:
      return mend_slots(job, roll_call);
    case Kind::events:
      return clear_events(job);
    case Kind::regions:
      return rebuild_regions(job);
    case Kind::files:
      return rebuild_files(job);
    case Kind::directories:
    case Kind::names:
      return rebuild_buckets(job);
    case Kind::xattrs:
      return rebuild_xattrs(job);
    case Kind::none:
      break;
  }
  std::unreachable();
}

}  // namespace

Mender::Mender(ImageContext& context, Images& images, Takeovers& takeovers)
    : context_(context),
      images_(images),
      session_(context.session),
      recollection_(session_),
      roll_call_(session_, context.registry, context.heartbeat, takeovers, context.journal,
                 recollection_),
      one_at_a_time_(session_.runtime()),
      reported_(session_.runtime()),
      news_(session_.runtime()),
      regions_mended_(session_.runtime()) {}

bool Mender::is_on() const { return session_.damage_watch() && may_peers_mend(); }

// Once this host has gone, if it does not mend.
bool Mender::may_peers_mend() const {
  return session_.self() && session_.fencing().keeps_a_reservation();
}

void Mender::start() {
  session_.set_damage_watch(*this);
  roll_call_.start();
  session_.background().spawn(work());
  session_.background().spawn(watch_slots());
  session_.background().spawn(keep_copies());
  session_.background().spawn(patrol());
  session_.background().spawn(patrol_maps(Maps::written_here));
  session_.background().spawn(patrol_maps(Maps::unwritten));
  session_.background().spawn(show_life());
  session_.background().spawn(recount_when_due());
}

void Mender::report(Sector address) {
  const auto failure = failures_.find(page_of(address));
  if (failure == failures_.end() || context_.has_passed(failure->second.rest_until))
    enqueue(address);
}

void Mender::enqueue(Sector address) {
  if (!is_on() || kind_at(session_.geometry(), address) == Kind::none) return;
  if (pending_.size() < max_pending) pending_.insert(page_of(address));
  reported_.notify_all();
}

// A failure that may pass binds only the requests that were waiting for it.
Task<bool> Mender::await_news(Sector address, Duration deadline) {
  const auto failure = failures_.find(page_of(address));
  const bool is_worth_a_try = failure != failures_.end() && failure->second.may_pass &&
                              failure->second.last_deadline < deadline;
  is_worth_a_try ? enqueue(address) : report(address);
  if (context_.has_passed(deadline)) co_return false;
  if (!pending_.contains(page_of(address)) || !guard("request_waits_for_mending")) co_return false;
  reached("request_waited_for_mending");
  const Status waited = co_await session_.wait(news_, session_.beat_interval());
  co_return waited.has_value();
}

// A host whose own slot is unreadable can call nobody, and holds back all but the control lane. Its
// next heartbeat replaces the zeros, as do those of its neighbours. But a neighbour that is paused
// is fenced by them, so a fault that only this host has gets a grace to pass, and longer if another
// host shows that its heartbeats succeed.
Task<> Mender::watch_slots() {
  const Geometry& geometry = session_.geometry();
  LifeWatch others(session_, context_.registry);
  for (int beats_lost = 0; co_await context_.heartbeat.next_tick();) {
    if (!is_on()) continue;
    for (const Peer& peer : context_.registry.peers()) {
      if (!peer.intact) report(geometry.slot(peer.slot));
    }
    beats_lost = context_.heartbeat.age() > session_.beat_interval() ? beats_lost + 1 : 0;
    const int64_t lasting = guard("unreadable_slots_get_a_grace")
                                ? session_.superblock().grace() / session_.beat_interval()
                                : beats_until_lasting;
    if (beats_lost <= 0) others.forget();
    if (beats_lost > 0) co_await others.look();
    const bool is_left_alone =
        context_.heartbeat.age() > session_.superblock().stale_window + session_.patience();
    if (beats_lost < lasting || (others.has_seen_life() && !is_left_alone)) continue;
    beats_lost = 0;
    const Sector own = geometry.slot(session_.self().slot);
    const auto page = co_await TablePage::read(session_, page_of(own), Lane::control);
    if (!page || page->unreadable().empty() || !is_unreadable(page->at(own))) continue;
    const auto beside =
        co_await TablePage::read(session_, page_of(own) + page_sectors, Lane::control);
    if (!beside || !beside->unreadable().empty()) continue;
    spdlog::warn("this host's slot cannot be read, so it is written again");
    reached("unreadable_own_slot_zeroed");
    const Status zeroed = co_await session_.zero(page->unreadable(), Lane::control);
    context_.heartbeat.announce_soon();
    // If that has not helped, the peers need the page left alone to take this host over.
    const auto after = co_await TablePage::read(session_, page_of(own), Lane::control);
    if (zeroed && after && is_unreadable(after->at(own)) && guard("futile_zeros_are_not_repeated"))
      beats_lost = -int(session_.patience() / session_.beat_interval());
  }
}

Task<> Mender::show_life() {
  while (co_await context_.heartbeat.next_tick()) {
    if (is_on() && context_.heartbeat.age() <= session_.beat_interval())
      co_await give_sign_of_life_if_due(session_, context_.registry);
  }
}

Task<Result<std::set<Sector>>> Mender::find_damage(Extent extent) {
  CO_ASSIGN(const Bytes table,
            co_await session_.read_table(extent.first, extent.sectors, Lane::background));
  note_files(extent.first, table);
  copyist_.review(extent);
  std::set<Sector> pages;
  for (uint64_t index = 0; index < extent.sectors; ++index) {
    if (is_damaged(sector_at(table, index), session_.geometry(), extent.first + index))
      pages.insert(page_of(extent.first + index));
  }
  co_return pages;
}

Task<> Mender::keep_copies() {
  while (co_await context_.heartbeat.next_tick()) {
    if (!context_.closing) co_await leave_copies();
  }
}

Task<> Mender::leave_copies() {
  if (!is_on()) co_return;
  if (copyist_.scope() != Copyist::Scope::all) (void)co_await copy_all_unless_done();
  co_await copyist_.catch_up();
}

Task<> Mender::leave_copy_of(FileId file) {
  if (!is_on() || !guard("answer_waits_for_its_copy")) co_return;
  if (copyist_.scope() == Copyist::Scope::nothing) (void)co_await look_for_the_last_copy();
  co_await copyist_.copy_now(file.index);
}

// For every host. Then no mender rebuilds the file's lease, so that needs no copy.
bool Mender::are_notes_lost(FileId file) const {
  const auto failure = failures_.find(page_of(session_.geometry().xattrs(file.index)));
  return failure != failures_.end() && !failure->second.may_pass &&
         !context_.has_passed(failure->second.last_deadline);
}

Task<Status> Mender::require_sound_notes(FileId file) {
  if (!is_on()) co_return ok();
  const Geometry& geometry = session_.geometry();
  const Sector first = geometry.xattrs(file.index);
  Bytes notes(xattr_sectors_per_file * sector_bytes);
  const Status read = co_await read_records(session_, first, notes);
  if (!failed_with(read, Code::io)) co_return read;
  if (are_notes_lost(file)) co_return ok();
  co_return fail(Code::io, "its extended attributes cannot be read; check this host's paths");
}

Task<Status> Mender::leave_copy_of_lease(FileId file) {
  if (!may_peers_mend() || !guard("answer_waits_for_its_copy")) co_return ok();
  if (!is_on()) {
    if (!guard("every_host_copies_a_handoff")) co_return ok();
    co_return co_await copyist_.read_and_copy_lease(file);
  }
  co_await leave_copy_of(file);
  const Status copied = co_await copyist_.copy_lease_now(file);
  co_return are_notes_lost(file) ? ok() : copied;
}

// An upgraded volume has no copies. The root directory gets its own last, which shows that
// all have one. The patrol makes up for any that this misses.
Task<Status> Mender::look_for_the_last_copy() {
  const Geometry& geometry = session_.geometry();
  const Sector notes = geometry.xattrs(root_directory.index);
  CO_ASSIGN(const Bytes table,
            co_await session_.read_table(notes, xattr_sectors_per_file, Lane::background));
  for (uint32_t step = 0; step < xattr_sectors_per_file; ++step) {
    const auto found = decode<XattrRecord>(sector_at(table, step), geometry, notes + step);
    if (!found || find_note(found->record, NoteKind::copy_of_inode).version != 0)
      copyist_.widen_to(Copyist::Scope::all);
  }
  co_return ok();
}

// A converted volume has no copies yet.
Task<Status> Mender::copy_all_unless_done() {
  CO_TRY(co_await look_for_the_last_copy());
  if (copyist_.scope() == Copyist::Scope::all) co_return ok();
  copyist_.widen_to(Copyist::Scope::all_but_the_root);
  const Geometry& geometry = session_.geometry();
  const std::vector<Extent> pieces = pieces_of_tables(geometry);
  for (const Extent& piece : pieces | std::views::reverse) {
    if (kind_at(geometry, piece.first) != Kind::files) continue;
    CO_TRY(co_await find_damage(piece));
    co_await copyist_.catch_up();
  }
  copyist_.widen_to(Copyist::Scope::all);
  co_return ok();
}

// So that damage is found before a request meets it, and before a second one joins it.
Task<> Mender::patrol() {
  while (co_await session_.sleep(rest_before_patrol)) {
    for (const Extent& piece : pieces_of_tables(session_.geometry())) {
      if (!is_on() || !context_.registry.is_janitor()) break;
      const auto pages = co_await find_damage(piece);
      for (Sector page : pages.value_or(std::set<Sector>())) report(page);
      (void)co_await session_.sleep(pause_between_pieces);
    }
    is_recount_due_ |= is_on() && context_.registry.is_janitor();  // a mender may have died
  }
}

// The janitor's round can take hours, so the files that it writes do not wait for that.
Task<> Mender::patrol_maps(Maps which) {
  while (co_await session_.sleep(rest_before_patrol)) {
    if (!is_on() || (which == Maps::unwritten && !context_.registry.is_janitor())) continue;
    std::vector<std::string> done;
    (void)co_await mend_maps(which, done);
  }
}

Task<Result<std::vector<FileId>>> Mender::files_with(Maps which, const check::Reader& reader) {
  std::vector<FileId> files;
  if (which == Maps::written_here) {
    for (const auto& [file, image] : images_.all()) {
      if (image->is_writer()) files.push_back(file);
    }
    co_return files;
  }
  CO_ASSIGN(const auto catalog, co_await check::Catalog::read(reader));
  for (const auto& [index, file] : catalog.files()) {
    if (!file.has_root() || file.is_damaged()) continue;
    const Incarnation writer = file.lease->record.writer;
    if (context_.registry.has_ended(writer) || (which == Maps::both && writer == session_.self()))
      files.push_back(catalog.id_of(index));
  }
  co_return files;
}

Task<Status> Mender::mend_maps(Maps which, std::vector<std::string>& done) {
  CO_ASSIGN(const auto reader, co_await check::Reader::open(session_.runtime(), session_.device()));
  if (reader.geometry().volume_id != session_.geometry().volume_id)
    co_return fail(more_is_damaged());
  CO_ASSIGN(const auto files, co_await files_with(which, reader));
  for (const FileId file : files) {
    const Status mended = session_.watch(co_await mend_mirrors(images_, reader, file, done));
    if (failed_with(mended, Code::fenced)) co_return mended;
    if (!mended && !failed_with(mended, Code::stale)) {
      done.push_back(
          fmt::format("cannot mend the map of file {}: {}", file.index, mended.error().message));
      spdlog::warn("{}", done.back());
    }
    if (which != Maps::both) CO_TRY(co_await session_.sleep(pause_between_maps));
  }
  co_return ok();
}

// A mended slot's journal is replayed first, since until then its records may count twice.
Task<> Mender::recount_when_due() {
  auto is_being_fenced = [](const Peer& peer) { return peer.record.state == SlotState::fencing; };
  while (co_await context_.heartbeat.next_tick()) {
    is_recount_due_ |= is_on() && awaits_a_recount(session_, context_.registry, context_.heartbeat);
    if (!is_recount_due_ || std::ranges::any_of(context_.registry.peers(), is_being_fenced))
      continue;
    is_recount_due_ = false;
    if (co_await recount_used_space(session_, context_.registry)) continue;
    is_recount_due_ = true;
    (void)co_await session_.wait(regions_mended_, session_.superblock().grace());
  }
}

// The lowest first, since every other page needs the slots.
Task<> Mender::work() {
  while (!session_.is_fenced()) {
    if (pending_.empty()) {
      (void)co_await session_.wait(reported_);
      continue;
    }
    const Sector page = *pending_.begin();
    std::vector<std::string> done;
    const Status mended = co_await mend(page, Loss::refused, done);
    const bool gives_way = failed_with(mended, Code::not_ready) && *pending_.begin() < page;
    if (gives_way) continue;
    pending_.erase(page);
    news_.notify_all();
    if (mended || session_.is_fenced()) continue;
    Failure& failure = failures_[page];
    failure.rest_until = context_.deadline(session_.superblock().grace());
    failure.last_deadline = deadline();
    failure.may_pass = !failed_with(mended, Code::damaged);
    if (std::exchange(failure.message, mended.error().message) != failure.message) {
      spdlog::error("{}; {}", failure.message,
                    failed_with(mended, Code::not_ready) ? "it will be tried again"
                                                         : "run 'atsfs check --repair'");
    }
  }
}

Task<Status> Mender::mend(Sector page, Loss loss, std::vector<std::string>& done) {
  const auto permit = co_await one_at_a_time_.acquire();
  Status status;
  for (int attempts = 1;; ++attempts) {
    status = co_await attempt(page, loss, done);
    roll_call_.hang_up();
    news_.notify_all();
    if (!failed_with(status, Code::not_ready) || attempts == max_attempts) break;
    CO_TRY(co_await context_.heartbeat.next_tick());
    if (!pending_.empty() && *pending_.begin() < page) break;
  }
  if (status) {
    failures_.erase(page);
    co_return ok();
  }
  co_return fail(status.error().code, "cannot mend the {} at sector {}: {}",
                 name_of(kind_at(session_.geometry(), page)), page, status.error().message);
}

Task<Status> Mender::attempt(Sector page, Loss loss, std::vector<std::string>& done) {
  const Kind kind = kind_at(session_.geometry(), page);
  CO_ASSIGN(TablePage found, co_await TablePage::read(session_, page));
  if (found.is_sound()) co_return ok();
  CO_TRY(co_await require_sound_neighbours(page));
  // The owners of slots are quicker, and an array may only have stumbled.
  const bool is_patient = kind == Kind::slots || !found.unreadable().empty();
  // Zeros over a lease may cost its latest tickets, so the array gets longer to recover it.
  const bool may_cost_tickets = kind == Kind::files && guard("unreadable_leases_get_a_grace");
  const int64_t beats = may_cost_tickets ? session_.superblock().grace() / session_.beat_interval()
                                         : beats_until_lasting;
  for (int beat = 0; is_patient && beat < beats && !found.is_sound(); ++beat) {
    if (beat >= beats_until_lasting && found.unreadable().empty()) break;
    CO_TRY(co_await session_.sleep(session_.beat_interval()));
    CO_ASSIGN(found, co_await TablePage::read(session_, page));
  }
  if (found.is_sound()) co_return ok();

  CO_TRY(co_await roll_call_.take_turn(page));
  CO_ASSIGN(found, co_await TablePage::read(session_, page));
  if (found.is_sound()) co_return ok();
  if (context_.heartbeat.bulletin().call.number == 0) co_return fail(disturbed());
  if (kind == Kind::superblock) CO_TRY(check_superblock_is_ours(found, session_.geometry()));
  CO_ASSIGN(const auto reader, co_await check::Reader::open(session_.runtime(), session_.device()));
  if (reader.geometry().volume_id != session_.geometry().volume_id)
    co_return fail(more_is_damaged());
  if (!found.unreadable().empty()) {
    if (!is_patient) co_return fail(disturbed());
    CO_TRY(co_await make_readable(reader, found, loss));
    news_.notify_all();
    CO_ASSIGN(found, co_await TablePage::read(session_, page));
    if (!found.unreadable().empty()) co_return fail(Code::io, "a write has not made it readable");
  }

  CO_ASSIGN(Drafts drafts, co_await roll_call_.gather(found));
  std::vector<std::string> said;
  Status rebuilt;
  if (!drafts.addresses().empty())
    rebuilt = co_await rebuild(kind, {context_, reader, drafts, loss, said}, roll_call_);
  if (rebuilt)
    said.insert(said.begin(), fmt::format("mended the {} at sector {}", name_of(kind), page));
  is_recount_due_ |= kind == Kind::slots;
  if (rebuilt && kind == Kind::regions) regions_mended_.notify_all();
  if (kind == Kind::xattrs) {  // the copies of its files have gone with it
    const Geometry& geometry = session_.geometry();
    const FileIndex first{uint32_t((page - geometry.xattr_table) / xattr_sectors_per_file)};
    (void)co_await find_damage({geometry.lease(first), 2 * page_sectors / xattr_sectors_per_file});
  }
  for (const std::string& line : said) spdlog::warn("{}", line);
  std::ranges::move(said, std::back_inserter(done));
  co_return session_.watch(rebuilt);
}

Task<Status> Mender::require_sound_neighbours(Sector page) {
  for (Sector beside : {Sector{page.value - page_sectors}, page + page_sectors}) {
    if (beside >= session_.geometry().end()) continue;  // there is none before the first
    CO_ASSIGN(const TablePage found, co_await TablePage::read(session_, beside));
    if (!found.is_sound() || !found.unreadable().empty())
      co_return fail(Code::damaged, "more than 4 KiB is damaged there");
  }
  co_return ok();
}

// If the page was readable after all, the zeros are real damage. So they are written only where no
// host can read it, and nothing is lost by them.
Task<Status> Mender::make_readable(const check::Reader& reader, const TablePage& found, Loss loss) {
  const Kind kind = kind_at(session_.geometry(), found.first());
  CO_ASSIGN(const MendingAnswer all, co_await roll_call_.hear_who_can_read());
  if (all.can_read && guard("readable_page_is_not_zeroed")) {
    // A peer may have passed this call over, and written the zeros itself.
    CO_ASSIGN(const TablePage now, co_await TablePage::read(session_, found.first()));
    if (now.unreadable().empty()) co_return fail(disturbed());
    co_return fail(Code::io, "another host can read it; check this host's paths");
  }
  bool is_lossless = true;
  if (kind == Kind::files) {
    CO_ASSIGN(is_lossless, co_await can_rebuild_files(reader, found, all.remembered));
  } else if (kind == Kind::xattrs) {
    CO_ASSIGN(is_lossless, co_await can_rebuild_xattrs(reader, found));
  }
  if (!is_lossless && loss == Loss::refused)
    co_return fail(Code::damaged, "it cannot be read, and no host knows all that it held");
  CO_ASSIGN(const TablePage now, co_await TablePage::read(session_, found.first()));
  reached("unreadable_page_zeroed");
  co_return co_await session_.zero(now.unreadable(), Lane::metadata);
}

Task<Result<std::vector<std::string>>> Mender::mend_all() {
  if (!session_.damage_watch()) co_return fail(Code::unsupported, "this host has --no-mending");
  if (!is_on()) {
    co_return fail(Code::unsupported,
                   "hosts cannot mend this volume while they run: it has timed fencing");
  }
  const Geometry& geometry = session_.geometry();
  std::vector<Extent> pieces = pieces_of_tables(geometry);
  pieces.insert(pieces.begin(), {geometry.slot_table, geometry.slot_count()});
  std::vector<std::string> done;
  for (const Extent& piece : pieces) {
    CO_ASSIGN(const auto pages, co_await find_damage(piece));
    for (Sector page : pages) {
      const Status mended = co_await mend(page, Loss::accepted, done);
      CO_TRY(session_.alive());
      if (!mended) done.push_back(mended.error().message);
    }
  }
  if (const Status mended = co_await mend_former_hosts(session_); !mended)
    done.push_back("cannot mend the table of former hosts: " + mended.error().message);
  if (const Status mended = co_await mend_maps(Maps::both, done); !mended)
    done.push_back("cannot look at the maps: " + mended.error().message);
  CO_TRY(session_.alive());
  if (!co_await recount_used_space(session_, context_.registry)) is_recount_due_ = true;
  co_await copyist_.catch_up();
  co_return done;
}

}  // namespace atsfs::mend
