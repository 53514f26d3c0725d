#include "base/hooks.h"
#include "image/content.h"

namespace atsfs {

// Several maps share the three flushes. Only the periodic checkpoint passes more than one, so the
// permits cannot deadlock.
Task<Status> Content::checkpoint(std::vector<std::shared_ptr<Content>> contents, Lane lane) {
  std::vector<Semaphore::Permit> permits;
  for (const auto& content : contents)
    permits.push_back(co_await content->checkpointing_.acquire());
  std::erase_if(contents, [](const auto& content) { return !content->needs_checkpoint(); });
  if (contents.empty()) co_return ok();

  Session& session = contents[0]->session_;
  Journal& journal = contents[0]->context_.journal;
  std::vector<PageWrite> pages;
  for (const auto& content : contents) {
    std::function<Sequence()> end = [&] { return journal.mark().sequence; };
    co_await content->map_.snapshot(content->tenure_, std::move(end), pages);
  }
  PagesWritten progress = PagesWritten::neither_copy;
  Status status;
  if (guard("journal_before_map")) status = co_await journal.flush(lane);
  if (status) status = co_await write_pages(session, pages, lane, progress);
  for (const auto& content : contents) content->map_.finish_checkpoint(progress);
  co_return status;
}

Task<Status> Content::publish() {
  // Even an overwrite changes the root, so that the checkpoint and its flush are never skipped.
  if (std::exchange(has_unpublished_change_, false)) map_.amend_root().written_at = written_at();
  if (!needs_checkpoint()) co_return ok();
  co_return co_await checkpoint({shared_from_this()}, Lane::metadata);
}

Task<Status> Content::finish() {
  if (root().unclean && !scrub_due_) map_.amend_root().unclean = false;
  touched_ = false;
  return publish();
}

}  // namespace atsfs
