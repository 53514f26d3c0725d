// One incarnation of one host on one volume: everything that a front end can ask for.
//
// Once fenced, a Volume fails every request with Code::fenced, for good, and its handles are
// suspended. To rejoin, stop() it, close its Device, open a new one with the same path identity,
// and mount again. File ids stay valid across that.
//
// No answer about names or attributes comes from memory: each is current. A call that takes a
// Caller judges its rights. Before any other, the front end does, by check_access().
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/caller.h"
#include "base/files.h"
#include "base/runtime.h"
#include "cluster/lineage.h"
#include "device/device.h"
#include "image/handle.h"
#include "layout/superblock.h"
#include "volume/inherited_file.h"

namespace atsfs {

class LastingMemory;
struct CommitNote;
class FileLocks;
class Registry;
class Scheduler;
class Snapshots;
class GrowthGate;
struct LookAhead;
class StatusBoard;

struct MountOptions {
  std::string host_name;  // at most 63 bytes
  // The caller vouches that no other daemon with this name is running on this machine, which lets
  // it recover its predecessor without waiting.
  uint64_t machine_id = 0;
  uint64_t map_cache_bytes = 0;               // 0 chooses
  uint32_t pool_blocks = 0;                   // zeroed blocks to keep ready at rest; 0 chooses
  std::optional<uint64_t> reserve_bytes = 0;  // to zero ahead for all hosts; nothing chooses
  // The operator has confirmed that no host kept running while the array had no reservation.
  bool restore_reservation = false;
  bool fills_its_journal = false;  // unless it is to zero nothing ahead: see redo/ring_filler.h
  bool mends = false;              // see mend/mender.h; only a test leaves damage alone
  bool converts = false;           // so it may join a volume of an older format: see conversion.h
  // Fewer small versions are not worth a pack, which may also need two blocks for a plane.
  uint32_t fewest_to_pack = 16;
  // Only a test plays another version.
  std::string version = version_of_this_program();
  Features known_features = Features::of_this_program();
  // What this host's incarnations leave to each other. It outlives the Volume.
  LastingMemory* memory = nullptr;
  GrowthGate* growth_gate = nullptr;  // likewise
  // The files that a killed daemon had open. What it held of them is adopted: see adoption.h.
  std::vector<InheritedFile> inherited_files;
  // What that daemon last gave to `save_outline`, as it did with each heartbeat. See attach.h.
  VolumeOutline last_outline;
  std::function<void(VolumeOutline)> save_outline;
};

struct SpaceUsage {
  uint64_t total_bytes = 0;
  uint64_t used_bytes = 0;  // lags other hosts by a heartbeat or two
  uint64_t max_files = 0;
  bool is_use_known = true;  // not while both a slot and a region are damaged
};

// Totals since the mount, then present levels.
struct VolumeCounters {
  uint64_t first_writes = 0, pool_waits = 0, blocks_zeroed = 0, blocks_freed = 0;
  uint64_t blocks_zeroed_ahead = 0;
  uint64_t region_claims_won = 0, region_claims_lost = 0;
  uint64_t journal_writes = 0, checkpoints = 0, takeovers = 0;

  Duration heartbeat_age{};
  uint64_t silent_hosts = 0;  // past their grace
  Duration until_takeover{};  // of the first of those, if nobody needs it
  uint64_t pool_blocks = 0, owned_regions = 0, blocks_waiting_to_be_freed = 0;
  uint64_t reserve_blocks = 0, reserve_target_blocks = 0, zeroing_bytes_per_second = 0;
  bool is_filling_reserve = false;
  uint64_t journal_used_bytes = 0, journal_bytes = 0, map_cache_bytes = 0, open_images = 0;
  uint64_t origin_cache_bytes = 0, origin_bytes_spared = 0;
};

enum class HandoffMode {
  // If this host holds the image only because it wrote to it, release it now. A hold by
  // Access::exclusive lasts until its handle gives it up.
  release,
  name_only,
};

class Volume {
 public:
  // `device` is open, has no key yet, and outlives the Volume.
  static Task<Result<std::unique_ptr<Volume>>> mount(Runtime& runtime, Device& device,
                                                     MountOptions options);
  // Only after unmount() or stop(), when every request has returned and every Handle is gone.
  ~Volume();

