// One owner of locks on an open file, who shows the referee every request and every answer.
//
// Each of the first `cells` bytes guards a cell of the file's data. The next one is flock's.
#pragma once

#include "locks/file_locks.h"
#include "tests/simulation/users/checked_file.h"

namespace atsfs::sim {

inline constexpr uint64_t cells = 5;
inline constexpr ByteRange all_cells{0, cells - 1};

class CheckedLocks {
 public:
  // `table` is shared by the owners of that file in that life.
  CheckedLocks(Referee& referee, Life& life, CheckedFile& file, std::shared_ptr<ByteLocks> table);

  bool holds(uint64_t cell, bool exclusively) const {
    return (exclusively ? owner_.held_exclusively : owner_.held)[cell];
  }

  // Code::busy if it is refused, or if `keep_waiting` says no.
  Task<Status> lock(LockedRange wanted, std::function<bool()> keep_waiting = nullptr);
  Task<Status> unlock(ByteRange range);
  Task<Status> unlock_all();
  Task<Status> test(LockedRange wanted);

  // These need a lock of the cell.
  Task<Status> write(uint64_t cell) { return file_.write(offset_of_cell(cell), cell_bytes); }
  Task<Status> read(uint64_t cell);

 private:
  static constexpr uint64_t cell_bytes = 64;
  static uint64_t offset_of_cell(uint64_t cell) { return cell * (block_bytes / 4 + sector_bytes); }

  Task<Result<bool>> wait_for(ByteLock wanted, std::function<bool()> keep_waiting);
  Task<Status> settle();
  bool accept(const Error* error, std::string_view what, LockedRange lock);

  Referee& referee_;
  Life& life_;
  CheckedFile& file_;
  FileHistory& history_;
  LockHistory::Owner& owner_;
  const LockOwner name_;
  const std::shared_ptr<ByteLocks> table_;
  const std::shared_ptr<FileLocks> locks_;
};

}  // namespace atsfs::sim
