// One guest after another on every host, each woken whenever its host comes back. Hosts want each
// other's images, so some are refused.
#pragma once

#include "tests/simulation/dice.h"
#include "tests/simulation/users/guest.h"

namespace atsfs::sim {

class Guests {
 public:
  // In two runs of three there are none.
  Guests(Referee& referee, Duration longest_rest);

  void begin_on(Life& life);
  void wind_down();
  bool is_idle() const { return users_.running() == 0; }

 private:
  Task<> use_machine(Machine& machine);
  Task<Life*> next_life(Machine& machine);
  Task<Status> start(Guest& guest, Client& client);
  Task<> run(Guest& guest);
  Task<Status> make_request(CheckedFile& file);

  Referee& referee_;
  Dice dice_;
  const Duration longest_rest_;
  const bool are_any_;
  std::map<std::string, Life*> latest_;  // by machine
  std::list<Client> clients_;
  bool is_winding_down_ = false;
  Signal changed_;
  TaskGroup users_;
};

}  // namespace atsfs::sim
