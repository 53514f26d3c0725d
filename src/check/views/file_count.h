// How many files a volume has, and what they promise their guests. With many files that takes too
// long for `atsfs status`, so the janitor counts them from time to time.
#pragma once

#include "check/views/survey.h"

namespace atsfs::check {

// With no more indexes than this, or no more files, `status` counts for itself.
inline constexpr uint32_t small_file_table = 4096, few_files = 1000;
inline constexpr Duration life_of_a_count = 2h;

Task<Status> add_to_count(const Reader& reader, const std::vector<FileView>& files,
                          FileCount& count);
// The published one, if it is no older than that.
Task<Result<std::optional<FileCount>>> read_file_count(const Reader& reader, Duration age);
// By a sample of the file table.
Task<Result<uint64_t>> estimate_files(const Reader& reader);

}  // namespace atsfs::check
