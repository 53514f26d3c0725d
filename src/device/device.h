// The shared LUN, as one incarnation of one host sees it.
//
// Invariants, which every layer above relies on:
// - A call returns only when no copy of its command can still reach the medium. There are no
//   timeouts: a stall, a lost path or a reset costs time, and the command is sent again only once
//   the old copy is known to be dead. The one exception is Code::fenced.
// - Code::fenced is final. The key was preempted, the reservation is gone, or abandon() was
//   called. Every waiting and later call fails with it, and nothing more is sent.
// - A change that has succeeded is durable. None is sent again once its call has returned.
// - Before a path is used, every command of an earlier Device with the same path identity is dead.
// - Any other failure (io, no_space) leaves the sectors concerned old, new or torn, and
//   perhaps only in the array's cache.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffers.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/task.h"
#include "base/units.h"
#include "device/channel.h"
#include "device/path_counts.h"

namespace atsfs {

// A persistent reservation key, one for each incarnation. Its top byte says what kind of atsfs
// program registered it. Its low byte is zero: a Device may use that to tell its paths apart.
using Key = Number<struct KeyTag, uint64_t>;

enum class KeyKind : uint8_t { host = 0xA7, observer = 0xA8 };

constexpr Key make_key(KeyKind kind, uint64_t random) {
  return {uint64_t(kind) << 56 | (random & 0x00FF'FFFF'FFFF'FF00)};
}
constexpr bool is_kind(Key key, KeyKind kind) { return key.value >> 56 == uint64_t(kind); }

// A command never waits on this host behind one of a later lane, `recovery` being `metadata`.
enum class Lane {
  control,     // heartbeats and fencing, which no window holds back
  metadata,    // the journal, claims and map pages that a request is waiting for
  data,        // guest I/O
  background,  // zeroing, checkpoints, scans
  recovery,    // for a dead host: only this incarnation may send it again, and see recall()
};

struct Route {
  Route(Lane its_lane, ThreadId worker = the_core) : lane(its_lane), via(worker) {}  // NOLINT

  Lane lane;
  ThreadId via;  // whose session should carry it, if that is up
};

struct Extent {
  Sector first;
  uint64_t sectors = 0;
};

// Best first. UNMAP is not among them: an array may ignore it, whatever it says of itself.
enum class Zeroing {
  unmapping_write_same,  // cheap, and gives a thin array its space back
  write_same,
  plain_writes,
};

struct DeviceInfo {
  bool zeroing_unmaps() const { return zeroing == Zeroing::unmapping_write_same; }

  uint64_t sectors = 0;
  bool volatile_cache = true;  // true unless the LUN says that it has no write cache to lose
  Zeroing zeroing = Zeroing::write_same;
  bool takes_unmap = false;
  bool is_thin = false;
  std::string description;  // vendor, product and serial number, for messages
  Bytes designators;        // with the description, they tell this LUN from any other
  std::string model;        // vendor, product and firmware revision
  // Of this very LUN under this firmware. 0 if it has no name, or has been seen under two.
  uint64_t fingerprint = 0;
  // Linux LIO's iblock or fileio, where a notice can end the atomicity of COMPARE AND WRITE.
  bool has_lios_own_backstore = false;
  bool preemption_drains = false;  // see Device::trust_preemption_on()
  uint64_t resets_noticed = 0;     // by anyone; one reset may count several times
};

// For operators, where DeviceInfo::has_lios_own_backstore. See
// journal/bugs/timed-fencing-on-lio.md.
inline constexpr std::string_view for_one_host =
    "with timed fencing only one host can safely use this LUN, as Linux LIO's own backstores let "
    "two "
    "win one COMPARE AND WRITE";
inline constexpr std::string_view leave_lios_backstore =
    "use a LUN of LIO's user backstore (see docs/own-storage.md)";

struct PathState {
  std::string name;
  bool usable = false;
  size_t sessions = 0;                // that are up
  std::vector<std::string> refusals;  // why extra ones are done without
  std::string state = "down";         // or "spare", or its port's: see PortState
  std::string trouble;                // why it is avoided, if it is: see Trouble
  bool is_in_use = false;             // it is among those of the best rank
  bool is_gone = false;               // the kernel has removed it, and no other has come instead
  PathCounts counts{};
};

// Who a host with a given iSCSI name is to the array. All zeros for any other.
struct Initiator {
  uint64_t name = 0;   // its name_id()
  uint64_t ports = 0;  // the sum of the port_id()s at which it may have sent a change
  // Sessions, of this life or an earlier one, whose changes only the lack of a key may be stopping.
  size_t loose_sessions = 0;
};

using PathBits = uint16_t;  // a set of one host's paths, by the numbers of their keys
constexpr PathBits path_bit(size_t index) { return PathBits(1 << index); }

enum class Preemption {
  drained,      // the key is gone, and every command sent under it has ended
  key_missing,  // someone else removed it from a path that was used, so commands may be running
};

class Path;

// A sector that only moves on. A clone of the LUN has its identity and its keys, but not that.
struct RollbackMark {
  Sector sector;
  std::function<bool(const SectorBytes&)> has_gone_back;

  // With these two, the changes since that sector's last are looked for too: see recent_changes.h.
  // Whether it says that nobody has this host's claims yet.
  std::function<bool(const SectorBytes&)> keeps_claims;
  // The version of the record that these bytes are at that sector, if they are one.
  std::function<std::optional<uint64_t>(Sector, const SectorBytes&)> version_of;
  std::function<Task<Result<bool>>(Path&)> lacks_a_change;  // the Device sets this
};

// A sector that says whether a host which has lost all its keys may go on. Nothing if it is
// damaged.
struct Witness {
  Sector sector;
  std::function<std::optional<bool>(Sector, const SectorBytes&)> admits;
  std::optional<Sector> copy;  // which can answer in its place
};

// What the slots say that bears on this host's share of the LUN's keys.
struct KeyCensus {
  size_t hosts = 1;

  size_t limit = 0;  // as a host that was refused a key has told it, or 0
  size_t rank = 0;   // among the hosts that answer
};

inline Error lun_has_gone_back() {
  return {Code::fenced, "the LUN has gone back in time: it is a clone, or was rolled back",
          Cause::lun_has_gone_back};
}

inline Error recalled() { return {Code::recalled, "the array did not answer one of its commands"}; }

inline bool was_recalled(const Status& status) { return failed_with(status, Code::recalled); }

// A reset disturbs every host, so this is asked just before one is sent, after any wait for
// another. If it says no, the call fails. It may use the device. An empty one says yes.
using IsWanted = std::function<Task<bool>()>;

class Device {
 public:
  virtual ~Device() = default;

  virtual const DeviceInfo& info() const = 0;
  virtual std::vector<PathState> paths() const = 0;
  virtual Initiator initiator() const { return {}; }
  // It comes into use as one that had been down would. It need not be connected.
  virtual Status add_path(std::unique_ptr<Path> path) = 0;
  virtual Task<Status> refresh_info() = 0;  // after the LUN was enlarged

  // Whole sectors, any number of them, at any alignment in memory. A change to whole 4 KiB is sent
  // in commands for whole 4 KiB.
  virtual Task<Status> read(Sector first, Buffers into, Route route) = 0;
  virtual Task<Status> write(Sector first, Buffers from, Route route) = 0;
  // Like a write of zeros, by the cheapest means that this LUN can be trusted with.
  virtual Task<Status> zero(std::span<const Extent> extents, Lane lane) = 0;
  // Tells a thin array that it may take the space back. The sectors may then hold anything.
  virtual Task<Status> unmap(std::span<const Extent> extents, Lane lane) = 0;
  // Makes durable whatever a read would now find: what a failed change has left, or a host that has
  // died in the middle of one, or an older version, which answered from the array's cache.
  virtual Task<Status> flush(Lane lane) = 0;
  // How many sectors from `first` a thin array says that it has no space for. 0 if it does not say.
  virtual Task<Result<uint64_t>> count_unmapped(Sector /*first*/) { co_return 0; }

  // True if it won, and then durably. False does not prove that it lost: an earlier copy whose
  // reply went missing may have won. claim/ settles that.
  virtual Task<Result<bool>> compare_and_write(Sector sector, const SectorBytes& expected,
                                               const SectorBytes& desired, Lane lane) = 0;

  // Registers `key` on every path, with APTPL, in place of any key that the path still carries.
  // At most once. Until then a reservation conflict is Code::denied, and not final.
  virtual Task<Status> register_key(Key key) = 0;
  // For whoever leaves, with nothing in flight; it does nothing until forget_slot(). On a reserved
  // LUN one key stays behind, so that the reservation never lapses. The others go, and so do those
  // that earlier leavers left.
  virtual Task<Status> unregister_key() = 0;
  virtual Task<Result<std::vector<Key>>> registered_keys() = 0;  // sorted, each once

  // This host keeps to its share of the LUN's keys. Returns how many it holds, or 0 if none knows.
  virtual size_t share_keys(KeyCensus) { return 0; }
  // Until forget_slot(), a missing key is registered again, and is used if each of these in turn
  // then admits the host. False if that is not safe on these paths.
  virtual bool outlive_the_keys(std::vector<Witness>) { return false; }

  // Exclusive Access, All Registrants. A reservation of any other type is Code::unsupported.
  virtual Task<Result<bool>> is_reserved() = 0;
  virtual Task<Status> reserve() = 0;
  virtual Task<Status> release() = 0;  // only for a format that changes to timed fencing

  // PREEMPT AND ABORT, on all of the victim's paths. `used` are those that its slot names; without
  // them it is never called drained. A key that register_key() replaced counts as drained, because
  // that ended its path's sessions.
  virtual Task<Result<Preemption>> preempt(Key victim, PathBits used = 0,
                                           IsWanted is_wanted = {}) = 0;
  // Preemption was shown to drain on the LUN with this fingerprint. On any other, and until this is
  // called, a preemption that has to drain is followed by a reset.
  virtual void trust_preemption_on(uint64_t fingerprint) = 0;
  // LOGICAL UNIT RESET: when it returns, every command that the array had accepted has ended.
  virtual Task<Status> reset(IsWanted is_wanted = {}) = 0;
  // A sector, the same for all hosts, through which those that need a reset together share one.
  virtual void share_resets_at(Sector) {}

  // A host's slot names the paths that a recoverer must drain. Each write of the slot carries what
  // propose_paths() has just returned, and is reported once it has won. From the first report until
  // forget_slot(), a path that has not been named changes no other sector.
  virtual PathBits propose_paths() = 0;
  virtual void note_announced(Sector slot, PathBits paths) = 0;
  virtual void forget_slot() = 0;

  // What is in flight is held to as much as lets the control lane answer within a third of this.
  virtual void set_grace(Duration) {}
  // When peers will take this host over, unless it beats again. It tries a fresh login before then.
  virtual void set_end_of_stale_window(Instant) {}

  // A path that comes up reads it before it carries anything. If it has gone back, that fences.
  virtual void set_rollback_mark(RollbackMark rollback_mark) = 0;
  // From now on the next process can look for this one's last changes: see change_trail.h.
  virtual void leave_a_trail(std::span<uint8_t> /*memory*/, Key /*owner*/) {}
  // Whether the LUN lacks one of those changes. `mark` describes their owner's slot.
  virtual Task<Result<bool>> lacks_part_of_a_trail(std::span<uint8_t> /*memory*/, Key /*owner*/,
                                                   RollbackMark /*mark*/) {
    co_return false;
  }

  // Ends each session that has had a command for `age`, where a session can be ended. Commands are
  // then sent again as ever, but for those now in the recovery lane: once no copy of them is left,
  // they fail with Code::recalled.
  virtual void recall(Duration age) = 0;

  // For timed fencing. After `time`, and until a call names a later one, nothing that changes the
  // LUN is sent outside the control lane, for the first time or again.
  virtual void hold_changes_after(Instant time) = 0;

  // Each worker has a Channel, which is there for as long as the Device. Any thread may ask.
  virtual size_t workers() const { return 0; }
  virtual Channel& channel(ThreadId) { std::unreachable(); }
  virtual bool has_session(ThreadId) { return false; }  // whether its Channel is of use now

  // Fails every waiting and later call with Code::fenced and `reason`. Buffers of those calls are
  // not touched once they have returned.
  virtual void abandon(std::string reason) = 0;
  // Abandons, and waits for the Device's own tasks. It must be called before destruction.
  virtual Task<> close() = 0;
};

}  // namespace atsfs
