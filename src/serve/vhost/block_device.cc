#include "serve/vhost/block_device.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

using Kind = BlockRequest::Kind;

constexpr uint32_t max_running_requests = 256;
constexpr uint64_t max_running_bytes = 32 * MiB;
constexpr uint64_t max_copy_bytes = MiB;
constexpr uint64_t zeroing_weight_bytes = 2 * MiB;
constexpr Duration space_retry_interval = 500ms;
constexpr Duration complaint_interval = 10s;

bool lacks_space(const Status& status) {
  return failed_with(status, Code::no_space) || failed_with(status, Code::not_ready);
}

}  // namespace

bool BlockDevice::has_room() const {
  return (running_requests_ < max_running_requests && running_bytes_ < max_running_bytes) ||
         !guard("guest_requests_are_bounded");
}

void BlockDevice::set_phase(Phase phase) {
  if (phase_ != Phase::leaving) phase_ = phase;
  phase_changed_.notify_all();
}

Task<std::optional<uint8_t>> BlockDevice::execute(const BlockRequest& request) {
  if (request.kind == Kind::unsupported) co_return VIRTIO_BLK_S_UNSUPP;
  if (request.kind == Kind::malformed) co_return VIRTIO_BLK_S_IOERR;

  uint64_t weight = request.kind == Kind::zero ? zeroing_weight_bytes : request.bytes;
  ++running_requests_;
  running_bytes_ += weight;
  Status status = co_await attempt(request);
  if (lacks_space(status)) status = co_await wait_for_space(request, std::move(status));
  if (status && must_sync_after(request)) status = co_await disk.sync();
  if (!has_room()) changed.notify_all();
  --running_requests_;
  running_bytes_ -= weight;

  if (status) co_return VIRTIO_BLK_S_OK;
  if (phase_ == Phase::leaving) co_return std::nullopt;
  complain("a request failed", status.error());
  co_return VIRTIO_BLK_S_IOERR;
}

Task<Status> BlockDevice::attempt(const BlockRequest& request) {
  bool direct = memory.is_stable() || !guard("unsealed_memory_is_copied");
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
bool BlockDevice::must_sync_after(const BlockRequest& request) const {
  if (request.kind != Kind::write && request.kind != Kind::zero) return false;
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
