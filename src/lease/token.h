// "Has the disk changed since this guest last saw it?" A Token is what one Handle remembers, a
// Finding is what the disk shows, and judge() is the only answer. No I/O. spec/resume.pml models
// it.
//
// Invariants:
// - Tenures only rise, and a tenure is named in the root page before its first change. So "written
//   since" is one comparison, and no later event undoes it.
// - Nothing that this host does with a lease changes a Finding, short of writing. So a verdict can
//   be asked for under the lease, where it stays true.
// - A Token is plain data. Any process of the same host can make a Handle from it.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "cluster/lineage.h"
#include "layout/file.h"
#include "lease/credential.h"
#include "lease/program.h"

namespace atsfs {

enum class Access : uint8_t {
  none,       // reads may lag another host's writes by 2 s, unless it is open for writing
  shared,     // a reader lease: no host can write
  exclusive,  // the writer lease
};

// What a handle has witnessed of its host's writer lease, whichever handle needed that.
enum class Stage : uint8_t {
  fresh,       // nothing, so it may queue behind any number of writers
  present,     // the host held it, in `life`
  left,        // the host gave it up
  superseded,  // and another has written since. For good.
};

// A guest is known by its process, and all the handles of one are its disks. See machine/process.h.
struct Process {
  int32_t id = 0;      // 0 if it is hidden from us
  uint64_t birth = 0;  // ids are reused

  auto operator<=>(const Process&) const = default;
};

struct Token {
  FileId file;
  Process process;  // if the front end knows
  Program program = Program::unknown;
  Lineage lineage;
  Tenure opened_during;  // of the writer, on any host, that held the file then; 0 if none did
  Tenure opened_before;  // the next to begin after that

  // What it has seen.
  Stage stage = Stage::fresh;
  Incarnation life;
  Tenure seen;  // the last to have written
  Hold rival;   // the last by another host
  Sharing sharing;

  // What it holds.
  Access access = Access::none;
  bool has_changed = false;  // which holds the writer lease too
  bool takes_turns = false;  // it has asked for a lock, and so expects other hosts' writes
  bool has_lock = false;     // other than QEMU's bytes
  bool was_fenced = false;   // its user may have had errors, so only a resume wakes it

  // As the disk of a guest, which may also migrate within this host.
  GuestState guest;
  bool has_run = false;
  bool has_handed_over = false;
  Tenure seen_at_hand_over;

  // For a migration with no locks.
  bool is_open_for_writing = false;
  bool was_open_for_writing = false;       // ever, which outlasts a reopening
  bool is_guests = false;                  // whose memory holds what it has read
  uint32_t handoffs_at_open = UINT32_MAX;  // as the lease record counts them, once it is open
  bool has_let_go = false;                 // because the successor asked. It never writes again.
  bool has_written = false;                // ever, as a guest's
  bool is_too_late = false;    // it was opened too long after the last of those to be its target
  bool may_only_read = false;  // it may be the target of a stale guest: see Handle::check_source()
  uint8_t seeks = 0;           // to the end, as far as they matter: see Handle::count_seek()
  uint32_t own_cancellation = 0;     // the last that its guest has made, by going on
  bool owes_a_cancellation = false;  // the array failed that, so its next change makes it
  bool is_overtaken = false;  // another QEMU of this host, which may be its target, has written

  bool operator==(const Token&) const = default;
  bool needs_writer() const { return access == Access::exclusive || has_changed; }
  bool needs_lease() const { return access != Access::none || has_changed; }
  // It may be a migration's target, and has shown no sign that its guest runs.
  bool is_yet_to_arrive() const {
    return is_guests && opened_during != Tenure{} && !has_run && !has_written;
  }
  // Likewise by its command line, which also holds if its source had no lease.
  bool may_be_a_target() const {
    return program == Program::incoming_guest && !has_run && !has_written;
  }
  bool awaits_a_switchover() const { return may_be_a_target() && seeks < 2; }
  // If it is yet to arrive, or may be a target: the last cancellation that does not refuse it.
  std::optional<uint32_t> harmless_cancellation() const {
    if (!may_be_a_target() && !is_yet_to_arrive()) return std::nullopt;
    return std::max(handoffs_at_open, own_cancellation);
  }
  // It wrote the file, or ran on it, and no longer holds it: as a migration's source.
  bool has_given_it_up() const {
    return !needs_lease() && (has_handed_over || has_let_go || stage >= Stage::left);
  }

