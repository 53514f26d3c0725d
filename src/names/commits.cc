#include "names/commits.h"

#include "base/hooks.h"
#include "layout/envelope.h"
#include "layout/file.h"

namespace atsfs {
namespace {

template <typename R>
Task<Result<Envelope>> read_envelope(Session& session, Sector address) {
  Bytes bytes(sector_bytes);
  CO_TRY(co_await session.read(address, bytes, Lane::metadata));
  CO_TRY(decode<R>(bytes, session.geometry(), address));
  co_return open_envelope(bytes).value_or(Envelope{});  // it may be blank
}

}  // namespace

Task<Result<bool>> was_committed(Session& session, CommitNote note) {
  if (note.state == CommitNote::State::unsent || !guard("inherited_change_is_made_once")) {
    co_return false;
  }
  if (note.state == CommitNote::State::won) co_return true;
  const CommitNote::Attempt& attempt = note.attempt;
  Task<Result<Envelope>> reading =
      attempt.xattr_sector != 0
          ? read_envelope<XattrRecord>(session, {attempt.xattr_sector})
          : read_envelope<InodeRecord>(session, session.geometry().inode(attempt.file.index));
  CO_ASSIGN(const Envelope found, co_await reading);
  if (found.stamp.version > attempt.version + 1) {
    co_return fail(Code::io,
                   "the daemon restarted during this change and another host has changed the file "
                   "since; look whether it was made");
  }
  co_return found.stamp.version == attempt.version + 1 && found.checksum == attempt.checksum;
}

}  // namespace atsfs
