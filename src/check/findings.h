// What a check has to say. A volume in use is read at many different moments, so one look proves
// nothing: a finding counts only when a second look finds it again with the same evidence.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace atsfs::check {

enum class Problem {
  overlap,            // a block is mapped twice
  marked_free,        // a file maps a block that its region would hand out again
  leak,               // a block is marked used and no file maps it
  out_of_range,       // a file maps a block past the end of the volume
  stranded,           // there is work to do, and no record tells any host to do it
  damaged_record,     // a record fails its checks, or cannot be read
  damaged_map,        // a map page is lost in both copies
  damaged_journal,    // a durable journal page is lost in both copies
  mirrors_disagree,   // two intact copies have one version and different bytes
  wrong_counter,      // a count or a bound does not match what it sums up
  bad_claim,          // a claim by an incarnation that never was, or a writer beside readers
  bad_name,           // a name cannot be found, is taken twice, or does not lead to the root
  bad_origin,         // a clone's origin is missing, or its lease does not keep that alive
  unfinished_repair,  // 'check --repair' was interrupted
  degraded_mirror,    // one copy of a page is torn or unreadable; a crash may leave that
  damaged_event,      // a line of history is lost; nothing depends on it
};

std::string_view name_of(Problem problem);
// A warning leaves the volume consistent.
constexpr bool is_warning(Problem problem) { return problem >= Problem::degraded_mirror; }

struct Suspicion {
  Problem problem;
  uint64_t subject = 0;   // a sector, a block or an index
  uint64_t evidence = 0;  // changes whenever a record that it rests on changes
  // Set by Findings::add. Two complaints about one subject rest on different records.
  std::string_view wording;

  auto operator<=>(const Suspicion&) const = default;
};

struct Finding {
  Problem problem;
  std::string message;
};

class Findings {
 public:
  // Beyond this, those with the highest subjects are dropped, the same ones at each look.
  static constexpr size_t max_of_each_problem = 10'000;

  template <typename... Arguments>
  void add(Suspicion suspicion, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const fmt::string_view wording = format;
    suspicion.wording = {wording.data(), wording.size()};
    insert(suspicion, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void merge(const Findings& other);
  void keep_those_also_in(const Findings& earlier);

  bool empty() const;
  std::vector<Finding> list() const;  // the gravest first

 private:
  void insert(Suspicion suspicion, std::string message);

  std::map<Problem, std::map<Suspicion, std::string>> messages_;
};

}  // namespace atsfs::check
