#include "device/kernel/kernel_path.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstring>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration poll_interval = 5ms;
constexpr uint32_t max_failed_resets = 8;
constexpr Reply write_protected{Outcome::check_condition, {0x7, 0x2700}};
constexpr Reply rejected{Outcome::check_condition, {0x5, 0x2000}};

std::unexpected<Error> no_answer() { return fail(Code::not_ready, "the array does not answer"); }

// On another nexus, an answer would not prove that the old one's commands are dead.
Status check_is_same(const KernelDisk& found, const KernelDisk& wanted) {
  if (found.is_same_path(wanted)) return ok();
  return fail(Code::not_found, "the kernel has given its address to another session or LUN");
}

}  // namespace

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
  CO_TRY(co_await wait_until_drained(attempt));
  TimerId timer = loop_.schedule(patience_, [this] { disconnect(); });
  Status status = co_await open_and_probe(attempt);
  loop_.cancel(timer);
  if (attempt != attempt_) co_return no_answer();
  connected_ = status.has_value();
  co_return status;
}

Task<Status> KernelPath::wait_until_drained(uint64_t attempt) {
  Instant deadline = loop_.now() + patience_;
  while (attempt == attempt_) {
    CO_ASSIGN(bool ours, lock_ ? lock_->try_to_take() : Result<bool>(true));
    const bool is_drained = (ours && !calls_.is_busy()) || !guard("kernel_path_drains_first");
    if (is_drained) co_return ok();
    if (loop_.now() > deadline) {
      if (ours) co_return fail(Code::not_ready, "the kernel still holds commands for it");
      co_return fail(Code::not_ready,
                     "another atsfs on this machine is using it, or was killed and the kernel "
                     "still holds its commands; stop it, or wait until it is gone");
    }
    co_await changed_.wait_for(poll_interval);
  }
  co_return no_answer();
}

Task<Status> KernelPath::open_and_probe(uint64_t attempt) {
  auto opening = std::make_shared<Opening>(lock_);
  bool opened = co_await calls_.run(
      [opening, wanted = disk_] { opening->status = open_disk(wanted, *opening); });
  if (!opened || attempt != attempt_) co_return no_answer();
  is_gone_ = failed_with(opening->status, Code::not_found);
  if (is_gone_) co_return fail(Code::not_ready, "{}", opening->status.error().message);
  CO_TRY(opening->status);
  opening_ = opening;
  disk_.name = opening->found.name;
  if (lock_) watch_.emplace(opening->found);

  // INQUIRY leaves the array's notices for our caller. A borrower has no use for a path on which
  // the lender has no key, and only a read shows that.
  constexpr int max_notices = 32;
  SectorBytes sector;
  iovec into = as_iovec(sector);
  auto inquiry = scsi::inquiry();
  Reply reply;
  for (int notices = 0; notices < max_notices; ++notices) {
    CO_ASSIGN(reply, co_await send(lock_ ? inquiry : scsi::read({0}, {&into, 1})));
    if (!scsi::is_unit_attention(reply)) break;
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
         PathLock(disk_.address).try_to_take() == false;
}

// Read-only, since udev reads a disk that a writer closes. SG_IO needs only CAP_SYS_RAWIO.
Status KernelPath::open_disk(const KernelDisk& wanted, Opening& opening) {
  ASSIGN(KernelDisk named, disk_at(wanted.address));
  TRY(check_is_same(named, wanted));
  // A command would wait in the kernel, and this process could not end until it came back.
  if (named.state != "running") return fail(Code::not_ready, "the kernel has it {}", named.state);
  std::string file = "/dev/" + named.name;
  opening.disk = FileDescriptor(open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status;
  if (!opening.disk || fstat(opening.disk.number(), &status) != 0) {
    return fail_with_errno(Code::not_ready, "cannot open it");
  }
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
  opening_.reset();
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
  Reply reply = (co_await send(command)).value_or(Reply{Outcome::lost});
  if (waits_for_lender(reply)) reply = {Outcome::lost};
  if (reply.outcome != Outcome::lost) co_return reply;
  // Our own reset fails commands so. Disconnecting now would lose its reply, every time.
  while (resets_ > 0 && attempt == attempt_) co_await changed_.wait();
  if (attempt == attempt_) disconnect();
  co_return reply;
}

Task<Result<Reply>> KernelPath::send(const Command& command) {
  auto request = std::make_shared<PassThrough>(command, disk_.timeout_seconds);
  uint64_t round = watch_ ? watch_->round() : 0;
  if (!co_await calls_.run(
          [request, opening = opening_] { request->send(opening->disk.number()); })) {
    co_return no_answer();
  }
  if (request->error() != 0) {
    co_return fail(Code::not_ready, "the kernel refuses to send it commands: {}",
                   std::strerror(request->error()));
  }
  Reply reply = request->reply(command);
  if (reply.outcome != Outcome::lost) request->copy_data_to(command.data_in);
  bool is_plain_failure =
      reply.outcome == Outcome::reservation_conflict ||
      (reply.outcome == Outcome::check_condition && !scsi::is_unit_attention(reply));
  if (is_plain_failure && watch_) watch_->explain_failure(round);
  co_return reply;
}

Task<Reply> KernelPath::reset_unit() {
  if (!connected_) co_return {Outcome::lost};
  if (!lock_) co_return write_protected;
  uint64_t attempt = attempt_;
  auto succeeded = std::make_shared<bool>(false);
  ++resets_;
  bool returned = co_await calls_.run([succeeded, opening = opening_] {
    *succeeded = reset_through_kernel(opening->disk.number());
  });
  --resets_;
  changed_.notify_all();
  if (!returned) co_return {Outcome::lost};
  // The kernel does not say whether the array refused or the path failed. Only the first lasts.
  failed_resets_ = *succeeded ? 0 : failed_resets_ + 1;
  if (failed_resets_ % max_failed_resets == 0) co_return *succeeded ? Reply{} : rejected;
  if (attempt == attempt_) disconnect();
  co_return {Outcome::lost};
}

bool KernelPath::may_have_missed_a_notice() { return watch_ && watch_->has_news(); }

}  // namespace atsfs
