#include "fuse/kept_mount.h"

#include <poll.h>

#include <thread>

#include "base/hooks.h"
#include "layout/slot.h"
#include "machine/child_call.h"
#include "restart/saved_state.h"

namespace atsfs::fuse {
namespace {

struct Heading {
  uint64_t version;  // the file's first word, in every version
  char host_name[max_host_name_bytes + 1];
  VolumeOutline outline;
  Spare<32> spare;
};

constexpr uint64_t version_bytes = 4 * KiB, records_bytes = 8 * GiB;
constexpr uint64_t requests_bytes = KeptRequests::of_the_mount.bytes();
constexpr uint64_t threads_bytes = KeptRequests::of_a_thread.bytes();
constexpr uint64_t leading_bytes = version_bytes + records_bytes + requests_bytes;
constexpr uint64_t table_bytes = leading_bytes + max_threads * threads_bytes;

constexpr int milliseconds_for_an_abort = 30000;

bool has_ended(const FileDescriptor& device, int wait_in_milliseconds = 0) {
  pollfd end{device.number(), 0};
  return TEMP_FAILURE_RETRY(poll(&end, 1, wait_in_milliseconds)) > 0;
}

}  // namespace

KeptMount::Table::Table(std::unique_ptr<MemoryFile> mapped)
    : file(std::move(mapped)),
      records(file->memory().part(version_bytes, records_bytes)),
      requests(file->memory().part(version_bytes + records_bytes, requests_bytes)) {
  for (uint64_t start = leading_bytes; start < table_bytes; start += threads_bytes) {
    exports_requests.emplace_back(file->memory().part(start, threads_bytes),
                                  KeptRequests::of_a_thread);
  }
}

Result<std::unique_ptr<KeptMount>> KeptMount::inherit(KeeperOptions options) {
  std::unique_ptr<KeptMount> mount(new KeptMount(std::move(options)));
  const std::optional<MountEntry> entry = mount_on(mount->mountpoint());
  if (!entry) return mount;
  ASSIGN(mount->keeper_, Keeper::find(*entry, mount->mount_fds_));
  if (!mount->keeper_) return mount;
  mount->entry_ = *entry;
  mount->options_.mountpoint = entry->mountpoint;
  return mount;
}

Status KeptMount::read_table() {
  uint64_t version = 0;
  std::ignore = pread(mount_fds_.table.number(), &version, sizeof version, 0);
  TRY(check_saved_state_version(version, mountpoint()));
  if (mount_fds_.is_cut_short) {
    return fail(Code::busy, "the keeper of {} is late; try again", mountpoint().string());
  }
  ASSIGN(auto file, MemoryFile::inherit(std::move(mount_fds_.table), table_bytes));
  return use_table(std::move(file));
}

std::string KeptMount::host_name() const { return table_->file->memory().as<Heading>().host_name; }

VolumeOutline& KeptMount::volume_outline() { return table_->file->memory().as<Heading>().outline; }

Status KeptMount::prepare(const std::string& host_name) {
  ATSFS_ASSERT(!is_mounted());
  ASSIGN(options_.mountpoint, prepare_mountpoint(mountpoint()));
  ASSIGN(auto file, MemoryFile::create("atsfs-table", table_bytes));
  Heading& heading = file->memory().as<Heading>();
  heading.version = saved_state_version;
  host_name.copy(heading.host_name, max_host_name_bytes);
  return use_table(std::move(file));
}

Status KeptMount::use_table(std::unique_ptr<MemoryFile> file) {
  ASSIGN(mount_fds_.table, file->copy_of_descriptor());
  table_.emplace(std::move(file));
  return ok();
}

Status KeptMount::begin(int device) {
  ATSFS_ASSERT(!is_mounted());
  ASSIGN(entry_, find_mount(mountpoint()));
  mount_fds_.device = FileDescriptor(fcntl(device, F_DUPFD_CLOEXEC, 0));
  ASSIGN(mount_fds_.listener, Keeper::listen(entry_.keeper_socket()));
  return ok();
}

Result<int> KeptMount::start_keeper(FdStore& fd_store) {
  Result<Keeper> next = Keeper::start(options_, mount_fds_, fd_store, keeper_);
  // Whatever becomes of the next, or the last would end the mount under a daemon that serves it.
  const bool must_relieve_the_last = keeper_ && guard("daemon_relieves_the_last_keeper");
  if (must_relieve_the_last) keeper_->relieve();
  ASSIGN(keeper_, std::move(next));
  // Only now does the keeper have a program that reads this version.
  table_->file->memory().as<Heading>().version = saved_state_version;
  return keeper_->connection();
}

void KeptMount::dismiss_keeper() {
  if (auto keeper = std::exchange(keeper_, std::nullopt)) keeper->dismiss();
}

// To close the device would not do. A stuck answer keeps it open, and the last close can wait for a
// reader's page. So can this, and hence the child.
void KeptMount::abort() {
  Result<FileDescriptor> control = open_fuse_control(entry_.device_number, "abort");
  if (!control || has_ended(mount_fds_.device)) return;  // or the number may be another's
  // Only the thread knows when it has its own copy, so ours stays open. A daemon ends few mounts.
  std::thread([control = control->release()] {
    isolate_this_thread(control);
    call_in_a_child([=] { return write(control, "1", 1) < 0; });
  }).detach();
  // Without the device, end() still takes the mount for ours.
  if (has_ended(mount_fds_.device, milliseconds_for_an_abort)) mount_fds_.device = {};
}

void KeptMount::let_go() {
  dismiss_keeper();
  if (is_mounted()) abort();
  // Only a connection that lasts keeps its device number from the next mount on that directory.
  if (has_ended(mount_fds_.device)) entry_ = {};
  mount_fds_.device = {};
  mount_fds_.listener = {};
}

void KeptMount::end() {
  let_go();
  if (std::exchange(entry_, {}).is_in_place()) std::ignore = detach(mountpoint());
}

}  // namespace atsfs::fuse
