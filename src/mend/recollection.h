// What this host could put back if a record were destroyed: the claims that it holds, and the
// latest copy that it has seen of each inode, and of each lease that has had tickets, a handoff or
// protection. No I/O.
//
// A claim is forgotten before the command that gives it up is sent, since that may win unseen. So
// whatever is remembered is held, and what the host still acts on is remembered.
#pragma once

#include <map>
#include <set>
#include <variant>

#include "claim/host_session.h"
#include "layout/bucket.h"
#include "layout/file.h"
#include "layout/locks.h"
#include "layout/region.h"

namespace atsfs::mend {

class Recollection {
 public:
  explicit Recollection(const HostSession& session) : session_(session) {}

  // See claim/damage_watch.h.
  uint64_t begin(Sector address, std::span<const uint8_t> desired);
  void end(Sector address, uint64_t begun, std::span<const uint8_t> found);
  void note_files(Sector first, std::span<const uint8_t> sectors);

  // No command for a claim in that page is on its way, so none can have won unknown to this.
  bool is_quiet(Sector page) const;

  // The record as it was last seen, if this host has a claim in it. Of a bucket, only the entries
  // that this host has locked.
  template <typename R>
  std::optional<Stamped<R>> claim(Sector address) const {
    const auto entry = claims_.find(address);
    const R* record = entry == claims_.end() ? nullptr : std::get_if<R>(&entry->second.held);
    if (!record) return std::nullopt;
    return Stamped<R>{*record, {entry->second.seen.version}};
  }
  const Stamped<InodeRecord>* inode(Sector address) const;
  // That copy was read before rights had dates, and so has those of root alone.
  // That lease was last seen in use, and with a root page.
  bool has_a_map(Sector address) const { return with_maps_.contains(address); }
  // These two have no holders, and `is_abandoned` if a writer had yet to release.
  const Stamped<LeaseRecord>* lease(Sector address) const;
  // What this host's release was to write, while nothing has shown whether it did.
  const Stamped<LeaseRecord>* release(Sector address) const;

 private:
  using Held = std::variant<std::monostate, LeaseRecord, RegionRecord, BucketRecord, LockRecord>;
  struct Entry {
    Held held;
    Receipt seen;
    uint64_t notes = 0;
    uint32_t in_flight = 0;
  };

  void note_release(Sector address, const Entry& entry, std::span<const uint8_t> desired);
  void note_copy(Sector address, std::span<const uint8_t> bytes);
  Held held_in(Sector address, std::span<const uint8_t> bytes) const;
  Held kept_of(Held held, const Held& next) const;

  const HostSession& session_;
  std::map<Sector, Entry> claims_;  // held, or with a command on its way
  std::map<Sector, Stamped<InodeRecord>> inodes_;
  std::set<Sector> with_maps_;
  std::map<Sector, Stamped<LeaseRecord>> leases_, releases_;
};

}  // namespace atsfs::mend
