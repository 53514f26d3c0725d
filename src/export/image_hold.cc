#include "export/image_hold.h"

#include "base/hooks.h"
#include "guest/set_aside_image.h"

namespace atsfs::vhost {

Task<Result<std::unique_ptr<ImageHold>>> ImageHold::open(Host& host, FileId file,
                                                         std::string exported_as) {
  std::shared_ptr<Volume> volume = host.volume();
  CO_TRY(co_await refuse_if_set_aside(*volume, file, std::move(exported_as)));
  CO_ASSIGN(std::unique_ptr<Handle> handle, co_await volume->open(file));
  if (const Status admitted = host.locks(file)->check_open_to_writers(); !admitted) {
    (void)co_await handle->close();
    co_return fail(admitted.error());
  }
  co_return std::make_unique<ImageHold>(host, std::move(volume), std::move(handle));
}

ImageHold::ImageHold(Host& host, std::shared_ptr<Volume> volume, std::unique_ptr<Handle> handle)
    : link_watch_(host.link_watch()),
      volume_(std::move(volume)),
      handle_(std::move(handle)),
      locks_(host.locks(handle_->id())) {}

ByteLock ImageHold::lock_on(ByteRange range, bool exclusive, pid_t guest) const {
  return {range, exclusive, {uintptr_t(this)}, {uintptr_t(this)}, guest};
}

// As QEMU does it: a shared lock says what we do, and a probe for an exclusive one finds the
// others.
Status ImageHold::lock(Access access, pid_t guest) {
  bool writing = access == Access::exclusive;
  std::optional<ByteLock> rival = locks_->conflict_with(lock_on(qemu_writes, true, guest));
  if (!rival) rival = locks_->conflict_with(lock_on(qemu_forbids_writers, writing, guest));
  const bool must_yield_to_a_local_guest = rival && guard("export_respects_local_locks");
  if (must_yield_to_a_local_guest) {
    return fail(Code::busy, "another guest on this host is using the image");
  }
  if (writing) locks_->lock(lock_on(qemu_writes, false, guest));
  locks_->lock(lock_on(qemu_forbids_writers, false, guest));
  return ok();
}

Task<Status> ImageHold::take(Access access, pid_t guest) {
  CO_TRY(lock(access, guest));
  Status status = co_await handle_->set_access(access);
  if (status) {
    status = co_await check_welcome(*volume_, *handle_, locks_);
    if (!status) (void)co_await handle_->set_access(Access::none);  // which is tried again
  }
  if (!status) unlock();
  co_return status;
}

Task<Status> ImageHold::release() {
  CO_TRY(co_await handle_->set_access(Access::none));
  unlock();
  co_return ok();
}

void ImageHold::unlock() { locks_->drop_opening({uintptr_t(this)}); }

Task<> ImageHold::abandon(std::unique_ptr<ImageHold> hold, TaskGroup& its_users) {
  hold->unlock();
  hold->handle_->keep_token({});
  co_await hold->link_watch_.remove(*hold->handle_);
  co_await its_users.wait_until_fewer_than(1);
  hold.reset();
}

Task<> ImageHold::close() {
  co_await link_watch_.remove(*handle_);
  // Nobody is left to tell of a failure; the guest's flushes have been answered.
  (void)co_await handle_->close();
  unlock();
}

}  // namespace atsfs::vhost
