// What a repair makes of a file, by the state of the records that say what was written to it.
//
// The model is that any one record, or any one MiB, is destroyed or unreadable. Beyond that, a
// repair promises only that no block is in two files, and that a doubtful file is set aside. So a
// file that no row of the table vouches for is set aside. So is one whose map has lost an entry.
#pragma once

namespace atsfs::check {

struct FileState {
  // Of the host that the lease names as the writer.
  enum class Slot { sound, lost };
  enum class Lease {
    unheld,
    tidying,
    writing,
    marked,    // by an earlier repair or replay, which found that data is lost
    outdated,  // some journal has records of a later tenure
    lost,
  };
  // The writer's. If the lease is lost, all of them together: then the last here that applies.
  enum class Journal {
    silent,
    has_records,
    missing,     // its ring has no page of that life
    ambiguous,   // two lives have records of the latest tenure
    skipped,     // a takeover has ended, and the root lacks its records
    incomplete,  // it is broken, or may have been wiped
  };
  enum class Root {
    sound,    // or blank, for a file that has not written one
    anyones,  // none, at an index that earlier files have had, so old records may be theirs
    lost,
  };
  enum class Origin { none, sound, doubtful, lost };

  Slot slot = Slot::sound;
  Lease lease = Lease::unheld;
  Journal journal = Journal::silent;
  Root root = Root::sound;
  Origin origin = Origin::none;
};

// Whatever records are found are applied to a file that is set aside too.
enum class Verdict { keep, replay, set_aside };

Verdict verdict_on(FileState state);

}  // namespace atsfs::check
