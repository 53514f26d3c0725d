// Reading with no lease, while another host may be writing.
#include "base/hooks.h"
#include "image/image.h"
#include "image/publication.h"

namespace atsfs {
namespace {

// A view has everything that was acknowledged before its loading began. The promise is 2 s.
constexpr Duration view_life = 1500ms;

bool is_same_basis(const LeaseRecord& then, const LeaseRecord& now) {
  return (then.reuse_count == now.reuse_count && then.tenure == now.tenure &&
          then.writer == now.writer) ||
         !guard("reader_checks_reuse_count");
}

}  // namespace

Task<Status> Image::refresh() {
  CO_TRY(co_await session_.confirmed());
  if (is_protected()) CO_TRY(co_await session_.vouch_for(session_.runtime().now()));
  co_await await_reopening();
  if (is_protected() && health_ && !is_directory_) co_return ok();
  auto permit = co_await transition_.acquire();
  if (is_directory_) co_return fail(Code::is_directory, "a directory");
  if (phase_ != Phase::open) CO_TRY(co_await release());
  if (is_protected()) co_return co_await check_health();
  co_return co_await load_view();
}

Tenure Image::writers_tenure() const {
  if (lease_.is_held()) return lease_.is_foreground_writer() ? lease_.tenure() : Tenure{};
  return view_basis_.writer && !view_basis_.background ? view_basis_.tenure : Tenure{};
}

Finding Image::finding() const {
  const LeaseRecord& lease = lease_.is_held() ? lease_.record() : view_basis_;
  return {.lineage = context_.lineage,
          .life = session_.self(),
          .is_leased = is_protected() && (lease_.is_reader() || lease_.is_foreground_writer()),
          .is_writer = lease_.is_foreground_writer(),
          .last_written_in = content_->root().last_writers_tenure,
          .last_writer = content_->root().last_writer,
          .rival = lease.last_hold_by_other_than(context_.host)};
}

void Image::begin_turn() {
  ++turns_;
  view_expires_ = {};
}

bool Image::is_of_this_turn(uint64_t turn) const {
  return turn == turns_ || !guard("view_from_before_a_lock_is_not_kept");
}

Task<Status> Image::load_view() {
  const Instant began = session_.runtime().now();
  const uint64_t turn = turns_;
  view_expires_ = {};
  CO_ASSIGN(FileRecords records, co_await read_file(session_, id_));
  if (!records.is_linked()) co_return fail(file_is_gone());
  if (records.inode.kind == FileKind::directory) co_return fail(Code::is_directory, "a directory");
  if (records.lease.damaged) co_return fail(map_is_incomplete());
  const bool is_complete = !may_have_unpublished_changes(context_, records.lease);
  CO_ASSIGN(auto root, co_await read_root(session_, id_, records.lease.has_root));
  replace_content(root, {});
  view_basis_ = records.lease;
  if (is_complete && is_of_this_turn(turn)) view_expires_ = began + view_life;
  co_return ok();
}

Task<Result<std::optional<Image::View>>> Image::view(ByteRange wanted) {
  CO_TRY(co_await session_.confirmed());
  co_await await_reopening();
  // The lease may be good after all, and a release may have `transition_` for a long time.
  if (is_protected() && health_ && guard("held_read_skips_the_release")) co_return std::nullopt;
  const Instant asked = session_.runtime().now();
  auto is_usable = [&] {
    return phase_ == Phase::open && !lease_.is_held() && asked < view_expires_;
  };
  if (is_usable()) co_return View{content_, view_basis_};

  // This wait must not keep a migration's target from taking the lease.
  auto only_loader = co_await viewing_.acquire();
  if (is_usable()) co_return View{content_, view_basis_};
  const Instant began = session_.runtime().now();
  const uint64_t turn = turns_;
  // A lease of ours, even one that is released before we look again, means no earlier writer is
  // left.
  Published published = Published::all;
  if (!lease_.is_held()) {
    CO_ASSIGN(published, co_await wait_until_published(context_, id_, wanted));
  }

  auto permit = co_await transition_.acquire();
  if (phase_ != Phase::open) CO_TRY(co_await release());
  if (is_protected()) {
    CO_TRY(co_await check_health());
    co_return std::nullopt;
  }
  CO_TRY(co_await load_view());
  const bool serves_others = published == Published::all || !guard("partial_view_is_not_kept");
  if (serves_others && is_of_this_turn(turn)) view_expires_ = began + view_life;
  co_return View{content_, view_basis_};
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
