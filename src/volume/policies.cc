#include "volume/policies.h"

#include "base/hooks.h"
#include "layout/caps.h"
#include "layout/former_hosts.h"
#include "layout/policy.h"
#include "layout/policy_marks.h"
#include "lease/file_records.h"
#include "lease/lease_rules.h"
#include "names/note_dates.h"

namespace atsfs {

Task<Status> set_protection(HostSession& session, Registry& registry, FileId file, bool on) {
  CO_ASSIGN(const FileRecords records, co_await read_file(session, file));
  CO_TRY(co_await registry.refresh(records.lease.writer));
  Claim<LeaseRecord> lease(session, session.geometry().lease(file.index));
  const bool has_dates = guard("protection_is_dated");
  uint64_t dated = 0;
  bool needs_date = false;
  auto decide = [&](LeaseRecord& next) -> Result<Decision> {
    needs_date = false;
    if (!is_generation(next, file)) return fail(file_is_gone());
    if (next.is_protected == on) return Decision::leave;
    if (on && is_being_written(next, registry)) {
      return fail(Code::busy, "{} is writing this file; stop that first",
                  registry.name_of(next.writer));
    }
    needs_date = on && has_dates && dated <= lease.version();
    next.is_protected = on;
    return needs_date ? Decision::leave : Decision::write;
  };
  Status status = co_await lease.load_and_update(decide);
  while (status && needs_date) {  // again only after another change of the lease has won
    dated = lease.version() + 1;
    status = co_await write_date(session, file, NoteKind::date_of_protection, dated);
    if (status) status = co_await lease.update(decide);
  }
  // A date that is left behind can only make a mender protect the file.
  if (has_dates && !lease->is_protected)
    (void)co_await erase_dates(session, file, NoteKind::date_of_protection, lease.version());
  co_return status;
}

Task<Result<uint8_t>> add_policy_marks(HostSession& session, uint8_t marks) {
  Claim<LeaseRecord> lease(session, session.geometry().lease(root_directory.index));
  CO_TRY(co_await lease.load_and_update([&](LeaseRecord& next) {
    policy_marks_in(next) |= marks;
    return next == lease.record() ? Decision::leave : Decision::write;
  }));
  co_return policy_marks_in(lease.record());
}

bool is_a_policy(std::string_view xattr) {
  return xattr == quota_xattr || xattr == caps_xattr || xattr == weight_xattr ||
         xattr == total_limit_xattr;
}

Task<Status> announce_policy(HostSession& session, FileAttributes& attributes, FileId file,
                             std::string name) {
  if (!is_a_policy(name)) co_return ok();
  CO_ASSIGN(const FileRecords records, co_await read_file(session, file));
  if (records.inode.kind != FileKind::directory) co_return ok();
  const bool is_the_roots_quota = file == root_directory && name == quota_xattr;
  CO_TRY(co_await add_policy_marks(
      session, mark_of_any_policy | (is_the_roots_quota ? mark_of_the_roots_quota : 0)));
  const XattrEdit mark = [](const std::string&) { return "1"; };
  co_return co_await attributes.edit_xattr(root_directory, policies_xattr, mark, XattrMode::any,
                                           nullptr, {});
}

Task<Status> forget_host(HostSession& session, Registry& registry, std::string name) {
  CO_TRY(co_await registry.refresh());
  std::vector<std::pair<Sector, uint32_t>> lives;  // where each is recorded, and its number
  for (const Peer& peer : registry.peers()) {
    if (name.empty() || peer.record.name != name) continue;
    if (!peer.record.is_reusable()) {
      co_return fail(Code::busy, "{} is still mounted; unmount it, or 'atsfs evict' it", name);
    }
    lives.emplace_back(session.geometry().slot(peer.slot), peer.record.number);
  }
  CO_ASSIGN(const Bytes table,
            co_await session.read_table(former_host_table, former_hosts, Lane::metadata));
  for (uint64_t index = 0; index < former_hosts; ++index) {
    const Sector place = former_host_table + index;
    const auto former = decode<SlotRecord>(sector_at(table, index), session.geometry(), place);
    if (former && former->record.state == SlotState::recovered && !name.empty() &&
        former->record.name == name)
      lives.emplace_back(place, former->record.number);
  }
  if (lives.empty())
    co_return fail(Code::not_found, "no host is named '{}'; see 'atsfs hosts'", name);
  for (const auto& [place, number] : lives) {
    Claim<SlotRecord> slot(session, place);
    CO_TRY(co_await slot.load_and_update([&](SlotRecord& next) {
      if (next.number != number || next.name != name || next.is_forgotten) return Decision::leave;
      next.is_forgotten = true;
      return Decision::write;
    }));
  }
  co_return ok();
}

}  // namespace atsfs
