#include "cli/target.h"

#include <unistd.h>
#include "cli/version.h"

#include <asio/ip/host_name.hpp>
#include <asio/signal_set.hpp>
#include <functional>

#include "claim/host_session.h"
#include "cli/daemons_device.h"
#include "daemon/key_owners.h"
#include "daemon/rejoiner.h"
#include "machine/mount_table.h"
#include "volume/attach.h"

namespace atsfs::cli {
namespace {

constexpr Duration longest_wait_for_daemon = 5s;
constexpr Duration longest_cleanup = 3s;

OpenOptions options_for(const std::string& url) {
  OpenOptions options = login_options();
  options.url = url;
  const std::string name = asio::ip::host_name();
  options.device.key_owners =
      key_owners_for(this_host().empty() ? name.substr(0, name.find('.')) : this_host());
  return options;
}

bool is_timed_volume(std::span<const uint8_t> sector) {
  const auto volume = decode_superblock(sector, superblock_address);
  return volume && volume->superblock.timed_fencing;
}

Task<Result<int>> open_and_run(EventLoop& loop, OpenOptions options, const ObserverWork& work) {
  CO_ASSIGN(std::unique_ptr<Device> device, co_await open_device(loop, options));
  Result<int> result = co_await work(loop, *device);
  co_await device->close();
  co_return result;
}

// Live hosts sweep a key that is left behind, so the cleanup need not wait for a stalled array.
Task<> unregister_and_exit(Runtime& runtime, Device& device, int signal) {
  runtime.schedule(longest_cleanup, [signal] { _exit(128 + signal); });
  (void)co_await device.unregister_key();
  _exit(128 + signal);
}

Task<Result<int>> register_and_run(const ObserverWork& work, Runtime& runtime, Device& device) {
  CO_TRY(co_await register_if_reserved(device, make_key(KeyKind::observer, runtime.random())));
  auto cleanup = std::make_shared<TaskGroup>(runtime);
  asio::signal_set signals(static_cast<EventLoop&>(runtime).context(), SIGINT, SIGTERM);
  signals.async_wait([&runtime, &device, cleanup](std::error_code cancelled, int signal) {
    if (!cancelled) cleanup->spawn(unregister_and_exit(runtime, device, signal));
  });
  Result<int> result = co_await work(runtime, device);
  signals.clear();
  signals.cancel();
  (void)co_await cleanup->join();
  (void)co_await device.unregister_key();
  co_return result;
}

Task<Result<int>> run_with_no_slot(SessionWork work, Runtime& runtime, Device& device) {
  const Key key = make_key(KeyKind::observer, runtime.random());
  CO_ASSIGN(const bool is_registered, co_await register_if_reserved(device, key));
  const Result<VolumeDescription> volume = co_await read_description(device);
  Result<int> result;
  if (volume) {
    HostSession session(runtime, device, *volume);
    result = co_await work(session);
  }
  if (is_registered) (void)co_await device.unregister_key();
  CO_TRY(volume);
  co_return result;
}

Task<Result<int>> join_and_run(Rejoiner& rejoiner, const MemberWork& work) {
  CO_TRY(co_await rejoiner.join());
  Result<int> result = co_await work(*rejoiner.volume());
  rejoiner.stop_rejoining();
  Status left = co_await rejoiner.leave();
  if (result) CO_TRY(left);
  co_return result;
}

}  // namespace

OpenOptions& login_options() {
  static OpenOptions options{.is_timed_volume = is_timed_volume};
  return options;
}

std::string& this_host() {
  static std::string name;
  return name;
}

Result<Target> resolve_target(const std::string& argument) {
  if (is_device_url(argument)) return Target{.url = argument};
  ASSIGN(MountEntry mount, find_mount(argument));
  Result<Json> state = call_daemon(argument, {{"command", "state"}}, longest_wait_for_daemon);
  if (failed_with(state, Code::denied)) return fail(state.error());
  OpenOptions& login = login_options();
  login.is_daemon_down = !state;
  if (!state)
    return Target{.url = mount.source,
                  .mountpoint = mount.mountpoint,
                  .daemon_problem = state.error().message};

  if (login.initiator_name.empty()) login.initiator_name = state->value("initiator_name", "");
  if (login.chap_secret_file.empty()) login.chap_secret_file = state->value("chap_secret_file", "");
  login.device.shared_registrations |= state->value("shared_registrations", false);
  return Target{
      .url = state->value("url", mount.source), .mountpoint = mount.mountpoint, .daemon = *state};
}

Task<Status> register_if_possible(Device& device, Key key) {
  const auto keys = co_await device.registered_keys();
  if (failed_with(keys, Code::unsupported)) co_return ok();
  CO_ASSIGN(const bool is_registered, co_await register_if_reserved(device, key));
  if (is_registered) co_return ok();
  co_return co_await device.register_key(key);
}

Result<int> with_device(const std::string& url, const ObserverWork& work) {
  EventLoop loop;
  return loop.run(open_and_run(loop, options_for(url), work));
}

namespace {

Result<int> observe_with_a_key(const std::string& url, const ObserverWork& work) {
  EventLoop loop;
  OpenOptions options = options_for(url);
  options.read_only = true;
  options.ask_daemon = std::bind_front(open_through_daemon, std::ref(loop), url);
  options.device.key_owners = key_owners_for("");
  bool has_begun = false;
  const ObserverWork noted = [&](Runtime& runtime, Device& device) {
    has_begun = true;
    return work(runtime, device);
  };
  const ObserverWork registered = std::bind_front(register_and_run, std::cref(noted));
  const Result<int> result = loop.run(open_and_run(loop, options, registered));
  if (has_begun || !uses_kernel_paths(url) || !failed_with(result, Code::invalid)) return result;
  // The paths have a mounted host's key. That may be another machine's, and is the only sign of it.
  options.device.borrows_key = true;
  return loop.run(open_and_run(loop, options, registered));
}

// Empty if the daemon could not serve all of it.
std::optional<Result<int>> observe_through(const std::string& mountpoint,
                                           const ObserverWork& work) {
  EventLoop loop;
  const auto device = open_through_healthy_daemon(loop, mountpoint);
  if (!device) return std::nullopt;
  Result<int> result = loop.run(work(loop, **device));
  if (failed_with(result, Code::not_ready)) return std::nullopt;
  return result;
}

}  // namespace

Result<int> observe(const Target& target, const ObserverWork& work) {
  if (target.daemon) {
    if (auto result = observe_through(target.mountpoint, work)) return *result;
  }
  Result<int> result = observe_with_a_key(target.url, work);
  if (!failed_with(result, Code::no_space)) return result;
  for (const MountEntry& mount : mounted_volumes()) {
    if (!fmt::format(",{},", mount.source).contains(fmt::format(",{},", target.url))) continue;
    if (auto served = observe_through(mount.mountpoint, work)) return *served;
  }
  return result;
}

Result<int> with_no_slot(const std::string& url, const SessionWork& work) {
  return with_device(url, std::bind_front(run_with_no_slot, work));
}

Result<int> as_member(const std::string& url, const MemberWork& work, MountOptions options) {
  EventLoop loop;
  uint64_t identity = loop.random() | 1;
  std::string name = fmt::format("{}{:06x}", commands_name_prefix, identity >> 40);
  options.host_name = name;
  options.machine_id = identity;
  options.version = version_and_commit();
  // It logs in as an observer, so as not to disturb the paths of a daemon on this machine.
  Rejoiner rejoiner(loop, options_for(url), std::move(options), KeyKind::observer);
  return loop.run(join_and_run(rejoiner, work));
}

}  // namespace atsfs::cli
