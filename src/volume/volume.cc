#include "volume/volume.h"

#include "base/hooks.h"
#include "claim/fencing.h"
#include "claim/settings_note.h"
#include "cluster/feature_switch.h"
#include "cluster/membership.h"
#include "image/tidier.h"
#include "image/waking.h"
#include "lease/successor.h"
#include "locks/locks.h"
#include "map/origin_cache.h"
#include "mend/mender.h"
#include "mend/used_space.h"
#include "names/commits.h"
#include "names/deletion_log.h"
#include "names/replaced_file.h"
#include "redo/ring_filler.h"
#include "volume/adoption.h"
#include "volume/attach.h"
#include "volume/checkpointer.h"
#include "volume/drain_verdict.h"
#include "volume/grow.h"
#include "volume/policies.h"
#include "volume/replay.h"
#include "volume/slot_commons.h"
#include "volume/snapshots.h"
#include "volume/status_board.h"
#include "volume/sweeper.h"

namespace atsfs {
namespace {

constexpr uint64_t ticks_between_superblocks = 4;
constexpr Duration tidying_before_unmount = 3s;

// A host with workers changes more leaves in a second, and its first writes stop at half of the
// plain limit. 125 images with 16 snapshots each have up to 140 MiB of wide leaves.
MapCache map_cache(const MountOptions& options, const Device& device) {
  if (options.map_cache_bytes != 0) return MapCache(options.map_cache_bytes);
  return MapCache(24 * MiB + device.workers() * 4 * MiB, 256 * MiB);
}

}  // namespace

// The layers, bottom up.
struct Volume::Parts {
  Parts(Runtime& runtime, Device& device, VolumeDescription volume, const MountOptions& options)
      : session(runtime, device, std::move(volume), options.known_features),
        membership(
            session, options.memory, std::bind_front(replay_journal, std::ref(session)),
            {options.inherited_files.empty(),
             [this](Incarnation from, Incarnation to) { return adoption.pass_claims(from, to); }}),
        pool(session, registry, heartbeat, regions, scheduler.chores(), options.pool_blocks,
             options.reserve_bytes),
        context{{session, registry, heartbeat}, journal, pool, map_cache(options, device)},
        adoption(context, images, locks, directories, options.inherited_files) {
    context.growth_gate = options.growth_gate;
    context.fewest_to_pack = options.fewest_to_pack;
    context.check_name =
        std::bind_front(check_keeps_its_name, std::ref(session), std::ref(directories));
  }

  std::shared_ptr<Image> image_for(const Token& token);
  Task<Status> join(HostIdentity identity);
  VolumeOutline outline() const {
    return {session.geometry().volume_id, session.features(), session.geometry().regions};
  }
  Task<> watch_superblock(std::function<void(VolumeOutline)> save_outline);
  Task<Status> give_everything_back();
  Task<Status> tell_peers_if(bool changes_a_policy, Task<Status> change);

