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

Verdict judge_lease(const Token& token, const Finding& disk) {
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

// It had nothing that a takeover could cost it. Its ticket will see to other writers.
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
    case Occasion::restart:
      return judge_restart(token, disk);
    case Occasion::comeback:
      return judge_comeback(token, disk);
    case Occasion::resume:
      return judge_resume(token, disk);
  }
  std::unreachable();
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
  token.was_open_for_writing |= earlier.was_open_for_writing;
  token.has_let_go = earlier.has_let_go;
  token.guest = earlier.guest;
  token.has_run = earlier.has_run;
  token.has_written = earlier.has_written;
  token.has_handed_over = earlier.has_handed_over;
  token.unseen_from = earlier.unseen_from;
  token.is_given_to_a_save = earlier.is_given_to_a_save;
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
                        token.access <= Access::exclusive && token.program <= Program::tpm &&
                        token.guest.credential.kind <= Credential::Kind::pair;
  return is_known ? std::optional(token) : std::nullopt;
}

}  // namespace atsfs
