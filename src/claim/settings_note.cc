#include "claim/settings_note.h"

#include "base/hooks.h"
#include "claim/fencing.h"

namespace atsfs {
namespace {

constexpr int max_attempts = 16;

std::unexpected<Error> has_gone_back() {
  return fail(Code::damaged,
              "the superblock is older than the volume's settings, as after a restore; unmount "
              "everywhere and run 'atsfs check --repair'");
}

Task<Result<SectorBytes>> read_or_zeros(Device& device, Sector address) {
  SectorBytes bytes;
  const iovec piece = as_iovec(bytes);
  const Status status = co_await device.read(address, {&piece, 1}, Lane::metadata);
  if (failed_with(status, Code::io)) co_return SectorBytes{};
  CO_TRY(status);
  co_return bytes;
}

Task<Result<uint64_t>> read_version_of_copy(HostSession& session) {
  CO_ASSIGN(const auto bytes, co_await read_or_zeros(session.device(), superblock_copy_address));
  const auto copy = decode<Superblock>(bytes, session.geometry(), superblock_copy_address);
  co_return copy ? copy->stamp.version : 0;
}

// Zeros are a plain write. With timed fencing only a slot gives that a deadline, and makes a later
// format wait for it.
Status require_a_way_to_mend(HostSession& session, std::span<const uint8_t> note) {
  if (!is_unreadable(note) || session.self() || !session.fencing().lets_hosts_outlast_a_format())
    return ok();
  return fail(
      Code::io,
      "the note of the volume's settings cannot be read; give this command a mountpoint once, "
      "which writes it again");
}

}  // namespace

Task<Result<SettingsNote>> read_settings_note(Device& device, const Geometry& geometry) {
  CO_ASSIGN(const SectorBytes note, co_await read_or_zeros(device, geometry.settings_note()));
  if (is_all_zeros(note)) co_return SettingsNote{};
  CO_ASSIGN(const SectorBytes first_sector, co_await read_or_zeros(device, superblock_address));
  co_return judge_settings_note(note, first_sector, geometry);
}

Task<Status> require_latest_settings(Device& device, const Geometry& geometry) {
  CO_ASSIGN(const SettingsNote note, co_await read_settings_note(device, geometry));
  co_return note.later ? has_gone_back() : ok();
}

Task<Status> prepare_note_for_a_change(HostSession& session) {
  const Geometry& geometry = session.geometry();
  CO_ASSIGN(const SettingsNote note, co_await read_settings_note(session.device(), geometry));
  if (note.version == 0 && !session.self()) {
    CO_ASSIGN(const Bytes bytes,
              co_await session.read_table(geometry.settings_note(), 1, Lane::metadata));
    CO_TRY(require_a_way_to_mend(session, bytes));
  }
  if (note.later) co_return has_gone_back();
  if (note.version == 0) co_return ok();
  CO_ASSIGN(const SectorBytes first, co_await read_or_zeros(session.device(), superblock_address));
  CO_ASSIGN(const auto original, decode<Superblock>(first, geometry, superblock_address));
  if (original.stamp.version >= note.version) co_return ok();
  co_return co_await note_settings(session);
}

// Whoever writes it last has looked at sector 0 afterwards.
Task<Status> note_settings(HostSession& session) {
  const Geometry& geometry = session.geometry();
  const Sector address = geometry.settings_note();
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    CO_ASSIGN(const Bytes old, co_await session.read_table(address, 1, Lane::metadata));
    CO_ASSIGN(const Bytes first,
              co_await session.read_table(superblock_address, 1, Lane::metadata));
    CO_ASSIGN(auto original, decode<Superblock>(first, geometry, superblock_address));
    if (judge_settings_note(old, first, geometry).later) co_return has_gone_back();
    if (original.record.features.has_the_format()) {  // or an older release must still read it
      CO_ASSIGN(original.record.version_of_copy, co_await read_version_of_copy(session));
    }
    SectorBytes expected, desired;
    std::ranges::copy(old, expected.begin());
    encode(original.record, geometry, address, original.stamp, desired);
    if (expected == desired) co_return ok();
    CO_TRY(require_a_way_to_mend(session, old));
    CO_TRY(co_await session.barrier(Lane::metadata));  // what was read may not be durable yet
    if (is_unreadable(old)) {  // it cannot be compared until a write has mended it
      // Not by write(), which the device expects to find again, while any peer may replace these.
      const Extent page{address, page_sectors};
      CO_TRY(co_await session.zero({&page, 1}, Lane::metadata));
      if (!guard("zeros_in_the_note_are_no_witness"))
        CO_TRY(co_await session.write(address, Bytes(page_bytes), Lane::metadata));
    } else {
      CO_TRY(co_await session.compare_and_write(address, expected, desired, Lane::metadata));
    }
  }
  co_return fail(Code::not_ready, "the superblock keeps changing; try again");
}

}  // namespace atsfs
