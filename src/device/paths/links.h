// A host's sessions, and which of them may carry a command now. Each command is sent once, and a
// reply that leaves a session in doubt takes it out of use. The first sessions are each path's own,
// the extra ones take those paths in turn, and paths that turn up later come last.
//
// Invariant: disturbances() counts each event in which the array may have lost its cache, before
// any later reply is handed on.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "base/signal.h"
#include "device/open_paths.h"
#include "device/paths/known_lun.h"
#include "device/paths/link.h"

namespace atsfs {

struct Disturbances {
  uint64_t losses = 0;    // the array may have lost its cache
  uint64_t failures = 0;  // or have failed to write some of it out

  bool operator==(const Disturbances&) const = default;
};

class Links {
 public:
  // `came_up` is called when a link has, before any command is sent there.
  Links(Runtime& runtime, Sessions sessions, KnownLun& lun, std::function<void()> came_up);

  std::span<Link> all() { return links_; }
  std::span<const Link> all() const { return links_; }
  size_t count() const { return links_.size(); }
  size_t paths() const { return paths_; }            // that it began with
  size_t most_paths() const { return most_paths_; }  // that it has had at one time
  std::span<Link> extra() { return all().subspan(paths_, extras_); }
  bool is_extra(const Link& link) const { return link.index() - paths_ < extras_; }
  // The index of that path's own link.
  size_t path_of(const Link& link) const {
    return is_extra(link) ? link.index() % paths_ : link.index();
  }
  uint64_t max_transfer_bytes() const;  // that every path takes
  void set_grace(Duration grace);
  Window& window_of(const Link& link) { return windows_[path_of(link)]; }
  std::vector<PathState> states() const;

  bool has_room() const;
  Link& add(std::unique_ptr<Path> path);  // in the first vacant link, or else in a new one

  bool is_among_best(const Link& link) const;  // by rank, and of some use
  // Not on the path of `avoided` if another is as good, or with `at_any_rank` if another will do.
  Link* choose(Standing needed = Standing::established, const Link* avoided = nullptr,
               bool at_any_rank = false, bool is_for_a_change = false);
  Task<Result<Link*>> wait_for_usable();
  // Gives the slower paths a moment to end the attempt that they are making.
  Task<> wait_for_stragglers(std::vector<uint64_t> attempts_before);
  // Gives the link no new command until it has none, or for 2 s.
  Task<> wait_for_quiet(Link& link);
  Task<Reply> execute(Link& link, const Command& command, Runtime* worker = nullptr);
  // For a command that a worker has sent; execute() does it by itself.
  void note_reply(Link& link, LoginNumber session, const Reply& reply);

  bool is_any_usable() const;
  // How often the last usable session has been lost, other than to a reset.
  uint64_t outages() const { return outages_; }
  // How long the array took to accept or refuse the last login, or 0 if that was long ago.
  Duration login_time() const;
  void note_login_time(Duration took);
  std::optional<Instant> end_of_stale_window() const { return end_of_stale_window_; }
  void set_end_of_stale_window(Instant end) { end_of_stale_window_ = end; }

  Disturbances disturbances();  // so far
  uint64_t missed_notices();    // likewise, but only those that a kernel may have kept from us
  void suspect_lost_cache() { disturb(disturbances_.losses); }
  void note_failed_write_out() { disturb(disturbances_.failures); }
  void note_reset(Link& link, LoginNumber session);  // by anyone, and heard of there
  void set_port_state(Link& link, PortState state);
  void put_to_use(Link& link);
  void put_away(Link& link);    // for good, by a host that has nothing more to write
  void make_spare(Link& link);  // none of its changes can still land
  void wake(Link& link);
  // Does nothing if the path has gone on to a later session.
  void drop(Link& link, LoginNumber session, std::string_view why);
  // As drop(), for a session that has heard of a reset. It stays logged in if it can, while the
  // LinkKeeper finds out what the reset has changed.
  void recheck_after_reset(Link& link, LoginNumber session, std::string_view why);

  void end(Error reason);  // for good: every call then fails with that Code::fenced
  void end(std::string reason) { end(Error{Code::fenced, std::move(reason)}); }
  // As end(), for what `link` has shown. But one on trial may lead to a copy of the LUN, and then
  // only its trial fails: if it was right, the paths in use will show the same. Always an error.
  Status end_or_fail_trial(Link& link, Error reason);
  bool have_ended() const { return ended_.has_value(); }
  Status check_not_ended() const { return ended_ ? fail(*ended_) : ok(); }

  // Whoever changes a Link in a way that others wait for notifies this.
  Signal& changed() { return changed_; }
  // A sleep that end() cuts short.
  Signal::Waiter pause(Duration length) { return ending_.wait_for(length); }

  // The StallWatch's clock, by which commands and replies are dated.
  uint64_t tick() const { return tick_; }
  void advance_tick();

 private:
  void disturb(uint64_t& count);
  void heed(Link& link, LoginNumber session, const Reply& reply);
  void heed_workers_notice(Link& link);
  void note_news_of_ports();
  void take_out_of_use(Link& link, std::string_view why);
  void begin_afresh(Link& link);
  size_t present_paths() const;
  bool is_outage(bool was_reset) const;

  Runtime& runtime_;
  KnownLun& lun_;
  const std::function<void()> came_up_;
  Disturbances disturbances_;
  uint64_t missed_notices_ = 0;
  std::vector<Link> links_;  // never moved
  const size_t paths_, extras_;
  size_t most_paths_ = paths_;
  std::deque<Window> windows_{max_paths};
  size_t next_link_ = 0;
  uint64_t tick_ = 1, outages_ = 0;
  Duration login_time_{};
  Instant login_timed_at_{};
  std::optional<Instant> end_of_stale_window_;
  std::optional<Error> ended_;
  Signal changed_{runtime_}, ending_{runtime_};
};

}  // namespace atsfs
