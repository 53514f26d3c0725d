// Which files are the disks of one VM, and how to hold that still. libvirt's hook knows, and does
// the work: packaging/libvirt/atsfs_hook/backups.py. A host without the hook sees no VMs.
#pragma once

#include <set>

#include "cli/backup/survey.h"
#include "cli/backup/wire.h"

namespace atsfs::cli::backup {

// One host's definition of a VM. It may be out of date.
struct Definition {
  std::string uuid, name, host, xml;
  std::vector<std::string> images;       // that it writes
  std::vector<std::string> other_paths;  // all else that it names
  bool is_live = false;                  // its host has said that it runs there
  bool has_agent = false;
  int64_t written = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Definition, uuid, name, host, xml, images,
                                                other_paths, is_live, has_agent, written)

// What is backed up at one instant: the disks of a VM, or one other file.
struct Group {
  std::vector<SourceFile> files;
  std::optional<Definition> vm;
  std::vector<std::string> left_out;
  bool runs = false;  // on the definition's host
};

struct Grouping {
  // Every file at or below `place` is in one group. A VM's other disks may be anywhere.
  static Result<Grouping> of(const std::shared_ptr<const SourceVolume>& volume,
                             const std::shared_ptr<const Survey>& survey, const std::string& place);

  std::vector<Group> groups;
  std::vector<Definition> vms;     // the one that counts, of each VM that any host has
  std::vector<Definition> spares;  // the others
  std::map<std::string, std::shared_ptr<const Survey>> surveys;  // by the volume's id
  std::set<std::string> hosts_with_timers;
};

// Tells the other hosts of this one's VMs and of its timer, and thaws what was left frozen here.
Status announce_this_host(const SourceVolume& volume);
// Only the thaw, in place of a helper that has died.
Status release_leftovers(const SourceVolume& volume);

// A VM of this host, frozen if its agent answers. It is thawed however this process ends.
class Hold {
 public:
  // With `must_be_still` it pauses a VM that it cannot freeze. Code::stale if the VM has gone or
  // changed, and if it is migrating while we `can_wait`.
  static Result<Hold> begin(const SourceVolume& volume, const Definition& vm, bool must_be_still,
                            bool can_wait);
  Hold(Hold&&) = default;
  ~Hold() { std::ignore = end(); }

  // Returns "frozen" or "paused" if the VM has been so all the while, and otherwise "running".
  Result<std::string> end();
  const std::string& xml() const { return xml_; }  // empty if libvirt does not answer

 private:
  Hold(std::shared_ptr<Child> helper, std::string xml)
      : helper_(std::move(helper)), xml_(std::move(xml)) {}

  std::shared_ptr<Child> helper_;
  std::string xml_;
};

using Renames = std::vector<std::pair<std::string, std::string>>;
// The XML of another VM, which has those files in place of the first one's.
Result<std::string> definition_of_a_copy(const VmFacts& vm, const Renames& renames);

// For the hook's other requests. The first is for one that answers more than once.
Result<std::shared_ptr<Child>> start_hook(const std::string& request, const Json& arguments);
Result<Json> answer_of(Child& helper);
Result<Json> ask_hook(const std::string& request, const Json& arguments);
bool has_hook();

}  // namespace atsfs::cli::backup