  // Gives back every lease and region and the slot, so that peers have nothing to recover. Then
  // stops, even if that failed. Handles that are still open fail from here on.
  Task<Status> unmount();
  // Fences this incarnation without touching the LUN, as a crash would, and waits for its tasks.
  Task<> stop(std::string reason);
  // Returns the reason, once this incarnation has ended in any way.
  Task<Error> wait_until_fenced();
  bool is_fenced() const;
  std::string why_fenced() const;  // only once it is

  bool can_use(ThreadId worker);  // it has a session now

  bool has_volatile_cache() const;  // the array

  Incarnation incarnation() const;
  Lineage lineage() const;
  Duration healthy_time() const;  // of this incarnation, which a stall does not add to
  // Of an inherited file, until end_adoption(), which gives back what no handle needs.
  Adopted adopted(FileId file) const;
  Task<> end_adoption();
  // For a request whose answer says that a lease has been given up. Never while a service starts.
  Task<> wait_for_end_of_adoption(FileId file);
  uint64_t volume_id() const;
  const Superblock& superblock() const;
  const Registry& registry() const;
  SpaceUsage space_usage() const;
  VolumeCounters counters() const;
  StatusBoard& status_board();
  Scheduler& scheduler();  // see share/scheduler.h

  // A lookup finds a damaged file too, so that it can be deleted. Its size is then 0, and only
  // attributes() says that it is not known.
  Task<Result<Attributes>> lookup(FileId directory, std::string name, Caller caller = {},
                                  const LookAhead* ahead = nullptr);
  Task<Result<Attributes>> attributes(FileId file, const LookAhead* ahead = nullptr);
  LookAhead look_ahead(FileId directory, std::span<const std::string> names);  // see directories.h
  Task<Status> check_access(FileId file, uint32_t rights, Caller caller);
  Task<Result<Attributes>> change_attributes(FileId file, AttributeChanges changes,
                                             CommitNote* note = nullptr, Caller caller = {});
  Task<Result<std::vector<DirectoryEntry>>> list(FileId directory);  // without "." and ".."
  Task<Result<FileId>> parent(FileId file);
  Task<Result<std::string>> path_of(FileId file);  // for people
  // Lets every host see how far this one has grown the file.
  Task<Status> publish(FileId file);
  // No host can write, replace, rename or delete a protected file. Code::busy if one is writing it.
  Task<Status> set_protected(FileId file, bool on);

  Task<Result<std::unique_ptr<Handle>>> open(FileId file, const LookAhead* ahead = nullptr);
  // A suspended handle, from the token of an earlier incarnation of this host. No I/O.
  std::unique_ptr<Handle> restore(const Token& token);
  // Wakes such a handle after a restart, with its lease. If that fails, it stays suspended.
  Task<Status> carry_on(Handle& handle, Occasion occasion = Occasion::restart);
  // After a fence: brings one guest's suspended handles into this incarnation, at once, and then
  // wakes them all or none. None, if the caller knows an `obstacle`. Their last Volume must outlive
  // this call. `last_check` is made of each under its lease.
  Task<std::optional<Refusal>> resume(std::vector<Handle*> handles, LastCheck last_check = {},
                                      std::optional<Refusal> obstacle = std::nullopt);
  // Code::exists if the name is taken. The new handle holds the writer lease, as if it had written.
  Task<Result<OpenedFile>> create(FileId directory, std::string name, Ownership ownership,
                                  CommitNote* note = nullptr, const LookAhead* ahead = nullptr);
  // A file with no name, which is freed at its last close or after a crash unless link() names it.
  Task<Result<OpenedFile>> create_unnamed(Ownership ownership, FileId made_in = root_directory);
  Task<Status> link(Handle& unnamed, FileId directory, std::string name, RenameMode mode,
                    CommitNote* note = nullptr);
  Task<Result<Attributes>> make_directory(FileId directory, std::string name, Ownership ownership,
                                          CommitNote* note = nullptr);
  // Code::not_found if the name leads to another file than `only`.
  Task<Status> unlink(FileId directory, std::string name, CommitNote* note = nullptr,
                      Caller caller = {}, std::optional<FileId> only = {});
  Task<Status> remove_directory(FileId directory, std::string name, CommitNote* note = nullptr,
                                Caller caller = {});
  Task<Status> rename(FileId from_directory, std::string from_name, FileId to_directory,
                      std::string to_name, RenameMode mode, CommitNote* note = nullptr,
                      Caller caller = {});

