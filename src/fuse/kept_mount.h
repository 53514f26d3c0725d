// What of a mount outlives its daemon: /dev/fuse, and a table in shared memory with the requests in
// flight and all that the kernel expects us to remember. A keeper holds both between daemons.
//
// Invariants:
// - Whatever an answer tells the kernel is in the table before the answer is sent.
// - Only one daemon at a time has the table: a keeper passes it on only when the last has gone.
// - A mount ends only by end(), by umount, or when its keeper gives up. A daemon that merely exits
//   or dies leaves it to the next.
#pragma once

#include <deque>
#include <memory>

#include "fuse/kept_requests.h"
#include "layout/superblock.h"
#include "machine/mount_table.h"
#include "restart/keeper.h"
#include "restart/kept_records.h"
#include "restart/memory_file.h"

namespace atsfs::fuse {

class KeptMount {
 public:
  // The mount that a keeper holds there. If there is none, it is not mounted and has no table.
  static Result<std::unique_ptr<KeptMount>> inherit(KeeperOptions options);
  KeptMount(const KeptMount&) = delete;

  const std::filesystem::path& mountpoint() const { return options_.mountpoint; }
  bool is_mounted() const { return bool(mount_fds_.device); }
  int device() const { return mount_fds_.device.number(); }
  StoredFds take_stored_fds() { return std::move(mount_fds_.stored_fds); }
  const std::string& device_number() const { return entry_.device_number; }
  KeptRecords& records() { return table_->records; }
  PageExpiry& page_expiry() { return mount_fds_.page_expiry; }
  KeptRequests& requests() { return table_->requests; }
  KeptRequests& exports_requests(ThreadId thread) {
    return table_->exports_requests.at(thread.value);
  }

  // Of an inherited mount. Code::unsupported if only the keeper's program can read it.
  Status read_table();
  FileDescriptor take_keepers_program() { return std::move(mount_fds_.program); }
  // Under which it was mounted. Whoever takes another cannot go on with its open files.
  std::string host_name() const;
  VolumeOutline& volume_outline();
  // Checks that the directory is free, and makes a new table. Nothing may point into an old one.
  Status prepare(const std::string& host_name);
  // The directory has just been mounted through `device`.
  Status begin(int device);
  // Once this daemon serves, and again if its keeper dies. Returns Keeper::connection().
  Result<int> start_keeper(FdStore& fd_store);
  // From here on the mount dies with this daemon.
  void dismiss_keeper();
  // Also ends the connection, so that an unmount need not wait for any request.
  void let_go();
  // Unmounts, unless that has been done.
  void end();

 private:
  struct Table {
    explicit Table(std::unique_ptr<MemoryFile> mapped);

    std::unique_ptr<MemoryFile> file;
    KeptRecords records;
    KeptRequests requests;
    std::deque<KeptRequests> exports_requests;  // by thread
  };

  explicit KeptMount(KeeperOptions options) : options_(std::move(options)) {}
  Status use_table(std::unique_ptr<MemoryFile> file);
  void abort();

  KeeperOptions options_;
  MountEntry entry_;
  MountFds mount_fds_;
  std::optional<Keeper> keeper_;
  std::optional<Table> table_;
};

}  // namespace atsfs::fuse
