#include "volume/policies.h"

#include "layout/caps.h"
#include "layout/policy.h"
#include "lease/file_records.h"
#include "lease/lease_rules.h"

namespace atsfs {
namespace {

Status require_policies(const HostSession& session) {
  if (session.has(Feature::policies)) return ok();
  return fail(Code::unsupported, "older hosts would ignore that; run 'atsfs upgrade' first");
}

}  // namespace

Task<Status> set_protection(HostSession& session, Registry& registry, FileId file, bool on) {
  if (on) CO_TRY(require_policies(session));
  CO_ASSIGN(const FileRecords records, co_await read_file(session, file));
  CO_TRY(co_await registry.refresh(records.lease.writer));
  Claim<LeaseRecord> lease(session, session.geometry().lease(file.index));
  co_return co_await lease.load_and_update([&](LeaseRecord& next) -> Result<Decision> {
    if (!is_generation(next, file)) return fail(file_is_gone());
    if (next.is_protected == on) return Decision::leave;
    if (on && is_being_written(next, registry)) {
      return fail(Code::busy, "{} is writing this file; stop that first",
                  registry.name_of(next.writer));
    }
    next.is_protected = on;
    return Decision::write;
  });
}

Task<Status> announce_policy(HostSession& session, FileAttributes& attributes, FileId file,
                             std::string name) {
  if (name != quota_xattr && name != caps_xattr) co_return ok();
  CO_ASSIGN(const FileRecords records, co_await read_file(session, file));
  if (records.inode.kind != FileKind::directory) co_return ok();
  CO_TRY(require_policies(session));
  const XattrEdit mark = [](const std::string&) { return "1"; };
  co_return co_await attributes.edit_xattr(root_directory, policies_xattr, mark, XattrMode::any,
                                           nullptr, {});
}

Task<Status> forget_host(HostSession& session, Registry& registry, std::string name) {
  CO_TRY(require_policies(session));
  CO_TRY(co_await registry.refresh());
  std::vector<Incarnation> lives;
  for (const Peer& peer : registry.peers()) {
    if (name.empty() || peer.record.name != name) continue;
    if (!peer.record.is_reusable()) {
      co_return fail(Code::busy, "{} is still mounted; unmount it, or 'atsfs evict' it", name);
    }
    lives.push_back(peer.incarnation());
  }
  if (lives.empty())
    co_return fail(Code::not_found, "no host is named '{}'; see 'atsfs hosts'", name);
  for (const Incarnation life : lives) {
    Claim<SlotRecord> slot(session, session.geometry().slot(life.slot));
    CO_TRY(co_await slot.load_and_update([&](SlotRecord& next) {
      if (next.number != life.number || next.is_forgotten) return Decision::leave;
      next.is_forgotten = true;
      return Decision::write;
    }));
  }
  co_return ok();
}

}  // namespace atsfs
