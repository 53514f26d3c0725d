// Who asks for something, and Linux's rules for what they may do.
//
// The kernel judges each call first, but by the owner and mode that it last heard of, and those may
// be of any age. So each is judged again by what has just been read from the LUN. Root is trusted.
#pragma once

#include <functional>
#include <vector>

#include "base/files.h"
#include "base/result.h"

namespace atsfs {

// As in a mode.
inline constexpr uint32_t right_to_read = 4, right_to_write = 2, right_to_search = 1;
inline constexpr uint32_t right_to_change_names = right_to_write | right_to_search;

// What a request does not say of its caller.
struct Privileges {
  struct Ids {
    uint64_t first = 0, count = 0;
  };

  // Nothing if they cannot be found out. The kernel's verdict then stands if any group could be
  // right.
  std::optional<std::vector<uint32_t>> groups;
  bool is_hidden = false;  // in another PID namespace: then no unknown group counts
  uint64_t capabilities = 0;
  // Of its user namespace. Capabilities count only for the files of these.
  std::vector<Ids> mapped_users, mapped_groups;
};

class Caller {
 public:
  Caller() = default;  // root
  // `find_privileges` is called at most once, and only if the answer depends on them.
  Caller(uint32_t user, uint32_t group, std::function<Privileges()> find_privileges,
         std::function<int32_t()> find_process = {})
      : user_(user),
        group_(group),
        find_privileges_(std::move(find_privileges)),
        find_process_(std::move(find_process)) {}

  bool is_trusted() const;
  uint32_t user() const { return user_; }
  int32_t process() const { return find_process_ ? find_process_() : 0; }  // 0 if it is not known
  bool is_process(int32_t id) const { return id != 0 && process() == id; }

  Status check_access(const Ownership& file, FileKind kind, uint32_t rights) const;
  Status check_change(const Ownership& file, FileKind kind, const AttributeChanges& changes) const;
  Status check_xattr_change(const Ownership& file, FileKind kind, std::string_view name) const;
  // For taking its name from `file`, by whatever call.
  Status check_removal(const Ownership& directory, const Ownership& file) const;

 private:
  const Privileges& privileges() const;
  // Whether it may be taken for a member of the group, or for no member.
  bool passes_for(bool a_member, uint32_t group) const;
  bool has(int capability, const Ownership& file) const;
  Status check_owns(const Ownership& file) const;

  uint32_t user_ = 0, group_ = 0;
  std::function<Privileges()> find_privileges_;
  std::function<int32_t()> find_process_;
  mutable std::optional<Privileges> privileges_;
};

}  // namespace atsfs
