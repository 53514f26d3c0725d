#include "tests/simulation/cluster/life.h"

#include "tests/simulation/checkers/trace.h"

namespace atsfs::sim {
namespace {

Task<> unmount_into(Volume& volume, Status& status) { status = co_await volume.unmount(); }

}  // namespace

std::unique_ptr<san::InProcessPath> make_path(Runtime& runtime, san::Array& array,
                                              std::string_view host, uint16_t portal,
                                              uint64_t session_id) {
  san::Nexus nexus{fmt::format("iqn.2027-01.dev.atsfs:{}:sim", host), session_id, portal};
  return std::make_unique<san::InProcessPath>(runtime, array, nexus);
}

Machine::Machine(VirtualTime& world, uint64_t seed)
    : runtime(world), scheduler(seed), longest_doze(scheduler.spread(10us, 3ms)) {
  runtime.set_crossing_time(
      [this] { return scheduler.one_in(2) ? 0s : scheduler.spread(1us, longest_doze); });
}

Life::Life(Machine& machine, san::Array& array, Timeline& timeline, std::string name)
    : fate{.name = std::move(name)},
      known_features(machine.mount.known_features),
      inherited_files(machine.mount.inherited_files),
      machine_(machine),
      timeline_(timeline),
      sessions_(machine.paths + machine.workers - machine.shared_sessions),
      stopping_(machine.runtime),
      running_(machine.runtime) {
  for (ThreadId id{1}; id.value <= machine.workers; ++id) {
    workers_.emplace_back(runtime(), machine.scheduler.below(UINT64_MAX), machine.longest_doze);
  }
  running_.spawn(run(array));
}

Runtime& Life::thread(ThreadId thread) {
  if (thread == the_core) return runtime();
  return worker(thread);
}

const Runtime& Life::running_thread() const {
  const auto worker = std::ranges::find_if(workers_, &VirtualWorker::is_running);
  if (worker == workers_.end()) return machine_.runtime;
  return *worker;
}

std::optional<ThreadId> Life::worker_at(uint16_t portal) const {
  for (ThreadId worker{1}; worker.value <= workers(); ++worker) {
    if (portal_of(worker) == portal) return worker;
  }
  return std::nullopt;
}

void Life::resume_all_threads() {
  runtime().resume();
  for (VirtualWorker& worker : workers_) worker.resume();
}

Task<> Life::run(san::Array& array) {
  co_await runtime().yield();
  Status mounted = co_await mount(array);
  if (mounted) {
    trace("{} has mounted", fate.name);
    if (has_crashed_) stop("crashed");
    if (!has_crashed_) machine_.mounted.push_back(this);
    error_ = co_await volume_->wait_until_fenced();
    stop("fenced");
  } else {
    error_ = mounted.error();
  }
  trace("{} ends: {}", fate.name, error_->message);
  co_await stopping_.wait_until_fewer_than(1);
  if (device_) co_await device_->close();
  is_over_ = true;
}

Task<Status> Life::mount(san::Array& array) {
  if (has_crashed_) co_return fail(Code::fenced, "crashed");
  Sessions sessions = machine_.map ? machine_.map->open() : Sessions();
  for (uint16_t portal = 1; portal <= sessions_ && !machine_.map; ++portal) {
    auto path = make_path(runtime(), array, machine_.name, portal, machine_.session_id);
    path->check_threads([this](const Runtime& thread) { return &thread == &running_thread(); });
    if (machine_.has_names_refused && portal > machine_.paths && portal % 2 == 0) path->ban();
    paths_.push_back(path.get());
    (portal <= machine_.paths ? sessions.paths : sessions.extra).push_back(std::move(path));
  }
  for (VirtualWorker& worker : workers_) sessions.workers.push_back(&worker);
  auto device = co_await open_sessions(runtime(), std::move(sessions), machine_.device);
  if (!device) paths_.clear();
  CO_ASSIGN(device_, std::move(device));
  if (has_crashed_) device_->abandon("crashed");
  MountOptions options = machine_.mount;
  options.known_features = known_features;
  options.inherited_files = inherited_files;
  const Asking for_a_slot_and_a_name(fate, timeline_);
  CO_ASSIGN(volume_, co_await Volume::mount(runtime(), *device_, options));
  fate.mounted_at = fate.watching_since = timeline_.now().time;
  co_return ok();
}

void Life::stop(std::string reason) {
  if (volume_ && !std::exchange(is_stopping_, true)) stopping_.spawn(volume_->stop(reason));
}

void Life::hang_logins_at(uint16_t portal, bool hangs) {
  for (san::InProcessPath* path : paths_) path->hang_logins_at(portal, hangs);
}

void Life::crash() {
  if (is_over_ || std::exchange(has_crashed_, true)) return;
  trace("{} crashes", fate.name);
  fate.ended = std::min(fate.ended, timeline_.now());
  for (san::InProcessPath* path : paths_) path->crash();
  if (machine_.map) machine_.map->crash();
  if (device_) device_->abandon("crashed");
  stop("crashed");
  resume_all_threads();
}

Task<Status> Life::unmount() {
  if (!volume_ || std::exchange(is_stopping_, true)) co_return fail(Code::fenced, "not mounted");
  trace("{} unmounts", fate.name);
  fate.ended = timeline_.now();
  fate.is_leaving = true;
  Status status;
  stopping_.spawn(unmount_into(*volume_, status));
  co_await stopping_.wait_until_fewer_than(1);
  co_return status;
}

}  // namespace atsfs::sim
