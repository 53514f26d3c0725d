// What a migration does not carry from one export to the next, kept in attributes of the image.
#pragma once

#include "vhost/ring_state.h"
#include "volume/volume.h"

namespace atsfs::vhost {

// Set while the guest has its write cache switched off.
inline constexpr const char* write_through_note = "user.atsfs.write_through";
// A new value each time that a guest runs on after a stop, any of which may have been a switchover.
// When such a guest hands over, it leaves handed_over_at(), which excuses what it has written,
// to the target that has the stamp of that hand-over.
inline constexpr const char* ran_on_note = "user.atsfs.ran_on";

// An empty note is an absent one.
struct ImageNotes {
  std::string write_through, ran_on;
};

// What a guest found when its QEMU connected. A migration's target connects while its source runs.
struct Arrival {
  std::string ran_on;
  Tenure holder;  // see Token::opened_during
};

std::string handed_over_at(WriteMark mark);
Migration migration_of(const Arrival& arrival, RingMark rings, const std::string& ran_on,
                       WriteMark mark);

Task<Result<ImageNotes>> read_notes(Runtime& runtime, Volume& volume, FileId file);
Task<Status> write_note(Volume& volume, FileId file, const char* name, std::string value);

}  // namespace atsfs::vhost
