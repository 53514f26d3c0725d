// A user of one life's Volume, who shows the referee every request and every answer.
#pragma once

#include "names/directories.h"
#include "tests/simulation/users/checked_file.h"

namespace atsfs::sim {

using SharedFile = std::shared_ptr<CheckedFile>;

class Client {
 public:
  Client(Referee& referee, Life& life) : referee_(referee), life_(life) {}

  Life& life() { return life_; }
  Volume& volume() { return life_.volume(); }

  Task<Result<SharedFile>> create(Place place);
  Task<Result<SharedFile>> create_unnamed();
  // `taker` is the reader that the snapshot's command was.
  Task<Result<FileId>> clone(FileId image, std::string snapshot, Reader taker, Place place);
  Task<Result<SharedFile>> open(FileId file);
  Task<Result<SharedFile>> open(Place place);
  Task<Status> link(CheckedFile& unnamed, Place place, RenameMode mode);
  Task<Result<FileId>> make_directory(Place place);
  Task<Status> unlink(Place place);
  Task<Status> remove_directory(Place place);
  Task<Status> rename(Place from, Place to, RenameMode mode);

  Task<Result<Attributes>> lookup(Place place);
  Task<Result<std::vector<DirectoryEntry>>> list(FileId directory);

  Task<Status> change_owner(FileId file);
  Task<Result<Attributes>> attributes(FileId file);
  Task<Status> set_xattr(FileId file, std::string name, XattrMode mode);
  Task<Status> remove_xattr(FileId file, std::string name);
  Task<Status> get_xattr(FileId file, std::string name);
  Task<Status> list_xattrs(FileId file, std::string name);  // looks for `name` in the list

  Task<Status> handoff(FileId file, std::string host, HandoffMode mode);
  Task<Status> evict(Life& victim);

 private:
  Task<std::optional<LookAhead>> walk_to(Place place);
  Assignment& begin(const Place& place, Assignment assignment);
  // Records the outcome, and checks what a refusal says about the place.
  Task<Status> assign(Place place, Assignment assignment, Task<Status> request, const char* what);
  bool conclude(Assignment& assignment, const Place& place, const Error* error, const char* what);
  bool accept(const Error* error, const char* what, const Place& place, bool makes_a_file = false);
  void check_attributes(const Attributes& attributes, Moment began);
  SharedFile adopt(std::unique_ptr<Handle> handle, Moment opened);

  Referee& referee_;
  Life& life_;
  uint64_t walks_ = 0;
  std::map<FileId, Releases> releases_;
  std::vector<std::weak_ptr<CheckedFile>> files_;
};

inline Place in_root(std::string name) { return {root_directory, std::move(name)}; }

}  // namespace atsfs::sim