  HostSession session;
  Membership membership;
  Registry& registry = membership.registry();
  Heartbeat& heartbeat = membership.heartbeat();
  SlotCommons commons{session, registry, heartbeat};
  Scheduler scheduler{commons};
  Journal journal{session, heartbeat};
  Regions regions{session, registry, heartbeat, journal};
  Pool pool;
  ImageContext context;
  Images images{context};
  Tidier tidier{context, images, regions, scheduler.chores()};
  Locks locks{context, images};
  FileAttributes attributes{context, images};
  Directories directories{context, images, attributes};
  Snapshots snapshots{context, images, directories, locks};
  Adoption adoption;
  Sweeper sweeper{context, images, directories};
  Checkpointer checkpointer{context, images, regions};
  StatusBoard status_board{session, registry};
  mend::Mender mender{context, images, membership.takeovers()};
  mend::UsedSpace used_space{session, registry, heartbeat};
  Signal never{session.runtime()};
};

// A token of another history may name any file. It is never woken, so its Image is never used.
std::shared_ptr<Image> Volume::Parts::image_for(const Token& token) {
  const bool is_in_range = token.file.index.value < session.geometry().files;
  return images.get(is_in_range ? token.file : FileId{});
}

Task<Status> Volume::Parts::join(HostIdentity identity) {
  context.host = tag_of_host(session.geometry(), identity.name);
  CO_TRY(co_await membership.join(identity));
  context.lineage = membership.lineage();
  const Sequence first = co_await adoption.take_up();
  CO_TRY(co_await journal.start(first));
  (void)co_await used_space.count_if_due();
  co_return session.alive();
}

Task<> Volume::Parts::watch_superblock(std::function<void(VolumeOutline)> save_outline) {
  for (uint64_t tick = 1; co_await heartbeat.next_tick(); ++tick) {
    if (tick % ticks_between_superblocks == 0 || is_behind_on_features(session, registry)) {
      (void)co_await session.reread_superblock();
    }
    if (save_outline) save_outline(outline());
    (void)co_await used_space.count_if_due();
  }
}

Task<Status> Volume::Parts::give_everything_back() {
  CO_TRY(co_await directories.close());
  CO_TRY(co_await tidier.finish(tidying_before_unmount));
  pool.stop();
  CO_TRY(co_await images.close());
  CO_TRY(co_await pool.close());
  CO_TRY(co_await checkpointer.checkpoint());
  co_await mender.leave_copies();
  const bool leaves_a_sweep = sweeper.is_unfinished() && guard("unfinished_sweep_is_handed_on");
  heartbeat.bulletin().tidying = leaves_a_sweep || !context.tidy_queue.is_idle();
  co_return co_await membership.leave(
      [this] { return journal.is_checkpointed() || !guard("unmount_forgets_no_record"); });
}

// Even a change that has failed may have landed.
Task<Status> Volume::Parts::tell_peers_if(bool changes_a_policy, Task<Status> change) {
  const Status status = co_await change;
  if (changes_a_policy && session.has(Feature::advice)) {
    scheduler.announce_a_change_of_policy();
    heartbeat.announce_soon();
  }
  co_return status;
}

Volume::Volume(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Volume::~Volume() { ATSFS_ASSERT(is_fenced()); }

bool Volume::has_volatile_cache() const { return parts_->session.device().info().volatile_cache; }

bool Volume::can_use(ThreadId worker) {
  HostSession& session = parts_->session;
  return worker.value <= session.device().workers() && session.fencing().allows_workers() &&
         session.device().has_session(worker);
}

Task<Result<std::unique_ptr<Volume>>> Volume::mount(Runtime& runtime, Device& device,
                                                    MountOptions options) {
  if (options.host_name.empty() || options.host_name.size() > max_host_name_bytes) {
    co_return fail(Code::invalid, "a host name must have 1 to {} bytes", max_host_name_bytes);
  }
  const HostIdentity identity{options.host_name, options.machine_id,
                              new_key_for(options.host_name, runtime.random()), options.version};
  auto description = co_await attach(device, identity.key, options.restore_reservation,
                                     options.last_outline, options.mends, options.converts);
  Status allowed = description ? ok() : fail(description.error());
  if (allowed) allowed = require_features(description->superblock.features, options.known_features);
  if (allowed && !description->is_from_copy) {
    allowed = co_await require_latest_settings(device, description->geometry);
  }
  if (!allowed) (void)co_await device.unregister_key();
  CO_TRY(allowed);
  std::unique_ptr<Volume> volume(
      new Volume(std::make_unique<Parts>(runtime, device, std::move(*description), options)));
  Parts& parts = *volume->parts_;
  if (options.mends) parts.mender.start();
  if (Status joined = co_await parts.join(identity); !joined) {
    (void)co_await device.unregister_key();
    co_await volume->stop(joined.error().message);
    co_return fail(joined.error());
  }
  if (options.fills_its_journal && options.reserve_bytes != 0)
    parts.session.background().spawn(fill_ring(parts.session, parts.heartbeat, parts.journal));
  parts.commons.start(parts.scheduler);
  parts.pool.start();
  parts.sweeper.start();
  parts.images.start();
  parts.tidier.start();
  parts.locks.start();
  parts.attributes.start();
  parts.checkpointer.start();
  parts.snapshots.start();
  if (options.save_outline) options.save_outline(parts.outline());
  parts.session.background().spawn(parts.watch_superblock(options.save_outline));
  co_return volume;
}

Task<Status> Volume::unmount() {
  Status status = co_await parts_->give_everything_back();
  if (status) (void)co_await parts_->session.device().unregister_key();
  co_await stop("the volume has been unmounted");
  co_return status;
}

Task<> Volume::stop(std::string reason) {
  parts_->session.fence(std::move(reason));
  co_await parts_->membership.takeovers().stop();
  (void)co_await parts_->session.background().join();
}

Task<Error> Volume::wait_until_fenced() {
  Status status = co_await parts_->session.wait(parts_->never);
  co_return status.error();
}

bool Volume::is_fenced() const { return parts_->session.is_fenced(); }
std::string Volume::why_fenced() const {
  ATSFS_ASSERT(is_fenced());
  return parts_->session.alive().error().message;
}
Incarnation Volume::incarnation() const { return parts_->session.self(); }
uint64_t Volume::volume_id() const { return parts_->session.geometry().volume_id; }
const Superblock& Volume::superblock() const { return parts_->session.superblock(); }
Scheduler& Volume::scheduler() { return parts_->scheduler; }
const Registry& Volume::registry() const { return parts_->registry; }

Deadlines Volume::deadlines() const { return parts_->session.superblock().deadlines(); }
VolumeOutline Volume::outline() const { return parts_->outline(); }
Lineage Volume::lineage() const { return parts_->membership.lineage(); }
Duration Volume::healthy_time() const { return parts_->heartbeat.healthy_time(); }

Adopted Volume::adopted(FileId file) const { return parts_->adoption.find(file); }
Task<> Volume::end_adoption() { return parts_->adoption.end(); }

Task<> Volume::wait_for_end_of_adoption(FileId file) { return parts_->adoption.wait_for_end(file); }

SpaceUsage Volume::space_usage() const {
  const Geometry& geometry = parts_->session.geometry();
  const uint64_t used = parts_->used_space.blocks();
  return {geometry.data_blocks() * block_bytes,
          std::min(used, geometry.data_blocks()) * block_bytes, geometry.files,
          parts_->used_space.is_known()};
}

StatusBoard& Volume::status_board() { return parts_->status_board; }

VolumeCounters Volume::counters() const {
  Parts& parts = *parts_;
  const PoolCounters pool = parts.pool.counters();
  const Filler& filler = parts.pool.filler();
  uint64_t silent_hosts = 0;
  Duration longest_silence{};
  for (const Peer& peer : parts.registry.peers()) {
    if (!parts.registry.is_past_its_grace(peer)) continue;
    ++silent_hosts;
    longest_silence = std::max(longest_silence, peer.watched_ticks * parts.session.beat_interval());
  }
  const Duration window = parts.session.superblock().stale_window;
  const auto& origin_cache = parts.context.origin_cache;
  const OriginCache::Counts origins = origin_cache ? origin_cache->counts() : OriginCache::Counts{};
  return {.first_writes = parts.context.first_writes,
          .pool_waits = pool.waits,
          .blocks_zeroed = pool.blocks_zeroed,
          .blocks_freed = parts.context.blocks_freed,
          .blocks_zeroed_ahead = filler.blocks_zeroed(),
          .region_claims_won = pool.claims_won,
          .region_claims_lost = pool.claims_lost,
          .journal_writes = parts.journal.writes(),
          .checkpoints = parts.checkpointer.completed(),
          .takeovers = parts.membership.takeovers().completed(),
          .heartbeat_age = parts.heartbeat.age(),
          .silent_hosts = silent_hosts,
          .until_takeover = silent_hosts ? window - std::min(window, longest_silence) : 0s,
          .pool_blocks = parts.pool.ready_blocks(),
          .owned_regions = parts.regions.all().size(),
          .blocks_waiting_to_be_freed = parts.heartbeat.bulletin().pending_frees,
          .reserve_blocks = filler.reserve_blocks(),
          .reserve_target_blocks = filler.reserve().target_blocks(),
          .zeroing_bytes_per_second = parts.pool.zeroing_bytes_per_second(),
          .is_filling_reserve = filler.is_due(),
          .journal_used_bytes = parts.journal.used_pages() * journal_bytes_per_page,
          .journal_bytes = parts.session.geometry().journal_capacity * journal_bytes_per_page,
          .map_cache_bytes = parts.context.cache.bytes(),
          .open_images = parts.images.open_count(),
          .origin_cache_bytes = origins.held_bytes,
          .origin_bytes_spared = origins.spared_bytes};
}

Task<Result<Attributes>> Volume::lookup(FileId directory, std::string name, Caller caller,
                                        const LookAhead* ahead) {
  return parts_->directories.describe(parts_->directories.look_from(ahead), directory,
                                      std::move(name), std::move(caller));
}

Task<Result<Attributes>> Volume::attributes(FileId file, const LookAhead* ahead) {
  Look look = parts_->directories.look_from(ahead);
  co_return co_await parts_->attributes.get(look, file);
}

LookAhead Volume::look_ahead(FileId directory, std::span<const std::string> names) {
  return parts_->directories.look_ahead(directory, names);
}

Task<Status> Volume::check_access(FileId file, uint32_t rights, Caller caller) {
  Look look = parts_->directories.look_from(nullptr);
  co_return co_await atsfs::check_access(look, file, rights, std::move(caller));
}

Task<Result<Attributes>> Volume::change_attributes(FileId file, AttributeChanges changes,
                                                   CommitNote* note, Caller caller) {
  auto changed = co_await parts_->attributes.change(file, changes, note, std::move(caller));
  if (changed && (changes.accessed || changes.modified))
    co_await parts_->mender.leave_copy_of(file);
  co_return changed;
}

Task<Result<std::vector<DirectoryEntry>>> Volume::list(FileId directory) {
  return parts_->directories.list(directory);
}

Task<Result<FileId>> Volume::parent(FileId file) {
  CO_ASSIGN(FileRecords records, co_await read_file(parts_->session, file));
  co_return records.inode.parent;
}

Task<Result<std::string>> Volume::path_of(FileId file) { return read_path(parts_->session, file); }

Task<Status> Volume::publish(FileId file) {
  const std::shared_ptr<Image> image = parts_->images.find(file);
  if (!image || !image->is_writer()) co_return ok();
  co_return co_await image->publish();
}

Task<Status> Volume::set_protected(FileId file, bool on) {
  return set_protection(parts_->session, parts_->registry, file, on);
}

Task<Result<std::unique_ptr<Handle>>> Volume::open(FileId file, const LookAhead* ahead) {
  if (ahead && ahead->mark.file == file) return parts_->images.open(ahead->mark, ahead->look);
  return parts_->images.open(file);
}

std::unique_ptr<Handle> Volume::restore(const Token& token) {
  return std::make_unique<Handle>(parts_->image_for(token), token);
}

Task<Status> Volume::carry_on(Handle& handle, Occasion occasion) {
  ATSFS_ASSERT(occasion == Occasion::restart || occasion == Occasion::comeback);
  const auto refusal = co_await wake(parts_->membership, {&handle}, occasion, {});
  co_return refusal ? fail(refusal->error) : ok();
}

Task<std::optional<Refusal>> Volume::resume(std::vector<Handle*> handles, LastCheck last_check,
                                            std::optional<Refusal> obstacle) {
  std::vector<std::shared_ptr<Image>> former;  // a request that the fence ended may be returning
  for (Handle* handle : handles) {
    former.push_back(handle->move_to(parts_->image_for(handle->token())));
    if (!obstacle && !handle->waking().is_free()) {
      obstacle = {handle->id(), {Code::not_ready, "it is being closed or unlocked; try again"}};
    }
  }
  if (obstacle) co_return obstacle;
  co_return co_await wake(parts_->membership, std::move(handles), Occasion::resume,
                          std::move(last_check));
}

Task<Result<OpenedFile>> Volume::create(FileId directory, std::string name, Ownership ownership,
                                        CommitNote* note, const LookAhead* ahead) {
  return parts_->directories.create(directory, std::move(name), FileKind::regular, ownership, note,
                                    ahead);
}

Task<Result<OpenedFile>> Volume::create_unnamed(Ownership ownership, FileId made_in) {
  return parts_->directories.create_unnamed(ownership, made_in);
}

Task<Status> Volume::link(Handle& unnamed, FileId directory, std::string name, RenameMode mode,
                          CommitNote* note) {
  return parts_->directories.link(unnamed, directory, std::move(name), mode, note);
}

Task<Result<Attributes>> Volume::make_directory(FileId directory, std::string name,
                                                Ownership ownership, CommitNote* note) {
  CO_ASSIGN(OpenedFile made,
            co_await parts_->directories.create(directory, std::move(name), FileKind::directory,
                                                ownership, note, nullptr));
  co_return made.attributes;
}

Task<Status> Volume::unlink(FileId directory, std::string name, CommitNote* note, Caller caller,
                            std::optional<FileId> only) {
  return parts_->directories.remove(directory, std::move(name), FileKind::regular, note,
                                    std::move(caller), only);
}

Task<Status> Volume::remove_directory(FileId directory, std::string name, CommitNote* note,
                                      Caller caller) {
  return parts_->directories.remove(directory, std::move(name), FileKind::directory, note,
                                    std::move(caller));
}

Task<Status> Volume::rename(FileId from_directory, std::string from_name, FileId to_directory,
                            std::string to_name, RenameMode mode, CommitNote* note, Caller caller) {
  const Status status =
      co_await parts_->directories.rename(from_directory, std::move(from_name), to_directory,
                                          std::move(to_name), mode, note, std::move(caller));
  if (from_directory != to_directory) parts_->scheduler.announce_a_change_of_policy();
  co_return status;
}

Snapshots& Volume::snapshots() { return parts_->snapshots; }

std::shared_ptr<FileLocks> Volume::locks(const Handle& file, std::shared_ptr<ByteLocks> table) {
  return parts_->locks.of(file.id(), std::move(table));
}

Task<Result<std::string>> Volume::get_xattr(FileId file, std::string name) {
  return parts_->attributes.get_xattr(file, std::move(name));
}

Task<Result<std::vector<std::string>>> Volume::list_xattrs(FileId file) {
  return parts_->attributes.list_xattrs(file);
}

Task<Result<uint8_t>> Volume::add_policy_marks(uint8_t marks) {
  return atsfs::add_policy_marks(parts_->session, marks);
}

Task<Status> Volume::set_xattr(FileId file, std::string name, std::string value, XattrMode mode,
                               CommitNote* note, Caller caller) {
  auto edit = [value = std::move(value)](const std::string&) { return value; };
  CO_TRY(co_await announce_policy(parts_->session, parts_->attributes, file, name));
  co_return co_await parts_->tell_peers_if(
      is_a_policy(name),
      parts_->attributes.edit_xattr(file, name, std::move(edit), mode, note, std::move(caller)));
}

Task<Status> Volume::edit_xattr(
    FileId file, std::string name,
    std::function<std::optional<std::string>(const std::string&)> edit) {
  CO_TRY(co_await announce_policy(parts_->session, parts_->attributes, file, name));
  co_return co_await parts_->tell_peers_if(
      is_a_policy(name),
      parts_->attributes.edit_xattr(file, name, std::move(edit), XattrMode::any, nullptr, {}));
}

Task<Status> Volume::remove_xattr(FileId file, std::string name, CommitNote* note, Caller caller) {
  auto edit = [](const std::string&) { return std::nullopt; };
  return parts_->tell_peers_if(
      is_a_policy(name),
      parts_->attributes.edit_xattr(file, name, edit, XattrMode::replace, note, std::move(caller)));
}

Task<Result<bool>> Volume::was_committed(const CommitNote& note) {
  return atsfs::was_committed(parts_->session, note);
}

Task<> Volume::finish_name_change(FileId directory, std::string name) {
  return parts_->directories.finish_change(directory, std::move(name));
}

Task<Status> Volume::cancel_handoff(FileId file, std::string host) {
  CO_TRY(co_await read_file(parts_->session, file));
  CO_TRY(co_await parts_->registry.refresh());
  const Peer* named = parts_->registry.find_live(host);
  if (!named) co_return ok();  // a name ends with its host
  const std::shared_ptr<Image> image = parts_->images.get(file);
  co_return co_await image->lease_holder().cancel_successor(named->incarnation());
}

Task<Status> Volume::handoff(FileId file, std::string host, HandoffMode mode) {
  CO_ASSIGN(FileRecords records, co_await read_file(parts_->session, file));
  if (records.inode.kind == FileKind::directory) {
    co_return fail(Code::is_directory, "only an image can be handed off");
  }
  CO_TRY(co_await parts_->registry.refresh());
  const Peer* successor = parts_->registry.find_live(host);
  if (!successor && !host.empty()) {
    co_return fail(Code::not_found, "no host named '{}' is mounted; see 'atsfs hosts'", host);
  }
  const Incarnation named = successor ? successor->incarnation() : Incarnation{};
  if (named) CO_TRY(co_await ArrivalWatch::outwait(parts_->context, file, records.lease, named));
  const std::shared_ptr<Image> image = parts_->images.get(file);
  if (named) CO_TRY(co_await parts_->mender.require_sound_notes(file));
  const bool had_a_name = bool(successor_of(records.lease, parts_->context));
  CO_TRY(co_await image->hand_off(named, mode == HandoffMode::release));
  const Status copied = co_await parts_->mender.leave_copy_of_lease(file);
  if (copied || !named || !guard("handoff_needs_its_copy")) co_return ok();
  // To take this name back would end an earlier one too.
  Status undone = copied;
  if (!had_a_name) undone = co_await image->lease_holder().cancel_successor(named);
  co_return fail(copied.error().code, "cannot record the handoff, which {}: {}; try again",
                 undone ? "is taken back" : "may hold all the same", copied.error().message);
}

void Volume::hurry() { parts_->context.is_hurried = true; }

Task<Result<std::string>> Volume::writer_of(FileId file) {
  CO_ASSIGN(const FileRecords records, co_await read_file(parts_->session, file));
  const Incarnation writer = records.lease.writer;
  if (!writer || records.lease.background) co_return "";
  CO_TRY(co_await parts_->registry.refresh(writer));
  const Peer& host = parts_->registry.peer(writer.slot);
  co_return host.incarnation() == writer&& host.is_live() ? host.record.name : "";
}

Task<Result<Duration>> Volume::time_to_outwait_writer(FileId file) {
  CO_ASSIGN(const FileRecords records, co_await read_file(parts_->session, file));
  const Incarnation writer = records.lease.writer;
  Registry& registry = parts_->registry;
  if (writer == incarnation()) co_return 0s;
  CO_TRY(co_await registry.refresh(writer));
  const bool is_silent = !registry.has_ended(writer) && registry.has_missed_a_beat(writer);
  co_return is_silent ? parts_->session.patience() : 0s;
}

Task<Status> Volume::outwait_earlier_lives() { return parts_->membership.outwait_earlier_lives(); }

Task<Status> Volume::evict(std::string host) { return parts_->membership.evict(std::move(host)); }

Task<Status> Volume::forget(std::string host) {
  return forget_host(parts_->session, parts_->registry, std::move(host));
}

Task<Result<std::vector<std::string>>> Volume::mend() { return parts_->mender.mend_all(); }

// It raises the version of sector 0, which would hide that this has gone back.
Task<Result<uint64_t>> Volume::grow() {
  HostSession& session = parts_->session;

  CO_TRY(co_await require_latest_settings(session.device(), session.geometry()));
  co_return co_await grow_volume(session);
}

Task<Status> Volume::record_drain_verdict(std::string model, bool drains) {
  return with_a_note(parts_->session,
                     atsfs::record_drain_verdict(parts_->session, std::move(model), drains));
}

Task<Result<Features>> Volume::switch_on(Features wanted) {
  return with_a_note(parts_->session,
                     atsfs::switch_on(parts_->session, parts_->registry, parts_->heartbeat,
                                      wanted ? wanted : parts_->session.known_features()));
}

Task<Result<Deadlines>> Volume::change_deadlines(Deadlines asked) {
  CO_ASSIGN(const Deadlines deadlines,
            co_await with_a_note(parts_->session, atsfs::change_deadlines(parts_->session, asked)));
  CO_TRY(co_await parts_->session.reread_superblock());
  co_return deadlines;
}

Features Volume::features() const { return parts_->session.features(); }

}  // namespace atsfs
