#include "fuse/kept_requests.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <map>

#include "base/hooks.h"

namespace atsfs::fuse {
namespace {

using Buffer = KeptRequests::Buffer;

// The memory has a page for EverUsed, then the buffers that can take any request, then the packed.
constexpr uint64_t whole_bytes = KeptRequests::whole_bytes, lead_bytes = 4 * KiB - sector_bytes;
static_assert(lead_bytes + sizeof(Buffer) == whole_bytes);

constexpr uint64_t max_small_bytes = 4 * KiB + 32 * KiB;
constexpr uint64_t requests_worth_a_trim = 2048;

uint64_t needed_bytes(uint32_t length) {
  return round_up(lead_bytes + offsetof(Buffer, header) + length, 4 * KiB);
}

uint64_t file_of(const Buffer& request) {
  const bool moves_data = request.header.opcode == FUSE_READ || request.header.opcode == FUSE_WRITE;
  return moves_data ? request.header.nodeid : Backlog::no_file;
}

// This is the answer to an interrupt of the request, and says "send that again". The kernel looks
// the request up first, and does nothing more unless its caller has been interrupted. Then we want
// to hear of it, since the dead daemon may have been the one to be told.
bool is_awaited(int device, uint64_t request) {
  if (device < 0) return false;
  constexpr uint64_t its_interrupt = 1;
  const fuse_out_header probe{sizeof probe, -EAGAIN, request | its_interrupt};
  return write(device, &probe, sizeof probe) >= 0 || errno != ENOENT ||
         !guard("answered_request_is_not_repeated");
}

void move_request(Buffer& request, Buffer& copy, uint32_t length) {
  fuse_in_header header = request.header;
  header.len = 0;
  copy.note.connection = request.note.connection;
  copy.header = header;
  std::memcpy(copy.body, request.body, length - sizeof header);
  store_in_order(copy.header.len, length);
  store_in_order(request.header.len, 0u);
}

template <typename T>
T pop(std::vector<T>& stack) {
  T last = stack.back();
  stack.pop_back();
  return last;
}

}  // namespace

std::vector<KeptRequests::Kept> KeptRequests::inherit(FindDevice find_device,
                                                      FindParty find_party) {
  ATSFS_ASSERT(std::ranges::count(landings_, nullptr) == max_threads);
  std::scoped_lock lock(mutex_);
  std::map<uint64_t, Buffer*> awaited;  // a request that was being copied is there twice
  auto keep_or_erase = [&](Buffer& buffer) {
    const ConnectionNumber connection = buffer.note.connection;
    const bool is_kept = buffer.header.len != 0 &&
                         is_awaited(find_device(connection), buffer.header.unique) &&
                         awaited.emplace(id_on(connection, buffer.header.unique), &buffer).second;
    if (!is_kept) erase(buffer);
  };
  for (uint64_t index = ever_used().buffers; index-- > 0;) keep_or_erase(buffer_at(index));
  std::fill_n(is_packed_taken_.begin(), ever_used().packed, true);
  for (uint64_t index = ever_used().packed; index-- > 0;) keep_or_erase(packed_at(index));
  std::vector<Kept> requests;
  for (auto [unique, buffer] : awaited) {
    const uint64_t used = is_packed(*buffer) ? packed_bytes : needed_bytes(buffer->header.len);
    if (!is_packed(*buffer) && used < whole_bytes)
      memory_of(*buffer).part(used, whole_bytes - used).erase();
    requests.push_back(hold({buffer, used}, find_party(*buffer), file_of(*buffer)));
  }
  return requests;
}

Buffer* KeptRequests::read(int device, ThreadId thread, ConnectionNumber connection) {
  Buffer*& landing = landings_.at(thread.value);
  if (!landing) landing = take_whole();
  store_in_order(landing->note.connection.value, connection.value);
  const size_t room = sizeof landing->header + sizeof landing->body;
  return ::read(device, &landing->header, room) < 0 ? nullptr : landing;
}

KeptRequests::Kept KeptRequests::keep(ThreadId thread, Party party) {
  Buffer*& landing = landings_.at(thread.value);
  ATSFS_ASSERT(landing);
  const uint64_t used = needed_bytes(landing->header.len), inode = file_of(*landing);
  std::unique_lock lock(mutex_);
  // A large write is served from the very buffer that the kernel filled, unless that would leave
  // much of it unused while memory is short.
  const bool is_worth_it = used > max_request_bytes / 2 || backlog_.bytes() < shape_.warm_bytes / 2;
  if (used > max_small_bytes && is_worth_it) {
    Buffer* const next = idle_whole_.empty() ? nullptr : take_idle(idle_whole_).buffer;
    return hold({std::exchange(landing, next), whole_bytes}, party, inode);
  }
  Kept copy = hold(take_small(landing->header.len), party, inode);
  lock.unlock();
  move_request(*landing, *copy, landing->header.len);
  return copy;
}

void KeptRequests::hold_back(Kept& request) {
  std::scoped_lock lock(mutex_);
  Backlog::Entry& entry = request.get_deleter().entry;
  backlog_.remove(entry);
  entry = backlog_.add(entry.party, Backlog::no_file, entry.bytes);
  note_backlog();
}

KeptRequests::Kept KeptRequests::drop_data(Kept write) {
  ATSFS_ASSERT(write->header.opcode == FUSE_WRITE);
  if (write.get_deleter().present_bytes <= max_small_bytes) return write;
  const Backlog::Entry& entry = write.get_deleter().entry;
  std::unique_lock lock(mutex_);
  Kept copy = hold(take_small(Buffer::write_header_bytes), entry.party, entry.inode);
  lock.unlock();
  move_request(*write, *copy, Buffer::write_header_bytes);
  return copy;
}

bool KeptRequests::has_dropped_data(const Buffer& request) {
  return request.header.opcode == FUSE_WRITE && request.header.len == Buffer::write_header_bytes;
}

void KeptRequests::drop_landing(ThreadId thread) {
  std::scoped_lock lock(mutex_);
  if (Buffer* landing = std::exchange(landings_.at(thread.value), nullptr)) erase(*landing);
}

void KeptRequests::drop_idle() {
  std::scoped_lock lock(mutex_);
  shed_idle(0);
}

void KeptRequests::set_aside(const std::function<bool(uint64_t inode)>& is_held_up) {
  std::scoped_lock lock(mutex_);
  backlog_.set_aside(is_held_up);
  note_backlog();
}

KeptRequests::Kept KeptRequests::hold(Pages pages, Party party, uint64_t inode) {
  const Backlog::Entry entry =
      backlog_.add(party, inode, pages.present_bytes + Backlog::heap_bytes_per_request);
  note_backlog();
  most_requests_ = std::max(most_requests_, backlog_.requests());
  // The last request may pass the limit, and its buffer should be warm for the next one too.
  shed_idle(shape_.warm_bytes + 2 * whole_bytes);
  return Kept(pages.buffer, {this, pages.present_bytes, entry, backlog_.is_over_its_share(party)});
}

void KeptRequests::note_backlog() {
  const bool has_room = backlog_.has_room() && backlog_.requests() + spare_buffers < shape_.buffers;
  has_room_.store(has_room, std::memory_order_relaxed);
  count_.store(backlog_.requests(), std::memory_order_relaxed);
}

void KeptRequests::give_back(Pages pages, const Backlog::Entry& entry) {
  store_in_order(pages.buffer->header.len, 0u);
  pages.buffer->note = {};
  std::scoped_lock lock(mutex_);
  backlog_.remove(entry);
  note_backlog();
  ATSFS_ASSERT(most_requests_ >= backlog_.requests());
  // The allocator would keep what a flood's coroutines took, and the next flood may need it here.
  if (most_requests_ - backlog_.requests() >= std::max(requests_worth_a_trim, most_requests_ / 2)) {
    malloc_trim(0);
    most_requests_ = backlog_.requests();
  }
  const bool is_whole = pages.present_bytes == whole_bytes;
  auto& idle = is_whole ? idle_whole_ : is_packed(*pages.buffer) ? idle_packed_ : idle_small_;
  const bool stays =
      is_whole ? idle.size() < max_idle_whole
               : idle.size() < max_idle_small && pages.present_bytes <= shape_.largest_warm_copy;
  if (!stays) return erase(*pages.buffer);
  idle.push_back(pages);
  idle_bytes_ += pages.present_bytes;
}

KeptRequests::Pages KeptRequests::take_small(uint32_t length) {
  if (offsetof(Buffer, header) + length <= packed_bytes)
    return idle_packed_.empty() ? Pages{take_blank_packed(), packed_bytes}
                                : take_idle(idle_packed_);
  const uint64_t needed = needed_bytes(length);
  ATSFS_ASSERT(needed <= whole_bytes);
  Pages pages = idle_small_.empty() ? Pages{take_blank(), 0} : take_idle(idle_small_);
  pages.present_bytes = std::max(pages.present_bytes, needed);
  return pages;
}

KeptRequests::Pages KeptRequests::take_idle(std::vector<Pages>& idle) {
  ATSFS_ASSERT(!idle.empty() && idle_bytes_ >= idle.back().present_bytes);
  idle_bytes_ -= idle.back().present_bytes;
  return pop(idle);
}

void KeptRequests::shed_idle(uint64_t most_bytes) {
  for (std::vector<Pages>* idle : {&idle_whole_, &idle_small_, &idle_packed_}) {
    while (!idle->empty() && backlog_.bytes() + idle_bytes_ > most_bytes)
      erase(*take_idle(*idle).buffer);
  }
}

Buffer* KeptRequests::take_whole() {
  std::unique_lock lock(mutex_);
  if (!idle_whole_.empty()) return take_idle(idle_whole_).buffer;
  Buffer* buffer = take_blank();
  lock.unlock();
  memory_of(*buffer).fault_in();
  return buffer;
}

Buffer* KeptRequests::take_blank() {
  if (!blank_.empty()) return pop(blank_);
  store_in_order(ever_used().buffers, ever_used().buffers + 1);
  return &buffer_at(ever_used().buffers - 1);
}

// The first, so that those in use lie together.
Buffer* KeptRequests::take_blank_packed() {
  const auto found =
      static_cast<uint8_t*>(std::memchr(is_packed_taken_.data(), false, shape_.buffers));
  ATSFS_ASSERT(found);
  *found = true;
  const uint64_t index = found - is_packed_taken_.data();
  store_in_order(ever_used().packed, std::max(ever_used().packed, index + 1));
  return &packed_at(index);
}

void KeptRequests::erase(Buffer& buffer) {
  if (is_packed(buffer)) return erase_packed((offset_of(buffer) - first_packed()) / packed_bytes);
  memory_of(buffer).erase();
  blank_.push_back(&buffer);
}

// A page that two share goes with the second of them.
void KeptRequests::erase_packed(uint64_t index) {
  static_assert(packed_bytes >= 4 * KiB);
  is_packed_taken_.at(index) = false;
  uint64_t begin = offset_of(packed_at(index)), end = begin + packed_bytes;
  if (index > 0 && !is_packed_taken_[index - 1]) begin = round_down(begin, 4 * KiB);
  if (index + 1 < shape_.buffers && !is_packed_taken_[index + 1]) end = round_up(end, 4 * KiB);
  memory_.part(begin, end - begin).erase();
}

Buffer& KeptRequests::buffer_at(uint64_t index) const {
  ATSFS_ASSERT(index < shape_.buffers);
  return memory_.part(4 * KiB + index * whole_bytes + lead_bytes, sizeof(Buffer)).as<Buffer>();
}

Buffer& KeptRequests::packed_at(uint64_t index) const {
  return memory_.part(first_packed() + index * packed_bytes, packed_bytes).as<Buffer>();
}

uint64_t KeptRequests::offset_of(const Buffer& buffer) const {
  return reinterpret_cast<const uint8_t*>(&buffer) - memory_.bytes().data();
}

bool KeptRequests::is_packed(const Buffer& buffer) const {
  return offset_of(buffer) >= first_packed();
}

SharedMemory KeptRequests::memory_of(const Buffer& buffer) const {
  ATSFS_ASSERT(!is_packed(buffer));
  return memory_.part(offset_of(buffer) - lead_bytes, whole_bytes);
}

}  // namespace atsfs::fuse
