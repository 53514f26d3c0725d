#include "daemon/lives_seen.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/file_descriptor.h"
#include "cluster/registry.h"
#include "volume/volume.h"

namespace atsfs {
namespace {

constexpr const char* directory = "/var/lib/atsfs/names";  // NameLock has made it

std::string path_of(uint64_t name, uint64_t volume_id) {
  return fmt::format("{}/{:016x}-{:016x}.seen", directory, name, volume_id);
}

bool store(const std::string& path, const LivesSeen& seen) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  const FileDescriptor parent(open(directory, O_RDONLY | O_CLOEXEC));
  return file && pwrite(file.number(), &seen, sizeof seen, 0) == ssize_t(sizeof seen) &&
         fsync(file.number()) == 0 && fsync(parent.number()) == 0;
}

}  // namespace

std::optional<LivesSeen> load_lives_seen(uint64_t name, uint64_t volume_id) {
  const FileDescriptor file(
      open(path_of(name, volume_id).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  LivesSeen seen;
  if (!file || pread(file.number(), &seen, sizeof seen, 0) != ssize_t(sizeof seen))
    return std::nullopt;
  return seen;
}

void store_lives_seen(uint64_t name, uint64_t volume_id, const LivesSeen& seen) {
  const std::string path = path_of(name, volume_id);
  if (!store(path, seen)) spdlog::warn("cannot write {}", path);
}

void LifeWatch::start(const Volume& volume, uint64_t name) {
  if (name == 0) return;
  task_.spawn(watch(volume, path_of(name, volume.volume_id())));
}

Task<> LifeWatch::watch(const Volume& volume, std::string path) {
  LivesSeen last;
  while (!volume.is_fenced()) {
    LivesSeen seen{.saw_names_recorded = true, .saw_older_versions_go = true};
    for (const Peer& peer : volume.registry().peers())
      seen.latest[peer.slot.value] = {peer.record.number, peer.record.key};
    // A spare gets the name only after this host's takeover, and its key may admit our reads.
    if (volume.registry().has_ended(volume.incarnation())) break;
    if (seen == std::exchange(last, seen)) {
      co_await stopped_.wait_for(volume.deadlines().beat_interval());
      continue;
    }
    const auto is_stored = std::make_shared<bool>();
    const std::function<void()> work = [is_stored, path, seen] { *is_stored = store(path, seen); };
    const bool has_run = co_await calls_.run(work);
    if (has_run && !*is_stored) spdlog::warn("cannot write {}", path);
  }
}

Task<> LifeWatch::stop() {
  calls_.abandon();
  stopped_.notify_all();
  (void)co_await task_.join();
}

}  // namespace atsfs
