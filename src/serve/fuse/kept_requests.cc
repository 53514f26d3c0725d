#include "serve/fuse/kept_requests.h"

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <map>

#include "base/hooks.h"

namespace atsfs::fuse {
namespace {

using Buffer = KeptRequests::Buffer;
static_assert(sizeof(Buffer) == max_request_bytes + 8 * KiB);

bool is_small(const Buffer& request) {
  return request.header.len <= Buffer::write_header_bytes + max_small_request_bytes;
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

Buffer* pop(std::vector<Buffer*>& buffers) {
  Buffer* last = buffers.back();
  buffers.pop_back();
  return last;
}

}  // namespace

std::vector<KeptRequests::Kept> KeptRequests::inherit(int device) {
  ATSFS_ASSERT(!landing_);
  std::map<uint64_t, Buffer*> awaited;  // a request that was being copied is there twice
  for (uint64_t index = buffers_ever_used(); index-- > 0;) {
    Buffer& buffer = buffer_at(index);
    const bool is_kept = buffer.header.len != 0 && is_awaited(device, buffer.header.unique) &&
                         awaited.emplace(buffer.header.unique, &buffer).second;
    if (!is_kept) erase(buffer);
  }
  landing_ = take_whole();
  std::vector<Kept> requests;
  for (auto [unique, buffer] : awaited) requests.push_back(hold(*buffer, false));
  return requests;
}

KeptRequests::Kept KeptRequests::read(int device) {
  ATSFS_ASSERT(has_room());
  if (::read(device, &landing_->header, sizeof landing_->header + sizeof landing_->body) < 0) {
    return nullptr;
  }
  // A large write is served from the very buffer that the kernel filled.
  const bool can_replace = !idle_whole_.empty() || whole_ < max_whole;
  if (is_small(*landing_) || !can_replace) return copy_of(*landing_);
  return hold(*std::exchange(landing_, take_whole()), true);
}

KeptRequests::Kept KeptRequests::copy_of(Buffer& request) {
  Buffer& copy = *(idle_small_.empty() ? take_blank() : pop(idle_small_));
  fuse_in_header header = request.header;
  const uint32_t length = std::exchange(header.len, 0);
  copy.header = header;
  std::memcpy(copy.body, request.body, length - sizeof header);
  store_in_order(copy.header.len, length);
  store_in_order(request.header.len, 0u);
  return hold(copy, false);
}

KeptRequests::Kept KeptRequests::hold(Buffer& buffer, bool is_whole) {
  ++in_use_;
  return Kept(&buffer, {this, is_whole});
}

void KeptRequests::give_back(Buffer& buffer, bool is_whole) {
  --in_use_;
  const bool stays = is_whole ? idle_whole_.size() < max_idle_whole
                              : idle_small_.size() < max_idle_small && is_small(buffer);
  store_in_order(buffer.header.len, 0u);
  buffer.note = {};
  if (stays) return (is_whole ? idle_whole_ : idle_small_).push_back(&buffer);
  whole_ -= is_whole;
  erase(buffer);
}

Buffer* KeptRequests::take_whole() {
  if (!idle_whole_.empty()) return pop(idle_whole_);
  Buffer* buffer = take_blank();
  memory_of(*buffer).fault_in();
  ++whole_;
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
