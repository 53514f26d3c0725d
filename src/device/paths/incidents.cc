#include "device/paths/incidents.h"

#include <deque>
#include <mutex>

#include "device/scsi/in_words.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration longest_gap_in_a_run = 5s;
constexpr size_t most_runs_at_once = 64;

struct List {
  std::mutex mutex;
  std::deque<Incident> incidents;
};

List& list() {
  static List the_list;
  return the_list;
}

std::optional<Incident::Kind> kind_of(const Reply& reply, Duration took) {
  using enum Incident::Kind;
  if (reply.outcome == Outcome::busy) return busy;
  if (reply.outcome == Outcome::aborted) return aborted;
  if (reply.outcome == Outcome::lost) return lost;
  if (reply.outcome == Outcome::check_condition && !scsi::is_miscompare(reply) &&
      !scsi::is_unsupported(reply) && !scsi::is_unit_attention(reply))
    return failed;
  return took >= slow_command ? std::optional(slow) : std::nullopt;
}

std::string_view opcode_of(const Incident& incident) {
  return std::string_view(incident.command).substr(0, incident.command.find(')'));
}

}  // namespace

const char* name_of(Incident::Kind kind) {
  constexpr std::array names{"slow",    "unanswered", "busy",     "failed",
                             "aborted", "lost",       "path down"};
  return names.at(size_t(kind));
}

void note_ending(Runtime& runtime, const Path& path, const Command& command, const Reply& reply,
                 Duration took) {
  const std::optional<Incident::Kind> kind = kind_of(reply, took);
  if (!kind) return;
  note_incident(runtime, {.kind = *kind,
                          .path = path.name(),
                          .command = scsi::in_words(command),
                          .detail = reply.sense.key == 0 ? "" : scsi::in_words(reply.sense),
                          .took = took});
}

void note_incident(Runtime& runtime, Incident incident) {
  incident.first = incident.last = runtime.wall_time();
  const std::scoped_lock lock(list().mutex);
  std::deque<Incident>& incidents = list().incidents;
  const size_t runs = std::min(incidents.size(), most_runs_at_once);
  for (auto run = incidents.end() - ptrdiff_t(runs); run != incidents.end(); ++run) {
    if (run->kind != incident.kind || incident.first - run->last > longest_gap_in_a_run ||
        run->path != incident.path || run->detail != incident.detail ||
        opcode_of(*run) != opcode_of(incident))
      continue;
    run->last = incident.last;
    run->count += incident.kind != Incident::Kind::unanswered;  // which is noted each second
    if (incident.took > run->took) {
      run->took = incident.took;
      run->command = std::move(incident.command);
    }
    return;
  }
  incidents.push_back(std::move(incident));
  if (incidents.size() > most_incidents) incidents.pop_front();
}

std::vector<Incident> recent_incidents() {
  const std::scoped_lock lock(list().mutex);
  return {list().incidents.begin(), list().incidents.end()};
}

}  // namespace atsfs
