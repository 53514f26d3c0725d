#include "device/paths/announcement.h"

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

bool may_hold_changes(const Link& link) {
  return link.has_live_changes() && guard("path_is_named_until_dead");
}

// An unreadable slot cannot be compared until zeros have healed its page.
bool heals_page_of(const Command& command, Sector slot) {
  constexpr uint64_t page_sectors = 4 * KiB / sector_bytes;
  const uint64_t first = scsi::get_number(command.cdb, 2, 8);
  const uint64_t last = first + scsi::get_number(command.cdb, 10, 4) - 1;
  return command.is_control && !scsi::is_swap_of(command, {first}) &&
         first / page_sectors == slot.value / page_sectors &&
         last / page_sectors == slot.value / page_sectors && guard("any_path_may_heal_the_slot");
}

}  // namespace

PathBits Announcement::propose_paths() {
  PathBits paths = 0;
  for (Link& link : links_.all()) {
    if (link.key.standing() == Standing::established) link.key.propose();
    if (link.key.is_established() || may_hold_changes(link)) paths |= path_bit(link.key.number);
  }
  return paths;
}

void Announcement::note_announced(Sector slot, PathBits paths) {
  slot_ = slot;
  for (Link& link : links_.all()) {
    if (link.key.standing() != Standing::proposed || !(paths & path_bit(link.key.number))) continue;
    link.key.announce();
    links_.changed().notify_all();
  }
}

void Announcement::forget_slot() {
  slot_.reset();
  for (Link& link : links_.all()) link.key.forget_slot();
  links_.changed().notify_all();
}

Standing Announcement::needed_for(const Command& command) const {
  const bool changes_medium = scsi::changes_state(command) && !scsi::is_reservation_out(command);
  const bool must_be_named = slot_ && changes_medium && !scsi::is_swap_of(command, *slot_) &&
                             !heals_page_of(command, *slot_) && guard("path_is_announced_first");
  return must_be_named ? Standing::announced : Standing::established;
}

}  // namespace atsfs
