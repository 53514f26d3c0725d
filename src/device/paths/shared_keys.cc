#include "device/paths/shared_keys.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/hooks.h"
#include "device/paths/path_keys.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/sessions.h"

namespace atsfs {
namespace {

Task<Result<bool>> passes_the_reservation(Runtime& runtime, Path& path) {
  const Status read = co_await outlast_old_sessions(runtime, path);
  if (failed_with(read, Code::denied)) co_return false;
  CO_TRY(read);
  auto question = scsi::read_reservation();
  Reply reply = co_await execute_patiently(runtime, path, question);
  CO_TRY(scsi::to_status(reply, "read the reservation"));
  co_return scsi::parse_is_reserved(question.received(reply));
}

Task<Result<bool>> is_let_in_as_its_host(Runtime& runtime, Path& path, Duration patience) {
  if (path.naming() == Naming::own) co_return false;
  const TimerId timer = runtime.schedule(patience, [&] { path.disconnect(); });
  const Result<bool> is_let_in = co_await passes_the_reservation(runtime, path);
  runtime.cancel(timer);
  co_return is_let_in;
}

}  // namespace

std::vector<Link*> SharedKeys::sharers_of(const Link& link) {
  std::vector<Link*> sharers;
  for (Link& other : links_.all()) {
    if (&other != &link && other.key.number == link.key.number && other.is_wanted()) {
      sharers.push_back(&other);
    }
  }
  return sharers;
}

bool SharedKeys::may_have_a_namesake(const Link& link) {
  auto is_namesake = [&](const Link& other) {
    return &other != &link && other.path().naming() == Naming::hosts &&
           other.key.checked_in != LoginNumber{};
  };
  return link.path().naming() == Naming::borrowed ||
         (link.path().naming() == Naming::hosts && std::ranges::any_of(links_.all(), is_namesake));
}

Task<Result<bool>> SharedKeys::adopt(Link& link, Key host, const std::vector<uint64_t>& present) {
  if (link.path().naming() == Naming::own || !guard("path_keeps_a_key_of_its_host"))
    co_return false;
  for (const uint64_t key : std::set(present.begin(), present.end())) {
    if (owner_of(key) != host || is_leavers_key(key)) continue;
    auto probe = scsi::reservation_out(scsi::ReservationAction::register_key, key, key);
    const Reply reply = co_await execute_patiently(runtime_, link.path(), probe);
    if (reply.outcome == Outcome::reservation_conflict) continue;
    CO_TRY(scsi::to_status(reply, "confirm a key"));
    CO_TRY(take_number(link, uint8_t(key)));
    co_return true;
  }
  co_return false;
}

Task<Status> SharedKeys::check_told_apart(Link& link, Key host,
                                          const std::vector<uint64_t>& present) {
  const bool has_its_key = std::ranges::count(present, path_key(host, link.key.number)) > 0;
  if (has_its_key || !may_have_a_namesake(link) || !guard("sessions_of_one_name_are_told_apart")) {
    co_return ok();
  }
  CO_ASSIGN(const bool is_let_in, co_await passes_the_reservation(runtime_, link.path()));
  if (!is_let_in) co_return ok();
  if (link.path().naming() == Naming::hosts) {
    // Its ISID is an old one, and may have a key of its own. Only then is this a conflict.
    auto probe = scsi::reservation_out(scsi::ReservationAction::register_key, 0, 0);
    const Reply reply = co_await execute_patiently(runtime_, link.path(), probe);
    if (reply.outcome == Outcome::reservation_conflict) co_return ok();
    CO_TRY(scsi::to_status(reply, "ask for a key"));
  }
  co_return fail(lacks_a_name_each(Code::invalid));
}

Task<Status> SharedKeys::check_commands(std::span<const std::unique_ptr<Path>> commands_paths) {
  constexpr Duration snub = 2s, longest_patience = 20s;
  auto has_plain_name = [](const Link& link) { return link.path().naming() != Naming::own; };
  if (commands_paths.empty() || std::ranges::none_of(links_.all(), has_plain_name) ||
      !guard("writer_tests_its_commands_name")) {
    co_return ok();
  }
  const Instant start = runtime_.now();
  for (Duration patience = 5s;; patience = std::min(2 * patience, longest_patience)) {
    CO_ASSIGN(const Link* link, co_await links_.wait_for_usable());
    // An array may admit by name and portal, and the first path has the plain name if any has.
    if (links_.all().front().is_answering()) link = &links_.all().front();
    Path& path = *commands_paths[link->index()];
    const Status login = co_await path.connect();
    Result<bool> is_let_in = false;  // a command that is refused does no harm
    if (login) is_let_in = co_await is_let_in_as_its_host(runtime_, path, patience);
    path.disconnect();
    if (is_let_in == true) co_return fail(lacks_a_name_each(Code::invalid));
    // To hang up or be silent is a refusal only if it lasts, and our own session does.
    const bool may_be_an_outage = failed_with(login, Code::not_ready) &&
                                  (runtime_.now() < start + snub || !link->path().is_connected());
    if (!may_be_an_outage && !failed_with(is_let_in, Code::not_ready)) {
      if (!login) spdlog::warn("commands cannot log in on this host: {}", login.error().message);
      CO_TRY(is_let_in);
      co_return links_.check_not_ended();
    }
    co_await links_.pause(500ms);
  }
}

Task<Status> SharedKeys::check_key_is_no_strangers(Link& link, Key host,
                                                   const std::vector<uint64_t>& present) {
  if (!owners_ || link.path().naming() != Naming::machines || !guard("strangers_key_stays")) {
    co_return ok();
  }
  Bytes table(owners_->table.sectors * sector_bytes);
  for (uint64_t done = 0; done < table.size(); done += min_transfer_bytes) {
    const iovec into = as_iovec(std::span(table).subspan(
        done, std::min<uint64_t>(min_transfer_bytes, table.size() - done)));
    const Reply reply = co_await execute_patiently(
        runtime_, link.path(), scsi::read(owners_->table.first + done / sector_bytes, {&into, 1}));
    if (reply.outcome == Outcome::reservation_conflict) co_return ok();  // it has no key at all
    // One bad sector must not keep a host from mounting.
    if (scsi::remedy_for(reply) != scsi::Remedy::none) CO_TRY(scsi::to_status(reply, "read"));
  }
  std::map<Key, std::string> names = owners_->names_in(table);
  auto is_strangers = [&](uint64_t key) {
    return names.contains(owner_of(key)) && names[owner_of(key)] != owners_->own_name;
  };
  // A path has one key, which as a rule is that of this host's last life.
  std::vector<uint64_t> keys = present;
  std::ranges::sort(keys, {}, [&](uint64_t key) {
    return std::tuple(is_strangers(key), !is_namesakes_key(key, host),
                      uint8_t(key) != link.key.number, key);
  });
  if (keys.empty() || !is_strangers(keys.back())) co_return ok();
  for (const uint64_t key : keys) {
    if (!is_atsfs_key(key)) continue;
    auto probe = scsi::reservation_out(scsi::ReservationAction::register_key, key, key);
    const Reply reply = co_await execute_patiently(runtime_, link.path(), probe);
    if (reply.outcome == Outcome::reservation_conflict) continue;
    CO_TRY(scsi::to_status(reply, "confirm a key"));
    if (!is_strangers(key)) break;
    co_return fail(Code::invalid,
                   "the array takes this machine for host {0}, so neither could fence the other. "
                   "Give each its own name in /etc/iscsi/initiatorname.iscsi, or its own WWPNs. If "
                   "{0} was this very machine, give '--this-host {0}' to 'atsfs evict' or another "
                   "command; that is unsafe while another "
                   "machine with this name is on",
                   names[owner_of(key)]);
  }
  co_return ok();
}

Status SharedKeys::take_number(Link& link, size_t number) {
  for (const Link& other : links_.all()) {
    if (&other == &link || other.key.number != number) continue;
    link.key.preemptions_in_doubt =
        std::max(link.key.preemptions_in_doubt, other.key.preemptions_in_doubt);
    if (!other.is_wanted()) continue;
    if (links_.is_extra(link)) return fail(lacks_a_name_each(Code::invalid));
    if (!are_expected_ && !other.is_gone()) {
      return fail(other.path().is_connected() ? Code::invalid : Code::not_ready,
                  "the array gives it one registration with {}; set shared-registrations = true "
                  "in /etc/atsfs/atsfs.toml, or give --shared-registrations",
                  other.path().name());
    }
    reached("key_is_shared");
  }
  link.key.number = number;
  return ok();
}

Status SharedKeys::check_may_register(const Link& link, Key host,
                                      const std::vector<uint64_t>& present) {
  if (!are_expected_ || !guard("shared_key_waits_for_every_path")) return ok();
  for (const Link& other : links_.all()) {
    const bool is_known_apart = link.key.is_number_proven && other.key.is_number_proven &&
                                link.key.number != other.key.number;
    if (&other == &link || is_known_apart || other.is_gone() || links_.is_extra(other)) continue;
    const bool is_unaware = other.key.is_established() &&
                            std::ranges::count(present, path_key(host, other.key.number)) == 0;
    if (!other.may_have_strays() && !is_unaware) continue;
    return fail(Code::busy,
                "it may share its key with {}, which must log in first; mend that path, or remove "
                "it from this host",
                other.path().name());
  }
  return ok();
}

void SharedKeys::end_predecessors(const Link& link) {
  if (are_expected_) return;
  for (Link* predecessor : sharers_of(link)) {
    if (!guard("inherited_key_proves_nothing")) {
      predecessor->note_dead_through(predecessor->session());
    }
    predecessor->key.lose();
  }
}

bool SharedKeys::has_an_heir(const Link& link) {
  return !are_expected_ && link.is_gone() &&
         std::ranges::any_of(sharers_of(link), &Link::is_usable);
}

}  // namespace atsfs
