#include "device/kernel/kernel_path.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstring>

#include "base/hooks.h"
#include "device/kernel/pass_through.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration poll_interval = 5ms;
constexpr uint32_t max_failed_resets = 8;
constexpr Reply write_protected{Outcome::check_condition, {0x7, 0x2700}};
constexpr Reply rejected{Outcome::check_condition, {0x5, 0x2000}};

// Of every Device that this process has had. Only the core opens disks.
struct Opening {
  std::string address;
  std::weak_ptr<OpenDisk> disk;
};
std::vector<Opening> openings;

std::unexpected<Error> no_answer() { return fail(Code::not_ready, "the array does not answer"); }

// On another nexus, an answer would not prove that the old one's commands are dead.
Status check_is_same(const KernelDisk& found, const KernelDisk& wanted) {
  if (found.is_same_path(wanted)) return ok();
  return fail(Code::not_found, "the kernel has given its address to another session or LUN");
}

// The kernel's error handling can leave a disk offline after a stall, and nobody else undoes that.
// iSCSI has then ended its commands, or its session. Another transport may just have given them up.
Status set_running(const KernelDisk& disk, PathLock& lock) {
  constexpr std::string_view running = "running\n";
  if (disk.local_port_file.empty()) lock.note_reset_owed();
  const std::filesystem::path file = disk.directory / "state";
  const FileDescriptor state(open(file.c_str(), O_WRONLY | O_CLOEXEC));
  if (state && write(state.number(), running.data(), running.size()) > 0) return ok();
  return fail_with_errno(Code::not_ready, "the kernel has it offline; write 'running' to {}",
                         file.native());
}

// A disk has no such node only if the kernel has no such driver. If it has one, a killed daemon's
// commands may hold a lock on it, which we must be able to see.
Status open_bsg(const KernelDisk& disk, FileDescriptor& bsg) {
  std::error_code error;
  if (!std::filesystem::exists(disk.directory / "bsg", error)) return ok();
  const std::string file = "/dev/bsg/" + disk.address;
  bsg = FileDescriptor(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status;
  if (!bsg || fstat(bsg.number(), &status) != 0) {
    return fail_with_errno(Code::not_ready, "cannot open {}, which a container must be given too",
                           file);
  }
  const auto owner = std::filesystem::canonical(
      fmt::format("/sys/dev/char/{}:{}/device", major(status.st_rdev), minor(status.st_rdev)),
      error);
  if (owner != disk.directory) return fail(Code::not_ready, "{} is another disk's", file);
  return ok();
}

}  // namespace

std::optional<std::string> find_silent_disk() {
  for (const Opening& opening : openings) {
    if (const auto disk = opening.disk.lock(); disk && !disk->is_in_use) return opening.address;
  }
  return std::nullopt;
}

KernelPath::KernelPath(EventLoop& loop, KernelDisk disk, std::shared_ptr<PathLock> lock,
                       Duration patience)
    : loop_(loop),
      disk_(std::move(disk)),
      lock_(std::move(lock)),
      patience_(patience),
      calls_(loop),
      changed_(loop) {}

Task<Status> KernelPath::connect() {
  if (retired_) co_return no_answer();
  disconnect();
  uint64_t attempt = attempt_;
  CO_TRY(co_await wait_until_drained(attempt, [this] { return lock_->try_to_take(); }));
  CO_ASSIGN(std::shared_ptr<OpenDisk> opening, co_await open(attempt));
  const bool awaits_rings = !opening->bsg || guard("ring_command_holds_a_lock");
  if (opening->bsg && awaits_rings) {
    CO_TRY(co_await wait_until_drained(attempt,
                                       [&] { return lock_->try_to_take_node(opening->bsg); }));
  }
  opening_ = opening;
  // A reset ends nothing that the kernel has yet to send.
  if (lock_ && lock_->is_reset_owed() && awaits_rings) {
    CO_TRY(co_await end_failed_changes(opening));
    if (attempt != attempt_) co_return no_answer();
  }
  if (lock_) watch_.emplace(opening->found);
  session_ = std::make_shared<KernelSession>(std::move(opening));
  TimerId timer = loop_.schedule(patience_, [this] { disconnect(); });
  Status status = co_await probe();
  loop_.cancel(timer);
  if (attempt != attempt_) co_return no_answer();
  connected_ = status.has_value();
  opening_.lock()->is_in_use = connected_;
  co_return status;
}

