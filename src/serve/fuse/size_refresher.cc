#include "serve/fuse/size_refresher.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <future>

#include "base/hooks.h"

namespace atsfs::fuse {
namespace {

constexpr Duration refresh_interval = 500ms, poll_interval = 100us;
constexpr int max_attempts = 3;

// FUSE has no notice of a new size. But the kernel raises the size when we store a file's last byte
// in its cache, and does that before it fetches the byte. We give it none, so no page becomes
// valid.
void store_no_last_byte(int device, uint64_t inode, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } notice{.header = {.len = sizeof notice + 1, .error = FUSE_NOTIFY_STORE},
           .store = {.nodeid = inode, .offset = size - 1, .size = 1}};
  const iovec parts[] = {{&notice, sizeof notice}, {nullptr, 1}};
  std::ignore = writev(device, parts, std::size(parts));
}

}  // namespace

SizeRefresher::SizeRefresher(Host& host, OpenFiles& files, KernelSizes& sizes)
    : host_(host),
      files_(files),
      sizes_(sizes),
      raising_(host.loop()),
      stop_requested_(host.loop()),
      task_(host.loop()) {}

void SizeRefresher::start(int device) {
  device_ = device;
  task_.spawn(run());
}

Task<> SizeRefresher::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
  (void)co_await task_.join();
  auto none_is_left = co_await raising_.acquire();
}

Task<> SizeRefresher::run() {
  while (!stopping_) {
    co_await stop_requested_.wait_for(refresh_interval);
    for (FileId file : files_.ids()) co_await refresh(file);
  }
}

Task<> SizeRefresher::refresh(FileId file) {
  auto is_wanted = [&] { return !stopping_ && files_.find(file); };
  for (int attempt = 0; attempt < max_attempts && is_wanted(); ++attempt) {
    const uint64_t answers = sizes_.of(file.inode_number()).answers();
    const std::optional<uint64_t> size = co_await find_size(file);
    if (!size) co_return;
    auto turn = co_await raising_.acquire();
    if (!is_wanted()) co_return;
    const KernelSize& known = sizes_.of(file.inode_number());
    if (*size <= known.latest() || !guard("kernel_hears_of_a_peers_growth")) co_return;
    // Otherwise the kernel may have heard of a later size than ours.
    if (known.answers() == answers) co_return co_await raise(file, *size);
  }
}

Task<std::optional<uint64_t>> SizeRefresher::find_size(FileId file) {
  const KernelSize& known = sizes_.of(file.inode_number());
  for (const Opening& opening : files_.find(file)->openings) {
    const Handle& handle = *opening.handle;
    if (!handle.is_leased()) continue;
    const bool is_current = known.is_compared_in(handle.write_mark()) && !known.is_outdated();
    co_return is_current ? std::nullopt : std::optional(handle.size());
  }
  const std::shared_ptr<Volume> volume = host_.volume();
  const Result<Attributes> attributes = co_await volume->attributes(file);
  co_return attributes ? std::optional(attributes->size) : std::nullopt;
}

// On a thread, because the kernel locks the page, whose reader may be waiting for our refusal.
Task<> SizeRefresher::raise(FileId file, uint64_t size) {
  sizes_.of(file.inode_number()).note_raise(size);
  auto sent =
      std::async(std::launch::async, store_no_last_byte, device_, file.inode_number(), size);
  while (sent.wait_for(0s) != std::future_status::ready) co_await host_.loop().sleep(poll_interval);
}

}  // namespace atsfs::fuse
