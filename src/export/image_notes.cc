#include "export/image_notes.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "base/task_group.h"

namespace atsfs::vhost {
namespace {

constexpr const char* write_through_note = "user.atsfs.write_through";
constexpr const char* ran_on_note = "user.atsfs.ran_on";

// An empty note is an absent one.
Task<Status> read_note(Volume& volume, FileId file, const char* name, std::string& into) {
  Result<std::string> value = co_await volume.get_xattr(file, name);
  if (failed_with(value, Code::no_attribute)) co_return ok();
  CO_ASSIGN(into, std::move(value));
  co_return ok();
}

Task<Status> write_note(Volume& volume, FileId file, const char* name, std::string value) {
  if (!value.empty()) co_return co_await volume.set_xattr(file, name, value, XattrMode::any);
  Status removed = co_await volume.remove_xattr(file, name);
  co_return failed_with(removed, Code::no_attribute) ? ok() : removed;
}

std::string handed_over_at(WriteMark mark) { return fmt::format("handed over at {}", mark.count); }

// A guest that boots has new rings, but so has a target between two drivers.
bool may_be_a_target(RingMark rings) {
  return rings.state != RingState::unused || guard("target_without_rings_is_checked");
}

// If nobody held the image as its QEMU connected, its source may have first run since. Then its
// rings show that it stopped after the last write. Any other must be the next to use the image.
Tenure source_of(const Arrival& arrival, RingMark rings, WriteMark mark, Stamps stamps) {
  const bool is_of_the_last_writer = rings.stamp == stamp_of_hand_over(mark.count, stamps) ||
                                     rings.stamp == stamp_of_pause(mark.count, stamps);
  const bool must_be_next = arrival.holder == Tenure{} && !is_of_the_last_writer &&
                            guard("guest_of_a_free_image_must_be_next");
  return must_be_next ? arrival.last_known : arrival.holder;
}

// A stopped guest's rings are settled only if it was paused. Any other stamp is left to a restore.
bool has_a_bad_stamp(const Arrival& arrival, RingStamp stamp, WriteMark mark) {
  if (arrival.may_be_of_another_history) return stamp != RingStamp::none;
  return arrival.may_be_left_over ? is_of_another_count(stamp, mark.count)
                                  : is_of_another_pause(stamp, mark.count);
}

}  // namespace

Task<Status> ImageNotes::read(Volume& volume) {
  std::string write_through, ran_on;
  TaskGroup reads(runtime_);
  reads.spawn(read_note(volume, file_, write_through_note, write_through));
  reads.spawn(read_note(volume, file_, ran_on_note, ran_on));
  CO_TRY(co_await reads.join());
  says_write_through_ = !write_through.empty();
  ran_on_ = std::move(ran_on);
  co_return ok();
}

Arrival ImageNotes::arrival(const Token& just_opened) const {
  return {.ran_on = ran_on_,
          .holder = just_opened.opened_during,
          .last_known = std::max(just_opened.seen, just_opened.rival.tenure)};
}

Migration ImageNotes::migration(const Arrival& arrival, RingMark rings, WriteMark mark,
                                Stamps stamps) const {
  if (!may_be_a_target(rings)) return {};
  return {.source = source_of(arrival, rings, mark, stamps),
          .has_run_on = ran_on_ != arrival.ran_on,
          .is_handed_over = ran_on_ == handed_over_at(mark),
          .is_another_stop = rings.stamp != stamp_of_hand_over(mark.count, stamps),
          // Such a stamp alone may be that of a guest which is restored beside a copy of its disk.
          .is_stranded = arrival.has_stranded_guests && stamps != Stamps::older &&
                         has_a_bad_stamp(arrival, rings.stamp, mark) &&
                         guard("paused_guest_does_not_escape_a_fence")};
}

Task<Status> ImageNotes::note_write_through(std::shared_ptr<Volume> volume, bool on) {
  ATSFS_ASSERT(!is_read_only_);
  const Status status = co_await write_note(*volume, file_, write_through_note, on ? "1" : "");
  says_write_through_ = on && status;
  co_return status;
}

Task<Status> ImageNotes::note_running_on(Volume& volume) {
  has_run_on_ = RunOn::yes;
  return write_ran_on(volume, fmt::format("{:016x}", runtime_.random()));
}

Task<> ImageNotes::note_hand_over(Volume& volume, WriteMark mark) {
  if (has_run_on_ != RunOn::no) (void)co_await write_ran_on(volume, handed_over_at(mark));
}

// A failure here is no reason to take the disk from a guest that has every right to it.
Task<Status> ImageNotes::write_ran_on(Volume& volume, std::string value) {
  if (is_read_only_) co_return ok();
  Status status = co_await write_note(volume, file_, ran_on_note, std::move(value));
  if (!status) {
    spdlog::warn("{}: cannot leave a note for a migration's target: {}", name_,
                 status.error().message);
  }
  co_return status;
}

}  // namespace atsfs::vhost
