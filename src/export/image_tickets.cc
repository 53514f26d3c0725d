// How an ImageDisk shows, renews and keeps its guest's ticket.
#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "export/image_disk.h"
#include "image/image.h"
#include "image/snapshot_view.h"
#include "image/tickets.h"
#include "lease/snapshot_ticket.h"

namespace atsfs::vhost {

using enum DiskState;

void ImageDisk::follow(Handle& handle) {
  // An older daemon has not said whether it is paused.
  const bool is_unknown = record_.stopped_with == Ticket{} && record_.token;
  handle.user().in_its_rings =
      is_unknown ? record_.token->guest.credential.ticket : record_.stopped_with;
  handle.keep_token(std::bind_front(&ImageDisk::note_token, this));
  if (!is_read_only()) host_.link_watch().add(handle);
  if (record_.state == released) host_.link_watch().note_release(handle);
}

// A claim that is under way is not saved. It has changed nothing, so the old ticket is still good.
void ImageDisk::note_token(const Token& token) {
  if (token.process != record_.guest) return;
  if (record_.token) {
    const bool is_claiming = !record_.is_holding() && token.guest.is_holding;
    if (!is_claiming && std::exchange(record_.token->guest, token.guest) != token.guest) save();
    return;
  }
  const Credential& credential = token.guest.credential;
  if (token.guest.has_held || credential == shown_) return;
  const Credential earlier = std::exchange(shown_, credential);
  if (credential.kind == earlier.kind && credential.ticket == earlier.ticket &&
      credential.tenure == earlier.tenure && credential.handoffs == earlier.handoffs) {
    record_.arrival.credential = credential.replaced_by(record_.arrival.credential);  // it is heard
    return save();
  }
  const std::optional<RingMark> rings = record_.arrival.refused_with;
  record_.arrival = Arrival::vouched_for_by(credential);
  if (rings && record_.state == refused && !leaving_) {
    record_.refusal.clear();
    record_.enter(connected);
    catching_up_.spawn(revive(*rings));
  }
  save();
}

// Once this host has heard the source's, the ring's ticket outlasts the death of that. If either
// has only just mounted, that takes a heartbeat. QEMU waits for our first answer meanwhile.
Task<> ImageDisk::hear_source(bool may_wait) {
  constexpr Duration patience = 1500ms;
  const Instant deadline = host_.loop().now() + patience;
  while (hold_ && record_.state == connected) {
    (void)co_await tickets::match_links(hold_->handle());
    if (!may_wait || !hold_ || leaving_ || host_.loop().now() >= deadline) break;
    const Handle& handle = hold_->handle();
    const GuestState& guest = handle.token().guest;
    if (guest.credential.is_heard || !guest.awaits_its_first_hold() ||
        !handle.is_held_for(Access::exclusive)) {
      break;
    }
    co_await host_.loop().sleep(retry_interval);
  }
}

// A rollback voids the ticket in the rings of memory that was saved with its snapshot.
Task<Result<Credential>> ImageDisk::credential_with(RingMark rings) {
  const Ticket given = record_.arrival.credential.ticket;
  if (given != Ticket{} && rings.ticket != Ticket{} && rings.ticket != given &&
      rings.ticket != promised_form(rings.ticket)) {
    CO_ASSIGN(const auto view,
              co_await SnapshotView::load(hold_->handle().image().context(), record_.options.file));
    auto is_its_own = [=](const SnapshotRow& row) {
      return ticket_of(row.identity) == given &&
             (fits(rings.ticket, row.identity) || !guard("rings_fit_their_snapshot"));
    };
    if (std::ranges::any_of(view->table().snapshots, is_its_own)) co_return Credential::of(given);
  }
  co_return record_.arrival.credential_with(rings);
}

void ImageDisk::show(Credential credential) {
  if (is_read_only()) return;
  shown_ = credential;
  tickets::show(hold_->handle(), credential);
}

// Its rings were opened for their errors, so nobody else will claim the image for them.
Task<> ImageDisk::revive(RingMark rings) {
  const Instant started = host_.loop().now();
  do {
    co_await host_.loop().sleep(retry_interval);
  } while (!leaving_ && !co_await try_claim(host_.loop().now() - started, rings, false));
  if (record_.state == connected)
    refuse_for_its_ticket(rings, {Code::not_ready, "its daemon is stopping"});
}

// It has kept the lease through a stop that may have been a switchover, or a save.
Task<> ImageDisk::go_on(bool keeps_its_ticket) {
  if (!hold_ || !hold_->handle().token().has_run) hold_suspended();
  co_await host_.link_watch().note_start(hold_->handle());
  // A target may have been sent the ticket that its rings were promised, so it must not run on
  // that.
  auto is_promised = [this] {
    return record_.stopped_with != Ticket{} &&
           record_.stopped_with == hold_->handle().token().guest.drawn;
  };
  if (is_promised() && !hold_->handle().is_suspended()) co_await flush_and_renew();
  if (is_promised()) {
    Handle& handle = hold_->handle();
    handle.image().lease_holder().holds().amend(handle.user(),
                                                [](GuestState& next) { next.drawn = {}; });
  }
  if (keeps_its_ticket) tickets::keep_ticket(hold_->handle());
  co_await tickets::go_on(hold_->handle());
}

// It has gone on while its host was fenced. If the new ticket waited for its next write, a
// migration that began meanwhile would be given the old one.
void ImageDisk::write_owed_ticket() {
  if (record_.token->guest.drawn != Ticket{}) catching_up_.spawn(flush_and_renew());
}

Task<> ImageDisk::flush_and_renew() {
  if (record_.stopped_with == record_.token->guest.drawn) {
    const Status flushed = co_await hold_->handle().sync();
    if (!flushed) co_return die(flushed.error());
  }
  co_await tickets::go_on(hold_->handle());
}

Disk::Stop ImageDisk::give_to_the_rings(Ticket ticket) {
  if (std::exchange(record_.stopped_with, ticket) != ticket) save();
  Handle& handle = hold_->handle();
  handle.user().in_its_rings = ticket;
  if (record_.state == serving) handle.image().lease_holder().holds().block_changes();
  return is_read_only() ? readers_ticket(handle.id(), record_.token->seen) : ticket;
}

// For a guest that stops while its host is fenced. Its rings cannot be marked later, since after a
// reset they are the guest's free memory. So they get its next ticket, which nobody honours until a
// resume has flushed its writes and put that in the lease.
Task<Disk::Stop> ImageDisk::promise_a_ticket() {
  const bool was_being_resumed = is_being_resumed_;
  while (is_being_resumed_ && !leaving_) co_await hold_may_end_.wait();
  if (was_being_resumed && record_.state == serving) co_return co_await pause();
  if (!may_be_resumed() || leaving_ ||
      record_.token->guest.credential.kind != Credential::Kind::ticket)
    co_return std::nullopt;
  if (!hold_ || !hold_->handle().token().has_run) hold_suspended();
  Handle& handle = hold_->handle();
  Holds& holds = handle.image().lease_holder().holds();
  holds.draw(handle.user());
  holds.amend(handle.user(), [](GuestState& next) { next.drawn = promised_form(next.drawn); });
  co_return give_to_the_rings(handle.token().guest.drawn);
}

void ImageDisk::note_settled_rings() {
  record_.has_settled_rings = true;
  save();
}

// QEMU does not know that this device is a disk, so its `loadvm` puts back only the memory.
bool ImageDisk::are_from_an_earlier_stop(RingMark rings) const {
  const Ticket given = record_.stopped_with;
  if (record_.token && rings.was_loaded && guard("loaded_running_ring_is_refused")) return true;
  if (!record_.token || given == Ticket{}) return false;
  if (rings.state == RingState::running) return record_.has_settled_rings;
  // No daemon may have been there for its last stop.
  const GuestState& guest = record_.token->guest;
  const bool has_never_written = record_.connections > 0 && record_.last_writing_connection == 0;
  const bool has_not_run_since = plain_form(guest.credential.ticket) == plain_form(given) ||
                                 guest.drawn != Ticket{} || has_never_written;
  if (rings.ticket == Ticket{} || (rings.ticket == given && has_not_run_since)) return false;
  if (record_.state != serving || !hold_ || hold_->handle().is_suspended()) return true;
  Image& image = hold_->handle().image();
  return !is_good(rings.ticket, image.lease_holder().with_ended_holds(),
                  image.latest_possible_writer());
}

Handle* ImageDisk::guests_handle() const {
  const bool is_lost =
      record_.state == dead || (record_.state == refused && !record_.arrival.refused_with);
  if (!hold_ || leaving_ || is_lost) return nullptr;
  return hold_->handle().token().guest.credential.is_a_guests() ? &hold_->handle() : nullptr;
}

void ImageDisk::refuse_for_its_ticket(RingMark rings, const Error& reason) {
  if (record_.fails_requests()) return;
  record_.arrival.refused_with = rings;
  refuse(reason);
  if (rings.ticket == promised_form(rings.ticket)) {
    return spdlog::info(
        "{0}: this guest left a fenced host. Run 'atsfs resume' there, end its source, and then "
        "run "
        "'atsfs handoff {0} --here --unchecked --process {1}' here",
        name(), record_.guest.id);
  }
  spdlog::info(
      "{0}: if you know that this guest's memory fits the image, run "
      "'atsfs handoff {0} --here --unchecked --process {1}'",
      name(), record_.guest.id);
}

}  // namespace atsfs::vhost
