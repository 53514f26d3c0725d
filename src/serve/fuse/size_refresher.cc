#include "serve/fuse/size_refresher.h"

#include "base/hooks.h"
#include "layout/geometry.h"

namespace atsfs::fuse {
namespace {

constexpr Duration refresh_interval = 500ms;
constexpr int max_attempts = 3;
// For a file that nobody here can read any more. Its reads then reach us, and get their error.
constexpr uint64_t past_every_read = max_file_bytes + 1;

bool is_cut_off(const OpenFile& file) {
  return std::ranges::all_of(file.openings,
                             [](const Opening& opening) { return opening.handle->is_suspended(); });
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
  notices_.emplace(host_.loop(), device);
  task_.spawn(run());
}

Task<> SizeRefresher::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
  (void)co_await task_.join();
  auto none_is_left = co_await raising_.acquire();
  notices_.reset();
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
    const bool was_cut_off = is_cut_off(*files_.find(file));
    const std::optional<uint64_t> size = co_await find_size(file);
    if (!size) co_return;
    auto turn = co_await raising_.acquire();
    if (!is_wanted() || was_cut_off != is_cut_off(*files_.find(file))) co_return;
    const KernelSize& known = sizes_.of(file.inode_number());
    if (*size <= known.latest() || !guard("kernel_hears_of_a_peers_growth")) co_return;
    // Otherwise the kernel may have heard of a later size than ours.
    if (known.answers() == answers) co_return co_await raise(file, *size);
  }
}

Task<std::optional<uint64_t>> SizeRefresher::find_size(FileId file) {
  const bool tells_of_errors = guard("read_at_the_end_gets_its_error");
  if (tells_of_errors && is_cut_off(*files_.find(file))) co_return past_every_read;
  const KernelSize& known = sizes_.of(file.inode_number());
  for (const Opening& opening : files_.find(file)->openings) {
    const Handle& handle = *opening.handle;
    if (!handle.is_leased()) continue;
    const bool is_current = known.is_compared_in(handle.write_mark()) && !known.is_outdated();
    co_return is_current ? std::nullopt : std::optional(handle.size());
  }
  const std::shared_ptr<Volume> volume = host_.volume();
  const Result<Attributes> attributes = co_await volume->attributes(file);
  if (tells_of_errors && failed_with(attributes, Code::stale)) co_return past_every_read;
  co_return attributes ? std::optional(attributes->size) : std::nullopt;
}

Task<> SizeRefresher::raise(FileId file, uint64_t size) {
  KernelSize& known = sizes_.of(file.inode_number());
  // No write that was placed by an earlier size can succeed, so none need be doubted later.
  if (size == past_every_read) known.note_truncate(size);
  known.note_raise(size);
  being_raised_ = file;
  co_await notices_->send(file.inode_number(), size);
  being_raised_.reset();
  sizes_.of(file.inode_number()).note_raise_has_landed();
}

Task<> SizeRefresher::retire_size_of_write(const Opening& opening, uint64_t offset) {
  const Handle& handle = *opening.handle;
  KernelSize& known = sizes_.of(handle.id().inode_number());
  auto is_possible = [&] {
    return !stopping_ && handle.is_leased() && offset < handle.size() && known.may_be(offset);
  };
  if (!is_possible()) co_return;
  auto turn = co_await raising_.acquire();
  if (!is_possible()) co_return;
  co_await raise(handle.id(), handle.size());
  known.rule_out(offset, offset + 1);
}

Task<> SizeRefresher::retire_sizes_before(const Opening& opening) {
  const FileId file = opening.handle->id();
  KernelSize& known = sizes_.of(file.inode_number());
  auto is_possible = [&] {
    return !stopping_ && known.may_be_below(known.latest()) &&
           std::ranges::count(opening.file.openings, false, &Opening::closing) == 1;
  };
  if (!is_possible()) co_return;
  auto turn = co_await raising_.acquire();
  if (!is_possible()) co_return;
  const uint64_t size = known.latest(), answers = known.answers();
  co_await raise(file, size);
  if (is_possible() && known.answers() == answers) known.rule_out(0, size);
}

Task<> SizeRefresher::wait_for_notice(FileId file) {
  if (being_raised_ == file) auto it_has_landed = co_await raising_.acquire();
}

}  // namespace atsfs::fuse
