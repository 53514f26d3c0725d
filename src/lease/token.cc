#include "lease/token.h"

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs {
namespace {

// What its own host wrote while it was present is no news to a handle.
bool is_written(const Token& token, const Finding& disk) {
  return disk.last_written_in > token.seen &&
         !(token.stage == Stage::present && disk.last_writer == token.life);
}

// One that only wrote between its turns expects others to have done so too.
bool relies_on_its_lease(const Token& token) {
  return token.access != Access::none || (token.has_changed && !token.takes_turns);
}

// The reader may have been an overlay, which a write beneath it would ruin. A backing file or an
// ISO has no such fear of other readers.
bool is_shared_by_rival(const Token& token, const Finding& disk) {
  const bool writes = token.needs_writer() || (token.has_run && token.access == Access::none);
  return writes && token.sharing != disk.sharing && guard("resume_checks_readers");
}

bool is_handed_over_to_it(const Migration& migration) {
  return migration.is_handed_over &&
         !(migration.is_another_stop && guard("hand_over_excuses_only_its_own_target"));
}

bool is_written_since_arrival(const Finding& disk, Tenure source) {
  return source != Tenure{} && disk.carried_on.is_anothers(disk.last_written_in, source) &&
         guard("late_target_is_superseded");
}

bool has_source_run_on(const Migration& migration) {
  return migration.has_run_on && guard("target_checks_that_source_stayed_stopped");
}

bool is_written_since_hand_over(const Token& token, const Finding& disk) {
  return token.has_handed_over && disk.last_written_in > token.seen_at_hand_over &&
         guard("local_source_is_superseded");
}

Verdict judge_run(const Token& token, const Finding& disk) {
  if (is_written_since_hand_over(token, disk)) return Verdict::written_since_hand_over;
  if (token.has_run || is_handed_over_to_it(disk.migration)) return Verdict::go_on;
  if (disk.migration.is_stranded) return Verdict::written_since_pause;
  if (is_written_since_arrival(disk, disk.migration.source)) return Verdict::written_since_arrival;
  if (has_source_run_on(disk.migration)) return Verdict::source_ran_on;
  return Verdict::go_on;
}

// With no lock, a migration's source holds no lease on a disk that it has only read.
bool is_left_behind(const Token& token, const Finding& disk) {
  return token.stage == Stage::fresh && token.handoffs_at_open < disk.arrival &&
         guard("source_that_never_wrote_is_superseded");
}

// With no lock there is no Occasion::run. A source that keeps its descriptor goes on in the same
// tenure after a failed migration, so only the cancellation of the name tells of that.
bool is_left_over(const Token& token, const Finding& disk) {
  const bool is_cancelled = token.harmless_cancellation().value_or(UINT32_MAX) < disk.cancellation;
  const bool is_late =
      token.is_yet_to_arrive() && is_written_since_arrival(disk, token.opened_during);
  return token.stage == Stage::fresh && (is_cancelled || is_late) &&
         guard("left_over_target_is_superseded");
}

Verdict judge_lease(const Token& token, const Finding& disk) {
  if (is_left_behind(token, disk)) return Verdict::written;
  if (is_left_over(token, disk)) return Verdict::written_since_arrival;
  const bool is_superseded =
      token.stage != Stage::fresh && is_written(token, disk) && guard("old_handle_is_superseded");
  return is_superseded ? Verdict::written : Verdict::go_on;
}

Verdict judge_read(const Token& token, Finding disk) {
  disk.last_written_in = std::max(disk.last_written_in, disk.being_written_in);
  if (disk.being_written_in != Tenure{}) disk.last_writer = {};
  return judge_lease(token, disk);
}

Verdict judge_restart(const Token& token, const Finding& disk) {
  const bool is_taken_over =
      (token.lineage != disk.lineage || token.was_fenced) && guard("restart_checks_lineage");
  const bool is_written_under_it =
      relies_on_its_lease(token) && is_written(token, disk) && guard("restart_checks_writes");
  if (is_taken_over) return Verdict::taken_over;
  return is_written_under_it ? Verdict::written : Verdict::go_on;
}

// It had nothing that a takeover could cost it. Occasion::run will see to other writers.
Verdict judge_comeback(const Token& token, const Finding& disk) {
  ATSFS_ASSERT(token.has_handed_over && !token.needs_lease());
  return token.lineage.history == disk.lineage.history ? Verdict::go_on : Verdict::writes_lost;
}

// A guest remembers what it has only read, too. The rival that it knows of may be its source.
bool is_written_under_a_reading_guest(const Token& token, const Finding& disk) {
  return token.is_guests && !token.takes_turns && is_written(token, disk) &&
         disk.last_written_in > token.rival.tenure && guard("resume_checks_what_was_only_read");
}

Verdict judge_resume(const Token& token, const Finding& disk) {
  const bool is_held_by_rival = token.rival != disk.rival && guard("resume_checks_rivals");
  const bool has_lost_a_lock = token.has_lock && guard("ended_lock_is_not_resumed");
  const bool is_written_under_it =
      relies_on_its_lease(token) && is_written(token, disk) && guard("resume_checks_writes");

  if (token.lineage.history != disk.lineage.history) return Verdict::writes_lost;
  if (is_held_by_rival) return Verdict::held_by_rival;
  if (is_shared_by_rival(token, disk)) return Verdict::shared_by_rival;
  if (token.has_run && token.stage == Stage::superseded) return Verdict::written;
  if (has_lost_a_lock) return Verdict::lock_ended;
  if (is_written_under_it || is_written_under_a_reading_guest(token, disk)) return Verdict::written;
  if (disk.may_have_lost_writes && guard("resume_checks_losses")) return Verdict::writes_lost;
  return Verdict::go_on;
}

}  // namespace

Verdict judge(const Token& token, const Finding& disk, Occasion occasion) {
  switch (occasion) {
    case Occasion::lease:
      return judge_lease(token, disk);
    case Occasion::read:
      return judge_read(token, disk);
    case Occasion::run:
      return judge_run(token, disk);
    case Occasion::restart:
      return judge_restart(token, disk);
    case Occasion::comeback:
      return judge_comeback(token, disk);
    case Occasion::resume:
      return judge_resume(token, disk);
  }
  std::unreachable();
}

bool may_run_on(const Token& token, const LeaseRecord& lease, HostTag host) {
  const Finding disk{.last_written_in = lease.last_hold_by_other_than(host).tenure,
                     .carried_on = lease.carried_on,
                     .cancellation = lease.last_cancellation,
                     .arrival = lease.last_arrival_on_other_than(host)};
  return token.stage != Stage::superseded && !token.has_let_go &&
         judge_lease(token, disk) == Verdict::go_on;
}

bool is_taken(const Token& token, const Finding& disk) {
  const Verdict verdict = judge_resume(token, disk);
  return token.needs_writer() &&
         (verdict == Verdict::held_by_rival || verdict == Verdict::shared_by_rival);
}

Error explain(Verdict verdict, std::string_view rival) {
  auto because = [](std::string message) { return Error{Code::superseded, std::move(message)}; };
  switch (verdict) {
    case Verdict::go_on:
      break;
    case Verdict::written:
      return because("the file has been written since this handle last held it; open it again");
    case Verdict::written_since_hand_over:
      return because("the image has been written since this QEMU gave it up");
    case Verdict::written_since_arrival:
      return because("the image has been written since this QEMU started, by another guest");
    case Verdict::source_ran_on:
      return because(
          "another guest, perhaps this one's source, was resumed since this QEMU started");
    case Verdict::written_since_pause:
      return because(
          "the image has been written or rolled back since this guest last stopped on it");
    case Verdict::taken_over:
      return because("a peer took this host over; try 'atsfs resume'");
    case Verdict::lock_ended:
      return because("its lock on the file ended when this host was fenced");
    case Verdict::held_by_rival:
      return because(fmt::format("{} has held the file since", rival));
    case Verdict::shared_by_rival:
      return because(fmt::format("{} has held the file since, perhaps under an overlay", rival));
    case Verdict::writes_lost:
      return because("the LUN may have gone back in time, and so have lost writes");
  }
  ATSFS_ASSERT(verdict != Verdict::go_on);
  std::unreachable();
}

Token having_seen(Token token, const Finding& disk) {
  token.lineage = disk.lineage;
  token.rival = disk.rival;
  token.sharing = disk.sharing;
  if (token.stage == Stage::fresh) token.seen = disk.last_written_in;
  if (!disk.is_leased) return token;
  if (judge(token, disk, Occasion::lease) != Verdict::go_on) {
    reached("handle_superseded");
    token.stage = Stage::superseded;
  }
  token.seen = disk.last_written_in;
  if (disk.is_writer && token.stage != Stage::superseded) {
    token.stage = Stage::present;
    token.life = disk.life;
  }
  return token;
}

Token having_left(Token token, const Finding& disk) {
  if (token.stage != Stage::superseded) token.stage = Stage::left;
  token.seen = disk.last_written_in;
  return token;
}

Token having_reopened(Token token, const Token& earlier) {
  if (!guard("reopened_disk_remembers")) return token;
  if (token.program == Program::unknown) token.program = earlier.program;
  token.opened_during = earlier.opened_during;
  token.opened_before = earlier.opened_before;
  token.handoffs_at_open = earlier.handoffs_at_open;
  token.is_too_late = earlier.is_too_late;
  token.was_open_for_writing |= earlier.was_open_for_writing;
  token.has_let_go = earlier.has_let_go;
  token.has_run = earlier.has_run;
  token.has_written = earlier.has_written;
  token.may_only_read = earlier.may_only_read;
  token.seeks = earlier.seeks;
  token.own_cancellation = earlier.own_cancellation;
  token.owes_a_cancellation = earlier.owes_a_cancellation;
  token.is_overtaken = earlier.is_overtaken;
  token.has_handed_over = earlier.has_handed_over;
  token.seen_at_hand_over = earlier.seen_at_hand_over;
  if (earlier.stage == Stage::fresh) return token;
  token.stage = earlier.stage;
  token.life = earlier.life;
  token.seen = earlier.seen;
  return token;
}

SavedToken save(const Token& token) {
  std::array<uint8_t, sizeof(SavedToken)> bytes{};
  Encoder encoder(bytes);
  encoder(token);
  ATSFS_ASSERT(encoder.fits());
  return std::bit_cast<SavedToken>(bytes);
}

std::optional<Token> load_token(const SavedToken& saved) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof saved>>(saved);
  Token token;
  Decoder decoder(bytes);
  decoder(token);
  const bool is_known = is_all_zeros(decoder.rest()) && token.stage <= Stage::superseded &&
                        token.access <= Access::exclusive &&
                        token.program <= Program::incoming_guest;
  return is_known ? std::optional(token) : std::nullopt;
}

}  // namespace atsfs
