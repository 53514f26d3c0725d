// Users on every host take turns with one file. Each writes all its places anew, takes a snapshot,
// and rolls back to some earlier one. To the file's history a rollback is that snapshot's writes,
// made again.
#pragma once

#include "tests/simulation/dice.h"
#include "tests/simulation/users/client.h"

namespace atsfs::sim {

class RollbackUsers {
 public:
  explicit RollbackUsers(Referee& referee) : referee_(referee) {}

  Task<> use(Client& client, Dice& dice);

 private:
  struct Kept {
    std::string name;
    std::vector<Edit> writes;
  };

  Task<Status> take_turn(Client& client, Dice& dice);
  Task<Status> rewrite(Life& life, CheckedFile& file, bool takes_a_snapshot);
  Task<Status> roll_back(Life& life, FileId file, Kept snapshot);
  Status judge(Life& life, const std::string& what, Status status);

  Referee& referee_;
  std::set<const Life*> busy_;
  std::deque<Kept> kept_;
  uint64_t names_ = 0;
};

}  // namespace atsfs::sim
