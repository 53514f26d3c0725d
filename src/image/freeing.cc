#include "image/freeing.h"

#include "base/hooks.h"
#include "image/collector.h"
#include "image/flattener.h"
#include "image/heirs.h"

namespace atsfs {
namespace {

// One release is a migration, and must not wait. A run of them is a program that keeps opening
// and closing the file.
constexpr uint32_t turns_that_give_way = 3;

uint64_t blocks_to_free(const RootPage& root, bool is_deleted, const TidyQueue::Job& job) {
  const bool goes_whole = is_deleted && job.next_heirs.empty();
  return root.discarded_blocks + (goes_whole ? root.live_blocks : job.garbage_blocks);
}

Task<Status> free_discarded(Content& content, Discarded discarded, HeldRegion& region) {
  return content.discards().free(discarded, region);
}

// A turn would only make the readers' host wait, and every view start again.
bool awaits_readers(ImageContext& context, const FileRecords& records, const RootPage& root) {
  return records.is_linked() && !has_blocks_to_discard_or_free(root) &&
         !(root.is_flattening && root.has_origin()) &&
         context.registry.has_ended(records.lease.writer) &&
         find_other_reader(records.lease, context.registry, context.session.self()) &&
         guard("no_drop_under_a_reader_lease");
}

// What is done in one turn.
struct Turn {
  Image& image;
  TidyTurn& tidy_turn;
  Freeing& freeing;
  TidyQueue::Job& job;
  ChorePace::Step step;  // for all but the visits of a large batch

