#include "image/publication.h"

#include "base/hooks.h"
#include "image/file_records.h"
#include "image/page_io.h"
#include "redo/peer_journal.h"

namespace atsfs {
namespace {

bool has_published(const Registry& registry, Incarnation writer, const Unpublished& changes) {
  return registry.has_ended(writer) ||
         registry.peer(writer.slot).record.bulletin.journal_tail >= changes.end;
}

Task<Result<bool>> is_published(ImageContext& context, FileId file, Incarnation writer,
                                ByteRange wanted) {
  CO_ASSIGN(const Unpublished changes, co_await find_unpublished(context.session, context.registry,
                                                                 writer, file.index, wanted));
  if (!has_published(context.registry, writer, changes) && guard("reader_waits_for_its_bytes")) {
    co_return false;
  }
  // After the journal, which has shown that the file cannot shrink into these bytes.
  CO_ASSIGN(const auto root, co_await read_root(context.session, file, false));
  co_return wanted.last < root.page.size || !guard("reader_waits_for_its_size");
}

}  // namespace

bool may_have_unpublished_changes(ImageContext& context, const LeaseRecord& lease) {
  return lease.writer != context.session.self() && !lease.background &&
         !context.registry.has_ended(lease.writer) && guard("reader_waits_for_writers_journal");
}

Task<Result<Published>> wait_until_published(ImageContext& context, FileId file, ByteRange wanted,
                                             IfSilent if_silent) {
  Session& session = context.session;
  Registry& registry = context.registry;
  CO_ASSIGN(const FileRecords first, co_await read_file(session, file));
  if (!may_have_unpublished_changes(context, first.lease)) co_return Published::all;
  const Incarnation writer = first.lease.writer;
  CO_ASSIGN(const Unpublished changes,
            co_await find_unpublished(session, registry, writer, file.index));

  const Duration deadline = context.deadline(session.patience_without_need());
  Backoff backoff(session, 2ms, 50ms);
  for (bool has_looked = false; !has_published(registry, writer, changes);) {
    if (context.has_passed(deadline)) {
      co_return fail(Code::not_ready,
                     "{} has not published what it wrote to this file; see 'atsfs status'",
                     registry.name_of(writer));
    }
    if (registry.peer(writer.slot).silent_ticks > 0 && !std::exchange(has_looked, true)) {
      CO_ASSIGN(const bool suffices, co_await is_published(context, file, writer, wanted));
      if (suffices) co_return Published::what_is_wanted;
      if (if_silent == IfSilent::give_up) co_return Published::not_yet;
    }
    reached("reader_waited_for_writer");
    CO_TRY(co_await backoff.pause());
    CO_TRY(co_await registry.refresh(writer));
    CO_ASSIGN(FileRecords now, co_await read_file(session, file));
    if (now.lease.writer != writer || now.lease.tenure != first.lease.tenure) break;  // released
  }
  co_return Published::all;
}

}  // namespace atsfs
