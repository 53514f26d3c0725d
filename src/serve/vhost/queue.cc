#include "serve/vhost/queue.h"

#include <thread>

#include "base/hooks.h"

namespace atsfs::vhost {

Status Queue::set_kick(Descriptor kick) {
  ATSFS_ASSERT(!is_started());
  return adopt(kick_, std::move(kick));
}

void Queue::set_call(Descriptor call) {
  call_ = std::move(call);
  if (is_started()) interrupt();
}

void Queue::set_addresses(const RingAddresses& addresses) {
  setup.addresses = addresses;
  if (ring_) ring_->set_logged_address(addresses);
}

void Queue::set_enabled(bool enabled) {
  enabled_ = enabled;
  device_.changed.notify_all();
}

Status Queue::start() {
  ATSFS_ASSERT(!is_started());
  ASSIGN(ring_, Ring::attach(device_.memory, setup));
  stopping_ = false;
  interrupt();  // an earlier daemon may have died between an answer and its interrupt
  tasks_.spawn(watch_ring());
  return ok();
}

void Queue::begin_stop() {
  stopping_ = true;
  wake();
  device_.changed.notify_all();
}

Task<> Queue::finish_stop() {
  ATSFS_ASSERT(stopping_);
  co_await tasks_.wait_until_fewer_than(1);
  if (ring_) setup.next_available = ring_->next_available();
  ring_.reset();
}

bool Queue::may_take() const {
  bool enabled = enabled_ || !(device_.features & feature_protocol);
  return enabled && device_.claimed && device_.has_room() && !device_.memory.lacks_log();
}

Task<> Queue::watch_ring() {
  for (bool marked = false; !stopping_;) {
    if (!may_take()) {
      co_await device_.changed.wait();
      continue;
    }
    auto turn = co_await device_.ration.take_turn();
    if (stopping_ || !may_take()) continue;
    // No sooner, or the dirty log could miss it.
    if (!std::exchange(marked, true)) mark_running(device_.memory, setup);
    taking_ = true;
    Result<bool> emptied = take_batch();
    taking_ = false;
    interrupt_if_wanted();
    if (!emptied) {
      device_.complain("a ring is out of use until the guest resets it", emptied.error());
      co_return;
    }
    if (!device_.ration.is_left()) co_await device_.ration.renew();
    turn.reset();
    if (stopping_) break;
    if (*emptied) {
      co_await wait_for_request();
    } else {
      co_await device_.loop.yield();
    }
  }
}

// It may return with the ring still empty.
Task<> Queue::wait_for_request() {
  EventLoop& loop = device_.loop;
  pace_.note_empty_ring();
  if (pace_.is_worth_looking()) {
    do {
      Instant before = loop.now();
      std::this_thread::yield();  // whoever we are waiting for may need this core
      co_await loop.yield();
      pace_.note_look(loop.now() - before);
    } while (pace_.may_look_again() && ring_->is_empty() && !stopping_);
  } else if (ring_->arm()) {
    pace_.note_sleep();
    asleep_ = true;
    std::error_code woken = co_await readable(kick_);
    asleep_ = false;
    if (!woken) clear_event(kick_.native_handle());
  } else {
    co_await loop.yield();
  }
}

Result<bool> Queue::take_batch() {
  for (uint32_t left = pace_.next_batch(); left > 0; --left) {
    if (!device_.ration.is_left() || !device_.has_room()) break;
    if (spare_chains_.empty()) spare_chains_.push_back(std::make_unique<Chain>());
    ASSIGN(bool taken, ring_->take(*spare_chains_.back()));
    if (!taken) return true;
    std::unique_ptr<Chain> chain = std::move(spare_chains_.back());
    spare_chains_.pop_back();
    BlockRequest request = parse_request(*chain, device_.disk);
    device_.ration.spend(request.bytes);
    tasks_.spawn(serve(std::move(chain), request));
  }
  return ring_->is_empty();
}

Task<> Queue::serve(std::unique_ptr<Chain> chain, BlockRequest request) {
  EventLoop& loop = device_.loop;
  loop.lookout().note_request(loop.now());
  std::optional<uint8_t> status = co_await device_.execute(request);
  loop.lookout().note_answer(loop.now());
  if (status) {
    if (request.status) *request.status = *status;
    uint64_t data_bytes = request.fills_data() ? request.bytes : 0;
    ring_->answer(*chain, data_bytes + (request.status ? 1 : 0));
  }
  spare_chains_.push_back(std::move(chain));

  // The guest wakes while we answer the rest, and asks for no other interrupt until it has looked.
  if (!taking_) interrupt_if_wanted();
  pace_.note_answer();
  if (pace_.is_worth_looking()) wake();
}

void Queue::wake() {
  if (std::exchange(asleep_, false) && kick_.is_open()) kick_.cancel();
}

void Queue::interrupt_if_wanted() {
  if (ring_->wants_interrupt()) interrupt();
}

void Queue::interrupt() {
  if (call_ && !device_.jammed) device_.jammed = !call_.signal();
}

}  // namespace atsfs::vhost
