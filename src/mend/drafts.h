// A draft stands in a damaged sector while it is being mended. It is a record whose checksum has
// been XORed with the number of one call, so to all other code it is damage, and no claim can be
// made there. No draft is ever made twice, so whoever replaces one knows that the sector has been
// damaged ever since the call began.
#pragma once

#include "layout/slot.h"
#include "mend/table_page.h"

namespace atsfs::mend {

inline Error disturbed() { return {Code::not_ready, "the page changed while it was being mended"}; }

class Drafts {
 public:
  // It knows none until load() or place().
  Drafts(HostSession& session, MendingCall call) : session_(session), call_(call) {}

  // Puts an empty draft into each damaged sector.
  Task<Status> place(const TablePage& found);
  // Fails if a sector is damaged and holds no draft of this call.
  Task<Status> load();

  const TablePage& page() const { return page_; }
  const std::vector<Sector>& addresses() const { return page_.damaged(); }
  bool has(Sector address) const { return std::ranges::count(addresses(), address) > 0; }

  // Its version is that of the copy that it rests on, or 0.
  template <typename R>
  Stamped<R> at(Sector address) const {
    const auto draft = decode<R>(masked(page_.at(address)), session_.geometry(), address);
    return draft ? *draft : Stamped<R>{};
  }

  // Until the draft durably has what `add` adds, or is gone. `add` must be idempotent.
  template <typename R, typename Add>
  Task<Status> amend(Sector address, Add add) {
    for (int attempt = 0; has(address); ++attempt) {
      if (attempt == max_attempts) co_return fail(disturbed());
      Stamped<R> draft = at<R>(address);
      CO_ASSIGN(const bool adds, Result<bool>(add(draft)));
      const SectorBytes found = page_.at(address);
      if (!adds && attempt == 0) break;
      const SectorBytes next = adds ? masked(encoded(address, draft.record, draft.stamp)) : found;
      CO_ASSIGN(const bool won,
                co_await session_.compare_and_write(address, found, next, Lane::metadata));
      CO_TRY(co_await load());
      if (won) break;
    }
    co_return ok();
  }

  // Makes it a record, with a version above any that the sector has had.
  template <typename R>
  Task<Status> finish(Sector address, R record, uint64_t known_version = 0) {
    co_return co_await replace(
        address, encoded(address, record, {version_after(known_version), session_.self()}));
  }
  Task<Status> replace(Sector address, SectorBytes bytes);

 private:
  static constexpr int max_attempts = 2 * max_host_slots;

  template <typename R>
  SectorBytes encoded(Sector address, const R& record, Stamp stamp) const {
    SectorBytes bytes;
    encode(record, session_.geometry(), address, stamp, bytes);
    return bytes;
  }
  SectorBytes masked(SectorBytes bytes) const;
  uint64_t version_after(uint64_t known) const;

  HostSession& session_;
  const MendingCall call_;
  TablePage page_;
};

}  // namespace atsfs::mend
