#include "device/paths/key_budget.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/hooks.h"
#include "device/paths/path_keys.h"

namespace atsfs {
namespace {

constexpr size_t least_paths = 2, most_keys_left_over = 16;
// A refusal below that may be of this host alone, or for the moment.
constexpr size_t least_believed_limit = 64;
// Hosts take more in turn, so that the first refusal spares the array the others.
constexpr Duration calm_before_taking_all = 3s, between_hosts = 100ms, length_of_a_try = 3s;
// Hosts that have died or left are likely to be back soon, and to need their keys again.
constexpr Duration absent_hosts_count_for = 5min;
constexpr Duration demand_lasts = 10min;
constexpr uint32_t silent_ticks_of_a_failure = 3;

// It carries commands, or has yet to fail at coming up.
bool is_working(const Link& link) {
  if (!link.is_wanted() || link.is_gone()) return false;
  if (!link.is_usable()) return !link.has_failed() && link.last_attempt().has_value();
  return is_active(link.port.state) && link.traffic.silent_ticks < silent_ticks_of_a_failure;
}

bool is_spare(const Link& link) { return link.state() == Link::State::spare; }

// To replace that key takes no further place, and spares the restart a reset.
bool has_a_predecessors_key(const Link& link, Key key, const std::vector<uint64_t>& present) {
  auto is_its = [&](uint64_t other) {
    return is_namesakes_key(other, key) && uint8_t(other) == link.key.number;
  };
  return std::ranges::any_of(present, is_its) && guard("restart_replaces_keys_beyond_its_share");
}

size_t count_hosts(Key key, const std::vector<uint64_t>& present) {
  std::set<Key> hosts{key};
  for (const uint64_t other : present) {
    const bool is_a_hosts = is_kind({other}, KeyKind::host) && !is_leavers_key(other);
    if (is_a_hosts && !is_namesakes_key(other, key)) hosts.insert(owner_of(other));
  }
  return hosts.size();
}

}  // namespace

size_t share_of_keys(size_t max_keys, size_t hosts) {
  if (!guard("hosts_keep_to_their_share_of_keys")) return max_paths;
  const size_t left_over = std::min(most_keys_left_over, max_keys / 4);
  return std::min((max_keys - left_over) / hosts, max_paths);
}

KeyBudget::KeyBudget(Runtime& runtime, Links& links, const DeviceOptions& options, size_t on_demand,
                     Calls calls)
    : runtime_(runtime),
      links_(links),
      max_keys_(options.max_keys),
      do_paths_share_keys_(options.shared_registrations),
      on_demand_(on_demand),
      calls_(std::move(calls)) {}

void KeyBudget::note_hosts(size_t hosts) {
  hosts = std::max<size_t>(hosts, 1);
  if (hosts < hosts_ && runtime_.now() < hosts_seen_at_ + absent_hosts_count_for) return;
  hosts_seen_at_ = runtime_.now();
  if (hosts > std::exchange(hosts_, hosts)) host_joined_at_ = runtime_.now();
}

size_t KeyBudget::note_census(KeyCensus census, size_t others_keys) {
  const Instant now = runtime_.now();
  const Share before = share();
  auto count_in_demand = [this] {
    return std::ranges::count_if(links_.extra(), [this](Link& link) { return is_in_demand(link); });
  };
  const auto in_demand_before = count_in_demand();
  note_hosts(census.hosts);
  if (census.limit < least_believed_limit) census.limit = 0;
  if (census_) census.limit = std::max(census.limit, census_->limit);
  const bool is_first = !std::exchange(census_, census);
  if (census.rank == 0 && guard("first_host_leaves_room")) {
    if (others_keys > tried_beside_ && guard("first_host_tries_the_room")) {
      tried_beside_ = others_keys;
      tries_until_ = now + length_of_a_try;
    }
    takes_all_ = now < tries_until_;
  } else {
    takes_all_ |= now > host_joined_at_ + calm_before_taking_all + int(census.rank) * between_hosts;
  }
  if (is_first || share() != before || count_in_demand() != in_demand_before)
    links_.changed().notify_all();
  return census.limit;
}

KeyBudget::Share KeyBudget::share() const {
  const KeyCensus census = census_.value_or(KeyCensus{.rank = 1});
  const size_t limit = max_keys_ != 0 ? max_keys_ : census.limit;
  const size_t part = share_of_keys(limit != 0 ? limit : assumed_key_limit, hosts_);
  if (limit != 0) return {part, part};
  if (takes_all_) return {max_paths, max_paths};
  return {part, census.rank == 0 ? part : max_paths};
}

size_t KeyBudget::allowed_paths(size_t share) const {
  return do_paths_share_keys_ ? max_paths : std::max(least_paths, share);
}

bool KeyBudget::is_within(size_t share, const Link& extra) const {
  const size_t earlier_extras = extra.index() - links_.paths();
  return links_.most_paths() + earlier_extras < share && is_in_demand(extra);
}

// The first host's tries show room only for what it can still take, and an idle one takes none of
// these. So while the limit is unknown they keep to the assumed share, whatever the other sessions
// do.
bool KeyBudget::is_in_demand(const Link& link) const {
  if (!links_.is_extra(link) || link.index() + on_demand_ < links_.paths() + links_.extra().size())
    return true;
  const bool is_limit_known = max_keys_ != 0 || (census_ && census_->limit != 0);
  const size_t earlier_sessions = links_.most_paths() + link.index() - links_.paths();
  return runtime_.now() < demand_until_ &&
         (is_limit_known || earlier_sessions < share_of_keys(assumed_key_limit, hosts_));
}

void KeyBudget::note_demand() {
  if (on_demand_ == 0) return;
  demand_until_ = runtime_.now() + demand_lasts;
  links_.changed().notify_all();
}

std::vector<Link*> KeyBudget::paths_worst_first(const std::function<bool(const Link&)>& counts) {
  std::vector<Link*> paths;
  for (Link& link : links_.all()) {
    const bool is_a_path = !links_.is_extra(link) && link.is_wanted() && !link.is_gone();
    if (is_a_path && link.trial == Link::Trial::none && counts(link)) paths.push_back(&link);
  }
  std::ranges::sort(paths, std::greater{}, [&](const Link* link) {
    return std::tuple(!is_working(*link) && !link->lacks_room(), link->rank(),
                      link->key.standing() != Standing::announced,
                      (link->index() + first_choice_) % links_.count());
  });
  return paths;
}

void KeyBudget::choose_paths(Key key, const std::vector<uint64_t>& present) {
  note_hosts(count_hosts(key, present));
  first_choice_ = uint16_t(key.value >> 8);
  const std::vector<Link*> paths = paths_worst_first(&Link::is_usable);
  size_t kept = paths.size();
  for (Link* link : paths) {
    if (kept <= allowed_paths(share().taken) || has_a_predecessors_key(*link, key, present))
      continue;
    links_.make_spare(*link);
    --kept;
  }
}

void KeyBudget::choose_extra_sessions(Key key, const std::vector<uint64_t>& present) {
  note_hosts(count_hosts(key, present));
  for (Link& link : links_.extra()) {
    if (is_within(share().taken, link) || has_a_predecessors_key(link, key, present)) {
      link.want();
    } else {
      links_.make_spare(link);
    }
  }
}

void KeyBudget::begin_giving_back() {
  gives_back_ = true;
  links_.changed().notify_all();
}

Task<> KeyBudget::run() {
  auto may_be_woken = [this](const Link& link) { return is_spare(link) && is_in_demand(link); };
  while (!links_.have_ended() && !is_stopped_) {
    review_extra_sessions();
    wake_paths();
    Link* const surplus = find_surplus();
    if (surplus && surplus->is_usable()) {
      // The wait for quiet holds the session's commands back, so it is not repeated at once.
      if (!co_await give_back(*surplus)) co_await links_.pause(1s);
    } else if (surplus && co_await give_back(*surplus)) {
      continue;
    } else if (surplus || std::ranges::any_of(links_.all(), may_be_woken)) {
      co_await links_.changed().wait_for(1s);  // a path falls silent with no news
    } else if (const Instant now = runtime_.now(); now < demand_until_) {
      co_await links_.changed().wait_for(demand_until_ - now);
    } else {
      co_await links_.changed().wait();
    }
  }
}

void KeyBudget::review_extra_sessions() {
  for (Link& link : links_.extra()) {
    if (is_spare(link) && is_within(share().taken, link)) links_.wake(link);
    // In a crowd of joiners it was opened too early. That refusal is nothing to warn of.
    const bool was_refused = link.state() == Link::State::unwanted && link.lacks_room();
    if (was_refused && !is_within(share().kept, link)) links_.make_spare(link);
  }
}

void KeyBudget::wake_paths() {
  auto is_optimised = [](const Link* link) { return link->port.state == PortState::optimised; };
  for (Link& link : links_.all()) {
    if (!is_spare(link) || links_.is_extra(link)) continue;
    const std::vector<Link*> working =
        paths_worst_first([](const Link& each) { return is_working(each) || each.lacks_room(); });
    const bool is_needed =
        working.size() < allowed_paths(share().taken) && guard("spare_path_stands_in");
    const bool may_be_better = std::ranges::none_of(working, is_optimised) &&
                               (is_optimised(&link) || link.port.has_news) &&
                               guard("spare_path_follows_the_preferred_port");
    if (is_needed || (may_be_better && !working.empty())) links_.wake(link);
  }
}

Link* KeyBudget::find_surplus() {
  auto wants_a_place = [](const Link& link) {
    return link.key.is_established() || link.lacks_room();
  };
  const std::vector<Link*> paths = paths_worst_first(wants_a_place);
  if (!gives_back_ || paths.empty() || !paths.back()->is_answering()) return nullptr;
  for (Link& link : links_.extra()) {
    if (link.is_wanted() && !is_within(share().kept, link) &&
        link.state() != Link::State::coming_up) {
      return &link;
    }
  }
  return paths.size() > allowed_paths(share().kept) ? paths.front() : nullptr;
}

Task<bool> KeyBudget::give_back(Link& link) {
  if (link.is_usable()) co_await links_.wait_for_quiet(link);
  const bool is_at_rest = link.state() == Link::State::usable || link.state() == Link::State::down;
  const bool has_nothing_in_flight = (link.is_idle() && !calls_.has_lost_changes(link)) ||
                                     !guard("spare_path_has_nothing_in_flight");
  if (is_stopped_ || !is_at_rest || !has_nothing_in_flight || link.own_reset.is_under_way() ||
      find_surplus() != &link) {
    co_return false;
  }
  reached("key_given_back");
  spdlog::info("a session through {} is now spare, to leave keys for {} hosts; see --max-keys",
               link.path().name(), hosts_);
  const bool had_a_key = link.key.is_established();
  links_.make_spare(link);
  if (had_a_key) calls_.remove_key(link);
  co_return true;
}

}  // namespace atsfs
