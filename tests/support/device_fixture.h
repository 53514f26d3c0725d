// The Device that ships, on the simulated array, in virtual time.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hooks.h"
#include "base/virtual_time.h"
#include "san/in_process/in_process_path.h"

namespace atsfs {

// A call that runs while the test goes on.
template <typename T>
using Pending = std::shared_ptr<std::optional<T>>;

class DeviceRig {
 public:
  static constexpr Key key_of(uint64_t number) { return make_key(KeyKind::host, number << 8); }

  explicit DeviceRig(san::Options options = {}, uint64_t seed = 1)
      : world(seed), array(world, with_delays(options)) {
    spdlog::set_level(spdlog::level::off);
  }

  ~DeviceRig() {
    for (auto& device : devices_) world.run(device->close());
    std::ignore = world.run(calls_.join());
  }

  Device& open(const std::string& host, uint16_t paths = 1, DeviceOptions options = {}) {
    auto device = world.run(san::open_in_process(world, array, host, paths, std::move(options)));
    ATSFS_ASSERT(device);
    return *devices_.emplace_back(std::move(*device));
  }

  Device& join(const std::string& host, Key key, uint16_t paths = 1, DeviceOptions options = {}) {
    Device& device = open(host, paths, std::move(options));
    ATSFS_ASSERT(world.run(device.register_key(key)));
    ATSFS_ASSERT(world.run(device.reserve()));
    if (!array.options().lio_preemption) device.trust_preemption_on(device.info().fingerprint);
    return device;
  }

  template <typename T>
  Pending<T> start(Task<T> task) {
    auto pending = std::make_shared<std::optional<T>>();
    calls_.spawn(keep(std::move(task), pending));
    world.run_for(10ms);
    return pending;
  }

  static Task<Status> fill(Device& device, Extent extent, uint8_t value, Lane lane = Lane::data) {
    Bytes bytes(extent.sectors * sector_bytes, value);
    iovec piece = as_iovec(bytes);
    co_return co_await device.write(extent.first, {&piece, 1}, lane);
  }

  static Task<Result<int>> first_byte(Device& device, uint64_t sector, Lane lane = Lane::data) {
    SectorBytes bytes{};
    iovec piece = as_iovec(bytes);
    CO_TRY(co_await device.read({sector}, {&piece, 1}, lane));
    co_return bytes[0];
  }

  static Task<Result<bool>> swap(Device& device, uint64_t sector, uint8_t from, uint8_t to) {
    SectorBytes expected, desired;
    expected.fill(from);
    desired.fill(to);
    co_return co_await device.compare_and_write({sector}, expected, desired, Lane::control);
  }

  Status write(Device& device, uint64_t sector, uint8_t value) {
    return world.run(fill(device, {{sector}, 1}, value));
  }

  int on_medium(uint64_t sector) {
    SectorBytes bytes;
    array.peek({sector}, bytes);
    return bytes[0];
  }

  san::FaultId hold_next(san::Operation operation, san::Effect place, const std::string& host) {
    return array.inject({.effect = place, .scope = {host, {}, {operation}}, .count = 1});
  }

  san::FaultId cut_off(const std::string& host, std::optional<uint16_t> portal = {}) {
    return array.inject({.effect = san::Effect::cut_off, .scope = {host, portal}});
  }

  void release_everything() {
    array.clear_faults();
    world.run_for(5s);
  }

  uint64_t count(const std::string& host, san::Operation operation) {
    return array.counters()[host][size_t(operation)].commands;
  }

  static size_t usable_paths(const Device& device) {
    return size_t(std::ranges::count_if(device.paths(), &PathState::usable));
  }

  VirtualTime world;
  san::Array array;

 private:
  static san::Options with_delays(san::Options options) {
    options.fabric_delay = options.reply_delay = {20us, 100us};
    if (options.service_delay.most == 0s) options.service_delay = options.fabric_delay;
    return options;
  }

  template <typename T>
  static Task<> keep(Task<T> task, Pending<T> pending) {
    pending->emplace(co_await task);
  }

  std::vector<std::unique_ptr<Device>> devices_;
  TaskGroup calls_{world};
};

// `scenario` returns whether the promise held. It must, and must not once `name` is removed.
inline void expect_guarded([[maybe_unused]] const std::string& name,
                           const std::function<bool()>& scenario) {
  EXPECT_TRUE(scenario());
#ifdef ATSFS_TEST_HOOKS
  remove_guard(name);
  EXPECT_FALSE(scenario()) << "the promise holds even without the guard " << name;
  remove_guard("");
#endif
}

}  // namespace atsfs
