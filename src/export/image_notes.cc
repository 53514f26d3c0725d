#include "export/image_notes.h"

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

Migration migration_of(const Arrival& arrival, RingMark rings, const std::string& ran_on,
                       WriteMark mark) {
  // A guest that boots has new rings, but so has a target between two drivers.
  if (rings.state == RingState::unused && !guard("target_without_rings_is_checked")) return {};
  return {.source = arrival.holder,
          .has_run_on = ran_on != arrival.ran_on,
          .is_handed_over = ran_on == handed_over_at(mark),
          .is_another_stop =
              rings.stamp != RingStamp::none && rings.stamp != stamp_of_hand_over(mark.count)};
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
