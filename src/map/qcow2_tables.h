// Which parts of a file are a qcow2 image's header and tables. QEMU rewrites a whole table to
// change one entry, so a write that is cut off there would ruin entries that it was not meant to
// change. Such pages go by BlockIo::rewrite() instead. See journal/qcow2-tables.md.
//
// A Parallels image has one table, which follows its header and counts as a part of that.
//
// A *directory* is an L1 table or the table of refcounts: its entries point at other tables.
//
// Invariants:
// - This decides only how bytes are sent. So a forged header costs only its own guest's time.
// - Unless it is stale, it covers every table that the file's header leads to. It may cover more.
// - The lists change only under an exclusive range lock, when no worker is inside a Shortcut.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/semaphore.h"
#include "claim/host_session.h"
#include "layout/qcow2.h"
#include "map/range_lock.h"

namespace atsfs {

class Qcow2Tables {
 public:
  // It takes no lock, and gives zeros beyond the end of the file.
  using Read = std::function<Task<Status>(uint64_t offset, std::span<uint8_t> into)>;

  Qcow2Tables(HostSession& session, RangeLock& ranges, Read read);

  bool is_known() const { return state_ == State::known; }
  bool is_stale() const { return state_ == State::stale; }
  // Before a change, with no range locked. It costs any other file one read.
  Task<Status> learn();
  // Under an exclusive lock, for whatever replaces the file's bytes without writing them.
  void forget() { state_ = State::stale; }

  bool lists(uint64_t begin, uint64_t end) const;
  bool may_be_in(uint64_t begin, uint64_t end) const;
  // Such a write must lock its pages exclusively, and be noted before it is sent.
  bool concerns(uint64_t offset, Buffers from) const;
  void note_write(uint64_t offset, Buffers from);
  // From inside a Shortcut.
  bool leaves_to_workers(uint64_t offset, Buffers from) const {
    return is_known() && !concerns(offset, from);
  }

 private:
  // While something cannot be read, any page may be a table.
  enum class State : uint8_t { stale, unreadable, known };

  Task<Status> read_everything();
  Task<Status> read_snapshots(const qcow2::Header& header);
  Task<Status> read_directory(uint64_t offset, uint64_t length);
  // What cannot be read is noted, and passes for zeros.
  Task<Result<Bytes>> read(uint64_t offset, uint64_t length);
  Task<Result<std::optional<qcow2::Header>>> read_header();
  bool may_read(uint64_t offset, uint64_t length);
  void add_tables(std::span<const uint8_t> entries);
  bool has_a_directory_in(uint64_t begin, uint64_t end) const;
  void end_learning();

  HostSession& session_;
  RangeLock& ranges_;
  const Read read_;
  Semaphore learning_;
  std::atomic<State> state_ = State::stale;
  uint64_t cluster_bytes_ = 0;                // 0 for any other file
  std::map<uint64_t, uint64_t> directories_;  // where each begins and ends
  std::vector<uint64_t> tables_;  // sorted; each is a cluster, and the header's is first
  uint64_t bytes_read_ = 0;
  bool has_too_many_ = false, has_missed_some_ = false;
  std::optional<Instant> unreadable_since_;
  Instant next_attempt_{};  // while it is unreadable
};

}  // namespace atsfs