Task<Status> KernelPath::wait_until_drained(uint64_t attempt,
                                            std::function<Result<bool>()> try_to_lock) {
  Instant deadline = loop_.now() + patience_;
  while (attempt == attempt_) {
    CO_ASSIGN(bool ours, lock_ ? try_to_lock() : Result<bool>(true));
    const bool is_idle = opening_.expired() && !calls_.is_busy();
    const bool is_drained = (ours && is_idle) || !guard("kernel_path_drains_first");
    if (is_drained) co_return ok();
    if (loop_.now() > deadline) {
      if (ours) co_return fail(Code::not_ready, "the kernel still holds commands for it");
      co_return fail(Code::not_ready,
                     "another atsfs on this machine is using it (stop that one), or one was killed "
                     "or fenced and the kernel still holds its commands (wait until they end)");
    }
    co_await changed_.wait_for(poll_interval);
  }
  co_return no_answer();
}

Task<Result<std::shared_ptr<OpenDisk>>> KernelPath::open(uint64_t attempt) {
  auto opening = std::make_shared<OpenDisk>(lock_);
  std::erase_if(openings, [](const Opening& each) { return each.disk.expired(); });
  openings.push_back({disk_.address, opening});
  auto status = std::make_shared<Status>();
  TimerId timer = loop_.schedule(patience_, [this] { disconnect(); });
  bool opened = co_await calls_.run(
      [opening, status, wanted = disk_] { *status = open_disk(wanted, *opening); });
  loop_.cancel(timer);
  if (!opened || attempt != attempt_) co_return no_answer();
  is_gone_ = failed_with(*status, Code::not_found);
  if (is_gone_) co_return fail(Code::not_ready, "{}", status->error().message);
  CO_TRY(*status);
  disk_.name = opening->found.name;
  co_return opening;
}

// The thread notes the reset, so a slow one counts even if this attempt is given up meanwhile.
Task<Status> KernelPath::end_failed_changes(std::shared_ptr<OpenDisk> opening) {
  const bool returned = co_await calls_.run([opening] {
    if (reset_through_kernel(opening->disk.number())) opening->lock->note_reset_done();
  });
  if (returned && !opening->lock->is_reset_owed()) co_return ok();
  co_return fail(Code::not_ready, "a write has failed on it, and the LUN could not be reset");
}

Task<Status> KernelPath::probe() {
  const std::shared_ptr<KernelSession> session = session_;
  // INQUIRY leaves the array's notices for our caller. A borrower has no use for a path on which
  // the lender has no key, and only a read shows that.
  constexpr int max_notices = 32;
  SectorBytes sector;
  iovec into = as_iovec(sector);
  auto inquiry = scsi::inquiry();
  Reply reply;
  for (int notices = 0; notices < max_notices; ++notices) {
    reply = co_await send(lock_ ? inquiry : scsi::read({0}, {&into, 1}));
    if (!scsi::is_unit_attention(reply)) break;
  }
  if (session->refusal() != 0) {
    co_return fail(Code::not_ready, "the kernel refuses to send it commands: {}",
                   std::strerror(session->refusal()));
  }
  if (reply.outcome == Outcome::lost) co_return no_answer();
  if (waits_for_lender(reply)) {
    co_return fail(Code::not_ready,
                   "another atsfs on this machine has it, and no key: it is fenced or starting. "
                   "Try again, or from another host");
  }
  co_return ok();
}

