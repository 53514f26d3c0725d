#include "image/views.h"

#include "base/hooks.h"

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

Views::Views(ImageContext& context, FileId id, Custody& custody)
    : context_(context),
      session_(context.session),
      id_(id),
      custody_(custody),
      waiting_(session_.runtime()),
      held_up_(session_.runtime()) {}

void Views::expire() {
  if (guard("view_from_before_a_lock_is_not_kept")) expired_ = tickets_;
  expires_ = {};
}

Task<Result<std::optional<View>>> Views::get(ByteRange wanted) {
  const Instant asked = session_.runtime().now();
  auto needs_loading = [&] {
    return custody_.is_viewed() && (asked >= expires_ || custody_.moves() != moves_when_shown_);
  };
  for (IfSilent if_silent : {IfSilent::give_up, IfSilent::wait}) {
    if (!needs_loading()) break;
    const bool steps_aside = if_silent == IfSilent::wait && guard("held_up_reader_steps_aside");
    auto only_one = co_await (steps_aside ? held_up_ : waiting_).acquire();
    if (!needs_loading()) break;
    const Start began = start();
    CO_ASSIGN(const Published published,
              co_await wait_until_published(context_, id_, wanted, if_silent));
    if (published == Published::not_yet) continue;
    const bool serves_others = published == Published::all || !guard("partial_view_is_not_kept");
    CO_ASSIGN(const bool is_shown,
              co_await load(serves_others ? std::optional(began) : std::nullopt));
    if (!is_shown) co_return std::nullopt;
    break;
  }
  if (!custody_.is_viewed()) co_return std::nullopt;
  co_return View{custody_.content(), custody_.basis()};
}

Task<Result<bool>> Views::load(std::optional<Start> published_since) {
  if (!custody_.is_viewed()) co_return false;
  const Start began = start();
  const uint64_t moves = custody_.moves();
  CO_ASSIGN(FileRecords records, co_await read_file(session_, id_));
  if (!records.is_linked() && custody_.moves() != moves) co_return false;  // our own orphan
  if (!records.is_linked()) co_return fail(file_is_gone());
  if (records.inode.kind == FileKind::directory) co_return fail(Code::is_directory, "a directory");
  if (records.lease.damaged) co_return fail(map_is_incomplete());
  if (!published_since && !may_have_unpublished_changes(context_, records.lease))
    published_since = began;
  CO_ASSIGN(auto root, co_await read_root(session_, id_, records.lease.has_root));
  if (custody_.moves() != moves) co_return false;

  // Else a load that began later has been shown already, and has all that this one has.
  if (began.ticket > shown_) {
    custody_.show_view(root, records.lease);
    shown_ = began.ticket;
    moves_when_shown_ = moves;
    expires_ = {};
  }
  if (published_since && published_since->ticket > expired_) {
    expires_ = std::max(expires_, published_since->time + view_life);
  }
  co_return true;
}

Task<Result<bool>> Views::is_still_true(const View& view) {
  CO_ASSIGN(FileRecords now, co_await read_file(session_, id_));
  if (!now.is_linked()) co_return fail(file_is_gone());
  if (is_same_basis(view.basis, now.lease)) co_return true;
  reached("reader_view_outdated");
  if (view.content == custody_.content()) expires_ = {};
  co_return false;
}

}  // namespace atsfs
