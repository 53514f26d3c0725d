#include "vhost/ring_pump.h"

#include <sched.h>

#include <algorithm>
#include <thread>

namespace atsfs::vhost {
namespace {

constexpr uint32_t most_taken_in_a_row = 16;
constexpr Duration patience_with_an_order = 60us;
constexpr size_t most_kept_pieces = 256;  // of a chain that waits to be used again

unsigned __int128 first_pages(uint64_t count) {
  return count == 0 ? 0 : ~static_cast<unsigned __int128>(0) >> (Hatch::most_stage_pages - count);
}

uint64_t pages_for(uint64_t bytes) { return divide_up(bytes, hatch_page_bytes); }

}  // namespace

void RingPump::open_channel(ThreadId thread, Descriptor bell) {
  std::unique_ptr<Outlet>& outlet = outlets_.at(thread.value);
  ATSFS_ASSERT(!outlet);
  outlet = std::make_unique<Outlet>(Outlet{hatch_.channels.at(thread.value), std::move(bell)});
  open_outlets_.push_back(outlet.get());
}

bool RingPump::is_open(const Port& port) const {
  return port.ring && port.route && !port.is_broken && !memory_.lacks_its_log();
}

void RingPump::look_at(Port& port) {
  if (!is_open(port)) return;
  // No sooner, or the dirty log could miss it.
  if (!std::exchange(port.is_marked_running, true)) mark_running(memory_, port.setup);
  if (!std::exchange(port.is_active, true)) active_.push_back(&port);
}

void RingPump::announce_an_offer(Port& port) {
  if (!is_open(port)) return;
  Outlet& outlet = outlet_of(port);
  if (outlet.early_bell.is_worth_ringing())
    outlet.early_bell.note_rung(outlet.channel.thread_sleeps.wake(outlet.bell));
}

void RingPump::await_an_announced_order() {
  std::atomic<int>& hint = hatch_.head.order_is_near_on;
  if (hint.load(std::memory_order_relaxed) == 0) return;
  const auto until = std::chrono::steady_clock::now() + patience_with_an_order;
  for (int processor; (processor = hint) != 0 && std::chrono::steady_clock::now() < until; work()) {
    if (processor == sched_getcpu() + 1) std::this_thread::yield();
  }
  hint = 0;
}

void RingPump::forget(Port& port) {
  ATSFS_ASSERT(!port.has_new_answers);
  for (Outlet* outlet : open_outlets_) {
    for (Taken& taken : outlet->taken) {
      if (taken.port == &port) release(*outlet, taken);
    }
  }
}

bool RingPump::work() {
  bool has_worked = obey_orders();
  for (Port* port : active_) has_worked |= take_requests(*port);
  // So that each has its turn to be the first at a channel that is short of room.
  if (has_worked && active_.size() > 1) std::ranges::rotate(active_, active_.begin() + 1);
  return has_worked;
}

bool RingPump::prepare_to_sleep() {
  hatch_.head.proxy_sleeps.raise();
  bool has_work = std::ranges::any_of(open_outlets_, [](const Outlet* outlet) {
    return outlet->channel.orders.pushed() != outlet->channel.orders.popped();
  });
  std::erase_if(active_, [&](Port* port) {
    if (is_open(*port) && !has_room(*port)) return false;  // the bell rings when there is some
    port->is_active = is_open(*port) && (memory_.is_lost() || !port->ring->arm());
    has_work |= port->is_active;
    return !port->is_active;
  });
  if (has_work) note_waking();
  return !has_work;
}

bool RingPump::has_room(const Port& port) const {
  const auto& offers = outlet_of(port).channel.offers;
  const uint32_t most_waiting =
      port.ring->has_repeats() ? offers.capacity : RingChannel::look_ahead;
  // No driver has more in flight than its ring holds.
  return offers.pushed() - offers.popped() < most_waiting && port.running < port.setup.size;
}

bool RingPump::take_requests(Port& port) {
  if (!is_open(port)) return false;
  Outlet& outlet = outlet_of(port);
  uint32_t count = 0;
  for (; count < most_taken_in_a_row && has_room(port); ++count) {
    const Result<bool> is_taken = take_one(port, outlet);
    if (!is_taken) note_breakage(port, is_taken.error());
    if (!is_taken.value_or(false)) break;
  }
  if (count > 0) outlet.early_bell.note_work(outlet.channel.thread_sleeps.wake(outlet.bell));
  return count > 0;
}

Result<bool> RingPump::take_one(Port& port, Outlet& outlet) {
  // Each page of lost memory that we touch is one more of our own.
  if (memory_.is_lost()) return fail(Code::invalid, "its QEMU has shrunk its memory");
  if (port.ring->is_empty()) return false;
  if (outlet.free_numbers.empty()) {
    outlet.free_numbers.push_back(uint32_t(outlet.taken.size()));
    outlet.taken.emplace_back();
  }
  const uint32_t number = outlet.free_numbers.back();
  Taken& taken = outlet.taken[number];
  const bool is_a_repeat = port.ring->has_repeats();
  ASSIGN(const bool is_taken, port.ring->take(taken.chain));
  if (!is_taken) return false;
  outlet.free_numbers.pop_back();
  ++taken_, ++port.running;
  port.running_repeats += is_a_repeat;
  taken.port = &port;

  const BlockRequest& request = taken.request =
      parse_request(taken.chain, {hatch_.head.disk_size, hatch_.head.is_read_only});
  Offer& offer = taken.offer = {.offset = request.offset,
                                .bytes = request.bytes,
                                .kind = request.kind,
                                .zero_mode = request.zero_mode,
                                .number = number,
                                .ring = port.index,
                                .is_a_repeat = is_a_repeat,
                                .is_first_here = !std::exchange(port.has_offered_here, true)};
  if (request.has_data()) offer.staged_at = find_place_on_stage(request.bytes);
  if (offer.is_staged() && !request.fills_data() && !copy(taken, 0, hatch_.staged(offer)))
    offer.kind = BlockRequest::Kind::malformed;
  outlet.channel.offers.push(offer);
  return true;
}

// The lowest, which is the likeliest to be in a cache.
uint8_t RingPump::find_place_on_stage(uint64_t bytes) {
  if (bytes > Hatch::most_staged_bytes) return Offer::not_staged;
  const Pages free = first_pages(hatch_.head.stage_pages) & ~pages_in_use_;
  Pages starts = free;
  for (uint64_t page = 1; page < pages_for(bytes); ++page) starts &= free >> page;
  if (starts == 0) return Offer::not_staged;
  const int start = uint64_t(starts) != 0 ? std::countr_zero(uint64_t(starts))
                                          : 64 + std::countr_zero(uint64_t(starts >> 64));
  pages_in_use_ |= first_pages(pages_for(bytes)) << start;
  return uint8_t(start);
}

void RingPump::note_breakage(Port& port, const Error& error) {
  port.is_broken = true;
  if (hatch_.head.has_complaint) return;
  hatch_.head.complaint.set(error.message);
  hatch_.head.has_complaint = true;
}

bool RingPump::obey_orders() {
  bool has_obeyed = false;
  for (Outlet* outlet : open_outlets_) {
    auto& orders = outlet->channel.orders;
    const uint32_t end = orders.pushed();
    if (orders.popped() == end) continue;
    has_obeyed = true;
    for (uint32_t next = orders.popped(); next != end;) {
      const Order order = orders.at(next);
      obey(*outlet, order);
      orders.pop_before(++next);
      if (order.bytes == 0) continue;
      // The next copy may be a long one too.
      send_interrupts();
      outlet->channel.thread_sleeps.wake(outlet->bell);
    }
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (outlet->channel.has_late_orders) outlet->channel.thread_sleeps.wake(outlet->bell);
  }
  send_interrupts();
  if (has_obeyed && hatch_.head.order_is_near_on != 0) hatch_.head.order_is_near_on = 0;
  return has_obeyed;
}

void RingPump::obey(Outlet& outlet, const Order& order) {
  Taken& taken = outlet.taken.at(order.number);
  ATSFS_ASSERT(taken.port);
  if (order.bytes > 0)
    hatch_.head.is_memory_lost =
        !copy(taken, order.start, hatch_.in_arena(order.page, order.bytes));
  if (order.kind == Order::Kind::copy) return;
  if (order.kind == Order::Kind::answer) {
    answer(taken, order);
  } else {
    taken.port->ring->put_back(taken.chain);
    look_at(*taken.port);
  }
  release(outlet, taken);
}

// In the request's direction. False if the guest's memory is lost.
bool RingPump::copy(const Taken& taken, uint64_t start, std::span<uint8_t> ours) {
  if (memory_.is_lost()) return false;
  Buffers theirs = taken.request.data;
  std::vector<iovec> part;
  if (ours.size() != total_bytes(theirs)) theirs = part = slice(theirs, start, ours.size());
  taken.request.fills_data() ? scatter(ours, theirs) : gather(theirs, ours);
  return !memory_.is_lost();
}

void RingPump::answer(Taken& taken, const Order& order) {
  const BlockRequest& request = taken.request;
  const bool brings_data = request.fills_data() && order.status == VIRTIO_BLK_S_OK;
  if (brings_data && taken.offer.is_staged()) copy(taken, 0, hatch_.staged(taken.offer));
  if (request.status)
    *request.status = brings_data && memory_.is_lost() ? VIRTIO_BLK_S_IOERR : order.status;
  Port& port = *taken.port;
  port.ring->answer(taken.chain,
                    (request.fills_data() ? request.bytes : 0) + (request.status ? 1 : 0));
  if (!std::exchange(port.has_new_answers, true)) with_new_answers_.push_back(&port);
}

void RingPump::release(Outlet& outlet, Taken& taken) {
  const Offer& offer = taken.offer;
  if (offer.is_staged()) pages_in_use_ &= ~(first_pages(pages_for(offer.bytes)) << offer.staged_at);
  Port& port = *std::exchange(taken.port, nullptr);
  --port.running;
  port.running_repeats -= offer.is_a_repeat;
  outlet.free_numbers.push_back(offer.number);
  ++ended_;
  if (taken.chain.readable.capacity() + taken.chain.writable.capacity() > most_kept_pieces)
    taken.chain = {};
}

void RingPump::send_interrupts() {
  for (Port* port : with_new_answers_) {
    port->has_new_answers = false;
    if (port->ring->wants_interrupt() && port->call) port->call.signal();
  }
  with_new_answers_.clear();
}

}  // namespace atsfs::vhost
