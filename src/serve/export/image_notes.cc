#include "serve/export/image_notes.h"

#include "base/hooks.h"
#include "base/task_group.h"

namespace atsfs::vhost {
namespace {

Task<Status> read_note(Volume& volume, FileId file, const char* name, std::string& into) {
  Result<std::string> value = co_await volume.get_xattr(file, name);
  if (failed_with(value, Code::no_attribute)) co_return ok();
  CO_ASSIGN(into, std::move(value));
  co_return ok();
}

}  // namespace

std::string handed_over_at(WriteMark mark) { return fmt::format("handed over at {}", mark.count); }

Status check_memory_is_current(const Arrival& arrival, RingMark rings, const std::string& ran_on,
                               const Handle& image) {
  // A guest that boots has new rings, but so has a target between two drivers.
  if (rings.state == RingState::unused && !guard("target_without_rings_is_checked")) return ok();

  const WriteMark mark = image.write_mark();
  const bool left_at_another_stop = rings.stamp != RingStamp::none &&
                                    rings.stamp != stamp_of_hand_over(mark.count) &&
                                    guard("hand_over_excuses_only_its_own_target");
  if (ran_on == handed_over_at(mark) && !left_at_another_stop) return ok();
  if (image.is_written_after(arrival.holder) && guard("target_checks_for_later_writers")) {
    return fail(Code::superseded, "another guest has written the image since this QEMU started");
  }
  if (ran_on != arrival.ran_on && guard("target_checks_that_source_stayed_stopped")) {
    return fail(Code::superseded,
                "another guest, perhaps this one's source, was resumed since this QEMU started");
  }
  return ok();
}

Task<Result<ImageNotes>> read_notes(Runtime& runtime, Volume& volume, FileId file) {
  ImageNotes notes;
  TaskGroup reads(runtime);
  reads.spawn(read_note(volume, file, write_through_note, notes.write_through));
  reads.spawn(read_note(volume, file, ran_on_note, notes.ran_on));
  CO_TRY(co_await reads.join());
  co_return notes;
}

Task<Status> write_note(Volume& volume, FileId file, const char* name, std::string value) {
  if (!value.empty()) co_return co_await volume.set_xattr(file, name, value, XattrMode::any);
  Status removed = co_await volume.remove_xattr(file, name);
  co_return failed_with(removed, Code::no_attribute) ? ok() : removed;
}

}  // namespace atsfs::vhost
