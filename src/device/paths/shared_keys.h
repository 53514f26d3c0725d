// Links of one host that turn out to have one registration. That happens in two ways:
// - The kernel has removed a path and made a new one on the same I_T nexus. The new one inherits
//   the key. That looks just like the next case, so what the old one lost is ended by a reset.
// - The array gives one registration to all of its ports. Then a REGISTER on one path admits what
//   is still on its way on another, so the operator must say so before the first is sent.
// Linux LIO has a third way, which cannot be made safe: a key admits every session of its name.
//
// Invariants:
// - Links with one registration have one key number, and are preempted together.
// - With shared registrations, no path gets a key anew while a path that may share it has strays.
#pragma once

#include "device/open_paths.h"
#include "device/paths/links.h"

namespace atsfs {

class SharedKeys {
 public:
  SharedKeys(Runtime& runtime, Links& links, const DeviceOptions& options)
      : runtime_(runtime),
        links_(links),
        are_expected_(options.shared_registrations),
        owners_(options.key_owners) {}

  bool are_expected() const { return are_expected_; }
  std::vector<Link*> sharers_of(const Link& link);

  // Another session of its initiator name, which may have a key. Kernel paths are not judged here.
  bool may_have_a_namesake(const Link& link);

  // Whether the path has one of the keys of `host` already. If so, its link now has that number.
  // `present` is what READ KEYS has just listed.
  Task<Result<bool>> adopt(Link& link, Key host, const std::vector<uint64_t>& present);
  // Fails if the path is admitted under another session's key. It changes nothing.
  Task<Status> check_told_apart(Link& link, Key host, const std::vector<uint64_t>& present);
  // The same test of a command's session, made while our key is there to show the answer. Once we
  // are fenced the command cannot make it, and its REGISTER would let our late writes in.
  Task<Status> check_commands(std::span<const std::unique_ptr<Path>> commands_paths);
  // Fails if a kernel path has the key of a host with another name: the two machines are one nexus,
  // and our REGISTER would admit that host's writes. It changes nothing.
  Task<Status> check_key_is_no_strangers(Link& link, Key host,
                                         const std::vector<uint64_t>& present);
  Status check_may_register(const Link& link, Key host, const std::vector<uint64_t>& present);
  // Of a path whose old sessions have just been shown to be dead.
  void end_predecessors(const Link& link);
  bool has_an_heir(const Link& link);  // it is gone, and a path that is in use has its key

 private:
  Status take_number(Link& link, size_t number);

  Runtime& runtime_;
  Links& links_;
  const bool are_expected_;
  const std::optional<KeyOwners> owners_;
};

}  // namespace atsfs