// A lender that is still there will register again. One that has gone leaves us the conflict.
bool KernelPath::waits_for_lender(const Reply& reply) const {
  return !lock_ && reply.outcome == Outcome::reservation_conflict &&
         PathLock(disk_).try_to_take() == false;
}

// Read-only, since udev reads a disk that a writer closes. SG_IO needs only CAP_SYS_RAWIO.
Status KernelPath::open_disk(const KernelDisk& wanted, OpenDisk& opening) {
  ASSIGN(KernelDisk named, disk_at(wanted.address));
  TRY(check_is_same(named, wanted));
  if (named.state == "offline" && opening.lock) {
    TRY(set_running(named, *opening.lock));
    ASSIGN(named, disk_at(wanted.address));
  }
  // A command would wait in the kernel, and this process could not end until it came back.
  if (named.state != "running") return fail(Code::not_ready, "the kernel has it {}", named.state);
  std::string file = "/dev/" + named.name;
  opening.disk = FileDescriptor(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status;
  if (!opening.disk || fstat(opening.disk.number(), &status) != 0) {
    return fail_with_errno(Code::not_ready, "cannot open it");
  }
  TRY(open_bsg(named, opening.bsg));
  // Looked up again while it is open, since the name could have passed to another disk.
  ASSIGN(opening.found, disk_at(wanted.address));
  std::error_code gone;
  auto opened = std::filesystem::canonical(
      fmt::format("/sys/dev/block/{}:{}/device", major(status.st_rdev), minor(status.st_rdev)),
      gone);
  if (opened != opening.found.directory) return fail(Code::not_ready, "its name has just changed");
  return check_is_same(opening.found, wanted);
}

void KernelPath::disconnect() {
  connected_ = false;
  ++attempt_;
  if (const auto opening = opening_.lock()) opening->is_in_use = false;
  if (const auto session = std::exchange(session_, nullptr)) session->end();
  calls_.abandon();
  changed_.notify_all();
}

void KernelPath::retire() {
  disconnect();
  retired_ = true;
  watch_.reset();
  lock_.reset();
}

Task<Reply> KernelPath::execute(const Command& command) {
  if (!connected_) co_return {Outcome::lost};
  if (!lock_ && scsi::changes_state(command)) co_return write_protected;
  uint64_t attempt = attempt_;
  Reply reply = co_await send(command);
  if (waits_for_lender(reply)) reply = {Outcome::lost};
  if (reply.outcome == Outcome::lost && attempt == attempt_) disconnect();
  co_return reply;
}

Task<Reply> KernelPath::send(const Command& command) {
  const std::shared_ptr<KernelSession> session = session_;
  if (!session) co_return {Outcome::lost};
  co_return co_await session->execute(loop_, command);
}

Task<Reply> KernelPath::reset_unit() {
  if (!is_connected()) co_return {Outcome::lost};
  if (!lock_) co_return write_protected;
  uint64_t attempt = attempt_;
  auto succeeded = std::make_shared<bool>(false);
  const std::shared_ptr<KernelSession> session = session_;
  session->begin_reset();
  bool returned = co_await calls_.run([succeeded, opening = opening_.lock()] {
    *succeeded = reset_through_kernel(opening->disk.number());
  });
  session->end_reset();
  if (!returned) co_return {Outcome::lost};
  // The kernel does not say whether the array refused or the path failed. Only the first lasts.
  failed_resets_ = *succeeded ? 0 : failed_resets_ + 1;
  if (failed_resets_ % max_failed_resets == 0) co_return *succeeded ? Reply{} : rejected;
  if (attempt == attempt_) disconnect();
  co_return {Outcome::lost};
}

std::shared_ptr<SharedSession> KernelPath::share_with(Runtime&) {
  return lock_ ? session_ : nullptr;
}

bool KernelPath::may_have_missed_a_notice() { return watch_ && watch_->has_news(); }

}  // namespace atsfs
