#include "qualify/qualify.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hooks.h"
#include "device/paths/path_keys.h"
#include "device/zeroing.h"
#include "layout/marks.h"
#include "layout/slot.h"
#include "layout/superblock.h"
#include "qualify/tag.h"
#include "qualify/wary_path.h"

namespace atsfs::qualify {
namespace {

constexpr Duration step_limit = 2min, outage_pause = 1s;
constexpr uint64_t smallest_lun_bytes = 8 * MiB;
constexpr uint64_t edge = MiB / sector_bytes;  // where partition tables and superblocks are

struct Check {
  const char* name;
  Task<Observation> (*run)(Trial&);
  bool fencing = false;
  bool essential = true;
};

constexpr Check checks[] = {
    {"error handling", check_error_handling},
    {"compare and write", check_compare_and_write},
    {"zeroing", check_zeroing},
    {"reservation", check_reservation, true},
    {"persistence", check_persistence, true},
    {"preempt and abort", check_preemption, true},
    {"reset", check_reset, true},
    {"rejoin", check_rejoin, true},
    {"race after fencing", check_race_after_fencing, true},
    {"race after a notice", check_race_after_a_notice},
    {"registrations", check_registrations, true, false},
    {"deadlock", check_deadlock, true},
};

// Cuts every session if the array leaves `step` waiting. A window that is slow to fill or to read
// is no such wait.
template <typename T>
Task<Result<T>> within_limit(Trial& trial, Task<Result<T>> step) {
  bool overdue = false;
  TimerId timer;
  const std::function<void()> look = [&] {
    const Duration left =
        trial.judge ? trial.judge->moved_data_at() + step_limit - trial.runtime.now() : 0s;
    overdue = left <= 0s;
    if (overdue) return trial.disconnect_all();
    timer = trial.runtime.schedule(left, look);
  };
  timer = trial.runtime.schedule(step_limit, look);
  Result<T> result = co_await step;
  trial.runtime.cancel(timer);
  if (overdue) co_return fail(Code::not_ready, "no answer within {}", format_duration(step_limit));
  co_return result;
}

// CLEAR, because an array that has failed the checks may be unable to preempt.
Task<Status> remove_trial_keys(Trial& trial) {
  CO_ASSIGN(auto keys, co_await trial.judge->keys());
  if (keys.empty()) co_return ok();
  if (!std::ranges::all_of(keys, is_trial_key)) {
    co_return fail(Code::busy, "somebody else has registered with the LUN, so its keys were left");
  }
  // This fails if the table is full, or without APTPL; the next step then tells.
  for (auto persistence : {trial.persistence, scsi::Persistence::none}) {
    const Status registered = co_await trial.judge->register_key(judge_key, persistence);
    if (failed_with(registered, Code::busy)) co_return registered;
    if (registered) break;
  }
  Reply reply = co_await trial.judge->send(
      scsi::reservation_out(scsi::ReservationAction::clear, judge_key, 0));
  if (reply.outcome == Outcome::good) co_return ok();
  co_return fail(Code::io, "cannot remove the test's keys; clear them with sg_persist");
}

Task<Result<Occupancy>> occupancy_by_keys(Trial& trial, bool& has_watched) {
  auto keys = co_await trial.judge->keys();
  if (failed_with(keys, Code::unsupported)) co_return Occupancy::free;
  CO_TRY(keys);
  if (keys->empty()) co_return Occupancy::free;
  if (!std::ranges::all_of(*keys, is_atsfs_key)) co_return Occupancy::foreign_keys;
  if (!std::ranges::all_of(*keys, is_trial_key)) co_return Occupancy::holds_volume;
  if (!trial.options.force) co_return Occupancy::abandoned_trial;
  CO_TRY(co_await require_no_running_trial(trial));
  has_watched = true;
  CO_TRY(co_await remove_trial_keys(trial));
  co_return Occupancy::free;
}

// What tells two LUNs apart that have one serial number. Where there are keys, whether a path may
// read says nothing. A port on standby shows only keys.
struct Look {
  std::vector<uint64_t> keys;
  std::optional<Bytes> start;

