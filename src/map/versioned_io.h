// Reads, first writes and trims of a file whose MiB may have several versions. Content calls it
// wherever JournalledMap::locate() finds more than a plain block or hole, with the pages locked.
//
// Invariants:
// - Only a private version changes, or one that was private when the request was placed.
// - A page joins a mask only after its data is durable. Until then it is *reserved*, and no other
//   first write touches it.
// - A first write is answered once its pages are in the mask, and its `own` or its promise is
//   written. A promise is closed before its reservation ends.
// - Nothing here waits for space. What needs a block from a dry pool says so, and is tried again.
#pragma once

#include "map/discards.h"

namespace atsfs {

// What a trim fails with if it needs a block that the pool lacks.
Error pool_is_dry();
inline bool met_a_dry_pool(const Status& status) { return failed_with(status, Code::interrupted); }

class VersionedIo {
 public:
  VersionedIo(ImageContext& context, JournalledMap& map, BlockIo& io, Discards& discards);

  // `viewer` is a snapshot's epoch, or last_epoch for the image. A read lies within one MiB.
  Task<Status> read(Epoch viewer, uint64_t offset, Buffers into);
  // The first MiB from `first` on that may have data, or that surely has none. Or else `end`.
  Task<Result<LogicalBlock>> seek(Epoch viewer, LogicalBlock first, LogicalBlock end,
                                  bool for_data);
  // For the image. The pages must be loaded.
  bool may_have_data(LogicalBlock logical);

  // In a step, for Location::Kind::needs_version. False if the pool is dry.
  Result<bool> add_private_block(LogicalBlock logical);

  // For Location::Kind::lacks_pages, with no wait since, and only if the pages are not reserved.
  // Part of a page is merged with the rest of it from an older version.
  Task<Status> write_first(uint64_t offset, Buffers from);
  // The same in two halves, between which the caller writes whole pages. A fill names its target,
  // and shares the range lock like any other write.
  Reservation reserve(LogicalBlock logical, PageRun pages, std::optional<Version> target = {});
  // Returns nothing if it may not. Else it is a copy to send in place of `from`, which a guest can
  // change at any time. The copy lasts until finish().
  Buffers promise(Reservation reservation, uint64_t offset, Buffers from);
  // Returns when the write may be answered. If the data was not written, the pages stay as they
  // were.
  Task<Status> finish(Reservation reservation, Status written);
  void end_reservation(Reservation reservation);
  bool is_reserved(LogicalBlock logical, PageRun pages) const;
  Task<Status> wait_for_a_reservation() { return context_.session.wait(reservation_ended_); }

  // These two need their range locked exclusively, and may meet a dry pool.
  Task<Status> zero(LogicalBlock logical, PageRun pages);
  // Whatever plane 0 has there that is private must have been discarded. Sets `has_discarded` if
  // it leaves blocks for the tidier.
  Task<Status> trim(LogicalBlock first, LogicalBlock end, bool& has_discarded);
  // Whether the image takes any of these pages from a block. The pages must be loaded.
  bool has_data(LogicalBlock logical, PageRun pages);

 private:
  struct Reserved {
    LogicalBlock logical;
    PageRun pages;
    Version target;
    std::optional<JournalRecord> promise{};
    Sequence promised_by{};
    std::unique_ptr<uint8_t[]> copy{};
    iovec data{};
  };

  Task<Status> withdraw(JournalRecord promise);

  // Reads the image until two reads agree, since a misread would be written back for good.
  Task<Status> read_to_merge(uint64_t offset, Bytes& into);
  // The newest version that the image sees, if that is private.
  std::optional<Version> private_version(LogicalBlock logical);
  // In a step, where no private version has a block.
  Status cover_with_zeros(LogicalBlock logical, PageRun pages);

  ImageContext& context_;
  JournalledMap& map_;
  const Epochs& epochs_;
  BlockIo& io_;
  Discards& discards_;
  std::map<Reservation, Reserved> reserved_;
  Reservation last_reservation_;
  Signal reservation_ended_;
};

}  // namespace atsfs
