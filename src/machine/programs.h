// The one place that says what a caller is (lease/program.h).
//
// A user can keep whoever reads its command line waiting beyond any signal. So a child looks, the
// wait for that is bounded, and so are the children that have not come back.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "machine/process.h"

namespace atsfs {

// Of any process. True also if it withholds the answer.
Task<bool> may_be_a_guest(Runtime& runtime, Process process);

class Programs {
 public:
  explicit Programs(Runtime& runtime) : runtime_(runtime) {}

  // `thread` is one of that process's, and must not exec or end meanwhile.
  Task<Program> identify(Process process, pid_t thread, uid_t user);
  // Whether it has -incoming or -loadstate, whatever its executable. That is a sign, and no proof.
  Task<bool> says_it_is_incoming(pid_t thread, uid_t user);

 private:
  struct Look;

  enum class Evidence { executable, command_line_alone };

  Task<Program> look_at(pid_t thread, uid_t user, Evidence evidence);
  bool has_room_for(uid_t user);

  Runtime& runtime_;
  std::list<std::shared_ptr<Look>> looks_;  // that may not have ended
  // Those that are no part of QEMU, by the name that they had then. An exec changes that.
  std::map<Process, std::string> others_;
};

}  // namespace atsfs
