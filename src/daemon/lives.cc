#include "daemon/lives.h"

#include <spdlog/spdlog.h>

#include <sstream>

namespace atsfs {
namespace {

constexpr const char* record_name = "incarnations";
constexpr size_t max_lives = 64;

}  // namespace

std::vector<Incarnation> load_lives(const RecordFiles& records) {
  std::vector<Incarnation> lives;
  std::istringstream text(records.load(record_name));
  for (Incarnation life; text >> life.slot.value >> life.number && life;) lives.push_back(life);
  return lives;
}

void save_lives(const RecordFiles& records, std::vector<Incarnation> earlier, Incarnation present) {
  earlier.insert(earlier.begin(), present);
  earlier.resize(std::min(earlier.size(), max_lives));
  std::string text;
  for (Incarnation life : earlier) text += fmt::format("{} {}\n", life.slot.value, life.number);
  if (const Status saved = records.save(record_name, text); !saved)
    spdlog::warn("a restart may lose the names of handoffs: {}", saved.error().message);
}

}  // namespace atsfs
