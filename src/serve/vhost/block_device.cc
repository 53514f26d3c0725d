#include "serve/vhost/block_device.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "serve/vhost/balancer.h"

namespace atsfs::vhost {
namespace {

using Kind = BlockRequest::Kind;

constexpr uint64_t max_copy_bytes = MiB, max_workers_copy_bytes = 4 * MiB;
constexpr Duration space_retry_interval = 500ms;
constexpr Duration complaint_interval = 10s;

bool lacks_space(const Status& status) {
  return failed_with(status, Code::no_space) || failed_with(status, Code::not_ready);
}

}  // namespace

BlockDevice::BlockDevice(EventLoop& event_loop, Disk& served, Balancer* its_balancer)
    : loop(event_loop), disk(served), balancer(its_balancer) {
  const size_t workers = balancer ? balancer->workers().count() : 0;
  for (ThreadId thread; thread.value <= workers; ++thread) rations_.emplace_back(loop_of(thread));
}

EventLoop& BlockDevice::loop_of(ThreadId thread) const {
  return thread == the_core ? loop : balancer->workers().loop(thread);
}

Task<bool> BlockDevice::try_bypass(const BlockRequest& request, ThreadId worker,
                                   std::shared_ptr<Bypass> bypass) {
  if (!bypass) co_return false;
  if (request.kind == Kind::sync) co_return bypass->sync(worker);
  const bool is_read = request.kind == Kind::read;
  if (!is_read && request.kind != Kind::write) co_return false;
  if (may_lend_memory()) {
    co_return co_await (is_read ? bypass->read(worker, request.offset, request.data)
                                : bypass->write(worker, request.offset, request.data));
  }
  if (request.bytes > max_workers_copy_bytes) co_return false;
  Bytes copy(request.bytes);
  const iovec piece = as_iovec(copy);
  if (!is_read) {
    gather(request.data, copy);
    if (memory.is_lost()) co_return false;
    co_return co_await bypass->write(worker, request.offset, {&piece, 1});
  }
  const bool is_done = co_await bypass->read(worker, request.offset, {&piece, 1});
  if (is_done) scatter(copy, request.data);
  co_return is_done;
}

bool BlockDevice::may_lend_memory() const {
  return memory.is_stable() || !guard("unsealed_memory_is_copied");
}

void BlockDevice::set_phase(Phase phase) {
  if (phase_ != Phase::leaving) phase_ = phase;
  phase_changed_.notify_all();
}

Task<std::optional<uint8_t>> BlockDevice::execute(const BlockRequest& request, ThreadId from) {
  if (request.kind == Kind::unsupported) co_return VIRTIO_BLK_S_UNSUPP;
  if (request.kind == Kind::malformed) co_return VIRTIO_BLK_S_IOERR;
  // A worker's idea of the size may be old.
  const bool has_place = request.kind != Kind::identify && request.kind != Kind::sync;
  if (from != the_core && has_place && request.offset + request.bytes > disk.size())
    co_return VIRTIO_BLK_S_IOERR;

  const bool is_change = request.kind == Kind::write || request.kind == Kind::zero;
  Status status;
  uint64_t setbacks = 0;
  do {  // once more for each resume that overtakes it
    setbacks = disk.setbacks();
    disk.set_thread(from);
    status = co_await attempt(request);
    if (lacks_space(status)) status = co_await wait_for_space(request, std::move(status));
    if (!status || !is_change) break;
    if (must_sync_changes()) {
      status = co_await disk.sync_before_answer();
    } else {
      disk.note_unsynced_answer();
    }
  } while (status && setbacks != disk.setbacks() && guard("unanswered_change_is_made_again"));

  if (status) co_return VIRTIO_BLK_S_OK;
  if (phase_ == Phase::leaving) co_return std::nullopt;
  complain("a request failed", status.error());
  co_return VIRTIO_BLK_S_IOERR;
}

Task<Status> BlockDevice::attempt(const BlockRequest& request) {
  const bool direct = may_lend_memory();
  switch (request.kind) {
    case Kind::read:
      return direct ? disk.read(request.offset, request.data) : transfer_by_copy(request);
    case Kind::write:
      return direct ? disk.write(request.offset, request.data) : transfer_by_copy(request);
    case Kind::zero:
      return disk.zero(request.offset, request.bytes, request.zero_mode);
    case Kind::identify:
      return identify(request);
    default:
      ATSFS_ASSERT(request.kind == Kind::sync);
      return disk.sync();
  }
}

// The array's connection is shared by all guests, and must never meet a page that has vanished.
Task<Status> BlockDevice::transfer_by_copy(const BlockRequest& request) {
  for (uint64_t done = 0; done < request.bytes; done += max_copy_bytes) {
    if (done > 0) co_await loop.yield();
    const auto part = slice(request.data, done, std::min(max_copy_bytes, request.bytes - done));
    CO_TRY(co_await transfer_part_by_copy(request.kind, request.offset + done, part));
  }
  co_return ok();
}

Task<Status> BlockDevice::transfer_part_by_copy(Kind kind, uint64_t offset, Buffers part) {
  Bytes copy(total_bytes(part));
  iovec piece = as_iovec(copy);
  if (kind == Kind::read) {
    CO_TRY(co_await disk.read(offset, {&piece, 1}));
    scatter(copy, part);
    co_return ok();
  }
  gather(part, copy);
  if (memory.is_lost()) co_return fail(Code::invalid, "the guest's memory file has shrunk");
  co_return co_await disk.write(offset, {&piece, 1});
}

Task<Status> BlockDevice::identify(const BlockRequest& request) {
  std::string serial = disk.serial();
  Bytes text(serial.begin(), serial.end());
  text.resize(request.bytes);
  scatter(text, slice(request.data, 0, request.bytes));
  co_return ok();
}

Task<Status> BlockDevice::wait_for_space(const BlockRequest& request, Status status) {
  Instant deadline = loop.now() + patience_for_space;
  while (lacks_space(status) && phase_ == Phase::running && loop.now() < deadline) {
    complain("the guest is waiting", status.error());
    co_await phase_changed_.wait_for(space_retry_interval);
    status = co_await attempt(request);
  }
  co_return status;
}

// A guest that sees no write cache sends no flush.
bool BlockDevice::must_sync_changes() const {
  bool switched_off = has_feature(VIRTIO_BLK_F_CONFIG_WCE) && disk.writes_through();
  return (switched_off || !has_feature(VIRTIO_BLK_F_FLUSH)) && guard("write_through_is_synced");
}

void BlockDevice::complain(std::string_view event, const Error& error) {
  Instant now = loop.now();
  if (last_complaint_ && now - *last_complaint_ < complaint_interval) return;
  last_complaint_ = now;
  spdlog::warn("{}: {}: {}", disk.name(), event, error.message);
}

}  // namespace atsfs::vhost
