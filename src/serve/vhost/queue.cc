#include "serve/vhost/queue.h"

#include <thread>

#include "base/hooks.h"
#include "serve/vhost/balancer.h"

namespace atsfs::vhost {
namespace {

Duration work_of(const BlockRequest& request) {
  constexpr Duration for_a_request = 5us, for_a_mebibyte = 250us;
  return for_a_request + for_a_mebibyte * int64_t(request.weight()) / int64_t(MiB);
}

}  // namespace

Queue::~Queue() {
  if (device_.balancer) device_.balancer->forget(*this);
}

void Queue::move_to(ThreadId thread) {
  if (destination_ == thread || (thread != the_core && (is_kept_at_home_ || !is_watched_))) return;
  destination_ = thread;
  calls_.spawn(call_away(thread_));
}

// If it has left `thread` meanwhile, it is awake, and looks at its destination before it rests.
Task<> Queue::call_away(ThreadId thread) {
  EventLoop& there = device_.loop_of(thread);
  if (thread != the_core) co_await there.enter();
  if (thread_ == thread) wake();
  device_.ration_on(thread).summon_queues();
  if (thread != the_core) co_await device_.loop.enter();
  device_.changed.notify_all();
}

Task<> Queue::keep_at_home() {
  is_kept_at_home_ = true;
  move_to(the_core);
  while (thread_ != the_core) co_await came_home_.wait();
  co_await calls_.wait_until_fewer_than(1);
}

Task<> Queue::travel_to(ThreadId thread) {
  reached("queue_moved");
  if (thread_ == the_core) access_ = device_.access();
  const int kick = kick_.release();
  EventLoop& there = device_.loop_of(thread);
  kick_ = asio::posix::stream_descriptor(there.context());
  std::error_code failure;
  std::ignore = kick_.assign(kick, failure);
  if (failure) close(kick);  // the ring then counts as broken
  thread_ = thread;
  co_await there.enter();
  if (thread == the_core) came_home_.notify_all();
}

Status Queue::set_kick(Descriptor kick) {
  ATSFS_ASSERT(!is_started());
  return adopt(kick_, std::move(kick));
}

void Queue::set_call(Descriptor call) {
  ATSFS_ASSERT(thread_ == the_core);
  call_ = std::move(call);
  if (is_started()) interrupt();
}

void Queue::set_addresses(const RingAddresses& addresses) {
  ATSFS_ASSERT(thread_ == the_core);
  setup.addresses = addresses;
  if (ring_) ring_->set_logged_address(addresses);
}

void Queue::set_enabled(bool enabled) {
  ATSFS_ASSERT(thread_ == the_core);
  enabled_ = enabled;
  device_.changed.notify_all();
}

Status Queue::start() {
  ATSFS_ASSERT(!is_started() && thread_ == the_core);
  ASSIGN(ring_, Ring::attach(device_.memory, setup));
  is_started_ = true;
  stopping_ = false;
  interrupt();  // an earlier daemon may have died between an answer and its interrupt
  tasks_.spawn(watch_ring());
  return ok();
}

void Queue::begin_stop() {
  ATSFS_ASSERT(is_kept_at_home_ && thread_ == the_core);
  stopping_ = true;
  wake();
  device_.ration_on(the_core).summon_queues();
  device_.changed.notify_all();
}

Task<> Queue::finish_stop() {
  ATSFS_ASSERT(stopping_);
  co_await tasks_.wait_until_fewer_than(1);
  if (ring_) setup.next_available = ring_->next_available();
  ring_.reset();
  access_ = {};
  is_started_ = false;
}

bool Queue::is_open() const {
  bool enabled = enabled_ || !(device_.features & feature_protocol);
  return enabled && device_.claimed && !device_.memory.lacks_log();
}

Task<> Queue::watch_ring() {
  is_watched_ = true;
  while (!stopping_ && !is_open()) co_await device_.changed.wait();
  // No sooner, or the dirty log could miss it.
  if (!stopping_) mark_running(device_.memory, setup);
  if (is_capped()) debt_ = device_.limiter->whole_debt();
  const Status status = co_await take_requests();
  if (thread_ != the_core) co_await travel_to(the_core);
  destination_ = the_core;
  is_watched_ = false;
  if (!status) device_.complain("a ring is out of use until the guest resets it", status.error());
}

Task<Status> Queue::take_requests() {
  while (!stopping_) {
    if (!kick_.is_open()) co_return fail(Code::io, "cannot watch its kick");
    if (thread_ == the_core && !is_open()) {
      destination_ = the_core;
      co_await device_.changed.wait();
      continue;
    }
    if (const ThreadId destination = destination_; destination != thread_) {
      co_await travel_to(destination);
      continue;
    }
    Ration& ration = device_.ration_on(thread_);
    if (!ration.has_room()) {
      co_await ration.room().wait();
      continue;
    }
    if (const Duration wait = wait_for_cap(); wait > 0s) {
      co_await ration.summons().wait_for(wait);
      continue;
    }
    auto turn = co_await ration.take_turn();
    if (stopping_ || !is_open()) continue;
    taking_ = true;
    Result<bool> emptied = take_batch();
    taking_ = false;
    interrupt_if_wanted();
    CO_TRY(emptied);
    if (!ration.is_left()) co_await ration.renew();
    turn.reset();
    if (*emptied && !stopping_ && !is_called_away()) {
      co_await wait_for_request();
    } else {
      co_await loop().yield();
    }
  }
  co_return ok();
}

void Queue::charge(const BlockRequest& request) {
  if (!is_capped() || (!request.moves_data() && request.kind != BlockRequest::Kind::zero)) return;
  debt_ = device_.limiter->charge(loop().now(), request.moves_data() ? request.bytes : 0);
}

// The requests wait in the ring, so a stop need not wait for them. It does wait for repeats.
Duration Queue::wait_for_cap() const {
  if (!is_capped() || ring_->has_repeats()) return 0s;
  return device_.limiter->next_wait(debt_, loop().now());
}

// It may return with the ring still empty.
Task<> Queue::wait_for_request() {
  EventLoop& here = loop();
  pace_.note_empty_ring();
  if (pace_.is_worth_looking()) {
    do {
      Instant before = here.now();
      std::this_thread::yield();  // whoever we are waiting for may need this core
      co_await here.yield();
      pace_.note_look(here.now() - before);
    } while (pace_.may_look_again() && ring_->is_empty() && !stopping_ && !is_called_away());
  } else if (ring_->arm()) {
    pace_.note_sleep();
    asleep_ = true;
    std::error_code woken = co_await readable(kick_);
    asleep_ = false;
    if (!woken) clear_event(kick_.native_handle());
  } else {
    co_await here.yield();
  }
}

Result<bool> Queue::take_batch() {
  const ThreadId here = thread_;
  Ration& ration = device_.ration_on(here);
  for (uint32_t left = pace_.next_batch(); left > 0 && ration.is_left() && ration.has_room();
       --left) {
    if (spare_chains_.empty()) spare_chains_.push_back(std::make_unique<Chain>());
    ASSIGN(bool taken, ring_->take(*spare_chains_.back()));
    if (!taken) return true;
    std::unique_ptr<Chain> chain = std::move(spare_chains_.back());
    spare_chains_.pop_back();
    BlockRequest request =
        parse_request(*chain, here == the_core ? device_.shape() : access_.shape);
    ration.spend(request.weight());
    const Duration work(work_ += work_of(request).count());
    if (here == the_core && device_.balancer) device_.balancer->note_activity(*this, work);
    charge(request);
    tasks_.spawn(serve(std::move(chain), request));
    if (wait_for_cap() > 0s) break;
  }
  return ring_->is_empty();
}

Task<> Queue::serve(std::unique_ptr<Chain> chain, BlockRequest request) {
  ThreadId here = thread_;
  EventLoop& origin = loop();
  origin.lookout().note_request(origin.now());
  device_.ration_on(here).note_start(request.weight());
  std::optional<uint8_t> status = VIRTIO_BLK_S_OK;
  std::optional<DiskAccess> access;
  if (here == the_core) {
    status = co_await device_.execute(request, here);
  } else if (!co_await device_.try_bypass(request, here, access_.bypass)) {
    co_await device_.loop.enter();
    status = co_await device_.execute(request, here);
    access = device_.access();
    co_await origin.enter();
  }
  origin.lookout().note_answer(origin.now());
  device_.ration_on(here).note_end(request.weight());
  while (here != thread_) co_await device_.loop_of(here = thread_).enter();

  if (access) access_ = *std::move(access);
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
  if (call_ && !device_.jammed && !call_.signal()) device_.jammed = true;
}

}  // namespace atsfs::vhost
