#include "mend/drafts.h"

#include "claim/damage_watch.h"

namespace atsfs::mend {

SectorBytes Drafts::masked(SectorBytes bytes) const {
  for (size_t index = 0; index < sizeof call_.number; ++index)
    bytes[index] ^= uint8_t(call_.number >> 8 * index);
  return bytes;
}

// No record is written a million times a second, so a clock outruns whatever nobody remembers.
uint64_t Drafts::version_after(uint64_t known) const {
  const auto now = std::max<Duration>(session_.runtime().wall_time().time_since_epoch(), 0s);
  return std::max<uint64_t>(known + (1 << 20), now / 1us);
}

Task<Status> Drafts::place(const TablePage& found) {
  for (Sector address : found.damaged()) {
    // No other table has events, so this reads as an empty record of any kind.
    const SectorBytes empty = masked(encoded(address, EventRecord{}, {0, session_.self()}));
    const SectorBytes damage = found.at(address);
    CO_TRY(co_await session_.compare_and_write(address, damage, empty, Lane::metadata));
  }
  co_return co_await load();
}

Task<Status> Drafts::load() {
  CO_ASSIGN(page_, co_await TablePage::read(session_, {call_.page * page_sectors}));
  for (Sector address : addresses()) {
    if (!is_record_of(masked(page_.at(address)), session_.geometry(), address))
      co_return fail(disturbed());
  }
  co_return ok();
}

Task<Status> Drafts::replace(Sector address, SectorBytes bytes) {
  ATSFS_ASSERT(has(address));
  const SectorBytes draft = page_.at(address);
  CO_ASSIGN(const bool won,
            co_await session_.compare_and_write(address, draft, bytes, Lane::metadata));
  if (won) co_return ok();
  CO_TRY(co_await session_.barrier(Lane::metadata));  // it may have won unseen
  CO_ASSIGN(const TablePage now, co_await TablePage::read(session_, page_.first()));
  co_return is_damaged(now.at(address), session_.geometry(), address) ? fail(disturbed()) : ok();
}

}  // namespace atsfs::mend
