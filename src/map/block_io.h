// One image's commands to its data blocks: any bytes within a block, as whole sectors.
//
// Offsets are the file's; only their part within a block counts. The caller has locked the sectors,
// exclusively if it changes part of one.
#pragma once

#include "map/context.h"

namespace atsfs {

inline bool is_whole_sectors(uint64_t offset, uint64_t length) {
  return (offset | length) % sector_bytes == 0;
}

inline Sector sector_of(Block block, uint64_t offset) {
  return first_sector(block) + offset % block_bytes / sector_bytes;
}

inline Label label_of(FileIndex file) { return {file.value + 1}; }
inline FileIndex file_of(Label label) { return {label.value - 1}; }

class BlockIo {
 public:
  BlockIo(ImageContext& context, FileIndex file);

  // Large transfers then use that worker's session, so that it does the copying.
  void set_thread(ThreadId thread) { thread_ = thread; }

  Task<Status> read(Block block, uint64_t offset, Buffers into);
  Task<Status> write(Block block, uint64_t offset, Buffers from);
  Task<Status> zero(Block block, uint64_t begin, uint64_t end);
  Task<Status> zero(std::span<const Block> blocks);
  Task<Status> flush();

  // Whether a change has returned since the last call. Even one that failed is not over until it is
  // flushed: the device sends its finished parts again when a path comes back.
  bool take_flush_due() { return std::exchange(flush_due_, false); }

 private:
  ThreadId carrier_of(uint64_t offset, uint64_t length) const;
  FairShare& share_of(ThreadId carrier) { return carrier == the_core ? share_ : workers_share_; }
  Task<Status> write_part_of_sectors(Sector first, uint64_t head, Buffers from);
  Task<Status> zero_sectors(std::span<const Extent> extents);

  HostSession& session_;
  const Label label_;
  FairShare share_, workers_share_;
  ThreadId thread_;
  bool flush_due_ = false;
};

}  // namespace atsfs
