// The one place that says what a caller is (lease/program.h).
//
// A user can keep whoever reads its command line waiting beyond any signal. So a child looks, the
// wait for that is bounded, and so are the children that have not come back.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "machine/process.h"

namespace atsfs {

// How far a QEMU has come. It opens the disks of its command line before it catches SIGTERM.
enum class Startup {
  under_way,    // or it cannot be read
  loads_state,  // likewise under way, with -loadstate
  over,
};

// How a QEMU's command line names a file.
enum class Mention {
  otherwise,           // or it has no flash
  perhaps_as_a_flash,  // not at all, and it has one
  as_a_flash,
};

class Programs {
 public:
  explicit Programs(Runtime& runtime) : runtime_(runtime) {}

  // `thread` is one of that process's, and must not exec or end meanwhile.
  Task<Program> identify(Process process, pid_t thread, uid_t user);
  // For a process that is not waiting for us, and so may end or exec meanwhile.
  Task<Program> identify_a_bystander(pid_t id, uid_t asker) {
    return look_at(id, asker, Evidence::executable);
  }
  // By its command line alone, which is a sign and no proof: Program::incoming_guest if that has
  // -incoming or -loadstate, Program::unknown if it cannot be read, and otherwise Program::guest.
  Task<Program> as_a_guest(Process process, pid_t thread, uid_t user);
  // Whether its executable has QEMU's driver for files, and not only its name. If in doubt, no.
  Task<bool> has_qemus_driver(Process process, uid_t user);
  // With -loadvm, which puts back its files, but no socket's disk. If in doubt, yes.
  Task<bool> starts_from_a_snapshot(Process process, uid_t user);
  Task<std::optional<bool>> has_loadvm(Process process, uid_t user);  // empty if in doubt
  // Whether libvirt's hook has left a note under the uuid of its command line. If in doubt, no.
  Task<bool> is_judged_by_the_hook(Process process, uid_t user);
  Task<Startup> startup_of(pid_t thread, uid_t user);
  // `is_its_path` is asked about each path, from each of its slashes on, and must not allocate. The
  // answer is empty if the command line cannot be read.
  // A file that it does not name so is still a flash if a flash's path leads to `inode`.
  Task<std::optional<Mention>> find_mention(Process process, uid_t user, uint64_t inode,
                                            std::function<bool(std::string_view)> is_its_path);

 private:
  struct Look;

  enum class Evidence { executable, command_line_alone };

  Task<Program> look_at(pid_t thread, uid_t user, Evidence evidence);
  // What `question` returns in a child. It is given the thread's directory in /proc.
  Task<std::optional<int>> ask(pid_t thread, uid_t user, std::function<int(int)> question);
  bool has_room_for(uid_t user);

  Runtime& runtime_;
  std::list<std::shared_ptr<Look>> looks_;  // that may not have ended
  // Those that are no part of QEMU, by the name that they had then. An exec changes that.
  std::map<Process, std::string> others_;
  std::map<Process, std::string> booting_;  // likewise, those that bring no memory
};

}  // namespace atsfs
