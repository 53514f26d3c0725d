// "Has the file changed since this handle last saw it?" A Token is what one Handle remembers, a
// Finding is what the disk shows, and judge() is the only answer. No I/O. spec/resume.pml models
// it. A guest that begins a hold is judged by ticket_rule.h instead.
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

  // For a migration with no locks.
  bool is_open_for_writing = false;
  bool was_open_for_writing = false;  // ever, which outlasts a reopening
  bool is_guests = false;             // whose memory holds what it has read
  bool has_let_go = false;            // because the successor asked. It never writes again.
  bool has_written = false;           // ever, as a guest's

  // Of a guest that has had a reader lease since its last hold: the first tenure whose writes it
  // has not seen.
  Tenure unseen_from;
  bool is_given_to_a_save = false;  // its guest's ticket is, so its next change draws another

  bool operator==(const Token&) const = default;
  bool needs_writer() const { return access == Access::exclusive || has_changed; }
  bool needs_lease() const { return access != Access::none || has_changed; }
  // It wrote the file, or ran on it, and no longer holds it: as a migration's source.
  bool has_given_it_up() const {
    return !needs_lease() && (has_handed_over || has_let_go || stage >= Stage::left);
  }

  static void fields(auto& codec, auto& self) {
    codec(self.file, self.process.id, self.process.birth, self.program, self.lineage);
    codec(self.stage, self.life, self.seen, self.rival, self.sharing);
    codec(self.access, self.has_changed, self.takes_turns, self.has_lock, self.was_fenced);
    codec(self.guest, self.has_run, self.has_handed_over);
    codec(self.is_open_for_writing, self.was_open_for_writing, self.is_guests, self.has_let_go,
          self.has_written);
    codec(self.guest.is_overwritten);
    codec(self.is_given_to_a_save, self.unseen_from);
  }
};

// For another process. Its layout is under restart/saved_state.h's version.
using SavedToken = std::array<uint64_t, 24>;
SavedToken save(const Token& token);
std::optional<Token> load_token(const SavedToken& saved);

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
  bool may_have_lost_writes = false;  // see Succession
};

enum class Occasion {
  lease,     // this host has taken a lease on the file
  read,      // a guest has read its disk with no lease
  restart,   // the handle's daemon has been replaced
  comeback,  // likewise, or its host was fenced, but only after its guest had flushed and handed
             // over
  resume,    // the operator asks for it, after a fence
};

enum class Verdict {
  go_on,
  written,
  taken_over,
  lock_ended,
  held_by_rival,
  shared_by_rival,
  writes_lost,
};

Verdict judge(const Token& token, const Finding& disk, Occasion occasion);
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
