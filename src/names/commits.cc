#include "names/commits.h"

#include "base/hooks.h"
#include "layout/file.h"

namespace atsfs {
namespace {

template <typename R>
Task<Result<bool>> has_been(HostSession& session, Sector address, Receipt attempt) {
  Claim<R> record(session, address);
  CO_TRY(co_await record.load());
  if (const std::optional<bool> known = record.has_been(attempt)) co_return *known;
  co_return fail(Code::io,
                 "the daemon restarted during this change and another host has changed the file "
                 "since; look whether it was made");
}

}  // namespace

Task<Result<bool>> was_committed(HostSession& session, CommitNote note) {
  const bool was_sent =
      note.state != CommitNote::State::unsent && guard("inherited_change_is_made_once");
  if (!was_sent) co_return false;
  if (note.state == CommitNote::State::won) co_return true;
  const auto& [file, xattr_sector, receipt] = note.attempt;
  if (xattr_sector != 0) co_return co_await has_been<XattrRecord>(session, {xattr_sector}, receipt);
  co_return co_await has_been<InodeRecord>(session, session.geometry().inode(file.index), receipt);
}

}  // namespace atsfs
