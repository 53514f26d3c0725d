#include "device/paths/announcement.h"

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

bool may_hold_changes(const Link& link) {
  return link.has_live_changes() && guard("path_is_named_until_dead");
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
                             guard("path_is_announced_first");
  return must_be_named ? Standing::announced : Standing::established;
}

}  // namespace atsfs
