// Reading with no lease, while another host may be writing.
#include "base/hooks.h"
#include "image/image.h"

namespace atsfs {
namespace {

// With a checkpoint each second, this keeps a reader within 2 s of the writer.
constexpr Duration view_life = 500ms;

bool is_same_basis(const LeaseRecord& then, const LeaseRecord& now) {
  return (then.reuse_count == now.reuse_count && then.tenure == now.tenure &&
          then.writer == now.writer) ||
         !guard("reader_checks_reuse_count");
}

}  // namespace

Task<Status> Image::refresh() {
  CO_TRY(co_await session_.confirmed());
  if (is_protected() && health_ && !is_directory_) co_return ok();
  auto permit = co_await transition_.acquire();
  if (is_directory_) co_return fail(Code::is_directory, "a directory");
  if (phase_ != Phase::open) CO_TRY(co_await release());
  if (is_protected()) co_return co_await check_health();
  co_return co_await load_view();
}

Task<Status> Image::load_view() {
  const Instant began = session_.runtime().now();
  view_expires_ = {};
  CO_ASSIGN(FileRecords records, co_await read_file(session_, id_));
  if (!records.is_linked()) co_return fail(file_is_gone());
  if (records.inode.kind == FileKind::directory) co_return fail(Code::is_directory, "a directory");
  if (records.lease.damaged) co_return fail(map_is_incomplete());
  view_follows_replay_ = context_.registry.has_ended(records.lease.writer);
  CO_ASSIGN(auto root, co_await read_root(session_, id_));
  replace_content(root, {});
  view_basis_ = records.lease;
  view_expires_ = began + view_life;
  co_return ok();
}

// A writer that has died may have fsynced what only its journal knows. Until it beats again or has
// been replayed, its last checkpoint could be too old to answer from.
Task<Status> Image::wait_for_silent_writer(Incarnation writer) {
  Registry& registry = context_.registry;
  auto is_silent = [&] {
    return !registry.has_ended(writer) && guard("reader_waits_for_silent_writer") &&
           (registry.is_being_fenced(writer) || registry.peer(writer.slot).silent_ticks > 0);
  };
  const Duration deadline = context_.deadline(session_.patience());
  Backoff backoff(session_, 1ms, 100ms);
  while (is_silent()) {
    if (context_.has_passed(deadline)) {
      co_return fail(Code::not_ready, "{} was writing this file, and has not been recovered yet",
                     registry.name_of(writer));
    }
    reached("reader_waited_for_silent_writer");
    CO_TRY(co_await backoff.pause());
    CO_TRY(co_await registry.refresh(writer));
    view_expires_ = {};
  }
  co_return ok();
}

Task<Result<std::optional<Image::View>>> Image::view() {
  CO_TRY(co_await session_.confirmed());
  auto is_fresh = [&] { return session_.runtime().now() < view_expires_; };
  for (bool waited = false;; waited = true) {
    if (phase_ != Phase::open || lease_.is_held() || !is_fresh()) {
      auto permit = co_await transition_.acquire();
      if (phase_ != Phase::open) CO_TRY(co_await release());
      if (is_protected()) {
        CO_TRY(co_await check_health());
        co_return std::nullopt;
      }
      if (!is_fresh()) CO_TRY(co_await load_view());
    }
    View current{content_, view_basis_};
    const Incarnation writer = current.basis.writer;
    if (waited || current.basis.background || writer == session_.self()) co_return current;
    CO_TRY(co_await wait_for_silent_writer(writer));
    // Its replay may have come after the view was loaded.
    if (writer && context_.registry.has_ended(writer) && !view_follows_replay_) view_expires_ = {};
    if (view_expires_ != Instant{}) co_return current;
  }
}

Task<Result<bool>> Image::is_still_true(const View& view) {
  CO_ASSIGN(FileRecords now, co_await read_file(session_, id_));
  if (!now.is_linked()) co_return fail(file_is_gone());
  if (is_same_basis(view.basis, now.lease)) co_return true;
  reached("reader_view_outdated");
  if (view.content == content_) view_expires_ = {};
  co_return false;
}

}  // namespace atsfs
