// The text that is kept with a save says how each file stood that its guest only read on that
// volume: the ticket is followed by "+INODE.TENURE" for each, with the first tenure that it has not
// seen. A snapshot cannot change, so only its number counts.
#pragma once

#include <set>

#include "volume/volume.h"

namespace atsfs {

struct SavedBase {
  uint64_t inode = 0;
  Tenure unseen_from;
};

std::string to_string(SavedBase base);
// All from the first '+' of a ticket's text. Whatever comes before that is ignored here.
std::string bases_in(std::string_view ticket);
Result<std::vector<SavedBase>> parse_bases(std::string_view text);

// Code::superseded if one has been written or deleted since, or is not among `opened`, which are
// the arriving guest's files once it has all of them.
Task<Status> check_bases(std::shared_ptr<Volume> volume, std::string bases,
                         std::optional<std::set<FileId>> opened);

}  // namespace atsfs
