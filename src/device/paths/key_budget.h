// Which of a host's sessions get a key, on a LUN that has room for only so many. No command tells
// that limit, and a joiner that is refused cannot ask anybody for room. A session beyond the host's
// share is spare: it is logged out, and has no key. See journal/key-budget.md.
//
//   The limit is          A host's share is
//   given, or was met     an equal part of it
//   unknown               a part of an assumed one as it joins, and all its sessions soon after
//
// While it is unknown, the first host keeps to the assumed share. Whenever the others have taken
// more keys it takes all of its own, for a moment. So either a mounted host meets the limit, and
// tells the others, or there is room for the next joiner.
//
// The last extra sessions may be *on demand*: spare unless workers have lately crowded the others.
//
// Invariants:
// - Two paths have keys whatever the share, and paths come before extra sessions.
// - A spare path is woken when a path that has a key stops working.
// - A session gives its key back only if none of its changes can still land, and another is usable.
//   So nothing has to be aborted, and no reset follows.
#pragma once

#include "device/paths/links.h"

namespace atsfs {

// How many keys each of so many hosts may have. Some are left over for joiners and commands.
size_t share_of_keys(size_t max_keys, size_t hosts);

class KeyBudget {
 public:
  struct Calls {
    std::function<bool(const Link&)> has_lost_changes;  // that may still land
    std::function<void(Link&)> remove_key;              // from the array, in the background
  };

  KeyBudget(Runtime& runtime, Links& links, const DeviceOptions& options, size_t on_demand,
            Calls calls);

  // These two come before the sessions register. `present` is what READ KEYS last listed.
  void choose_paths(Key key, const std::vector<uint64_t>& present);
  void choose_extra_sessions(Key key, const std::vector<uint64_t>& present);

  void begin_giving_back();                                  // once the host has joined
  size_t note_census(KeyCensus census, size_t others_keys);  // as Device::share_keys()
  void note_demand();
  Task<> run();  // until stop(), or the end of the links
  void stop() { is_stopped_ = true; }

 private:
  struct Share {
    size_t taken, kept;  // a restart finds its predecessor's keys before it hears of the limit

    bool operator==(const Share&) const = default;
  };

  void note_hosts(size_t hosts);
  Share share() const;
  size_t allowed_paths(size_t share) const;
  bool is_within(size_t share, const Link& extra) const;
  bool is_in_demand(const Link& link) const;
  std::vector<Link*> paths_worst_first(const std::function<bool(const Link&)>& counts);
  void review_extra_sessions();
  void wake_paths();
  Link* find_surplus();
  Task<bool> give_back(Link& link);  // false if it is still busy

  Runtime& runtime_;
  Links& links_;
  const size_t max_keys_;
  const bool do_paths_share_keys_;
  const size_t on_demand_;
  const Calls calls_;
  Instant demand_until_ = Instant::min();
  size_t hosts_ = 1;
  Instant hosts_seen_at_{}, host_joined_at_{};
  std::optional<KeyCensus> census_;
  bool takes_all_ = false;
  size_t tried_beside_ = 0;  // so many keys of others, as the first host
  Instant tries_until_{};
  size_t first_choice_ = 0;  // differs between hosts, so that they do not all spare one port
  bool gives_back_ = false, is_stopped_ = false;
};

}  // namespace atsfs