  bool is_like(const Look& other) const {
    return keys == other.keys && (!start || !other.start || start == other.start);
  }
};

Task<Look> look_at(Runtime& runtime, Initiator& initiator) {
  Look look;
  if (auto keys = co_await initiator.keys()) look.keys = std::move(*keys);
  std::ranges::sort(look.keys);
  if (!look.keys.empty()) co_return look;
  if (auto start = co_await initiator.read({{0}, any_slot_table})) look.start = std::move(*start);
  if (!look.start || !is_all_zeros(*look.start)) co_return look;
  // As much as `format` reads of a LUN before it takes that for blank.
  const auto traits = co_await read_traits(runtime, initiator.path());
  if (!traits || traits->sectors < edge) co_return look;
  for (uint64_t first : {uint64_t(0), traits->sectors - edge}) {
    const auto bytes = co_await initiator.read({{first}, edge});
    if (bytes) look.start->insert(look.start->end(), bytes->begin(), bytes->end());
  }
  co_return look;
}

// Somebody may be changing the LUN, so a difference counts only if it lasts.
Task<bool> look_alike(Runtime& runtime, Initiator& one, Initiator& other) {
  constexpr int max_looks = 8;
  for (int looks = 0; looks < max_looks; ++looks) {
    const Look first = co_await look_at(runtime, one);
    const Look second = co_await look_at(runtime, other);
    if (first.is_like(second)) co_return true;
  }
  co_return false;
}

std::unexpected<Error> two_luns(Trial& trial, Initiator& other) {
  return fail(
      Code::invalid,
      "{} and {} show one serial number, but different keys or data; give only paths to one LUN",
      trial.judge->path().name(), other.path().name());
}

// A transition is waited for. A port that will not say is left to the checks.
Task<PortState> settled_state(Trial& trial, Initiator& initiator, const LunIdentity& lun) {
  const scsi::Send send = [&](const Command& command) { return initiator.send(command); };
  for (const Instant end = trial.runtime.now() + step_limit / 2;;) {
    const auto state = co_await scsi::read_port_state(send, lun.port_group);
    if (state != PortState::transitioning || trial.runtime.now() >= end)
      co_return state.value_or(PortState::optimised);
    co_await trial.runtime.sleep(200ms);
  }
}

// A path that does not answer now could be any LUN later, so that is a failure too.
Task<Status> identify(Trial& trial) {
  CO_ASSIGN(trial.judge, co_await trial.log_in(0, 0));
  CO_ASSIGN(const LunIdentity first, co_await read_identity(trial.runtime, trial.judge->path()));
  trial.active_places.clear();
  trial.lun = first;
  for (uint32_t place = 0; place < trial.paths(); ++place) {
    Initiator* other = trial.judge;
    Result<LunIdentity> lun = first;
    if (place > 0) {
      // Not identity 1, which may have the name of a host that is using the LUN.
      CO_ASSIGN(other, co_await trial.log_in(trial.paths() + place, place));
      lun = co_await read_identity(trial.runtime, other->path());
    }
    const std::string name = other->path().name();
    if (!lun) co_return fail(lun.error().code, "{}: {}", name, lun.error().message);
    if (!lun->is_same_lun(first)) {
      co_return fail(Code::invalid, "{} leads to {}, and not to {}; give only paths to one LUN",
                     name, lun->description, first.description);
    }
    const PortState state = co_await settled_state(trial, *other, *lun);
    if (is_active(state)) trial.active_places.push_back(place);
    if (!is_active(state))
      trial.idle_paths.push_back(fmt::format("{} is {}", name, name_of(state)));
    if (place == 0) continue;
    const bool are_alike = co_await look_alike(trial.runtime, *trial.judge, *other);
    if (!are_alike) co_return two_luns(trial, *other);
    if (!other->path().is_connected()) co_return fail(Code::not_ready, "{} has hung up", name);
    other->path().disconnect();
    // The later ones are compared with a path that can read.
    if (trial.active_places == std::vector{place}) {
      trial.judge->path().disconnect();
      CO_ASSIGN(trial.judge, co_await trial.log_in(0, place));
    }
  }
  if (trial.active_places.empty()) {
    co_return fail(Code::not_ready, "{}; give the paths to the array's active ports too",
                   fmt::join(trial.idle_paths, ", and "));
  }
  co_return ok();
}

// Learns what the LUN is and who uses it.
Task<Result<Tag>> survey(Trial& trial, Report& report) {
  CO_TRY(co_await identify(trial));
  report.fencing_was_out_of_reach = trial.options.reservations && trial.has_one_identity();
  report.may_deadlock =
      trial.options.reservations && trial.lun.may_be_scst() && guard("scst_is_not_fit_unprovoked");
  bool has_watched = false;
  CO_ASSIGN(Occupancy by_keys, co_await occupancy_by_keys(trial, has_watched));
  CO_ASSIGN(trial.traits, co_await read_traits(trial.runtime, trial.judge->path()));
  report.description = trial.lun.description;
  report.model = trial.lun.model;
  report.traits = trial.traits;
  report.has_alua = trial.lun.port_group.has_value();
  report.bytes = trial.traits.sectors * sector_bytes;
  const bool is_in_use = by_keys != Occupancy::free && guard("qualify_spares_a_lun_in_use");
  if (is_in_use) {
    report.occupancy = by_keys;
    co_return Tag();
  }
  if (report.bytes < smallest_lun_bytes) co_return fail(Code::invalid, "the LUN is too small");

  CO_ASSIGN(const Tag tag, co_await Tag::read(trial));
  trial.window = Tag::window(trial, tag.has_the_other_window());
  CO_ASSIGN(Bytes head, co_await trial.judge->read({{0}, edge}));
  CO_ASSIGN(Bytes tail, co_await trial.judge->read({{trial.traits.sectors - edge}, edge}));
  trial.first_sector.assign(head.begin(), head.begin() + sector_bytes);
  const auto mark = head.begin() + format_mark_address.value * sector_bytes;
  trial.format_mark.assign(mark, mark + sector_bytes);
  // A volume with timed fencing has no keys, even while it is in use.
  const auto volume = decode_superblock(std::span(head).first(sector_bytes), Sector{0});
  // A format that is at work has looked for the tag already, and no look shows that it has ended.
  const auto next = decode_superblock(trial.format_mark, format_mark_address, Features{UINT32_MAX});
  if (volume || next || failed_with(volume, Code::unsupported) ||
      !mounted_hosts(std::span(head).subspan(any_slot_table * sector_bytes)).empty()) {
    report.occupancy = Occupancy::holds_volume;
  } else if (tag.was_taken() && !trial.options.force) {
    report.occupancy = Occupancy::abandoned_trial;
  } else if (tag.was_taken()) {
    // One that woke with its tag and without its keys would blame the array.
    if (!has_watched) CO_TRY(co_await require_no_running_trial(trial));
  } else if (!trial.options.force) {
    CO_ASSIGN(const Bytes window, co_await trial.judge->read(trial.window));
    if (!(is_all_zeros(head) && is_all_zeros(tail) && is_all_zeros(window) && tag.was_blank())) {
      report.occupancy = Occupancy::holds_data;
    }
  }
  co_return tag;
}

// One that begins later finds the tag. A format clears its mark only after it has written sector 0.
Task<bool> has_a_format_begun(Trial& trial) {
  const auto mark = co_await trial.judge->read({format_mark_address, 1});
  const auto first_sector = co_await trial.judge->read({{0}, 1});
  co_return (mark && *mark != trial.format_mark) ||
      (first_sector && *first_sector != trial.first_sector);
}

std::unexpected<Error> taken_meanwhile() {
  return fail(Code::busy, "somebody else has begun to use the LUN, so the test has stopped");
}

// Returns the content of the window.
Task<Result<Bytes>> begin(Trial& trial, Tag& tag) {
  CO_TRY(co_await tag.set(trial));
  const bool is_late = co_await has_a_format_begun(trial);
  if (is_late && guard("qualify_spares_a_lun_in_use")) {
    co_await tag.withdraw(trial);
    co_return taken_meanwhile();
  }
  // Two LUNs may be alike in all that identify() reads, but only one has the tag.
  for (const uint32_t place : std::span(trial.active_places).subspan(1)) {
    CO_ASSIGN(Initiator * other, co_await trial.log_in(trial.paths() + place, place));
    const std::optional<bool> is_seen = co_await tag.is_seen_by(trial, *other);
    other->path().disconnect();
    if (is_seen == false) co_return two_luns(trial, *other);
  }
  co_return co_await trial.judge->read(trial.window);
}

// The tag may be there although the array has not said so.
Task<Status> undo_beginning(Trial& trial, const Tag& tag) {
  if (!trial.judge->path().is_connected()) CO_TRY(co_await trial.judge->connect());
  const std::optional<bool> is_ours = co_await tag.is_seen_by(trial, *trial.judge);
  if (!trial.judge->path().is_connected()) co_return fail(Code::not_ready, "the LUN has hung up");
  if (is_ours != true) co_return ok();
  CO_TRY(co_await tag.take_off(trial));
  co_return scsi::to_status(co_await trial.judge->send(scsi::synchronize_cache()), "flush");
}

// A stall may have put any time between the survey and now. What cannot be read shows nothing: an
// unfit array must get its verdict, and a reservation that keeps reads out keeps writes out too.
Task<Status> require_still_free(Trial& trial) {
  const auto keys = co_await trial.judge->keys();
  const auto first_sector = co_await trial.judge->read({{0}, 1});
  const bool is_taken = trial.is_overtaken || (keys && !std::ranges::all_of(*keys, is_trial_key)) ||
                        (first_sector && *first_sector != trial.first_sector);
  if (!is_taken || !guard("qualify_spares_a_lun_in_use")) co_return ok();
  co_return taken_meanwhile();
}

Task<Status> restore_window(Trial& trial, const Bytes& content) {
  // Giving a thin array its space back is a courtesy, so it is checked and not trusted.
  if (is_all_zeros(content)) {
    for (const auto& list : plan_unmapping({&trial.window, 1}, trial.traits)) {
      co_await trial.judge->send(scsi::unmap(list));
    }
  }
  CO_ASSIGN(Bytes found, co_await trial.judge->read(trial.window));
  if (found != content) CO_TRY(co_await trial.judge->write(trial.window.first, content));
  co_return ok();
}

// `content` is empty if the window was never read, and so never written.
Task<Status> try_to_restore(Trial& trial, const Tag& tag, const Bytes& content) {
  if (!trial.judge->path().is_connected()) CO_TRY(co_await trial.judge->connect());
  Status keys = trial.options.reservations ? co_await remove_trial_keys(trial) : ok();
  CO_ASSIGN(const Bytes first_sector, co_await trial.judge->read({{0}, 1}));
  if (first_sector != trial.first_sector) {
    co_return fail(Code::busy, "somebody else has written to the LUN, so nothing was put back");
  }
  if (!content.empty()) CO_TRY(co_await restore_window(trial, content));
  const Status untagged = co_await tag.take_off(trial);
  CO_TRY(scsi::to_status(co_await trial.judge->send(scsi::synchronize_cache()), "flush"));
  CO_TRY(untagged);
  co_return failed_with(keys, Code::unsupported) ? ok() : keys;
}

bool hides_data(const Tag& tag) { return !tag.was_blank() && !tag.was_taken(); }

std::string describe_overwritten(const Trial& trial) {
  return fmt::format("{} from sector {}, and sector {},",
                     format_size(trial.window.sectors * sector_bytes), trial.window.first,
                     Tag::address(trial));
}

// Repeats a clean-up while the array is away. Where that puts back somebody's data, of which this
// process has the only copy, there is no limit. A format has been told to destroy that data.
Task<Status> outlast_outage(Trial& trial, bool has_data, std::function<Task<Status>()> clean_up) {
  const bool has_limit = !has_data || trial.options.essentials_only;
  const Instant end = trial.runtime.now() + step_limit;
  for (bool is_first = true;; is_first = false) {
    const Status status = co_await within_limit(trial, clean_up());
    const Path& path = trial.judge->path();
    if (status || failed_with(status, Code::busy) || path.is_gone()) co_return status;
    const bool is_away = !path.is_connected() || failed_with(status, Code::not_ready);
    if (!is_away || (has_limit && trial.runtime.now() >= end)) co_return status;
    if (is_first && !has_limit) {
      spdlog::warn("{}. Waiting for the LUN: to stop now would leave {} overwritten",
                   status.error().message, describe_overwritten(trial));
    }
    co_await trial.runtime.sleep(outage_pause);
  }
}

// A trial that has taken this one for dead may reserve the LUN in the midst of that, but once.
Task<Status> restore(Trial& trial, const Tag& tag, const Bytes& content) {
  const bool has_data = !is_all_zeros(content) || hides_data(tag);
  const auto attempt =
      std::bind_front(try_to_restore, std::ref(trial), std::cref(tag), std::cref(content));
  Status restored = co_await outlast_outage(trial, has_data, attempt);
  if (restored || failed_with(restored, Code::busy)) co_return restored;
  if (trial.judge->path().is_connected()) {
    restored = co_await outlast_outage(trial, has_data, attempt);
  }
  // Logged, since an interrupt or another error may take the report's place.
  if (has_data && !restored && !failed_with(restored, Code::busy)) {
    spdlog::error("{} may not have been put back: {}", describe_overwritten(trial),
                  restored.error().message);
  }
  co_return restored;
}

bool is_called_for(const Check& check, const Options& options) {
  if (check.run == check_deadlock) return options.provoke;
  if (check.run == check_race_after_a_notice)
    return !options.reservations && guard("timed_trial_races_after_a_notice");
  return check.essential || !options.essentials_only;
}

Task<Finding> run_check(Trial& trial, const Check& check) {
  if (trial.has_one_identity() && check.fencing) {
    co_return {check.name, Verdict::not_tested, "it needs two paths"};
  }
  if (trial.options.kernel_paths > 0 &&
      (check.run == check_rejoin || check.run == check_registrations)) {
    co_return {check.name, Verdict::not_tested, "it needs logins, which are the kernel's to make"};
  }
  if (!trial.judge->path().is_connected()) (void)co_await trial.judge->connect();
  if (check.fencing && check.run != check_reservation) {
    auto reserved = co_await within_limit(trial, trial.judge->is_reserved());
    if (reserved != true) co_return {check.name, Verdict::not_tested, "it needs a reservation"};
  }
  Observation seen = co_await within_limit(trial, check.run(trial));
  if (seen) co_return {check.name, Verdict::passed, *seen};
  std::string reason = seen.error().message;
  if (check.run == check_deadlock) {
    reason += ". If the LUN hangs, restart the target, and see docs/own-storage.md";
  } else if (check.fencing && trial.judge->path().naming() == Naming::hosts) {
    reason += fmt::format(". It may be that {}", needs_a_name_each);
  }
  co_return {check.name, Verdict::failed, reason};
}

}  // namespace

const char* reason_not_to_test(Occupancy occupancy) {
  switch (occupancy) {
    case Occupancy::free:
      return nullptr;
    case Occupancy::holds_data:
      return "the LUN holds data; if nobody needs it, give --force";
    case Occupancy::holds_volume:
      return "the LUN holds an atsfs volume; qualify an empty LUN of the same array";
    case Occupancy::foreign_keys:
      return "the LUN has reservation keys of other software; if that is gone, clear them with "
             "sg_persist";
    case Occupancy::abandoned_trial:
      return "the LUN has the keys or the tag of another qualification; if that has ended, give "
             "--force";
  }
}

Verdict Report::verdict() const {
  if (std::ranges::count(findings, Verdict::failed, &Finding::verdict) > 0) return Verdict::failed;
  return occupancy == Occupancy::free && !fencing_was_out_of_reach && !may_deadlock
             ? Verdict::passed
             : Verdict::not_tested;
}

std::vector<std::string> Report::warnings() const {
  if (!may_deadlock) return {};
  return {fmt::format(
      "{}, which can deadlock the whole LUN on reservation commands until the target is restarted. "
      "If yours has the cure, show that with --provoke, which otherwise hangs the target for all "
      "its "
      "users. Or give --fencing timed, which is weaker. See \"SCST's deadlock\" in "
      "docs/own-storage.md.",
      model.starts_with("SCST_") ? "This array is SCST" : "TrueNAS SCALE is built on SCST")};
}

Task<Status> require_one_lun(Runtime& runtime, PathMaker make_path, Options options) {
  Trial trial{.runtime = runtime, .make_path = std::move(make_path), .options = options};
  co_return co_await within_limit(trial, identify(trial));
}

Task<Result<Report>> qualify(Runtime& runtime, PathMaker make_path, Options options) {
  Trial trial{.runtime = runtime, .options = options};
  trial.make_path = [&](uint32_t identity, uint32_t place) -> Result<std::unique_ptr<Path>> {
    ASSIGN(auto path, make_path(identity, place));
    return make_wary(trial, std::move(path));
  };
  Report report;
  CO_ASSIGN(Tag tag, co_await within_limit(trial, survey(trial, report)));

  const char* obstacle = reason_not_to_test(report.occupancy);
  report.replaced_a_trial = tag.was_taken();
  Bytes content;
  if (!obstacle) {
    Result<Bytes> begun = co_await within_limit(trial, begin(trial, tag));
    if (!begun && tag.was_set()) {
      (void)co_await restore(trial, tag, content);
    } else if (!begun) {
      const auto undo = std::bind_front(undo_beginning, std::ref(trial), std::cref(tag));
      (void)co_await outlast_outage(trial, hides_data(tag), undo);
    }
    CO_ASSIGN(content, std::move(begun));
  }
  Status is_free = ok();
  for (const Check& check : checks) {
    if (!is_called_for(check, options)) continue;
    if (obstacle || (check.fencing && !options.reservations)) {
      report.findings.push_back(
          {check.name, Verdict::not_tested,
           obstacle ? "the LUN is not free" : "timed fencing does not use it"});
    } else {
      const Instant start = runtime.now();
      report.findings.push_back(co_await run_check(trial, check));
      report.findings.back().took = runtime.now() - start;
      if (check.run == check_deadlock && report.findings.back().verdict == Verdict::passed)
        report.may_deadlock = false;
      is_free = co_await within_limit(trial, require_still_free(trial));
      if (failed_with(is_free, Code::busy)) break;
    }
  }
  if (!obstacle) {
    const Status restored = co_await restore(trial, tag, content);
    if (failed_with(is_free, Code::busy)) co_return fail(is_free.error());
    if (trial.is_overtaken) co_return taken_meanwhile();
    if (failed_with(restored, Code::busy)) co_return fail(restored.error());  // no finding holds
    if (!restored)
      report.findings.push_back({"cleanup", Verdict::failed, restored.error().message});
    const auto failed = std::ranges::find(report.findings, Verdict::failed, &Finding::verdict);
    if (tag.was_taken() && failed != report.findings.end()) {
      co_return fail(Code::busy,
                     "the check \"{}\" has failed, but the qualification whose place this one took "
                     "may have woken and disturbed it; see that it has ended, and try again",
                     failed->check);
    }
  }
  if (trial.preemption_drains && report.verdict() == Verdict::passed) {
    report.drains_on = trial.lun.fingerprint();
  }
  if (!trial.idle_paths.empty()) {
    report.findings.push_back(
        {"idle ports", Verdict::not_tested, fmt::format("{}", fmt::join(trial.idle_paths, "; "))});
  }
  report.findings.push_back({"power loss", Verdict::not_tested,
                             "only cutting the power shows that flushed data and keys survive it"});
  report.findings.push_back(
      {"long stalls", Verdict::not_tested,
       "no initiator can hold a command inside the array while a preemption or reset ends it"});
  co_return report;
}

}  // namespace atsfs::qualify
