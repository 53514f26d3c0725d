#include "names/tree_rules.h"

#include "base/hooks.h"

namespace atsfs {

Task<Status> TreeRules::check_empty(FileId directory) {
  CO_ASSIGN(auto entries, co_await index_.entries(directory));
  for (const NameEntry& entry : entries) {
    const Name name{directory, entry.hash};
    CO_ASSIGN(auto named, co_await index_.resolve(name));
    // It may be coming or going. Whoever locks it after this sees our lease.
    if (!named && entry.holder && guard("rmdir_sees_locked_names")) {
      CO_TRY(co_await locks_.settle(name, NameLocks::For::request));
      CO_ASSIGN(named, co_await index_.resolve(name));
    }
    if (named) co_return fail(Code::not_empty, "the directory is not empty");
  }
  co_return ok();
}

Task<Result<bool>> TreeRules::is_open_for_names(Look& look, Name locked) {
  ATSFS_ASSERT(locks_.is_locked_here(locked));
  const FileId directory = locked.directory;
  look.expect_file(directory.index);
  index_.expect_name_of(look, directory);
  if (directory != root_directory && guard("create_waits_for_rmdir")) {
    CO_ASSIGN(const Incarnation remover, co_await remover_of(look, directory));
    if (remover) co_return false;
  }
  CO_ASSIGN(InodeRecord inode, co_await read_linked_inode(look, directory));
  if (inode.kind != FileKind::directory) co_return fail(not_a_directory());
  const bool may_be_replaced =
      directory != root_directory && guard("create_resolves_its_directory");
  if (may_be_replaced) CO_TRY(co_await check_not_replaced(look, directory, std::move(inode)));
  co_return true;
}

Task<Result<Incarnation>> TreeRules::remover_of(Look& look, FileId directory) {
  Claim<LeaseRecord> lease(session_, context_.geometry().lease(directory.index));
  look.expect_file(directory.index);
  CO_TRY(co_await look.load(lease));
  if (lease->writer && guard("remover_ends_a_look")) look.end();
  CO_TRY(co_await context_.registry.refresh(lease->writer));
  const bool has_ended = context_.registry.has_ended(lease->writer);
  co_return may_be_in_removal(directory, lease.record(), has_ended) ? lease->writer : Incarnation{};
}

Task<Status> TreeRules::wait_for_remover(FileId directory, Duration deadline) {
  Backoff backoff(session_, 500us, 50ms);
  for (;;) {
    if (context_.has_passed(deadline)) co_return fail(name_is_contended());
    Look look = index_.new_look();
    CO_ASSIGN(const Incarnation remover, co_await remover_of(look, directory));
    if (!remover) co_return ok();
    if (guard("remover_is_needed")) context_.registry.need(remover);
    CO_TRY(co_await backoff.pause());
    // Its remover may keep the lease for as long as it likes, once the name is gone.
    look.end();
    CO_TRY(co_await read_linked_inode(look, directory));
  }
}

Task<Result<InodeRecord>> TreeRules::read_linked_inode(Look& look, FileId directory) {
  auto records = co_await look.file(directory);
  if (!failed_with(records, Code::stale)) CO_TRY(records);
  if (!records || !records->is_linked()) co_return fail(no_such_name());
  co_return std::move(records->inode);
}

// A host that died in a rename over `directory` has left it linked, and outranked.
Task<Status> TreeRules::check_not_replaced(Look& look, FileId directory, InodeRecord inode) {
  for (int attempt = 0; attempt < max_name_attempts; ++attempt) {
    auto named = co_await index_.resolve(look, index_.name_of(inode.parent, inode.name));
    if (!failed_with(named, Code::stale)) CO_TRY(named);
    if (named && *named && (*named)->id == directory) co_return ok();
    CO_ASSIGN(InodeRecord now, co_await read_linked_inode(look, directory));
    if (!may_have_been_renamed(inode, now)) {
      reached("create_in_replaced_directory");
      co_return fail(no_such_name());
    }
    inode = std::move(now);
  }
  co_return fail(name_is_contended());
}

Task<Status> TreeRules::check_not_inside(FileId directory, FileId ancestor) {
  ATSFS_ASSERT(locks_.is_locked_here(moving_directories()));
  for (uint32_t depth = 0; depth < context_.geometry().files; ++depth) {
    if (directory == ancestor) co_return fail(Code::invalid, "a directory cannot go inside itself");
    if (directory == root_directory) co_return ok();
    CO_ASSIGN(FileRecords records, co_await read_file(session_, directory));
    directory = records.inode.parent;
  }
  co_return fail(Code::damaged, "the directories form a loop; run 'atsfs check'");
}

}  // namespace atsfs
