#include "claim/damage_watch.h"

namespace atsfs {
namespace {

std::optional<Sector> first_damaged(std::span<const uint8_t> sectors, const Geometry& geometry,
                                    Sector address) {
  for (; !sectors.empty(); sectors = sectors.subspan(sector_bytes), ++address) {
    if (!is_record_of(sectors.first(sector_bytes), geometry, address)) return address;
  }
  return std::nullopt;
}

}  // namespace

bool is_record_of(std::span<const uint8_t> bytes, const Geometry& geometry, Sector address) {
  const auto envelope = open_envelope(bytes);
  return envelope && envelope->volume_id == geometry.volume_id && envelope->address == address;
}

Task<Status> read_records(HostSession& session, Sector first, std::span<uint8_t> into) {
  const Status read = co_await session.read(first, into, Lane::metadata);
  DamageWatch* watch = session.damage_watch();
  if (!watch || (!read && !failed_with(read, Code::io))) co_return read;
  if (read && !first_damaged(into, session.geometry(), first)) co_return read;

  const Duration deadline = watch->deadline();
  for (bool is_hopeful = true; is_hopeful;) {
    CO_ASSIGN(const Bytes table,
              co_await session.read_table(first, into.size() / sector_bytes, Lane::metadata));
    const std::optional<Sector> damaged = first_damaged(table, session.geometry(), first);
    if (!damaged) {
      std::ranges::copy(table, into.begin());
      co_return ok();
    }
    is_hopeful = co_await watch->await_news(*damaged, deadline);
  }
  co_return co_await session.read(first, into, Lane::metadata);
}

}  // namespace atsfs
