// A host's paths, and which of them may carry a command now. Each command is sent once, and a reply
// that leaves a session in doubt takes its path out of use.
//
// Invariant: `disturbed` is called, before any later command is sent, at each event in which the
// array may have lost its cache.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/signal.h"
#include "device/paths/known_lun.h"
#include "device/paths/link.h"

namespace atsfs {

class Links {
 public:
  Links(Runtime& runtime, std::vector<std::unique_ptr<Path>> paths, std::vector<WorkerPath> workers,
        KnownLun& lun, std::function<void()> disturbed);

  std::span<Link> all() { return links_; }
  size_t count() const { return links_.size(); }
  std::span<Link> of_core() { return all().first(core_links_); }
  std::span<Link> of_workers() { return all().subspan(core_links_); }
  Link& of(ThreadId worker) { return links_.at(core_links_ + worker.value - 1); }
  std::vector<PathState> states() const;

  // One of the core's. A path that has no key, where there is none to have, is as good as any.
  Link* choose(Standing needed = Standing::established);
  Task<Result<Link*>> wait_for_usable();
  // Gives the slower paths a moment to end the attempt that they are making.
  Task<> wait_for_stragglers(std::vector<uint64_t> attempts_before);
  Task<Reply> execute(Link& link, const Command& command);
  // For a command that a worker has sent; execute() does it by itself.
  void note_reply(Link& link, Session session, const Reply& reply);

  void suspect_lost_cache();
  void note_reset();  // by anyone
  void put_to_use(Link& link, bool may_hide_a_loss);
  // A worker's, which is no longer wanted, and all of whose changes have ended.
  Task<> put_away(Link& link);
  // Does nothing if the path has gone on to a later session.
  void drop(Link& link, Session session, std::string_view why);

  void end(std::string reason);  // for good: every call then fails with Code::fenced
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
  Runtime& runtime_;
  KnownLun& lun_;
  const std::function<void()> disturbed_;
  std::vector<Link> links_;  // never resized
  const size_t core_links_;
  size_t next_link_ = 0;
  uint64_t tick_ = 1;
  std::optional<Error> ended_;
  Signal changed_{runtime_}, ending_{runtime_};
};

}  // namespace atsfs
