// Hosts that run the real Scheduler in virtual time, on an array that is only three queues.
#pragma once

#include <algorithm>
#include <deque>
#include <list>

#include "base/virtual_time.h"
#include "share/cost.h"
#include "share/scheduler.h"

namespace atsfs::test {

// First come, first served: a link each way, and a controller between them.
class QueueingArray {
 public:
  QueueingArray(VirtualTime& world, double commands_per_second, double bytes_per_second)
      : world_(world), command_rate_(commands_per_second), link_rate_(bytes_per_second) {}

  Task<> command(Runtime& here, uint64_t bytes, bool is_write) {
    co_await here.sleep(pass(inbound_, double(128 + (is_write ? bytes : 0)) / link_rate_));
    const double jitter = 0.9 + 0.2 * double(world_.random() % 1024) / 1024;
    co_await here.sleep(pass(controller_, 1 / command_rate_) +
                        from_seconds(in_seconds(latency) * jitter));
    co_await here.sleep(pass(outbound_, double(128 + (is_write ? 0 : bytes)) / link_rate_));
  }

  // Of its busiest queue, since the last call.
  double take_utilisation() {
    const double most = std::max({inbound_.busy, controller_.busy, outbound_.busy});
    inbound_.busy = controller_.busy = outbound_.busy = 0;
    return most / in_seconds(world_.now() - std::exchange(counted_from_, world_.now()));
  }

  Duration latency = 1ms;

 private:
  struct Queue {
    Instant free_at;
    double busy = 0;
  };

  Duration pass(Queue& queue, double seconds) {
    queue.busy += seconds;
    queue.free_at = std::max(queue.free_at, world_.now()) + from_seconds(seconds);
    return queue.free_at - world_.now();
  }

  VirtualTime& world_;
  const double command_rate_, link_rate_;
  Queue inbound_, controller_, outbound_;
  Instant counted_from_;
};

struct ModelSlot {
  std::vector<uint8_t> advice;
  Instant written_at = Instant::min();  // by the world's clock
};

struct ModelImage {
  Tenant tenant;
  Brake brake;
  ImageUse use;
  uint64_t requests = 0;
  bool is_running = true, was_ever_held = false;
};

class ModelHost final : public Commons {
 public:
  ModelHost(VirtualTime& world, QueueingArray& array, std::deque<ModelSlot>& slots)
      : clock(world), world_(world), array_(array), slots_(slots), index_(slots.size()) {
    slots.emplace_back();
    tasks_.spawn(beat());
    tasks_.spawn(look());
    tasks_.spawn(scheduler.watch_chores());
    tasks_.spawn(scheduler.keep_probing());
    tasks_.spawn(scheduler.keep_listening());
  }

  // Its requests come whether or not earlier ones have been answered.
  ModelImage& add_quiet_image(double rate, std::vector<Duration>& latencies) {
    ModelImage& image = images.emplace_back();
    tasks_.spawn(arrive(image, rate, latencies));
    return image;
  }

  ModelImage& add_flood(uint64_t bytes, uint32_t depth, bool writes, Tenant tenant = {}) {
    ModelImage& image = images.emplace_back(tenant);
    Semaphore& line = lines_.emplace_back(clock);
    for (uint32_t each = 0; each < depth; ++each) tasks_.spawn(flood(image, line, bytes, writes));
    return image;
  }

  void add_backup(uint32_t depth) {
    for (uint32_t each = 0; each < depth; ++each) tasks_.spawn(back_up());
  }

  void stop() {
    clock.resume();
    is_stopping_ = true;
    for (Signal* signal : waits_) signal->notify_all();
  }
  bool has_stopped() const { return tasks_.running() == 0; }

  Runtime& runtime() override { return clock; }
  Duration beat_interval() const override { return 1s; }
  Task<Status> wait(Signal& signal, std::optional<Duration> limit) override {
    if (!is_stopping_) {
      const auto entry = waits_.insert(waits_.end(), &signal);
      co_await Signal::Waiter(signal, limit);
      waits_.erase(entry);
    }
    co_return is_stopping_ ? fail(Code::fenced, "the test is over") : ok();
  }
  FleetDemand fleet() const override { return fleet_; }
  void publish(const Demand& demand) override { draft_ = encode_demand(demand); }
  void beat_soon() override { tasks_.spawn(write_slot()); }
  Task<> read_slots() override {
    co_await array_.command(clock, slots_.size() * 512, false);
    fleet_ = {};
    for (size_t index = 0; index < slots_.size(); ++index) {
      if (index != index_ && slots_[index].written_at + 2500ms > world_.now())
        fleet_.add(decode_demand(slots_[index].advice));
    }
  }
  Task<Status> probe() override {
    ++probes;
    co_await array_.command(clock, 512, false);
    co_return ok();
  }

  VirtualHost clock;
  Scheduler scheduler{*this};
  std::deque<ModelImage> images;
  uint64_t backed_up_bytes = 0, probes = 0;

 private:
  Task<> write_slot() {
    std::vector<uint8_t> advice = draft_;
    co_await array_.command(clock, 1024, true);
    slots_[index_] = {std::move(advice), world_.now()};
  }

  Task<> beat() {
    co_await clock.sleep(1ms * int64_t(clock.random() % 1000));
    while (!is_stopping_) {
      const Instant began = clock.now();
      co_await write_slot();
      const Instant written = clock.now();
      co_await read_slots();
      scheduler.note_heartbeat(clock.now() - written);
      co_await clock.sleep(std::max(began + 1s - clock.now(), 0ns));
    }
  }

