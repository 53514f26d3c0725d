// Runs the requests that a ring proxy offers to one thread, as fast as the guest's Lane allows. A
// request whose data is on the stage, and a sync, need no coroutine, timer or call of malloc.
//
// Invariants:
// - Offers are started in order. One that is not started can be withdrawn, and goes back into its
//   ring, so a stop need not wait for the caps.
// - The array's connection, which all guests share, meets only copies of a guest's data.
#pragma once

#include <bitset>
#include <list>

#include "base/footprint.h"
#include "vhost/block_device.h"
#include "vhost/early_bell.h"

namespace atsfs::vhost {

// By ring. Null for one that is not on a worker.
using PoolsClients = std::array<std::atomic<WorkerPool::Queue*>, max_queues>;

// It is made and destroyed on the core, and otherwise belongs to its thread.
class Station final : public EventLoop::Watcher, EventLoop::Poller {
 public:
  Station(BlockDevice& device, const PoolsClients& clients, ThreadId thread, Descriptor bell);

  const Descriptor& bell() const { return bell_; }
  // For a ring that makes no more offers. False if some of its requests still run after a while.
  Task<bool> drain(uint32_t ring);
  Task<> close();  // once every ring is drained

 private:
  using Lane = ImageQueue::Lane;
  using Answer = BlockDevice::Answer;

  struct Plain : Submission, Pooled {
    void end() { station->end_plain(std::unique_ptr<Plain>(this)); }

    Station* station = nullptr;
    Offer offer;
    Lane::Running running{};
    iovec data{};
    Callback ended;
  };

  void on_ready(uint32_t events) override;
  bool poll() override;
  bool prepare_to_sleep() override;
  void stay_active();
  bool has_news_of_orders() const;

  Lane& lane() { return device_.image_queue().lane(thread_); }
  void take_offers();
  bool may_start(const Offer& offer);
  Task<> wait_for_the_lane();
  void withdraw_offers(uint32_t ring);

  void start(const Offer& offer, Instant now);
  Lane::Running note_start(const Offer& offer);
  void start_plain(const Offer& offer, Lane::Running running);
  void end_plain(std::unique_ptr<Plain> plain);

  // How one attempt at a request has ended.
  struct Attempt {
    Answer answer;
    bool is_answered = false;  // together with the last of its data
  };
  Task<> serve(Offer offer, Lane::Running running);
  Task<> repeat(Offer offer);
  void conclude(const Offer& offer, Attempt attempt);
  Task<Attempt> attempt(Offer offer, Lane::Running running);
  Task<Attempt> execute_in_the_arena(Offer offer, uint32_t page, uint64_t piece_bytes);
  Task<bool> wait_to_repeat();

  void give(const Order& order);
  bool push(const Order& order);
  void push_late_orders();
  Task<bool> have_copied(Order order);
  void announce_an_order();
  void ring_proxy();
  void flush();

  BlockDevice& device_;
  const PoolsClients& clients_;
  const ThreadId thread_;
  EventLoop& loop_;
  HatchMemory& memory_;
  Hatch& hatch_;
  RingChannel& channel_;
  const Descriptor bell_;

  bool is_active_ = false, is_flush_due_ = false, is_closing_ = false;
  bool is_waiting_for_the_lane_ = false, knows_debt_for_next_offer_ = false;
  uint32_t next_offer_ = 0, offers_seen_ = 0, orders_seen_popped_ = 0, awaited_copies_ = 0;
  Semaphore::Permit turn_;  // no other front end has its lane
  ImageQueue::Debt debt_;
  std::bitset<decltype(RingChannel::offers)::capacity> withdrawn_;
  uint32_t orders_given_ = 0, end_of_room_ = 0;  // as their queue counts
  std::list<Order> late_orders_;
  Callback flush_, announce_;
  Signal copied_{loop_}, ended_{loop_};
  TaskGroup tasks_{loop_};
  std::array<uint16_t, max_queues> running_by_ring_{};
  EarlyBell early_bell_;
  Footprint footprint_;
};

// The stations of one connection. It is the core's.
class Stations {
 public:
  explicit Stations(BlockDevice& device) : device_(device) {}

  Task<Status> open(ThreadId thread);  // unless it has that one
  Task<bool> drain(ThreadId thread, uint32_t ring);
  Task<> close();
  auto& pools_client(uint32_t ring) { return clients_.at(ring); }

 private:
  BlockDevice& device_;
  Semaphore opening_{device_.loop};
  PoolsClients clients_{};
  std::array<std::unique_ptr<Station>, max_threads> by_thread_;
};

}  // namespace atsfs::vhost
