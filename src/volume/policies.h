// What an operator lays down for files, directories and hosts.
#pragma once

#include "names/attributes.h"

namespace atsfs {

// The mark is in the lease, so the compare-and-write that would make a writer also refuses it.
Task<Status> set_protection(HostSession& session, Registry& registry, FileId file, bool on);

// Before the attribute `name` of `file` is set. See layout/policy.h.
Task<Status> announce_policy(HostSession& session, FileAttributes& attributes, FileId file,
                             std::string name);
// See layout/policy_marks.h. Returns all the marks, so with none it only reads them.
Task<Result<uint8_t>> add_policy_marks(HostSession& session, uint8_t marks);

Task<Status> forget_host(HostSession& session, Registry& registry, std::string name);

bool is_a_policy(std::string_view xattr);

}  // namespace atsfs
