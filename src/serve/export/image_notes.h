// What a migration does not carry from one export to the next, kept in attributes of the image.
#pragma once

#include "volume/volume.h"

namespace atsfs::vhost {

// Set while the guest has its write cache switched off.
inline constexpr const char* write_through_note = "user.atsfs.write_through";
// A new value each time that a guest runs on after handing the image over, until it next hands
// over. A migration's target that sees a new value has memory that is older than the disk.
inline constexpr const char* ran_on_note = "user.atsfs.ran_on";

// An empty note is an absent one.
struct ImageNotes {
  std::string write_through, ran_on;
};

Task<Result<ImageNotes>> read_notes(Runtime& runtime, Volume& volume, FileId file);
Task<Status> write_note(Volume& volume, FileId file, const char* name, std::string value);

}  // namespace atsfs::vhost
