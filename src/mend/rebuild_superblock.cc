#include "claim/settings_note.h"
#include "mend/rebuild.h"

namespace atsfs::mend {

Status check_superblock_is_ours(const TablePage& found, const Geometry& geometry) {
  const auto envelope = open_envelope(found.at(found.first()));
  if (!envelope || envelope->volume_id == geometry.volume_id) return ok();
  return fail(Code::damaged, "it belongs to another volume");
}

// A grow or an upgrade writes the copy first, once its regions are durable, so the copy may be
// believed where it is ahead. Deadlines reach it last, and the note after that.
Task<Status> rebuild_superblock(Job job) {
  HostSession& session = job.session();
  CO_ASSIGN(const auto copy, co_await read_record<Superblock>(job.reader, superblock_copy_address));
  if (!copy || copy->record.under_repair) co_return fail(more_is_damaged());
  CO_ASSIGN(const SettingsNote note, co_await read_settings_note(session.device(), job.geometry()));
  Superblock next = copy->record;
  if (note.later && copy->stamp.version < note.version_of_copy)
    next.set_deadlines(note.later->deadlines());
  if (!session.has_the_pace_of(next.deadlines()))
    next.set_deadlines(session.superblock().deadlines());
  if (next.drains_on != session.superblock().drains_on) next.drains_on = 0;
  next.shape.regions = std::max(next.shape.regions, session.geometry().regions);
  for (const Peer& peer : job.context.registry.peers()) {
    // An upgrade that met this host has given up.
    if (!peer.record.is_reusable()) next.features = next.features & peer.record.known_features;
  }
  next.features = next.features | session.features() | Features::of_the_format();
  next.proposed = {};
  next.is_retiming = false;
  co_return co_await job.drafts.finish(superblock_address, next, note.version);
}

Task<Status> rebuild_copy(Job job) {
  CO_ASSIGN(const auto original, co_await read_record<Superblock>(job.reader, superblock_address));
  if (!original) co_return fail(more_is_damaged());
  CO_ASSIGN(const SettingsNote note,
            co_await read_settings_note(job.session().device(), job.geometry()));
  if (note.later) co_return fail(more_is_damaged());
  Superblock next = original->record;
  next.features = next.features | std::exchange(next.proposed, {});  // it may be about to go on
  next.is_retiming = false;
  co_return co_await job.drafts.finish(superblock_copy_address, next, note.version_of_copy);
}

}  // namespace atsfs::mend
