// Mends one damaged page of one-sector records at a time, while every host runs. docs/repair.md has
// the table of kinds, spec/mending.pml the model, and journal/mending.md the reasons.
//
// 1. An unreadable page cannot be compared, so it is first written over with zeros. That is the
//    only plain write, and it writes no claim. If it lands late it is only more damage.
// 2. Each damaged sector is replaced by a draft: see drafts.h.
// 3. Every host adds what it holds there, or is taken over: see roll_call.h.
// 4. The rest is rebuilt from the other records, and each draft becomes a record: see rebuild.h.
//
// A request that meets the damage waits meanwhile. Nothing is mended beside other damage, which may
// be an array in trouble or a stray write that has gone further, nor with timed fencing.
#pragma once

#include <map>

#include "base/semaphore.h"
#include "claim/damage_watch.h"
#include "image/images.h"
#include "mend/copyist.h"
#include "mend/rebuild.h"
#include "mend/roll_call.h"

namespace atsfs::mend {

class Mender final : public DamageWatch {
 public:
  Mender(ImageContext& context, Images& images, Takeovers& takeovers);

  void start();           // before the host joins, since its predecessor's replay may need it
  Task<> leave_copies();  // once it has given everything back
  Task<> leave_copy_of(FileId file);  // after a change that no other record would bear out
  // Before and after a handoff, which must outlast both this host and the lease.
  Task<Status> require_sound_notes(FileId file);
  Task<Status> leave_copy_of_lease(FileId file);

  // For an operator: looks at every table and map, and mends at a loss if it must. Says what it has
  // done.
  Task<Result<std::vector<std::string>>> mend_all();

  uint64_t begin(Sector address, std::span<const uint8_t> desired) override {
    if (!desired.empty()) copyist_.note_change(address);
    return recollection_.begin(address, desired);
  }
  void end(Sector address, uint64_t begun, std::span<const uint8_t> found) override {
    recollection_.end(address, begun, found);
  }
  void note_files(Sector first, std::span<const uint8_t> sectors) override {
    recollection_.note_files(first, sectors);
  }
  void report(Sector address) override;
  Task<bool> await_news(Sector address, Duration deadline) override;
  // Mending may have to outwait a takeover, and be tried again.
  Duration deadline() const override { return context_.deadline(3 * session_.patience()); }

 private:
  enum class Maps {
    written_here,
    unwritten,
    both
  };  // the last is for an operator, and is not paced

  bool is_on() const;
  bool may_peers_mend() const;
  bool are_notes_lost(FileId file) const;
  void enqueue(Sector address);
  Task<> watch_slots();
  Task<> show_life();
  Task<> keep_copies();
  Task<Status> look_for_the_last_copy();
  Task<Status> copy_all_unless_done();
  Task<> patrol();
  Task<> patrol_maps(Maps which);
  Task<Result<std::vector<FileId>>> files_with(Maps which, const check::Reader& reader);
  Task<Status> mend_maps(Maps which, std::vector<std::string>& done);
  Task<Result<std::set<Sector>>> find_damage(Extent extent);
  Task<> recount_when_due();
  Task<> work();
  Task<Status> mend(Sector page, Loss loss, std::vector<std::string>& done);
  Task<Status> attempt(Sector page, Loss loss, std::vector<std::string>& done);
  Task<Status> require_sound_neighbours(Sector page);
  Task<Status> make_readable(const check::Reader& reader, const TablePage& found, Loss loss);

  ImageContext& context_;
  Images& images_;
  HostSession& session_;
  Recollection recollection_;
  Copyist copyist_{session_, recollection_};
  RollCall roll_call_;
  std::set<Sector> pending_;
  struct Failure {
    Duration rest_until;     // in healthy time
    Duration last_deadline;  // of the requests that it has failed
    bool may_pass = false;
    std::string message;
  };
  std::map<Sector, Failure> failures_;
  bool is_recount_due_ = false;
  Semaphore one_at_a_time_;
  Signal reported_, news_, regions_mended_;
};

}  // namespace atsfs::mend
