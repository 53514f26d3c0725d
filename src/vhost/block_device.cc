#include "vhost/block_device.h"

#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

using Kind = BlockRequest::Kind;

constexpr Duration space_retry_interval = 500ms;
constexpr Duration complaint_interval = 10s;

bool lacks_space(const Status& status) {
  return failed_with(status, Code::no_space) || failed_with(status, Code::not_ready);
}

bool host_has_swap() {
  struct sysinfo host{};
  return sysinfo(&host) != 0 || host.totalswap > 0;
}

}  // namespace

BlockDevice::BlockDevice(EventLoop& event_loop, Disk& served, WorkerPool* pool)
    : loop(event_loop), disk(served), workers(pool), may_be_swapped_(workers && host_has_swap()) {
  const size_t count = workers ? workers->count() : 0;
  for (ThreadId thread; thread.value <= count; ++thread) rations_.emplace_back(loop_of(thread));
}

ThreadId BlockDevice::choose_station() {
  const bool needs_one = may_be_swapped_ && guard("core_touches_nothing_swappable");
  const ThreadId station = needs_one ? workers->next_in_turn() : the_core;
  if (station.value == rations_.size()) rations_.emplace_back(loop_of(station));
  return station;
}

EventLoop& BlockDevice::loop_of(ThreadId thread) const {
  return thread == the_core ? loop : workers->loop(thread);
}

Task<bool> BlockDevice::try_bypass(const BlockRequest& request, ThreadId worker,
                                   std::shared_ptr<Bypass> bypass) {
  if (!bypass) co_return false;
  if (request.kind == Kind::sync) co_return bypass->sync(worker);
  const bool is_read = request.kind == Kind::read;
  if (!is_read && request.kind != Kind::write) co_return false;
  co_return co_await (is_read ? bypass->read(worker, request.offset, request.data)
                              : bypass->write(worker, request.offset, request.data));
}

bool BlockDevice::may_lend_memory() const {
  return (memory.is_stable() || !guard("unsealed_memory_is_copied")) && !may_be_swapped_;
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
    disk.set_thread(workers && from.value <= workers->count() ? from : the_core);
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
  switch (request.kind) {
    case Kind::read:
      return disk.read(request.offset, request.data);
    case Kind::write:
      return disk.write(request.offset, request.data);
    case Kind::zero:
      return disk.zero(request.offset, request.bytes, request.zero_mode);
    case Kind::identify:
      return identify(request);
    default:
      ATSFS_ASSERT(request.kind == Kind::sync);
      return disk.sync();
  }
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
