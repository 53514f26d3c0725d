// Keeps two formats of one LUN apart. Keys cannot: a volume with timed fencing has no reservation.
//
// - The mark is set by compare-and-write before the format's first write, and cleared after its
//   last.
// - A write is sent, or sent again, only within half the usual grace of a look that found the mark
//   ours. So whoever takes the place of a silent format can outwait it, as a recoverer does a host.
#pragma once

#include "claim/host_session.h"
#include "layout/former_hosts.h"

namespace atsfs {

class FormatMark {
 public:
  explicit FormatMark(HostSession& session) : session_(session) {}

  Task<Status> look();
  bool was_anothers() const { return anothers_delay().has_value(); }
  // What that format had found, if it said. The records that showed it may be gone by now.
  std::optional<Forerunners> anothers_forerunners() const;

  // False if the sector has changed since look(). With timed fencing, it outwaits another format.
  Task<Result<bool>> set(Forerunners forerunners);
  // Runs `writes`, and fences the session if the mark is lost meanwhile.
  Task<Status> hold_during(Task<Status> writes);
  // After set(), if nothing else has been written.
  Task<Status> put_back();
  Task<Status> clear();

 private:
  std::optional<Duration> anothers_delay() const;
  Task<Result<bool>> swap(const SectorBytes& expected, const SectorBytes& desired);
  Task<Status> confirm();
  Task<Status> keep_confirming();

  HostSession& session_;
  SectorBytes found_{}, ours_{};
  bool is_done_ = false;
  Signal done_{session_.runtime()};
};

}  // namespace atsfs
