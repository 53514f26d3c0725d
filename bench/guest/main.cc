// atsfs-guest: guests that start, migrate and trim. bench/guests.py drives it, with one line of
// JSON on stdin for each step, and gets {"ms"} or {"error"} on stdout in answer:
//
//   {"guest", "verb": "start" or "move", "front_end", "address"}
//   {"guest", "verb": "scatter", "blocks"}
//   {"guest", "verb": "trim"}
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "bench/guest/guest.h"

namespace atsfs::bench {
namespace {

using nlohmann::json;

Result<Duration> perform(Guest& guest, const json& step) {
  if (step["verb"] == "scatter") return guest.scatter(step["blocks"]);
  if (step["verb"] == "trim") return guest.trim();
  auto open = step["front_end"] == "vhost" ? open_vhost_drive : open_file_drive;
  ASSIGN(auto drive, open(step["address"]));
  return step["verb"] == "start" ? guest.start(std::move(drive)) : guest.move(std::move(drive));
}

}  // namespace
}  // namespace atsfs::bench

int main() {
  using namespace atsfs::bench;
  std::random_device identities;
  std::map<std::string, Guest> guests;
  for (std::string line; std::getline(std::cin, line);) {
    const json step = json::parse(line);
    auto took = perform(guests.try_emplace(step["guest"], identities()).first->second, step);
    std::cout << (took ? json{{"ms", double(took->count()) / 1e6}}
                       : json{{"error", took.error().message}})
              << std::endl;
  }
}
