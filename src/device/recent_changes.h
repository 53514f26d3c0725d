// The last changes that the array has answered, by which a new session finds out that the LUN was
// rolled back to a time after this host's last heartbeat. See journal/recent-changes.md.
//
// A change is a *witness* for as long as only a rollback can explain its absence:
// - A claim always is, since a record's version never falls.
// - A write is, until this host begins another change to those sectors, or may have given them
//   away. Only a claim that takes effect gives anything away, or the end of the host's slot.
#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <mutex>

#include "base/brief_mutex.h"
#include "device/change_trail.h"
#include "device/device.h"
#include "device/scsi/path.h"

namespace atsfs {

class RecentChanges {
  using Entry = ChangeEntry;

  // Each thread has its own, so its mutex is contended only while a session comes up.
  struct alignas(64) Log {
    mutable BriefMutex mutex;
    std::vector<const Entry*> in_flight;
    std::array<Entry, 256> ended;  // a ring
    uint64_t count = 0, writes_begun = 0;
    uint64_t forgotten_through = 0;  // when the last entry ended that has left the ring
    std::optional<ChangeTrail::Writer> trail;

    void add_ended(const Entry& entry);
  };

 public:
  // False if the array cannot read those sectors, which shows nothing either way.
  using Read = std::function<Task<Result<bool>>(Sector, std::span<uint8_t>)>;

  // It must live from before a change is sent until no copy of that can land.
  class Change {
   public:
    Change(RecentChanges& changes, ThreadId thread, Extent extent, Lane lane = Lane::data)
        : Change(changes, thread, Entry{.extent = extent, .has_a_twin = lane != Lane::data}) {}
    Change(const Change&) = delete;
    ~Change();

    // What to send in place of `content`. A guest may change its memory in flight, so a witness's
    // first sectors go from a copy, unless the content `is_steady`.
    Buffers steady(Buffers content, bool is_steady = false);
    void note_written() { make_witness(first_sectors_); }

   private:
    friend class RecentChanges;

    Change(RecentChanges& changes, ThreadId thread, const Entry& entry);
    void make_witness(std::span<const uint8_t> first_sectors);

    RecentChanges& changes_;
    Log& log_;
    Entry entry_;
    std::optional<ChangeTrail::Place> place_;
    std::span<const uint8_t> first_sectors_;
    std::unique_ptr<uint8_t[]> copy_;
    std::vector<iovec> pieces_;
  };

  RecentChanges(Runtime& runtime, size_t workers) : runtime_(runtime), logs_(1 + workers) {}

  // The rest is for the core alone.
  void set_mark(RollbackMark mark) { mark_ = std::move(mark); }
  // Runs `swap`, which is the compare-and-write that the other arguments describe.
  Task<Result<bool>> watch_swap(Sector sector, const SectorBytes& expected,
                                const SectorBytes& desired, Task<Result<bool>> swap);
  // Reads the latest witnesses, through a path that has no other command. An error is the path's.
  Task<Result<bool>> is_one_missing_on(Path& path);
  Task<Result<bool>> is_one_missing(Read read);

  void leave_a_trail(std::span<uint8_t> memory, Key owner);
  // The same question about a process that has ended, whose slot `mark` describes.
  static Task<Result<bool>> is_one_missing_from(Runtime& runtime, ChangeTrail::Found trail,
                                                RollbackMark mark, Read read);

 private:
  struct UnansweredClaim {
    Sector sector;
    uint64_t expected = 0;  // its hash
  };

  std::vector<Entry> choose_witnesses() const;
  bool is_undisturbed(const Entry& write) const;
  Task<Result<std::vector<Entry>>> find_missing(const Read& read);
  Task<Status> add_if_missing(const Read& read, Entry witness, std::vector<Entry>& missing);
  Task<Result<bool>> is_missing(const Read& read, Entry witness);
  Task<Result<bool>> has_given_nothing_away(const Read& read);
  void keep_dates();

  Runtime& runtime_;
  std::deque<Log> logs_;
  RollbackMark mark_;
  std::optional<ChangeTrail> trail_;
  std::list<UnansweredClaim> unanswered_claims_;
  uint64_t last_claim_ended_ = 0;
  uint64_t dated_through_ = 0;  // what had ended by then needs no witness
  uint32_t failed_looks_ = 0;
  alignas(64) std::atomic<uint64_t> clock_ = 0;  // counts the changes that have ended
};

}  // namespace atsfs
