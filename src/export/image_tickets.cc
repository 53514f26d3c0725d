// How an ImageDisk shows, renews and keeps its guest's ticket.
#include <spdlog/spdlog.h>

#include "export/image_disk.h"
#include "image/tickets.h"

namespace atsfs::vhost {

using enum DiskState;

void ImageDisk::follow(Handle& handle) {
  handle.keep_token(std::bind_front(&ImageDisk::note_token, this));
  if (!is_read_only()) host_.link_watch().add(handle);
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
  if (keeps_its_ticket) tickets::keep_ticket(hold_->handle());
  co_await tickets::go_on(hold_->handle());
}

// It has gone on while its host was fenced. If the new ticket waited for its next write, a
// migration that began meanwhile would be given the old one.
void ImageDisk::write_owed_ticket() {
  if (record_.token->guest.drawn != Ticket{}) catching_up_.spawn(tickets::go_on(hold_->handle()));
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
  spdlog::info(
      "{0}: if you know that this guest's memory fits the image, run "
      "'atsfs handoff {0} --here --unchecked --process {1}'",
      name(), record_.guest.id);
}

}  // namespace atsfs::vhost