  Task<Result<Tidied>> tidy(TidyTurn::Kind kind);
  Task<Result<Tidied>> collect_garbage(CollectorsTurn kind, Tidied of_discards);
  Task<Result<Tidied>> flatten_clone(bool is_brief, Tidied of_the_rest);
  Task<Result<std::vector<Discarded>>> hide_batch(size_t limit, TidyTurn::Release release);
  Task<Status> free_briefly(TidyTurn::Release release);
  Task<Status> free_large_batch();
  Task<Result<Tidied>> remove_orphan();
  Task<Result<Tidied>> commit_frees(std::span<const JournalRecord> frees);
};

Task<Result<Tidied>> Turn::tidy(TidyTurn::Kind kind) {
  const std::shared_ptr<Content> content = image.content();
  bool is_kept = false;  // deleted, but some clone's origin
  if (kind == TidyTurn::Kind::orphan) {
    CO_ASSIGN(const Pass pass, tidy_turn.step());
    CO_ASSIGN(const Estate estate, co_await review_estate(image.context(), *pass, job));
    count_pending_blocks(image, job);
    if (estate == Estate::unsearched) co_return Tidied::more;
    if (estate == Estate::kept_whole) co_return Tidied::later;
    is_kept = estate == Estate::kept;
    if (is_kept) reached("deleted_template_was_kept");
  }
  const bool orphan = kind == TidyTurn::Kind::orphan && !is_kept;
  if (orphan || !content->root().collection_due) job.garbage_blocks = 0;
  if (orphan || content->root().discarded_blocks > 0) job.promises_space_until.reset();
  if (!is_kept) {
    CO_ASSIGN(Pass pass, tidy_turn.step());
    const Status cleared = co_await (orphan ? pass->discard_everything() : pass->scrub());
    // Frees must not wait for space. The file's next change scrubs it.
    if (!met_a_dry_pool(cleared)) CO_TRY(cleared);
  }
  if (job.cursor == LogicalBlock{}) {
    job.wanted_in_pass.clear();
    job.ran_out_of_time = false;
  }
  const bool insists = kind == TidyTurn::Kind::shared_with_users &&
                       job.turns_cut_short >= turns_that_give_way &&
                       guard("releases_do_not_starve_frees");
  if (insists) CO_TRY(co_await free_briefly(TidyTurn::Release::waits));
  if (kind == TidyTurn::Kind::background) {
    CO_TRY(co_await free_briefly(TidyTurn::Release::goes_first));
  } else {
    while (job.cursor < logical_end) CO_TRY(co_await free_large_batch());
  }
  job.pending_blocks = blocks_to_free(content->root(), false, job);
  if (job.cursor < logical_end) co_return Tidied::more;

  job.cursor = {};
  Result<Tidied> outcome = job.ran_out_of_time ? Tidied::more : Tidied::blocked;
  if (content->root().discarded_blocks == 0) {
    outcome = orphan ? co_await remove_orphan() : Tidied::done;
  }
  if (!orphan && content->root().collection_due && guard("garbage_is_collected")) {
    const CollectorsTurn collectors{
        insists || kind == TidyTurn::Kind::background,
        insists ? TidyTurn::Release::waits : TidyTurn::Release::goes_first};
    outcome = co_await collect_garbage(collectors, *outcome);
  }
  job.wanted = job.wanted_in_pass;
  if (kind != TidyTurn::Kind::orphan && content->root().is_flattening && outcome)
    outcome = co_await flatten_clone(kind == TidyTurn::Kind::background, *outcome);
  co_return outcome;
}

// It takes space, and so promises none.
Task<Result<Tidied>> Turn::flatten_clone(bool is_brief, Tidied of_the_rest) {
  if (of_the_rest == Tidied::more) co_return Tidied::more;
  if (of_the_rest != Tidied::blocked) job.promises_space_until = 0s;
  const Result<Tidied> outcome =
      co_await flatten(image, tidy_turn, freeing, job, std::move(step), is_brief);
  if (outcome == Tidied::more) job.beats_of_rest = 0;
  const bool has_nothing_to_add =
      outcome == Tidied::done || (outcome == Tidied::later && of_the_rest == Tidied::blocked);
  co_return has_nothing_to_add ? of_the_rest : outcome;
}

Task<Result<Tidied>> Turn::collect_garbage(CollectorsTurn kind, Tidied of_discards) {
  ImageContext& context = image.context();
  const bool has_discards = of_discards != Tidied::done;
  if (!job.promises_space_until) promise_space(context, job);
  const Result<Tidied> outcome =
      co_await collect(image, tidy_turn, freeing, job, std::move(step), kind);
  if (has_discards) job.promises_space_until.reset();
  count_pending_blocks(image, job);
  co_return has_discards&& outcome&& outcome != Tidied::more ? of_discards : outcome;
}

Task<Result<std::vector<Discarded>>> Turn::hide_batch(size_t limit, TidyTurn::Release release) {
  const std::shared_ptr<Content> content = image.content();
  Discards& discards = content->discards();
  std::vector<Discarded> blocks;
  uint64_t published = 0;
  {
    CO_ASSIGN(Pass pass, tidy_turn.step());
    CO_ASSIGN(blocks, co_await discards.collect(job.cursor, limit));
    if (blocks.empty()) co_return blocks;
    published = discards.last_discard();
    if (guard("discard_is_published_before_free")) CO_TRY(co_await pass->publish());
  }
  if (release == TidyTurn::Release::goes_first && tidy_turn.gives_way())
    co_return fail(lease_is_changing());
  // Each raise makes readers on other hosts start again.
  if (!discards.are_collected_hidden()) {
    CO_TRY(co_await tidy_turn.raise_reuse_count());
    discards.note_hidden(published);
  }
  co_return blocks;
}

Task<Status> Turn::free_briefly(TidyTurn::Release release) {
  std::optional<Pass> awaited;
  if (release == TidyTurn::Release::waits) {
    CO_ASSIGN(Pass pass, tidy_turn.step(release));
    awaited.emplace(std::move(pass));
  }
  CO_ASSIGN(auto blocks, co_await hide_batch(brief_batch_blocks, release));
  FreeBatch batch(image.context(), freeing, tidy_turn, job, std::move(blocks), free_discarded);
  const Status status = co_await batch.free_for(brief_turn, std::move(awaited));
  job.ran_out_of_time |= !batch.is_complete();
  co_return status;
}

Task<Status> Turn::free_large_batch() {
  CO_ASSIGN(auto blocks, co_await hide_batch(batch_blocks, TidyTurn::Release::goes_first));
  if (blocks.empty()) co_return ok();
  FreeBatch batch(image.context(), freeing, tidy_turn, job, std::move(blocks), free_discarded);
  CO_TRY(co_await batch.free_all(std::move(step)));
  CO_ASSIGN(step, co_await freeing.pace.begin_step());
  co_return ok();
}

Task<Result<Tidied>> Turn::remove_orphan() {
  const std::shared_ptr<Content> content = image.content();
  if (content->root().live_blocks != 0) {
    co_return fail(Code::damaged, "its map and its count of blocks disagree; run 'atsfs check'");
  }
  CO_ASSIGN(const auto map_blocks, co_await content->discards().frees_of_map_blocks());
  const std::vector<JournalRecord> index_blocks = content->discards().frees_of_index_blocks();
  // A replay must not write to leaves in a block that has been reused.
  if (!map_blocks.empty()) CO_TRY(co_await tidy_turn.renew());
  CO_ASSIGN(Tidied outcome, co_await commit_frees(map_blocks));
  if (outcome == Tidied::done && !index_blocks.empty()) {
    // Those frees have changed the planes' headers, which a replay must not write either.
    if (guard("index_blocks_freed_in_new_tenure")) CO_TRY(co_await tidy_turn.renew());
    CO_ASSIGN(outcome, co_await commit_frees(index_blocks));
  }
  if (outcome != Tidied::done) co_return outcome;
  const CloneOrigin origin = image.lease_holder().lease().record().origin;
  CO_TRY(co_await tidy_turn.destroy());
  note_heir_is_gone(image.context(), origin);
  co_return outcome;
}

Task<Result<Tidied>> Turn::commit_frees(std::span<const JournalRecord> frees) {
  Tidied outcome = Tidied::done;
  for (const JournalRecord& record : frees) {
    const RegionIndex home = image.context().geometry().region_of(record.block);
    CO_ASSIGN(RegionPointer region, co_await freeing.regions.borrow(home));
    if (!region) {
      outcome = Tidied::blocked;
      note_wanted(job, home);
      continue;
    }
    Status status = fail(Code::not_ready, "the lease was released");
    if (auto pass = tidy_turn.step()) {
      status = co_await (*pass)->discards().commit_free(record, *region);
    }
    CO_TRY(co_await freeing.regions.give_back(std::move(region)));
    CO_TRY(status);
  }
  co_return outcome;
}

// A writer that died took the time of its last writes with it. This needs no lease, and counts as a
// time that was set, so that no later sweep does it again.
Task<Status> move_time_on(ImageContext& context, const FileRecords& records, const RootPage& root) {
  const InodeRecord& seen = records.inode;
  const bool is_due = records.is_linked() && root.unclean &&
                      context.registry.has_ended(records.lease.writer) &&
                      !seen.has_a_set_time(root.written_at);
  if (!is_due) co_return ok();
  Claim<InodeRecord> inode(context.session, context.geometry().inode(root.file.index),
                           Lane::background);
  co_return co_await inode.load_and_update([&](InodeRecord& next) {
    if (next.generation != seen.generation || next.modified != seen.modified)
      return Decision::leave;
    next.modified = context.session.runtime().wall_time();
    next.modified_basis = root.written_at;
    next.note_change(next.modified, true);
    return Decision::write;
  });
}

}  // namespace

void count_pending_blocks(Image& image, TidyQueue::Job& job) {
  const ImageState state = image.lease_holder().state();
  if (state != ImageState::writing && state != ImageState::tidying) return;
  const bool is_deleted = image.lease_holder().condition() == Condition::deleted;
  job.pending_blocks = blocks_to_free(image.content()->root(), is_deleted, job);
}

Task<Result<Tidied>> tidy_once(std::shared_ptr<Image> image, Freeing& freeing,
                               TidyQueue::Job& job) {
  HostSession& session = image->context().session;
  bool awaits_release = false;
  CO_TRY(co_await look_for_heirs(image->context(), freeing.pace, image->id(), job));
  if (!image->is_writer()) {
    // Most files that a sweep brings need nothing, and their leases are wanted elsewhere.
    CO_ASSIGN(FileRecords records, co_await read_file(session, image->id()));
    if (records.lease.damaged) co_return Tidied::done;
    CO_ASSIGN(auto root, co_await read_root(session, image->id(), records.lease.has_root));
    CO_TRY(co_await move_time_on(image->context(), records, root.page));
    // Taking the lease starts the time that a dead holder's successor has.
    awaits_release = records.lease.awaits_release &&
                     image->context().registry.has_ended(records.lease.writer) &&
                     guard("sweep_starts_successors_time");
    if (records.is_linked() && !needs_tidying(root.page) && !awaits_release) co_return Tidied::done;
    const bool is_a_peers = !image->context().registry.has_ended(records.lease.writer);
    job.pending_blocks = is_a_peers ? 0 : blocks_to_free(root.page, !records.is_linked(), job);
    if (!awaits_release && awaits_readers(image->context(), records, root.page)) {
      reached("collection_awaits_readers");
      co_return Tidied::later;
    }
    if (co_await awaits_only_heirs(image->context(), records, root.page, job))
      co_return Tidied::later;
  }
  auto is_in_the_wrong_line = [&] {
    count_pending_blocks(*image, job);
    return job.is_large() && !job.runs_as_large && !awaits_release;
  };
  if (is_in_the_wrong_line()) co_return Tidied::more;

  CO_ASSIGN(ChorePace::Step step, co_await freeing.pace.begin_step());
  TidyTurn tidy_turn(*image);
  const Result<TidyTurn::Kind> kind = co_await tidy_turn.begin();
  Result<Tidied> outcome = Tidied::blocked;
  if (kind && is_in_the_wrong_line()) {
    outcome = Tidied::more;
  } else if (kind) {
    Turn turn{*image, tidy_turn, freeing, job, std::move(step)};
    outcome = co_await turn.tidy(*kind);
    const bool cut_short = failed_with(outcome, Code::not_ready) || !tidy_turn.step();
    job.turns_cut_short = cut_short ? job.turns_cut_short + 1 : 0;
  } else {
    outcome = fail(kind.error());
  }
  // Nobody else wants a deleted file, so its lease and its map are kept between turns.
  if (kind == TidyTurn::Kind::orphan && outcome && outcome != Tidied::later) co_return outcome;
  CO_TRY(co_await tidy_turn.end());
  co_return outcome;
}

}  // namespace atsfs
