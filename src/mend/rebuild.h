// Turning the drafts of a page into records, once every host has answered. docs/repair.md has the
// table of kinds. Each fails with Code::damaged where it would have to guess.
#pragma once

#include "check/reading/reader.h"
#include "map/context.h"
#include "mend/drafts.h"
#include "mend/recollection.h"

namespace atsfs::mend {

// Whether an operator has agreed to set aside a file whose name is lost, and to clear attributes.
enum class Loss { refused, accepted };

struct Job {
  ImageContext& context;
  const check::Reader& reader;
  Drafts& drafts;
  Loss loss;
  std::vector<std::string>& losses;  // to tell the operator

  HostSession& session() const { return context.session; }
  const Geometry& geometry() const { return reader.geometry(); }
};

// Before anything is written.
Status check_superblock_is_ours(const TablePage& found, const Geometry& geometry);
// A bit for each sector of the page that is an inode, and could be rebuilt from this host's copy.
Task<Result<uint8_t>> prove_copies(HostSession& session, const Recollection& recollection,
                                   Sector page);
// Whether zeros can be written over an unreadable page at no loss, should it be readable after all.
// `remembered` is that of a MendingAnswer.
Task<Result<bool>> can_rebuild_files(const check::Reader& reader, const TablePage& found,
                                     uint8_t remembered);
Task<Result<bool>> can_rebuild_xattrs(const check::Reader& reader, const TablePage& found);

Task<Status> rebuild_superblock(Job job);
Task<Status> rebuild_copy(Job job);
Task<Status> shut_out_the_owners(Job job);  // of the slots, before the next
Task<Status> rebuild_slots(Job job);
Task<Status> rebuild_regions(Job job);
Task<Status> rebuild_files(Job job);
Task<Status> rebuild_buckets(Job job);  // and lock records
Task<Status> rebuild_xattrs(Job job);

template <typename R>
Task<Result<check::Found<R>>> read_record(const check::Reader& reader, Sector address) {
  CO_ASSIGN(auto records, co_await reader.table<R>({address, 1}));
  co_return Result<check::Found<R>>(std::in_place, std::move(records[0]));
}

inline Error more_is_damaged() {
  return {Code::damaged, "what it would be rebuilt from is damaged too"};
}

}  // namespace atsfs::mend