  Snapshots& snapshots();  // see volume/snapshots.h

  // The locks of an open file. `table` is this host's, the same for as long as anybody keeps it.
  std::shared_ptr<FileLocks> locks(const Handle& file, std::shared_ptr<ByteLocks> table);

  Task<Result<uint8_t>> add_policy_marks(uint8_t marks);  // as in volume/policies.h
  Task<Result<std::string>> get_xattr(FileId file, std::string name);
  Task<Result<std::vector<std::string>>> list_xattrs(FileId file);
  Task<Status> set_xattr(FileId file, std::string name, std::string value, XattrMode mode,
                         CommitNote* note = nullptr, Caller caller = {});
  // Sets it to what `edit` makes of its value, in one step. An absent one is empty, and nothing
  // removes it. `edit` may be asked again, even about its own outcome.
  Task<Status> edit_xattr(FileId file, std::string name,
                          std::function<std::optional<std::string>(const std::string&)> edit);
  Task<Status> remove_xattr(FileId file, std::string name, CommitNote* note = nullptr,
                            Caller caller = {});

  // Of a change that an earlier incarnation was given `note` for. See names/commits.h.
  Task<Result<bool>> was_committed(const CommitNote& note);
  // For each name of such a change that was, before it is answered.
  Task<> finish_name_change(FileId directory, std::string name);

  // Keeps the image for `host` for a minute after its next release. An empty name cancels that.
  Task<Status> handoff(FileId file, std::string host, HandoffMode mode);
  // Cancels a handoff only if it names `host`.
  Task<Status> cancel_handoff(FileId file, std::string host);
  // For a host that is about to leave: a read that a writer keeps starving fails at once.
  void hurry();
  // The name of the live host that is writing the file, or nothing.
  Task<Result<std::string>> writer_of(FileId file);
  // How long the takeover of the file's writer may take. Zero unless that is another host, and
  // silent.
  Task<Result<Duration>> time_to_outwait_writer(FileId file);
  // A mount may return while this host's life before a reboot is being recovered, images and all.
  Task<Status> outwait_earlier_lives();
  // Takes `host` over now, stale or not, and returns once it has been recovered.
  Task<Status> evict(std::string host);
  // For a host that has been taken over, and will not be back: it counts as having left.
  Task<Status> forget(std::string host);
  // Mends every damaged record that can be while hosts run, also at a loss, and says what it did.
  Task<Result<std::vector<std::string>>> mend();
  // Takes in an enlarged LUN, and returns the bytes gained.
  Task<Result<uint64_t>> grow();
  Task<Status> record_drain_verdict(std::string model, bool drains);  // see drain_verdict.h
  // Switches on `wanted`, or with none all that this host knows, and returns those that were off.
  // Code::busy while a host lacks one.
  Task<Result<Features>> switch_on(Features wanted);
  Deadlines deadlines() const;
  VolumeOutline outline() const;
  Task<Result<Deadlines>> change_deadlines(Deadlines asked);  // see cluster/feature_switch.h
  Features features() const;  // those that this host has heard to be on

 private:
  struct Parts;
  explicit Volume(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace atsfs
