// One record that is changed only by compare-and-write, and this host's latest copy of it.
//
// A miscompare does not prove a loss: an earlier copy of the command may have won, and a peer may
// have written again since. So the record is read back, and a decision that is asked again must
// recognise its own earlier success, unless the record's receipts have shown it.
//
// One call at a time on a Claim. Two Claims of one host on one sector can produce the same bytes,
// and both seem to win; callers that mind exclude each other in memory first.
#pragma once

#include <algorithm>

#include "claim/host_session.h"
#include "layout/envelope.h"

namespace atsfs {

// Waits that start short and double, at random so that contenders spread out.
class Backoff {
 public:
  Backoff(HostSession& session, Duration first, Duration longest)
      : session_(session), next_(first), longest_(longest) {
    ATSFS_ASSERT(0s < first && first <= longest);
  }
  Task<Status> pause();

 private:
  HostSession& session_;
  Duration next_, longest_;
};

// The part of a Claim that does not depend on the kind of record.
class ClaimedSector {
 public:
  // The owner of a record knows better than a damaged sector, and may write over it.
  enum class Damage { fail, overwrite };

  Sector address() const { return address_; }
  Lane lane() const { return lane_; }

 protected:
  ClaimedSector(HostSession& session, Sector address, Lane lane, bool may_be_blank)
      : session_(session), address_(address), lane_(lane), may_be_blank_(may_be_blank) {}

  // A request waits while a damaged sector is being mended, unless it will overwrite the damage.
  Task<Result<SectorBytes>> fetch(Damage damage = Damage::fail);
  // Tries to replace `bytes_`. Returns what the sector is then known to hold.
  Task<Result<SectorBytes>> exchange(const SectorBytes& desired, Damage damage);

  HostSession& session_;
  Sector address_;
  Lane lane_;
  SectorBytes bytes_{};

 private:
  bool belongs_here(const SectorBytes& bytes) const;
  bool waits_for_mending(const Result<SectorBytes>& found, Damage damage) const;
  Task<Result<SectorBytes>> read();
  Task<Result<bool>> swap(const SectorBytes& expected, const SectorBytes& desired);

  bool may_be_blank_;
};

enum class Decision { write, leave };

template <typename R>
class Claim : public ClaimedSector {
 public:
  Claim(HostSession& session, Sector address, Lane lane = Lane::metadata)
      : ClaimedSector(session, address, lane, R::may_be_blank) {}

  const R& record() const { return stamped_.record; }
  const R* operator->() const { return &stamped_.record; }
  uint64_t version() const { return stamped_.stamp.version; }
  // The receipt that `next` would get, if it were written now.
  Receipt receipt_of(const R& next) const { return receipt_for(encode_next(next)); }
  // Nothing if the record has been written since, and its receipts do not tell.
  std::optional<bool> has_been(Receipt attempt) const {
    return receipts_.has_been(attempt, receipt_for(bytes_));
  }

  // Takes the copy from bytes that were read as part of a table.
  Status adopt(std::span<const uint8_t> bytes) {
    ATSFS_ASSERT(bytes.size() == sector_bytes);
    ASSIGN(stamped_, decode<R>(bytes, session_.geometry(), address_, &receipts_));
    std::ranges::copy(bytes, bytes_.begin());
    return ok();
  }

  Task<Status> load() {
    CO_ASSIGN(SectorBytes bytes, co_await fetch());
    co_return adopt(bytes);
  }

  // One attempt. Either way, record() is current afterwards.
  Task<Result<bool>> try_write(R next, Damage damage = Damage::fail) {
    const SectorBytes desired = encode_next(next);
    CO_ASSIGN(SectorBytes now, co_await exchange(desired, damage));
    CO_TRY(adopt(now));
    co_return now == desired || (KeepsReceipts<R> && has_been(receipt_for(desired)) == true);
  }

  // Until it wins or `decide` stops: Result<Decision> decide(R& next), given a copy to change.
  template <typename Decide>
  Task<Status> update(Decide decide, Damage damage = Damage::fail) {
    Backoff backoff(session_, 100us, 50ms);
    for (int attempt = 0; attempt < max_attempts; ++attempt) {
      R next = record();
      CO_ASSIGN(Decision decision, Result<Decision>(decide(next)));
      if (decision == Decision::leave) co_return ok();
      CO_ASSIGN(bool won, co_await try_write(std::move(next), damage));
      if (won) co_return ok();
      if (attempt < 2) continue;
      CO_TRY(co_await backoff.pause());
      CO_TRY(co_await load());
    }
    co_return fail(Code::not_ready, "the {} at sector {} keeps changing; try again", R::title,
                   address_);
  }

  template <typename Decide>
  Task<Status> load_and_update(Decide decide) {
    CO_TRY(co_await load());
    co_return co_await update(std::move(decide));
  }

 private:
  static constexpr int max_attempts = 1000;

  SectorBytes encode_next(const R& next) const {
    Receipts receipts = receipts_;
    if (KeepsReceipts<R>) receipts.add(receipt_for(bytes_));
    SectorBytes bytes;
    encode(next, session_.geometry(), address_, {version() + 1, session_.self()}, bytes, receipts);
    return bytes;
  }

  Stamped<R> stamped_{};
  Receipts receipts_;
};

}  // namespace atsfs
