#include "serve/fuse/kept_requests.h"

#include <malloc.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <map>

#include "base/hooks.h"

namespace atsfs::fuse {
namespace {

using Buffer = KeptRequests::Buffer;
static_assert(sizeof(Buffer) == max_request_bytes + 8 * KiB);

constexpr uint64_t max_small_bytes = 4 * KiB + 32 * KiB;
constexpr uint64_t requests_worth_a_trim = 2048;

uint64_t needed_bytes(const Buffer& request) {
  return round_up(offsetof(Buffer, header) + request.header.len, 4 * KiB);
}

// This is the answer to an interrupt of the request, and says "send that again". The kernel looks
// the request up first, and does nothing more unless its caller has been interrupted. Then we want
// to hear of it, since the dead daemon may have been the one to be told.
bool is_awaited(int device, uint64_t request) {
  constexpr uint64_t its_interrupt = 1;
  const fuse_out_header probe{sizeof probe, -EAGAIN, request | its_interrupt};
  return write(device, &probe, sizeof probe) >= 0 || errno != ENOENT ||
         !guard("answered_request_is_not_repeated");
}

template <typename T>
T pop(std::vector<T>& stack) {
  T last = stack.back();
  stack.pop_back();
  return last;
}

}  // namespace

std::vector<KeptRequests::Kept> KeptRequests::inherit(int device, FindParty find_party) {
  ATSFS_ASSERT(!landing_);
  find_party_ = std::move(find_party);
  std::map<uint64_t, Buffer*> awaited;  // a request that was being copied is there twice
  for (uint64_t index = buffers_ever_used(); index-- > 0;) {
    Buffer& buffer = buffer_at(index);
    const bool is_kept = buffer.header.len != 0 && is_awaited(device, buffer.header.unique) &&
                         awaited.emplace(buffer.header.unique, &buffer).second;
    if (!is_kept) erase(buffer);
  }
  landing_ = take_whole();
  std::vector<Kept> requests;
  for (auto [unique, buffer] : awaited) {
    const uint64_t used = needed_bytes(*buffer);
    if (used < sizeof(Buffer)) memory_of(*buffer).part(used, sizeof(Buffer) - used).erase();
    requests.push_back(hold({buffer, used}));
  }
  return requests;
}

KeptRequests::Kept KeptRequests::read(int device) {
  ATSFS_ASSERT(has_room());
  if (::read(device, &landing_->header, sizeof landing_->header + sizeof landing_->body) < 0) {
    return nullptr;
  }
  // A large write is served from the very buffer that the kernel filled, unless that would leave
  // much of it unused while memory is short.
  const uint64_t used = needed_bytes(*landing_);
  const bool is_worth_it = used > max_request_bytes / 2 || backlog_.bytes() < max_bytes_ / 2;
  if (used <= max_small_bytes || !is_worth_it) return copy_of(*landing_);
  return hold({std::exchange(landing_, take_whole()), sizeof(Buffer)});
}

KeptRequests::Kept KeptRequests::copy_of(Buffer& request) {
  Pages pages = idle_small_.empty() ? Pages{take_blank(), 0} : take_idle(idle_small_);
  pages.present_bytes = std::max(pages.present_bytes, needed_bytes(request));
  Buffer& copy = *pages.buffer;
  fuse_in_header header = request.header;
  const uint32_t length = std::exchange(header.len, 0);
  copy.header = header;
  std::memcpy(copy.body, request.body, length - sizeof header);
  store_in_order(copy.header.len, length);
  store_in_order(request.header.len, 0u);
  return hold(pages);
}

KeptRequests::Kept KeptRequests::hold(Pages pages) {
  const Party party = find_party_(pages.buffer->header);
  const Backlog::Entry entry = backlog_.add(party, pages.buffer->header.nodeid,
                                            pages.present_bytes + Backlog::heap_bytes_per_request);
  most_requests_ = std::max(most_requests_, backlog_.requests());
  shed_idle();
  return Kept(pages.buffer, {this, pages.present_bytes, party, entry});
}

void KeptRequests::give_back(Pages pages, const Backlog::Entry& entry) {
  backlog_.remove(entry);
  // The allocator would keep what a flood's coroutines took, and the next flood may need it here.
  if (most_requests_ - backlog_.requests() >= std::max(requests_worth_a_trim, most_requests_ / 2)) {
    malloc_trim(0);
    most_requests_ = backlog_.requests();
  }
  const bool is_whole = pages.present_bytes == sizeof(Buffer);
  const bool stays =
      is_whole ? idle_whole_.size() < max_idle_whole
               : idle_small_.size() < max_idle_small && pages.present_bytes <= max_small_bytes;
  store_in_order(pages.buffer->header.len, 0u);
  pages.buffer->note = {};
  if (!stays) return erase(*pages.buffer);
  (is_whole ? idle_whole_ : idle_small_).push_back(pages);
  idle_bytes_ += pages.present_bytes;
}

KeptRequests::Pages KeptRequests::take_idle(std::vector<Pages>& idle) {
  idle_bytes_ -= idle.back().present_bytes;
  return pop(idle);
}

// The last request may pass the limit, and its buffer should be warm for the next one too.
void KeptRequests::shed_idle() {
  while (idle_bytes_ > 0 && backlog_.bytes() + idle_bytes_ > max_bytes_ + 2 * sizeof(Buffer)) {
    erase(*take_idle(idle_whole_.empty() ? idle_small_ : idle_whole_).buffer);
  }
}

Buffer* KeptRequests::take_whole() {
  if (!idle_whole_.empty()) return take_idle(idle_whole_).buffer;
  Buffer* buffer = take_blank();
  memory_of(*buffer).fault_in();
  return buffer;
}

Buffer* KeptRequests::take_blank() {
  if (!blank_.empty()) return pop(blank_);
  store_in_order(buffers_ever_used(), buffers_ever_used() + 1);
  return &buffer_at(buffers_ever_used() - 1);
}

void KeptRequests::erase(Buffer& buffer) {
  memory_of(buffer).erase();
  blank_.push_back(&buffer);
}

Buffer& KeptRequests::buffer_at(uint64_t index) const {
  return memory_.part(4 * KiB + index * sizeof(Buffer), sizeof(Buffer)).as<Buffer>();
}

SharedMemory KeptRequests::memory_of(const Buffer& buffer) const {
  const auto offset = reinterpret_cast<const uint8_t*>(&buffer) - memory_.bytes().data();
  return memory_.part(offset, sizeof buffer);
}

}  // namespace atsfs::fuse