  static void fields(auto& codec, auto& self) {
    codec(self.file, self.process.id, self.process.birth, self.lineage, self.opened_during,
          self.stage, self.life, self.seen, self.rival, self.sharing, self.access, self.has_changed,
          self.takes_turns, self.has_lock, self.was_fenced, self.has_run, self.has_handed_over,
          self.seen_at_hand_over);
    codec(self.is_open_for_writing, self.handoffs_at_open, self.has_let_go, self.is_too_late);
    codec(self.is_guests, self.was_open_for_writing);
    codec(self.program, self.has_written, self.may_only_read);
    codec(self.seeks, self.own_cancellation, self.owes_a_cancellation, self.is_overtaken);
    codec(self.opened_before, self.guest);
  }
};

// For another process. Its layout is under restart/saved_state.h's version.
using SavedToken = std::array<uint64_t, 24>;
SavedToken save(const Token& token);
std::optional<Token> load_token(const SavedToken& saved);

// What a guest that has yet to run here knows of its source. Only an export can learn the last
// four; see export/image_notes.h.
struct Migration {
  Tenure source;                 // that held the image when the guest's QEMU started; 0 if none did
  bool has_run_on = false;       // some guest has been resumed since then
  bool is_handed_over = false;   // one that had been has stopped again, after the last write
  bool is_another_stop = false;  // but this guest's memory is from a different stop
  bool is_stranded = false;      // it stopped before the last write, and the lease listed a host
};

struct Finding {
  Lineage lineage;
  Incarnation life;        // this host's present one
  bool is_leased = false;  // else the rest may be out of date
  bool is_writer = false;  // in the foreground
  Tenure last_written_in;
  Tenure being_written_in;  // by another host, whose changes a view's root page may not show yet
  Incarnation last_writer;
  Hold rival;
  Sharing sharing;
  CarriedOn carried_on;
  uint32_t cancellation = 0;  // see LeaseRecord
  uint32_t arrival =
      0;  // the latest handoff whose target, on another host, has written with no lock
  bool may_have_lost_writes = false;  // see Succession
  Migration migration;
};

enum class Occasion {
  lease,     // this host has taken a lease on the file
  read,      // a guest has read its disk with no lease
  run,       // the handle has its lease, and its guest is about to run
  restart,   // the handle's daemon has been replaced
  comeback,  // likewise, or its host was fenced, but only after its guest had flushed and handed
             // over
  resume,    // the operator asks for it, after a fence
};

enum class Verdict {
  go_on,
  written,
  written_since_hand_over,
  written_since_arrival,
  source_ran_on,
  written_since_pause,
  taken_over,
  lock_ended,
  held_by_rival,
  shared_by_rival,
  writes_lost,
};

Verdict judge(const Token& token, const Finding& disk, Occasion occasion);
// By the record alone, in which any hold counts as a write: its guest could take the lease and go
// on.
bool may_run_on(const Token& token, const LeaseRecord& lease, HostTag host);
// Another host has had the file since a takeover took it from the token's writer.
bool is_taken(const Token& token, const Finding& disk);
// Code::superseded. `rival` is the name of the host in the Finding.
Error explain(Verdict verdict, std::string_view rival = "another host");

// Why a guest is not resumed.
struct Refusal {
  FileId file;
  Error error;
  bool is_taken = false;

  // Otherwise it is worth trying again.
  bool is_final() const { return error.code == Code::superseded || error.code == Code::stale; }
};

// The token after its handle has seen `disk`, and after its host has given up the writer lease.
Token having_seen(Token token, const Finding& disk);
Token having_left(Token token, const Finding& disk);
// The token of a guest's new handle, once it has been told what its `earlier` one knows.
Token having_reopened(Token token, const Token& earlier);

}  // namespace atsfs
