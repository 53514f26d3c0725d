#include "upgrade/old_slots.h"

#include "base/hooks.h"
#include "layout/slot.h"

namespace atsfs::format_one {
namespace {

constexpr int max_passes = 8;

Task<Result<Bytes>> read_slots(Session& session) {
  const Geometry& geometry = session.geometry();
  return session.read_table(geometry.slot_table, geometry.slot_count(), Lane::control);
}

// Unchanged, unless the sector is intact and has the magic `from`.
SectorBytes relabelled(std::span<const uint8_t> sector, Magic from, Magic to) {
  SectorBytes bytes;
  std::ranges::copy(sector, bytes.begin());
  std::optional<Envelope> envelope = open_envelope(bytes);
  if (!envelope || envelope->magic != from) return bytes;
  envelope->magic = to;
  Encoder{bytes}(*envelope);
  seal(bytes);
  return bytes;
}

Status judge(const Bytes& table, const Geometry& geometry, bool must_be_idle) {
  std::vector<std::string> hosts;
  for (SlotIndex index; index.value < geometry.slot_count(); ++index) {
    const SectorBytes bytes =
        relabelled(sector_at(table, index.value), SlotRecord::format_one_magic, SlotRecord::magic);
    const auto slot = decode<SlotRecord>(bytes, geometry, geometry.slot(index));
    if (!slot) {
      return fail(Code::damaged, "host slot {} is damaged; run the old 'atsfs check --repair'",
                  index);
    }
    if (!slot->record.is_reusable()) hosts.push_back(slot->record.name);
  }
  if (hosts.empty() || !must_be_idle) return ok();
  return fail(Code::busy,
              "the volume is still mounted by {}; unmount it there. If a host has crashed, "
              "replay its journal with the old atsfs: 'atsfs evict URL {}'",
              fmt::join(hosts, ", "), hosts.front());
}

// Until a pass finds nothing left to do, so it need not ask which compare-and-writes won.
Task<Status> relabel_all(Session& session, Magic from, Magic to) {
  const Geometry& geometry = session.geometry();
  for (int pass = 0; pass < max_passes; ++pass) {
    CO_ASSIGN(const Bytes table, co_await read_slots(session));
    if (to == SlotRecord::magic) CO_TRY(judge(table, geometry, guard("conversion_looks_again")));
    bool is_done = true;
    for (SlotIndex index; index.value < geometry.slot_count(); ++index) {
      SectorBytes found;
      std::ranges::copy(sector_at(table, index.value), found.begin());
      const SectorBytes desired = relabelled(found, from, to);
      if (desired == found) continue;
      is_done = false;
      CO_TRY(
          co_await session.compare_and_write(geometry.slot(index), found, desired, Lane::metadata));
    }
    if (is_done) co_return ok();
  }
  co_return fail(Code::busy, "the host slots keep changing; run 'atsfs upgrade' again");
}

}  // namespace

Task<Status> require_idle_slots(Session& session) {
  CO_ASSIGN(const Bytes table, co_await read_slots(session));
  co_return judge(table, session.geometry(), true);
}

Task<Status> close_slots(Session& session) {
  return relabel_all(session, SlotRecord::format_one_magic, SlotRecord::magic);
}

Task<Status> reopen_slots(Session& session) {
  return relabel_all(session, SlotRecord::magic, SlotRecord::format_one_magic);
}

}  // namespace atsfs::format_one
