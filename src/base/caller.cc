#include "base/caller.h"

#include <linux/capability.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {
namespace {

Error not_the_owner() { return {Code::not_permitted, "only its owner or root can do that"}; }

bool contains(const std::vector<Privileges::Ids>& ranges, uint32_t id) {
  return std::ranges::any_of(ranges, [=](auto ids) { return id - ids.first < ids.count; });
}

// The kernel does that in the name of whoever changes the content.
bool only_clears_set_id_bits(uint32_t before, uint32_t after) {
  return ((before ^ after) & ~(before & (S_ISUID | S_ISGID))) == 0;
}

}  // namespace

bool Caller::is_trusted() const { return user_ == 0 || !guard("daemon_judges_rights"); }

const Privileges& Caller::privileges() const {
  if (!privileges_) privileges_ = find_privileges_();
  return *privileges_;
}

bool Caller::passes_for(bool a_member, uint32_t group) const {
  if (group == group_) return a_member;
  if (!privileges().groups) return !privileges().is_hidden;
  return (std::ranges::count(*privileges().groups, group) > 0) == a_member;
}

bool Caller::has(int capability, const Ownership& file) const {
  const Privileges& held = privileges();
  return (held.capabilities >> capability & 1) && contains(held.mapped_users, file.user) &&
         contains(held.mapped_groups, file.group);
}

Status Caller::check_owns(const Ownership& file) const {
  return user_ == file.user || has(CAP_FOWNER, file) ? ok() : fail(not_the_owner());
}

Status Caller::check_access(const Ownership& file, FileKind kind, uint32_t rights) const {
  if (is_trusted()) return ok();
  auto allows = [&](int shift) { return (rights & ~(file.mode >> shift)) == 0; };
  const bool owner_may = allows(6), group_may = allows(3), others_may = allows(0);
  if (user_ == file.user) {
    if (owner_may) return ok();
  } else if (group_may == others_may ? others_may : passes_for(group_may, file.group)) {
    return ok();
  }
  const bool only_looks =
      kind == FileKind::directory ? !(rights & right_to_write) : rights == right_to_read;
  if (has(CAP_DAC_OVERRIDE, file) || (only_looks && has(CAP_DAC_READ_SEARCH, file))) return ok();
  if (privileges().is_hidden) {
    return fail(Code::denied,
                "the daemon cannot see this caller's groups or capabilities; run it in the host's "
                "PID namespace");
  }
  return fail(Code::denied, "its mode does not allow that");
}

Status Caller::check_change(const Ownership& file, FileKind kind,
                            const AttributeChanges& changes) const {
  if (is_trusted()) return ok();
  if (changes.user || changes.group) {
    const uint32_t group = changes.group.value_or(file.group);
    const bool stays_its_own = user_ == file.user && changes.user.value_or(user_) == user_ &&
                               (group == file.group || passes_for(true, group));
    if (!stays_its_own && !has(CAP_CHOWN, file)) return fail(not_the_owner());
  }
  const bool changes_times = changes.accessed || changes.modified;
  if ((!changes.mode && !changes_times) || check_owns(file)) return ok();
  if (changes_times && !changes.are_times_now) return fail(not_the_owner());
  const Status may_write = check_access(file, kind, right_to_write);
  if (!changes.mode) return may_write;
  const bool is_a_writers =
      may_write && kind == FileKind::regular && only_clears_set_id_bits(file.mode, *changes.mode);
  return is_a_writers ? ok() : fail(not_the_owner());
}

// The rest take a capability and nothing of the file, so the kernel's verdict stands.
Status Caller::check_xattr_change(const Ownership& file, FileKind kind,
                                  std::string_view name) const {
  if (is_trusted()) return ok();
  if (name == "security.selinux") return check_owns(file);
  if (!name.starts_with("user.")) return ok();
  if (kind == FileKind::directory && (file.mode & S_ISVTX)) TRY(check_owns(file));
  return check_access(file, kind, right_to_write);
}

Status Caller::check_removal(const Ownership& directory, const Ownership& file) const {
  if (is_trusted()) return ok();
  TRY(check_access(directory, FileKind::directory, right_to_change_names));
  return !(directory.mode & S_ISVTX) || user_ == directory.user ? ok() : check_owns(file);
}

}  // namespace atsfs
