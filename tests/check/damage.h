// Every way that the tests spoil a Scene at rest, with what check must find and repair must keep.
#pragma once

#include "tests/check/scene.h"

namespace atsfs::check {

struct Damage {
  // What becomes of /a.raw. Every other image must keep its name and its data.
  enum class Fate { kept, moved, moved_with_holes, emptied };

  const char* name;
  std::function<void(Scene&)> inflict;
  Problem problem;
  Fate fate_of_a = Fate::kept;
  bool moves_c = false;
  std::vector<std::string> give_up;
};

inline void PrintTo(const Damage& damage, std::ostream* out) { *out << damage.name; }

const std::vector<Damage>& all_damage();

}  // namespace atsfs::check
