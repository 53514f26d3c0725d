// Reads that must come one after another, made in one round trip.
//
// A look sends all the reads that it expects at once. No two images of a record are equal, so one
// that is as this host last saw it has not changed in between. All such records therefore held
// together at the moment when the round was sent, and may be taken in any order. A record that has
// changed was read at some later moment. It may be taken last, and whatever follows is read anew.
//
// So every caller sees what plain reads could have shown it, had they begun with the round. One
// that goes by anything else, such as the registry, must call end() before it reads on.
#pragma once

#include "base/recent.h"
#include "claim/claim.h"
#include "layout/pages.h"
#include "lease/file_records.h"

namespace atsfs {

// A digest of what this host last read at each place.
class Sightings {
 public:
  std::optional<uint64_t> at(Sector first) const;
  uint64_t note(Sector first, std::span<const uint8_t> bytes);

 private:
  Recent<Sector, uint64_t> digests_{32768};  // a file takes three or four
};

// A copy goes on by itself, from the same round. Only its destructor may outlive the session.
class Look {
 public:
  Look(HostSession& session, Sightings& sightings) : session_(&session), sightings_(&sightings) {}

  // These join the next round. A wrong guess costs its read, and nobody waits for that.
  void expect(Extent extent);
  void expect_file(FileIndex file);
  void expect_root(FileIndex file);
  bool has_seen_root(FileIndex file) const;  // so it is hardly a directory
  // Sends that round now, for copies to use.
  void send();
  void end() { is_open_ = false; }
  // For a compare-and-write, which checks its copy itself.
  void reopen();

  // Like read_file(), read_root() and Claim::load().
  Task<Result<FileRecords>> file(FileId file);
  Task<Result<ChosenPage<RootPage>>> root(FileId file, bool must_exist);
  template <typename R>
  Task<Status> load(Claim<R>& claim) {
    CO_ASSIGN(const auto bytes, co_await take({{claim.address(), 1}}));
    if (bytes && claim.adopt(bytes->front())) co_return ok();
    end();
    co_return co_await claim.load();
  }
  template <typename R>
  Task<Status> load_any_copy(Claim<R>& claim) const {
    Look again = *this;
    again.reopen();
    co_return co_await again.load(claim);
  }

 private:
  struct Reading;
  using Pieces = std::vector<std::span<const uint8_t>>;

  static Task<> read(HostSession& session, Sightings& sightings, std::shared_ptr<Reading> reading);
  std::shared_ptr<Reading> find(Extent extent) const;
  // These count as one read. Nothing if the array has failed it.
  Task<Result<std::optional<Pieces>>> take(std::vector<Extent> extents);
  bool shows_no_lease_of_ours(FileIndex file) const;

  HostSession* session_;
  Sightings* sightings_;
  std::vector<Extent> expected_;
  std::vector<std::shared_ptr<Reading>> round_;
  bool is_open_ = false;
};

}  // namespace atsfs
