#include "vhost/block_device.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "map/versioned_io.h"

namespace atsfs::vhost {
namespace {

using Kind = BlockRequest::Kind;

constexpr Duration complaint_interval = 10s;

bool lacks_space(const Status& status) {
  return failed_with(status, Code::no_space) || failed_with(status, Code::not_ready) ||
         met_a_dry_pool(status);
}

std::optional<Operation> operation_of(Kind kind) {
  switch (kind) {
    case Kind::read:
      return Operation::read;
    case Kind::write:
      return Operation::write;
    case Kind::zero:
      return Operation::discard;
    case Kind::sync:
      return Operation::sync;
    default:
      return std::nullopt;
  }
}

GuestRequest guest_request_of(const BlockRequest& request, ThreadId origin) {
  return {.operation = *operation_of(request.kind),
          .offset = request.offset,
          .bytes = request.bytes,
          .data = request.data,
          .is_steady = true,
          .zero_mode = request.zero_mode,
          .origin = origin};
}

// Only the daemon has an fd proxy. The program of a unit test could not act as a ring proxy.
bool may_start_a_process(const BackgroundCloser* closer) {
  return closer && closer->fd_proxy() && guard("core_touches_nothing_of_a_guests");
}

}  // namespace

BlockDevice::BlockDevice(EventLoop& event_loop, Disk& served, WorkerPool* pool,
                         const std::shared_ptr<BackgroundCloser>& closer)
    : loop(event_loop),
      disk(served),
      workers(pool),
      first_station(pool && guard("core_touches_nothing_of_a_guests") ? pool->next_in_turn()
                                                                      : the_core),
      rings(loop, may_start_a_process(closer.get()) ? closer : nullptr,
            std::max<size_t>(pool ? pool->count() : 0, 1)) {}

EventLoop& BlockDevice::loop_of(ThreadId thread) const {
  return thread == the_core ? loop : workers->loop(thread);
}

void BlockDevice::learn_size() {
  if (!rings.memory()) return;
  Hatch::Head& head = rings.memory()->hatch().head;
  if (head.disk_size != disk.size()) head.disk_size = disk.size();
  if (disk.is_read_only()) head.is_read_only = true;
}

void BlockDevice::set_phase(Phase phase) {
  if (phase_ != Phase::leaving) phase_ = phase;
}

Task<BlockDevice::Answer> BlockDevice::execute(const BlockRequest& request, ThreadId here) {
  if (!operation_of(request.kind))
    co_return co_await run_on(loop, loop_of(here), [&] { return answer_without_io(request); });
  GuestRequest guest_request = guest_request_of(request, here);
  const Status status = co_await guest_disk_.submit(here, guest_request, *this);
  co_return answer_for(status);
}

void BlockDevice::start(const BlockRequest& request, ThreadId worker, Submission& submission) {
  submission.request = guest_request_of(request, worker);
  submission.front_end = this;
  guest_disk_.start(submission);
}

BlockDevice::Answer BlockDevice::answer_for(const Status& status) const {
  if (status) return VIRTIO_BLK_S_OK;
  const bool is_put_off = phase_ == Phase::leaving || failed_with(status, Code::interrupted);
  return is_put_off ? Answer() : VIRTIO_BLK_S_IOERR;
}

Task<BlockDevice::Answer> BlockDevice::answer_without_io(const BlockRequest& request) {
  learn_size();
  if (request.kind == Kind::unsupported) co_return VIRTIO_BLK_S_UNSUPP;
  if (request.kind == Kind::malformed) co_return VIRTIO_BLK_S_IOERR;
  ATSFS_ASSERT(request.kind == Kind::identify);
  std::string serial = disk.serial();
  Bytes text(serial.begin(), serial.end());
  text.resize(request.bytes);
  scatter(text, slice(request.data, 0, request.bytes));
  co_return VIRTIO_BLK_S_OK;
}

Task<Status> BlockDevice::serve(GuestRequest& request) {
  const bool has_shrunk =
      request.offset + request.bytes > disk.size() && guard("request_is_within_disk");
  if (has_shrunk) {
    learn_size();
    co_return fail(Code::io, "the disk has shrunk");
  }
  Status status = co_await disk.serve(request);
  if (lacks_space(status)) {  // QEMU cannot pause a guest for us, so its request waits
    complain("the guest is waiting", status.error());
    co_return fail(Code::interrupted, "{}", status.error().message);
  }
  const bool is_change =
      request.operation == Operation::write || request.operation == Operation::discard;
  if (status && is_change && must_sync_changes()) {
    GuestRequest sync{.operation = Operation::sync};
    status = co_await disk.serve(sync);
  }
  if (!status && !failed_with(status, Code::interrupted) && phase_ != Phase::leaving)
    complain("a request failed", status.error());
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
