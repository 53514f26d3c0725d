#include "vhost/station.h"

#include <sched.h>
#include <sys/epoll.h>

#include "base/hooks.h"

#if __has_feature(thread_sanitizer)
#include <sanitizer/tsan_interface.h>
#endif

namespace atsfs::vhost {
namespace {

using Kind = BlockRequest::Kind;

constexpr Duration pause_before_a_repeat = 500ms, look_for_a_stop = 20ms, look_at_the_proxy = 250ms;

// A page of the stage passes from one thread to the next through the proxy, unseen by the
// sanitizer.
#if __has_feature(thread_sanitizer)
void note_pages_leave(Hatch& hatch) { __tsan_release(&hatch); }
void note_pages_come(Hatch& hatch) { __tsan_acquire(&hatch); }
#else
void note_pages_leave(Hatch&) {}
void note_pages_come(Hatch&) {}
#endif

BlockRequest request_of(const Offer& offer, Buffers data = {}) {
  return {offer.kind, offer.offset, offer.bytes, offer.zero_mode, data};
}

Order answer_to(const Offer& offer, uint8_t status) {
  return {.kind = Order::Kind::answer, .status = status, .number = offer.number};
}

Order put_back(const Offer& offer) {
  return {.kind = Order::Kind::put_back, .number = offer.number};
}

}  // namespace

Station::Station(BlockDevice& device, const PoolsClients& clients, ThreadId thread, Descriptor bell)
    : device_(device),
      clients_(clients),
      thread_(thread),
      loop_(device.loop_of(thread)),
      memory_(*device.rings.memory()),
      hatch_(memory_.hatch()),
      channel_(memory_.make_channel(thread)),
      bell_(std::move(bell)) {
  channel_.thread_sleeps.raise();
  flush_.set<&Station::flush>(this);
  announce_.set<&Station::announce_an_order>(this);
}

Task<> Station::close() {
  is_closing_ = true;
  loop_.unwatch(bell_.number(), *this);
  loop_.remove(*this);
  lane().wake();
  co_await tasks_.wait_until_fewer_than(1);
  loop_.forget(flush_.handle());
  loop_.forget(announce_.handle());
  Footprint::stop_recording();
  turn_.reset();
}

void Station::on_ready(uint32_t) {
  if (loop_.lookout().is_idle()) {
    footprint_.prefetch();
    footprint_.record();
    note_use(&channel_.offers, &device_, &device_.rings, &hatch_.head, &clients_,
             hatch_.stage.data());
  }
  stay_active();
  poll();
}

void Station::stay_active() {
  if (std::exchange(is_active_, true)) return;
  channel_.thread_sleeps.lower();
  loop_.add(*this);
}

bool Station::has_news_of_orders() const {
  return (awaited_copies_ > 0 || !late_orders_.empty()) &&
         channel_.orders.popped() != orders_seen_popped_;
}

bool Station::poll() {
  const bool has_obeyed = has_news_of_orders();
  if (has_obeyed) {
    orders_seen_popped_ = channel_.orders.popped();
    push_late_orders();
    copied_.notify_all();
  }
  const bool has_offers = channel_.offers.pushed() != offers_seen_;
  if (has_offers) take_offers();
  return has_obeyed || has_offers;
}

bool Station::prepare_to_sleep() {
  channel_.thread_sleeps.raise();
  if (channel_.offers.pushed() != offers_seen_ || has_news_of_orders()) {
    channel_.thread_sleeps.lower();
    return false;
  }
  is_active_ = false;
  loop_.remove(*this);
  return true;
}

void Station::take_offers() {
  auto& offers = channel_.offers;
  offers_seen_ = offers.pushed();
  note_pages_come(hatch_);
  const uint32_t first = next_offer_;
  const Instant now = loop_.now();
  for (; next_offer_ != offers_seen_; ++next_offer_) {
    if (auto is_withdrawn = withdrawn_[next_offer_ % offers.capacity]) {
      is_withdrawn = knows_debt_for_next_offer_ = false;
      continue;
    }
    const Offer offer = offers.at(next_offer_);
    if (!may_start(offer)) break;
    start(offer, now);
  }
  if (next_offer_ != first) {
    offers.pop_before(next_offer_);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (offers.pushed() - first >= RingChannel::look_ahead)
      ring_proxy();  // it may be short of room
  }
  if (next_offer_ != offers_seen_ && !std::exchange(is_waiting_for_the_lane_, true))
    tasks_.spawn(wait_for_the_lane());
}

bool Station::may_start(const Offer& offer) {
  // Or a guest could pass its caps by resetting its device.
  if (offer.is_first_here && !std::exchange(knows_debt_for_next_offer_, true))
    debt_ = device_.image_queue().whole_debt();
  if (!turn_ || lane().is_turn_over()) return false;
  if (lane().may_start(debt_)) return true;
  // A stop waits for repeats, so they do not wait for the caps.
  for (uint32_t index = next_offer_; index != offers_seen_; ++index) {
    if (channel_.offers.at(index).is_a_repeat && !withdrawn_[index % withdrawn_.size()])
      return lane().may_start({});
  }
  return false;
}

Task<> Station::wait_for_the_lane() {
  if (!turn_) {
    turn_ = co_await lane().take_turn();
  } else if (lane().is_turn_over()) {
    co_await lane().renew_turn();
  } else if (!lane().may_start(debt_)) {
    co_await lane().wait(debt_);
  }
  is_waiting_for_the_lane_ = false;
  if (!is_closing_) take_offers();
}

void Station::start(const Offer& offer, Instant now) {
  knows_debt_for_next_offer_ = false;
  ++running_by_ring_.at(offer.ring);
  const BlockRequest request = request_of(offer);
  const Lane::Running running = note_start(offer);
  const uint64_t moved = request.moves_data() ? request.bytes : 0;
  if (request.moves_data() || request.kind == Kind::zero) lane().charge(debt_, moved);
  if (thread_ != the_core) {
    device_.workers->note_rings_request(*clients_.at(offer.ring), thread_, moved);
    if ((request.moves_data() && offer.is_staged()) || request.kind == Kind::sync) {
      note_use(&device_.image_queue(), &lane());
      if (loop_.lookout().is_idle() && request.kind != Kind::sync)
        loop_.before_replies(announce_.handle());
      loop_.lookout().note_request(now);
      return start_plain(offer, running);
    }
  }
  if (running.buffer_bytes > 0 && offer.bytes <= Hatch::most_staged_bytes) memory_.grow_stage();
  tasks_.spawn(serve(offer, running));
}

ImageQueue::Lane::Running Station::note_start(const Offer& offer) {
  const BlockRequest request = request_of(offer);
  return lane().note_start(request.weight(),
                           request.has_data() && !offer.is_staged() ? request.bytes : 0);
}

void Station::start_plain(const Offer& offer, Lane::Running running) {
  Plain& plain = *new Plain;
  plain.station = this, plain.offer = offer, plain.running = running;
  if (offer.is_staged()) plain.data = as_iovec(hatch_.staged(offer));
  plain.waiter = plain.ended.set<&Plain::end>(&plain);
  device_.start(request_of(offer, {&plain.data, offer.is_staged() ? 1U : 0U}), thread_, plain);
}

void Station::end_plain(std::unique_ptr<Plain> plain) {
  loop_.lookout().note_answer(loop_.now());
  loop_.before_replies({});
  lane().note_end(plain->running);
  if (const Answer answer = device_.answer_for(plain->status))
    return conclude(plain->offer, {answer});
  tasks_.spawn(repeat(plain->offer));
}

// If the ring proxy has ended, the request stays in the inflight table for the next.
void Station::conclude(const Offer& offer, Attempt attempt) {
  if (attempt.answer) {
    if (!attempt.is_answered) give(answer_to(offer, *attempt.answer));
  } else if (device_.phase() != BlockDevice::Phase::leaving) {
    give(put_back(offer));  // it may be another ring that is stopping
  }
  if (--running_by_ring_.at(offer.ring) == 0) ended_.notify_all();
}

Task<> Station::serve(Offer offer, Lane::Running running) {
  const Attempt first = co_await attempt(offer, running);
  if (first.answer) co_return conclude(offer, first);
  co_await repeat(offer);
}

// Each repeat is new to the meter, which is the core's. So that is told of the whole wait.
Task<> Station::repeat(Offer offer) {
  EventLoop& core = device_.loop;
  Activity::Meter& meter = device_.image_queue().meter();
  if (thread_ != the_core) co_await core.enter();
  const Activity::Meter::Running wait = meter.begin_request(core.now());
  if (thread_ != the_core) co_await loop_.enter();
  Attempt last;
  while (!last.answer) {
    const bool is_due = co_await wait_to_repeat();
    if (!is_due) break;
    last = co_await attempt(offer, note_start(offer));
  }
  if (thread_ != the_core) co_await core.enter();
  meter.end_request(wait);
  if (thread_ != the_core) co_await loop_.enter();
  conclude(offer, last);
}

// It has no place in its lane meanwhile, and none of the arena, so that other requests can pass it.
// False if it is to go back into its ring instead.
Task<bool> Station::wait_to_repeat() {
  const Instant due = loop_.now() + pause_before_a_repeat;
  while (device_.phase() == BlockDevice::Phase::running) {
    if (loop_.now() >= due && lane().may_start({})) co_return true;
    co_await loop_.sleep(look_for_a_stop);
  }
  co_return false;
}

Task<Station::Attempt> Station::attempt(Offer offer, Lane::Running running) {
  loop_.lookout().note_request(loop_.now());
  Attempt attempt;
  if (running.buffer_bytes == 0) {
    const iovec data = offer.is_staged() ? as_iovec(hatch_.staged(offer)) : iovec{};
    const BlockRequest request = request_of(offer, {&data, offer.is_staged() ? 1U : 0U});
    attempt.answer = co_await device_.execute(request, thread_);
  } else if (const std::optional<uint32_t> page = memory_.take(running.buffer_bytes)) {
    attempt = co_await execute_in_the_arena(offer, *page, running.buffer_bytes);
    memory_.give_back(*page, running.buffer_bytes);
  }
  loop_.lookout().note_answer(loop_.now());
  lane().note_end(running);
  co_return attempt;
}

// In several pieces only if it is huge, or memory is short. No disk promises to do it all at once.
Task<Station::Attempt> Station::execute_in_the_arena(Offer offer, uint32_t page,
                                                     uint64_t piece_bytes) {
  const bool fills_data = request_of(offer).fills_data();
  for (uint64_t done = 0; done < offer.bytes; done += piece_bytes) {
    Order order{.kind = Order::Kind::copy,
                .status = VIRTIO_BLK_S_OK,
                .number = offer.number,
                .start = uint32_t(done),
                .bytes = uint32_t(std::min(piece_bytes, offer.bytes - done)),
                .page = page};
    const iovec data = as_iovec(hatch_.in_arena(page, order.bytes));
    BlockRequest piece = request_of(offer, {&data, 1});
    piece.offset += done, piece.bytes = order.bytes;
    if (!fills_data) {
      const bool is_copied = co_await have_copied(order);
      if (!is_copied) co_return Attempt{VIRTIO_BLK_S_IOERR};
    }
    const Answer answer = co_await device_.execute(piece, thread_);
    if (answer != VIRTIO_BLK_S_OK) co_return Attempt{answer};
    if (!fills_data) continue;
    if (done + order.bytes == offer.bytes) order.kind = Order::Kind::answer;
    const bool is_copied = co_await have_copied(order);
    if (order.kind == Order::Kind::answer) co_return Attempt{answer, true};
    if (!is_copied) co_return Attempt{VIRTIO_BLK_S_IOERR};
  }
  co_return Attempt{VIRTIO_BLK_S_OK};
}

void Station::give(const Order& order) {
  if (device_.rings.is_given_up()) return;
  note_pages_leave(hatch_);
  ++orders_given_;
  stay_active();
  if (late_orders_.empty() && push(order)) return;
  reached("order_waited_for_room");
  late_orders_.push_back(order);
  channel_.has_late_orders = true;
}

// False if the queue is full. Then the proxy's next pop is news.
bool Station::push(const Order& order) {
  auto& orders = channel_.orders;
  if (orders.pushed() == end_of_room_) end_of_room_ = orders.popped() + orders.capacity;
  if (orders.pushed() == end_of_room_) {
    orders_seen_popped_ = end_of_room_ - orders.capacity;
    copied_.notify_all();  // of the pops before that
    return false;
  }
  orders.push(order);
  ring_proxy();
  return true;
}

void Station::push_late_orders() {
  if (late_orders_.empty()) return;
  while (!late_orders_.empty() && push(late_orders_.front())) late_orders_.pop_front();
  if (!late_orders_.empty()) return;
  channel_.has_late_orders = false;
  ended_.notify_all();
}

Task<bool> Station::have_copied(Order order) {
  if (device_.rings.is_given_up()) co_return false;
  give(order);
  const uint32_t end = orders_given_;
  auto is_obeyed = [&] { return int32_t(channel_.orders.popped() - end) >= 0; };
  if (awaited_copies_++ == 0 && late_orders_.empty())
    orders_seen_popped_ = channel_.orders.popped();
  while (!is_obeyed() && !device_.rings.is_given_up()) co_await copied_.wait();
  --awaited_copies_;
  co_return is_obeyed() && !hatch_.head.is_memory_lost;
}

// The proxy takes longer to wake than this thread takes over the replies of a lone request.
void Station::announce_an_order() {
  if (early_bell_.is_worth_ringing()) {
    hatch_.head.order_is_near_on.store(sched_getcpu() + 1, std::memory_order_relaxed);
    early_bell_.note_rung(hatch_.head.proxy_sleeps.wake(device_.rings.bell()));
  }
  footprint_.prefetch();
}

void Station::ring_proxy() {
  if (!std::exchange(is_flush_due_, true)) loop_.at_end_of_turn(flush_.handle());
}

void Station::flush() {
  is_flush_due_ = false;
  early_bell_.note_work(hatch_.head.proxy_sleeps.wake(device_.rings.bell()));
}

// The last first, so that the ring gets them back in their order.
void Station::withdraw_offers(uint32_t ring) {
  for (uint32_t index = channel_.offers.pushed(); index-- != next_offer_;) {
    const Offer offer = channel_.offers.at(index);
    if (offer.ring != ring || withdrawn_[index % withdrawn_.size()]) continue;
    reached("offer_withdrawn");
    withdrawn_[index % withdrawn_.size()] = true;
    give(put_back(offer));
  }
  take_offers();
}

Task<bool> Station::drain(uint32_t ring) {
  withdraw_offers(ring);
  copied_.notify_all();  // the proxy may have been given up
  const Instant deadline = loop_.now() + look_at_the_proxy;
  auto is_drained = [&] {
    return running_by_ring_.at(ring) == 0 && (late_orders_.empty() || device_.rings.is_given_up());
  };
  while (!is_drained() && loop_.now() < deadline) co_await ended_.wait_for(look_at_the_proxy);
  co_return is_drained();
}

Task<Status> Stations::open(ThreadId thread) {
  const auto turn = co_await opening_.acquire();
  if (by_thread_.at(thread.value)) co_return ok();
  std::array<Descriptor, 2> bells;
  CO_ASSIGN(bells[0], make_event());
  CO_ASSIGN(bells[1], device_.rings.bell().duplicate());
  CO_ASSIGN(Descriptor bell, bells[0].duplicate());
  auto station = std::make_unique<Station>(device_, clients_, thread, std::move(bell));
  EventLoop& there = device_.loop_of(thread);
  // Each write to an eventfd is an edge, so its counter is never read.
  CO_TRY(there.watch(station->bell().number(), EPOLLIN | EPOLLET, *station));
  const Result<RingReply> told =
      co_await device_.rings.call({.kind = RingCall::Kind::open_channel, .thread = thread}, bells);
  if (!told) there.unwatch(station->bell().number(), *station);  // nobody has rung it
  CO_TRY(told);
  by_thread_.at(thread.value) = std::move(station);
  co_return ok();
}

Task<bool> Stations::drain(ThreadId thread, uint32_t ring) {
  Station& station = *by_thread_.at(thread.value);
  co_return co_await run_on(device_.loop_of(thread), device_.loop,
                            [&] { return station.drain(ring); });
}

Task<> Stations::close() {
  for (ThreadId thread; thread.value < max_threads; ++thread) {
    if (const std::unique_ptr<Station> station = std::move(by_thread_.at(thread.value)))
      co_await run_on(device_.loop_of(thread), device_.loop, [&] { return station->close(); });
  }
}

}  // namespace atsfs::vhost
