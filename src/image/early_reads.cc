#include "image/early_reads.h"

#include "image/image.h"

namespace atsfs {
namespace {

// Success without a hold means that it is too early to tell whether that host is alive.
Task<Status> outwait(Handle& handle, Incarnation writer) {
  Image& image = handle.image();
  const Registry& registry = image.context().registry;
  const uint64_t beats = registry.peer(writer.slot).record.beats;
  const Status held = co_await handle.prepare_change();
  if (!failed_with(held, Code::busy) || registry.has_missed_a_beat(writer)) co_return held;
  if (registry.peer(writer.slot).record.beats == beats) co_return ok();
  CO_TRY(handle.check_awake());
  if (handle.token().guest.has_held) co_return ok();  // by another of its requests
  for (User* user : image.users().of_the_same_guest(handle.user())) user->let_go();
  co_return fail(Code::superseded, "this guest was started on a disk in use, so end it: {}",
                 held.error().message);
}

}  // namespace

void note_reading(Credential& needless, Tenure written_in) {
  if (needless.tenure == Tenure{} || written_in < needless.tenure) needless.tenure = written_in;
}

// A target for which the operator vouches reads beside its source, and forgets what it has read.
bool reads_before_its_hold(const User& user) {
  const Credential& shown = user.token.guest.credential;
  return shown.kind == Credential::Kind::needless && user.reads_only_its_own() &&
         (user.token.program == Program::guest || shown.tenure != Tenure{});
}

Task<Result<bool>> admit_early_read(Handle& handle, const View& view) {
  Image& image = handle.image();
  const Tenure written_in = view.written_in;
  const bool is_beside_a_writer = is_being_written(*view.basis, image.context().registry) &&
                                  written_in == view.basis->tenure &&
                                  guard("booted_guest_outwaits_a_writer");
  if (is_beside_a_writer && !image.has_moved_on(handle.token(), view)) {
    CO_TRY(co_await outwait(handle, view.basis->writer));
    co_return false;
  }
  if (!guard("early_read_is_remembered")) co_return true;
  image.lease_holder().holds().amend(
      handle.user(), [=](GuestState& next) { note_reading(next.credential, written_in); });
  co_return true;
}

Credential missing_as_of_now(Handle& handle) {
  Credential missing = Credential::missing();
  if (!handle.is_held_for(Access::exclusive))
    missing.tenure = {handle.image().lease_holder().written_in().value + 1};
  return missing;
}

bool is_written_since(const Credential& missing, Tenure written_in) {
  return missing.is_missing() && missing.tenure != Tenure{} && written_in >= missing.tenure;
}

bool has_a_changed_base(const Token& token, Tenure written_in) {
  return !token.was_open_for_writing && is_written_since(token.guest.credential, written_in);
}

// A missing credential has no other use for that field.
Credential judged_at_its_lock(Credential missing) {
  missing.handoffs = Credential::any_handoffs;
  return missing;
}

bool reads_a_changed_base(const Token& token, Tenure written_in) {
  const Credential& shown = token.guest.credential;
  return has_a_changed_base(token, written_in) && shown != judged_at_its_lock(shown);
}

Error base_has_changed() {
  return {Code::superseded,
          "this file was written while a guest that reads it was waiting to run; end that guest"};
}

}  // namespace atsfs
