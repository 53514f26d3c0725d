#include "guest/link_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "base/hooks.h"
#include "guest/host.h"
#include "guest/plugged_disks.h"
#include "image/tickets.h"
#include "lease/lasting_holds.h"

namespace atsfs {
namespace {

constexpr Duration round_interval = 50ms, poll_interval = 10ms, match_interval = 500ms;
constexpr Duration time_to_be_seen = 3 * poll_interval;
// For a process that has made no connection for long, such as a target that was left over.
constexpr Duration quiet_time = 10min, quiet_poll_interval = 100ms;
constexpr Duration burial_interval = 2s, marking_interval = 500ms;

// A file with a reader lease is a backing file or a CD, for which no ticket will come.
bool lacks_a_ticket(const Handle* handle) {
  const Token& token = handle->token();
  return token.guest.credential.is_missing() && token.access == Access::none;
}

std::string record_name(Process process) { return fmt::format("{}-{}", process.id, process.birth); }

}  // namespace

bool LinkWatch::Guest::has_arrived() const {
  return history.has_arrived || std::ranges::any_of(disks, [](const auto& disk) {
           return disk.first->token().guest.has_held;
         });
}

bool LinkWatch::Guest::is_waiting() const {
  return !has_arrived() && std::ranges::any_of(handles(), lacks_a_ticket);
}

std::vector<Handle*> LinkWatch::Guest::handles() const {
  std::vector<Handle*> all;
  all.reserve(disks.size());
  for (const auto& [handle, disk] : disks) all.push_back(handle);
  return all;
}

std::vector<LinkHash> LinkWatch::Guest::offered_links() const {
  std::vector<LinkHash> links = history.had;
  links.push_back({own_link_of(process)});
  return links;
}

LinkWatch::LinkWatch(Host& host, Runtime& runtime, RecordFiles records)
    : host_(host),
      runtime_(runtime),
      records_(std::move(records)),
      changed_(runtime),
      call_ended_(runtime) {
  for (const std::string& name : records_.names()) {
    Process process;
    char dash = 0;
    if (!(std::istringstream(name) >> process.id >> dash >> process.birth)) continue;
    const std::shared_ptr<Guest> guest = enter(process);
    guest->history = guest->saved = parse_link_history(records_.load(name));
  }
  forget_ended_guests();
}

std::shared_ptr<LinkWatch::Guest> LinkWatch::enter(Process process) {
  std::shared_ptr<Guest>& guest = guests_[process];
  if (!guest) guest = std::make_shared<Guest>(runtime_, process);
  return guest;
}

std::shared_ptr<LinkWatch::Guest> LinkWatch::guest_of(Handle& handle) const {
  const auto found = owners_.find(&handle);
  return found == owners_.end() ? nullptr : found->second;
}

bool LinkWatch::has_arrived(Process process) const {
  const auto found = guests_.find(process);
  return found != guests_.end() && found->second->has_arrived();
}

bool LinkWatch::is_waiting(Process process) const {
  const auto found = guests_.find(process);
  auto has_none = [](const Handle* disk) { return disk->token().guest.credential.is_missing(); };
  return found != guests_.end() && found->second->is_waiting() &&
         std::ranges::all_of(found->second->handles(), has_none);
}

void LinkWatch::save(Guest& guest) {
  guest.history.has_arrived = guest.has_arrived();
  if (guest.history == guest.saved) return;
  guest.saved = guest.history;
  if (const Status kept = records_.save(record_name(guest.process), to_string(guest.saved));
      !kept) {
    spdlog::warn("a restart may fail the migration of process {}: {}", guest.process.id,
                 kept.error().message);
  }
}

void LinkWatch::forget_ended_guests() {
  std::erase_if(guests_, [this](const auto& entry) {
    const bool has_ended = entry.second.use_count() == 1 && !is_alive(entry.first);
    if (has_ended) records_.erase(record_name(entry.first));
    return has_ended;
  });
}

void LinkWatch::disown(Handle& handle) {
  const auto owner = owners_.extract(&handle);
  if (!owner) return;
  save(*owner.mapped());
  if (handle.token().guest.has_held) host_.vouchers().use_up(handle.id(), owner.mapped()->process);
  owner.mapped()->disks.erase(&handle);
}

void LinkWatch::add(Handle& handle, uint32_t user) {
  disown(handle);
  const Process process = handle.token().process;
  if (process.id == 0) return;
  const std::shared_ptr<Guest> guest = owners_[&handle] = enter(process);
  guest->disks[&handle] = {};
  guest->user = user;
  guest->last_news = runtime_.now();
  tickets::offer_links(handle, guest->offered_links());
  changed_.notify_all();
}

Task<> LinkWatch::remove(Handle& handle) {
  disown(handle);
  while (in_use_.contains(&handle)) co_await call_ended_.wait();
}

Task<> LinkWatch::look(Guest& guest) {
  const uint64_t starts = guest.starts;
  const std::optional<std::vector<ProcessLink>> open = co_await guest.reader.read();
  if (!open || starts != guest.starts) co_return;
  if (guest.history.note(*open)) guest.last_news = runtime_.now();
  save(guest);
  for (Handle* handle : guest.handles()) tickets::offer_links(*handle, guest.offered_links());

  std::vector<ProcessLink> links = guest.history.publishable(*open, [this](pid_t peer) {
    const auto known = guests_.lower_bound({peer});
    return (known != guests_.end() && known->first.id == peer) || is_qemu({peer});
  });
  if (links.empty()) co_return;
  for (ProcessLink& link : links) {
    if (link.peer == 0) continue;
    link.hash = link.peers_own;
    link.least_age = time_to_be_seen;  // nobody needs to
  }
  guest.least_age = links.front().least_age;
  if (choose_links(guest.newest, links)) guest.newest_since = runtime_.now();
}

Task<> LinkWatch::note_start(Handle& handle) {
  const std::shared_ptr<Guest> guest = guest_of(handle);
  if (!guest) co_return;
  guest->disks.at(&handle).is_paused = false;
  ++guest->starts;
  guest->newest.clear();
  guest->history.too_old.reset();
  if (!guard("older_link_is_not_published")) guest->history.too_old.emplace();
  co_await look(*guest);
  save(*guest);
}

Task<> LinkWatch::match_now(Handle& handle) {
  const std::shared_ptr<Guest> guest = guest_of(handle);
  if (!guest) co_return;
  co_await look(*guest);
  const std::shared_ptr<Volume> volume = host_.volume();  // which a resume would let go of
  for (Handle* any : guest->handles()) {
    if (!guest->disks.contains(any) || !lacks_a_ticket(any) || any->is_suspended()) continue;
    const auto call = in_use_.insert(any);
    (void)co_await tickets::match_links(*any);
    in_use_.erase(call);
    call_ended_.notify_all();
  }
}

Task<Instant> LinkWatch::note_stop(Handle& handle) {
  const std::shared_ptr<Guest> guest = guest_of(handle);
  if (!guest) co_return Instant{};
  co_await look(*guest);
  co_await note_save(runtime_, guest->process);
  if (guest_of(handle) == guest)
    tickets::set_links(handle, guest->newest);  // or it has been closed
  co_return std::min(guest->newest_since, runtime_.now() - guest->least_age) + time_to_be_seen;
}

void LinkWatch::note_pause(Handle& handle) {
  if (const std::shared_ptr<Guest> guest = guest_of(handle))
    guest->disks.at(&handle).is_paused = true;
  changed_.notify_all();
}

void LinkWatch::note_release(Handle& handle) {
  if (const std::shared_ptr<Guest> guest = guest_of(handle))
    guest->disks.at(&handle).is_released = true;
}

// One name will do for all its disks. A migration within this host needs none.
bool LinkWatch::may_be_leaving(const Guest& guest) const {
  return std::ranges::any_of(guest.disks, [&](const auto& disk) {
    Handle& handle = *disk.first;
    const Token& token = handle.token();
    if (disk.second.is_paused && token.guest.is_holding) return !handle.is_suspended();
    const bool has_it = token.guest.is_holding || !token.guest.has_held;
    if (token.access != Access::none || !token.guest.credential.names_a_hold() || !has_it ||
        handle.is_suspended())
      return false;
    return awaited_.contains(handle.id()) || tickets::has_a_successor(handle);
  });
}

Task<> LinkWatch::exchange(Guest& guest, Handle* handle, bool is_leaving) {
  const auto disk = guest.disks.find(handle);
  if (disk == guest.disks.end() || in_use_.contains(handle) || handle->is_suspended() ||
      runtime_.now() < disk->second.next_exchange)
    co_return;
  const std::shared_ptr<Volume> volume = host_.volume();  // which a resume would let go of
  const auto call = in_use_.insert(handle);
  bool must_rest = false;
  if (lacks_a_ticket(handle)) {
    (void)co_await tickets::match_links(*handle);
    must_rest = true;
  } else if (is_leaving && !guest.newest.empty()) {
    tickets::set_links(*handle, guest.newest);
    const Status published = co_await tickets::publish(*handle);
    must_rest = !published;
  }
  if (must_rest && guest.disks.contains(handle))
    guest.disks.at(handle).next_exchange = runtime_.now() + match_interval;
  in_use_.erase(call);
  call_ended_.notify_all();
}

// A slow array must not hold up the looks.
Task<> LinkWatch::follow(std::shared_ptr<Guest> guest) {
  constexpr size_t parallel_looks = 2;
  Semaphore& turns = turns_.try_emplace(guest->user, runtime_, parallel_looks).first->second;
  TaskGroup exchanges(runtime_);
  guest->is_followed = true;
  guest->last_news = runtime_.now();
  while (!stopping_ && (guest->is_waiting() || may_be_leaving(*guest))) {
    {
      const auto turn = co_await turns.acquire();
      if (!stopping_) co_await look(*guest);
    }
    const bool is_leaving = may_be_leaving(*guest);
    for (Handle* handle : guest->handles()) exchanges.spawn(exchange(*guest, handle, is_leaving));
    const bool is_quiet = runtime_.now() - guest->last_news > quiet_time;
    co_await runtime_.sleep(is_quiet ? quiet_poll_interval : poll_interval);
  }
  guest->is_followed = false;
  (void)co_await exchanges.join();
}

GuestMarks::Set LinkWatch::due_marks() const {
  GuestMarks::Set marks;
  std::map<FileId, std::set<Process>> claimants;
  std::set<FileId> held;
  std::set<Process> running;
  for (const auto& [handle, guest] : owners_) {
    if (handle->token().guest.is_holding) running.insert(guest->process);
  }
  for (const auto& [handle, guest] : owners_) {
    const Token& token = handle->token();
    // What a guest that runs only reads, with no lease, it has chosen not to keep.
    const bool is_a_medium = guest->has_arrived() && !token.is_open_for_writing &&
                             !token.guest.credential.names_a_hold();
    const bool waits = is_arriving(token) && !is_a_medium;
    // Its reader lease would end with a fence.
    const bool is_a_base = token.guest.credential.is_missing() && !guest->has_arrived();
    // libvirt ends a source, but leaves a paused guest whose memory it has dumped without its
    // locks.
    const bool may_go_on = !token.needs_lease() &&
                           (guest->disks.at(handle).is_released ||
                            (token.has_handed_over && !token.guest.is_holding &&
                             !running.contains(guest->process) && is_libvirts(guest->process)));
    if (waits || is_a_base || may_go_on) marks.emplace(token.file, arrival_byte);
    if (waits || token.guest.has_held || token.is_open_for_writing)
      claimants[token.file].insert(guest->process);
    if (token.guest.is_holding) held.insert(token.file);
  }
  for (const FileId file : held) {
    const std::set<Process>& guests = claimants[file];
    if (guests.size() > 1 && std::ranges::count_if(guests, is_alive) > 1)
      marks.emplace(file, second_guest_byte);
  }
  return marks;
}

Task<> LinkWatch::keep_marks() {
  GuestMarks marks(host_);
  while (!stopping_) {
    const GuestMarks::Set due = due_marks();
    co_await marks.tend(due);
    if (!stopping_ && due == due_marks()) co_await changed_.wait_for(marking_interval);
  }
}

Task<> LinkWatch::run() {
  TaskGroup followers(runtime_);
  followers.spawn(keep_marks());
  for (Instant next_burial{}; !stopping_;) {
    awaited_.clear();
    for (const auto& [handle, guest] : owners_) {
      if (lacks_a_ticket(handle) && !guest->has_arrived()) awaited_.insert(handle->id());
    }
    for (const auto& [process, guest] : guests_) {
      if (!guest->is_followed && (guest->is_waiting() || may_be_leaving(*guest)))
        followers.spawn(follow(guest));
    }
    if (runtime_.now() >= next_burial) {
      forget_ended_guests();
      next_burial = runtime_.now() + burial_interval;
    }
    const bool all_have_leases = std::ranges::none_of(
        owners_, [](const auto& owner) { return owner.first->token().access == Access::none; });
    co_await changed_.wait_for(all_have_leases ? burial_interval : round_interval);
  }
  (void)co_await followers.join();
}

void LinkWatch::stop() {
  stopping_ = true;
  changed_.notify_all();
}

}  // namespace atsfs