  Task<> look() {
    co_await clock.sleep(1ms * int64_t(clock.random() % 200));
    for (Instant last = clock.now(); !is_stopping_;) {
      const Instant glanced_at = clock.now();
      co_await clock.sleep(glance_interval);
      const bool is_urgent =
          scheduler.glance_at_guests(clock.now() - glanced_at, std::exchange(traffic_, {}));
      if (!is_urgent && clock.now() < last + look_interval) continue;
      std::vector<ImageUse> uses;
      for (uint64_t number = 0; ModelImage & image : images) {
        ImageUse use = std::exchange(image.use, {});
        use.image = number++, use.tenant = image.tenant, use.brake = &image.brake;
        image.was_ever_held |= image.brake.is_on();
        if (use.requests > 0 || image.brake.is_on()) uses.push_back(use);
      }
      scheduler.look_at_guests(clock.now() - std::exchange(last, clock.now()), uses, line_);
    }
  }

  // As a front end does it, with timers that are a little late.
  Task<> take_turn(ModelImage& image, Semaphore& line, uint64_t bytes) {
    if (!image.brake.is_on()) co_return;
    const auto turn = co_await line.acquire();
    const LinePlace place = image.brake.last_place();
    for (Duration wait; (wait = image.brake.next_wait(place, clock.now())) > 0s;)
      co_await clock.sleep(wait + 60us);
    image.brake.charge(clock.now(), bytes);
  }

  Task<> request(ModelImage& image, Semaphore& line, uint64_t bytes, bool writes) {
    co_await take_turn(image, line, bytes);
    const Instant began = clock.now();
    const uint64_t piece = image.brake.cuts(bytes) ? image.brake.piece_bytes() : bytes;
    for (uint64_t done = 0; done < bytes; done += piece)
      co_await array_.command(clock, piece, writes);
    ++traffic_.requests, traffic_.bytes += bytes, traffic_.time += clock.now() - began;
    ++image.requests, ++image.use.requests;
    image.use.bytes += bytes, image.use.time += clock.now() - began;
    if (image.brake.is_on()) image.brake.note_answer(clock.now() - began, bytes);
  }

  Task<> timed_request(ModelImage& image, Semaphore& line, std::vector<Duration>& latencies) {
    const Instant began = clock.now();
    co_await request(image, line, 4 * KiB, clock.random() % 4 != 0);
    latencies.push_back(clock.now() - began);
  }

  Task<> arrive(ModelImage& image, double rate, std::vector<Duration>& latencies) {
    Semaphore& line = lines_.emplace_back(clock);
    while (!is_stopping_ && image.is_running) {
      const double uniform = double(clock.random() % 65536 + 1) / 65537;
      co_await clock.sleep(from_seconds(-std::log(uniform) / rate));
      tasks_.spawn(timed_request(image, line, latencies));
    }
  }

  Task<> flood(ModelImage& image, Semaphore& line, uint64_t bytes, bool writes) {
    while (!is_stopping_ && image.is_running) co_await request(image, line, bytes, writes);
  }

  Task<> back_up() {
    while (!is_stopping_) {
      const uint64_t bytes = std::min(scheduler.chores().piece_bytes(), MiB);
      const Result<ChorePace::Step> step = co_await scheduler.chores().begin_step(bytes);
      if (!step) break;
      co_await array_.command(clock, bytes, false);
      backed_up_bytes += bytes;
    }
  }

  VirtualTime& world_;
  QueueingArray& array_;
  std::deque<ModelSlot>& slots_;
  const size_t index_;
  std::vector<uint8_t> draft_;
  FleetDemand fleet_;
  HostLine line_;
  IoTotals traffic_;
  std::deque<Semaphore> lines_;
  std::list<Signal*> waits_;
  bool is_stopping_ = false;
  TaskGroup tasks_{clock};
};

// For each host, the array has 833 commands and 25 MiB a second, as at the target of 120.
class ModelFleet {
 public:
  ModelFleet(uint64_t seed, uint32_t count, Duration latency)
      : world(seed), array(world, count * 833.0, double(count * 25 * MiB)) {
    array.latency = latency;
    for (uint32_t index = 0; index < count; ++index) hosts.emplace_back(world, array, slots_);
  }

  ~ModelFleet() {
    is_stopping_ = true;
    for (ModelHost& host : hosts) host.stop();
    const bool has_ended = world.run_until(
        [&] {
          return strangers_.running() == 0 && std::ranges::all_of(hosts, &ModelHost::has_stopped);
        },
        1h);
    ATSFS_ASSERT(has_ended);
  }

  // Two images, which ask for 375 requests a second together.
  void add_quiet_guests(size_t first_host) {
    for (size_t index = first_host; index < hosts.size(); ++index) {
      for (int image = 0; image < 2; ++image)
        quiet.push_back(&hosts[index].add_quiet_image(187, latencies_));
    }
  }

  void add_another_luns_flood(uint32_t depth) {
    for (uint32_t each = 0; each < depth; ++each) strangers_.spawn(stranger());
  }

  struct Figures {
    double p99_ms = 0, utilisation = 0;
  };
  Figures measure(Duration span) {
    latencies_.clear();
    array.take_utilisation();
    world.run_for(span);
    std::ranges::sort(latencies_);
    return {latencies_.empty() ? 0 : in_seconds(latencies_[latencies_.size() * 99 / 100]) * 1e3,
            array.take_utilisation()};
  }

  VirtualTime world;
  QueueingArray array;
  std::deque<ModelHost> hosts;
  std::vector<ModelImage*> quiet;

 private:
  Task<> stranger() {
    while (!is_stopping_) co_await array.command(world, 4 * KiB, false);
  }

  std::deque<ModelSlot> slots_;
  std::vector<Duration> latencies_;
  bool is_stopping_ = false;
  TaskGroup strangers_{world};
};

}  // namespace atsfs::test
