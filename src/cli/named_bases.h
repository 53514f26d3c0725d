// The backing files that an image's qcow2 headers name on its own volume. They stand in for what a
// daemon knows of a guest's files once that guest has ended, and show what a name leads to now.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace atsfs::cli {

enum class Listed {
  all,             // what the daemon has listed, and the snapshots that the headers name
  only_snapshots,  // the guest has ended, so it fails if they name anything else
  as_of_now,       // it is yet to start: whatever they name, as it stands now
};

struct NamedBase {
  std::filesystem::path path;
  uint64_t inode;
  std::string name{};  // as the header has it
};

// The nearest first.
Result<std::vector<NamedBase>> named_bases(std::filesystem::path image,
                                           bool with_unfollowed = false);

// The end of a ticket's text (guest/saved_bases.h). `known` is the daemon's.
Result<std::string> list_bases(const std::string& image, const std::string& known, Listed which);
// The same for a guest that is yet to start, after the image itself.
Result<std::string> list_before_a_start(const std::string& image);
// `list` is from that, and loses the image itself, which its guest has written.
Result<std::string> bases_beneath(const std::string& image, const std::string& list);
// Code::superseded if the ticket lists bases, and a header names another.
Status check_named_bases(const std::string& image, const std::string& ticket);

}  // namespace atsfs::cli
