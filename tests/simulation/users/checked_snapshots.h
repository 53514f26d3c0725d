// Takes, removes and reads snapshots of the files that a workload has open, from any host.
//
// A snapshot must hold what a read under the lease could have returned while it was being taken,
// and must never change.
#pragma once

#include "tests/simulation/dice.h"
#include "tests/simulation/users/checked_file.h"

namespace atsfs::sim {

class CheckedSnapshots {
 public:
  explicit CheckedSnapshots(Referee& referee) : referee_(referee) {}

  // Each name may be used only once for a file.
  Task<Status> take(Life& life, CheckedFile& file, std::string name);
  Task<Status> remove(Life& life, CheckedFile& file, std::string name);
  // Code::not_found if the file has no such snapshot, and Code::not_ready if the read did not last.
  Task<Status> read(Life& life, CheckedFile& file, std::string name, uint64_t offset);
  // One of those, by chance.
  Task<> use(Life& life, CheckedFile& file, Dice& dice, uint64_t offset);

 private:
  struct Taken {
    Reader taker;
    std::map<uint64_t, Bytes> seen;  // by offset
  };

  // Counts the answer, and returns it.
  Status judge(Life& life, const CheckedFile& file, const std::string& what, Status status);

  Referee& referee_;
  std::map<FileId, std::map<std::string, Taken>> taken_;
};

}  // namespace atsfs::sim
