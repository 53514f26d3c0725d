#include "image/views.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

// So that what a view has gathered from a journal stays small. No promise rests on it.
constexpr Duration view_life = 1500ms;

bool has_same_writer(const LeaseRecord& then, const LeaseRecord& now) {
  const bool has_come_forward =
      then.background != now.background && guard("reader_sees_a_tidier_become_a_writer");
  const bool is_the_same_hold =
      then.handoffs == now.handoffs && then.ticket == now.ticket && then.good == now.good;
  return then.tenure == now.tenure && then.writer == now.writer && is_the_same_hold &&
         !has_come_forward;
}

// The root shows records that the journal lacked. One of them could be the discard of a block that
// an earlier one maps.
bool ends_too_soon(const PeerJournal& journal, const PeerJournal::Records& found,
                   const RootPage& root) {
  return !found.empty() && found[0].file_tenure == root.applied_tenure &&
         journal.next() < root.applied_sequence && guard("reader_distrusts_a_short_journal");
}

}  // namespace

Views::Views(ImageContext& context, FileId id, LeaseHolder& lease_holder)
    : context_(context),
      session_(context.session),
      id_(id),
      lease_holder_(lease_holder),
      loading_(session_.runtime()) {}

// A view with no writer needs no catching up: is_still_true() shows that none has come since.
Task<Result<std::optional<View>>> Views::get() {
  const Instant asked = session_.runtime().now();
  const uint64_t earlier_tickets = tickets_;
  auto is_of_this_state = [&] { return source_ && lease_holder_.moves() == moves_when_shown_; };
  auto needs_loading = [&] {
    return lease_holder_.is_viewed() && (asked >= expires_ || !is_of_this_state());
  };
  auto is_behind = [&] {
    return is_of_this_state() && source_->journal.is_open() &&
           source_->read_since <= earlier_tickets && guard("reader_does_not_lag");
  };
  if (needs_loading() || is_behind()) {
    auto only_one = co_await loading_.acquire();
    // Only a load that began before this call can leave it behind again.
    for (bool must_load = needs_loading(); must_load || is_behind(); must_load = false) {
      CO_ASSIGN(const bool is_shown, co_await (must_load ? load() : catch_up()));
      if (!is_shown) co_return std::nullopt;
    }
  }
  if (!lease_holder_.is_viewed() || !is_of_this_state()) co_return std::nullopt;
  const LeaseRecord& basis = lease_holder_.basis();
  co_return View{lease_holder_.content(), std::make_shared<LeaseRecord>(basis), shown_,
                 source_->has_records ? basis.tenure : lease_holder_.written_in()};
}

Task<Result<bool>> Views::load(const EarlierRound* earlier) {
  if (!lease_holder_.is_viewed()) co_return false;
  if (earlier && earlier->stamp != stamp() && guard("overtaken_round_loads_no_view"))
    earlier = nullptr;
  const uint64_t ticket = ++tickets_;
  const Instant began = session_.runtime().now();
  const uint64_t moves = lease_holder_.moves();
  Look look = earlier ? earlier->look : Look(session_, context_.sightings);
  look.expect_file(id_.index);
  look.expect_root(id_.index);
  CO_ASSIGN(FileRecords records, co_await look.file(id_));
  if (!records.is_linked() && lease_holder_.moves() != moves) co_return false;  // our own orphan
  if (!records.is_linked()) co_return fail(file_is_gone());
  if (records.inode.kind == FileKind::directory) co_return fail(Code::is_directory, "a directory");
  if (records.lease.damaged) co_return fail(map_is_incomplete());

  PeerJournal journal(session_, context_.registry, id_.index, records.lease);
  ChosenPage<RootPage> root;
  std::optional<PeerJournal::Records> changes;
  auto must_read_on = [&] {
    return !journal.is_overtaken() && guard("reader_reads_writers_journal");
  };
  do {
    CO_ASSIGN(changes, co_await journal.read_on());
    if (changes) break;
    if (records.lease.writer && guard("writer_ends_a_views_look")) look.end();
    CO_ASSIGN(root, co_await look.root(id_, records.lease.has_root));
  } while (must_read_on());
  // A writer has come since, and its checkpoint may have sent that root ahead of its leaves.
  if (root.page.applied_tenure > records.lease.tenure) {
    CO_ASSIGN(const FileRecords now, co_await read_file(session_, id_));
    if (now.lease.writer && now.lease.tenure == root.page.applied_tenure) co_return false;
  }
  if (lease_holder_.moves() != moves) co_return false;
  if (changes && ends_too_soon(journal, *changes, root.page)) co_return false;

  // Else a load that began later has been shown already, and has all that this one has.
  if (ticket > shown_) {
    lease_holder_.show_view(root, records.lease);
    if (changes) lease_holder_.content()->add_unpublished(*changes, journal);
    source_ = std::make_shared<Source>(journal, ticket, changes && !changes->empty());
    shown_ = ticket;
    moves_when_shown_ = moves;
    expires_ = {};
  }
  expires_ = std::max(expires_, began + view_life);
  co_return true;
}

Task<Result<bool>> Views::catch_up() {
  const std::shared_ptr<Source> source = source_;
  const std::shared_ptr<Content> content = lease_holder_.content();
  ATSFS_ASSERT(source && content->tenure() == Tenure{});
  const uint64_t ticket = ++tickets_;
  // On a copy, since this view must not go on from a later map than its own.
  PeerJournal journal = source->journal;
  CO_ASSIGN(const auto changes, co_await journal.read_on());
  if (!changes || ends_too_soon(journal, *changes, content->root())) co_return co_await load();
  reached("view_caught_up");
  content->add_unpublished(*changes, journal);
  if (source == source_)
    source_ = std::make_shared<Source>(journal, ticket, source->has_records || !changes->empty());
  co_return true;
}

Task<Result<bool>> Views::is_still_true(const View& view, Writers writers) {
  ATSFS_ASSERT(view.content->tenure() == Tenure{});
  CO_ASSIGN(FileRecords now, co_await read_file(session_, id_));
  const bool has_journals_blocks = view.content->map()->unpublished().has_mapped();
  const bool is_behind = !has_same_writer(*view.basis, now.lease);
  // A later tenure's root cannot show whether that journal ended too soon.
  const bool may_be_behind =
      writers == Writers::may_have_changed &&
      !(has_journals_blocks && view.content->root().applied_tenure > view.basis->tenure);
  const bool holds =
      view.basis->reuse_count == now.lease.reuse_count && (!is_behind || may_be_behind);
  // The next attempt finds out whether it is gone, or has become this host's orphan.
  bool is_true = now.is_linked() && (holds || !guard("reader_checks_reuse_count"));
  is_true &= !view.content->peer_promises().is_outdated();
  const bool depends_on_the_writer =
      has_journals_blocks && guard("journals_blocks_end_with_the_writer");
  if (is_true && depends_on_the_writer) {
    CO_ASSIGN(const Peer slot, co_await glance_at(session_, context_.registry, view.basis->writer));
    is_true = !slot.shows_ended(view.basis->writer);
  }
  if (is_true && !is_behind) co_return true;
  reached("reader_view_outdated");
  if (view.content == lease_holder_.content()) expires_ = {};
  co_return is_true;
}

}  // namespace atsfs
