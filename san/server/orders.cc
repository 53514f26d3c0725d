#include "san/server/orders.h"

#include "san/iscsi/keys.h"
#include "san/server/state_files.h"
#include "san/server/system_failure.h"
#include "san/server/threaded_runtime.h"

namespace atsfs::san {
namespace {

using nlohmann::json;

// In the order of Effect. The first four are the places of a stall.
// clang-format off
constexpr auto effect_names = std::to_array<std::string_view>({
    "fabric", "inside", "reply", "connection",
    "lose-reply", "tear", "tear-aborted", "medium-error", "flip-bit", "no-space",
    "reject-halfway", "recovered-error", "deferred-error", "cut-sense", "abort-late",
    "fail-late", "not-ready", "allocating", "write-protected", "busy", "aca-active", "notice",
    "short-keys", "non-optimised", "standby", "unavailable", "transitioning",
    "target-failure", "short-transfer", "port-failure", "no-lun", "new-firmware",
    "slow", "slow-abort", "cut-off",
    "forget-write", "ignore-fua", "ignore-keys", "ignore-compare",
});
// clang-format on
constexpr std::array<std::string_view, 3> loss_names{"random", "everything", "nothing"};
static_assert(effect_names.size() == size_t(Effect::ignore_compare) + 1);

template <typename Enum>
Result<Enum> parse_name(std::span<const std::string_view> names, std::string_view name) {
  auto found = std::ranges::find(names, name);
  if (found != names.end()) return Enum(found - names.begin());
  return fail(Code::invalid, "'{}' is none of {}", name, fmt::join(names, ", "));
}

Result<Effect> parse_effect(const Order& order) {
  if (order.kind == "stall")
    return parse_name<Effect>(std::span(effect_names).first(4), order.where);
  Result<Effect> effect = parse_name<Effect>(effect_names, order.kind);
  if (effect && !is_hold(*effect)) return effect;
  return fail(Code::invalid, "there is no fault '{}'; see atsfs-san fault --help", order.kind);
}

Result<SectorRange> parse_sectors(std::string_view text) {
  size_t plus = text.find('+');
  auto first = parse_number(text.substr(0, plus));
  auto count = plus == text.npos ? 1 : parse_number(text.substr(plus + 1));
  if (!first || !count) return fail(Code::invalid, "'{}' is not FIRST or FIRST+COUNT", text);
  return SectorRange{*first, *count};
}

Result<Scope> parse_scope(const Order& order, const Array& array) {
  if (order.all == !order.host.empty()) {
    return fail(Code::invalid, "say whom the fault is for: --host NAME or --all");
  }
  Scope scope{.host = order.host};
  if (order.portal != 0) scope.portal = order.portal;
  if (order.existing) scope.newest_session = array.newest_session();
  if (!order.sectors.empty()) {
    ASSIGN(scope.sectors, parse_sectors(order.sectors));
  }
  for (const std::string& name : order.operations) {
    ASSIGN(scope.operations.emplace_back(), parse_name<Operation>(operation_names, name));
  }
  return scope;
}

Result<json> inject(const Order& order, Array& array) {
  Fault fault{.skip = order.skip, .garbage = order.garbage};
  ASSIGN(fault.effect, parse_effect(order));
  ASSIGN(fault.scope, parse_scope(order, array));
  if (order.count != 0) fault.count = order.count;
  if (!order.duration.empty()) {
    ASSIGN(fault.duration, parse_duration(order.duration));
  }
  if ((fault.effect == Effect::slow || fault.effect == Effect::slow_abort) == order.delay.empty()) {
    return fail(Code::invalid, "a slow or slow-abort fault needs --delay, and no other takes it");
  }
  if (!order.delay.empty()) {
    ASSIGN(fault.delay, parse_duration(order.delay));
  }
  return array.inject(std::move(fault)).value;
}

Result<json> cut_power(const Order& order, Array& array) {
  if (!order.host.empty()) return fail(Code::invalid, "a power cut is for all hosts");
  PowerCut cut{.garbage = order.garbage};
  ASSIGN(cut.loss, parse_name<PowerCut::Loss>(loss_names, order.loss));
  if (!order.duration.empty()) {
    ASSIGN(cut.outage, parse_duration(order.duration));
  }
  array.power_cut(cut);
  return {};
}

Result<json> reconfigure(const Order& order, Array& array) {
  const Options now = array.options();
  Configuration next{now.volatile_cache, now.transfer_limit, now.write_same_limit};
  if (!order.cache.empty()) next.volatile_cache = order.cache == "volatile";
  if (!order.size.empty()) {
    ASSIGN(uint64_t limit, parse_size(order.size));
    if (limit < sector_bytes) return fail(Code::invalid, "a limit is at least one sector");
    next.transfer_limit = std::min(limit, max_transfer_bytes);
    next.write_same_limit = limit;
  }
  array.reconfigure(next);
  return {};
}

Result<json> fault(const Order& order, Array& array) {
  std::optional<uint64_t> id = parse_number(order.subject);
  if (order.kind == "power-cut") return cut_power(order, array);
  if (order.kind == "reconfigure") return reconfigure(order, array);
  if (order.kind == "drop") {
    ASSIGN(Scope scope, parse_scope(order, array));
    array.drop_connections(scope);
  } else if (order.kind == "bad-sector") {
    if (!order.host.empty()) return fail(Code::invalid, "a bad sector is for all hosts");
    ASSIGN(const SectorRange range, parse_sectors(order.sectors));
    TRY(array.spoil(range));
  } else if (order.kind == "foreign-reset") {
    array.meddle(Management::reset);
  } else if (order.kind == "foreign-clear") {
    array.meddle(Management::clear_task_set);
  } else if (order.kind == "release") {
    if (!id || !array.release({*id})) {
      return fail(Code::not_found, "no command '{}' is held; see atsfs-san status", order.subject);
    }
  } else if (order.kind == "clear") {
    if (!id && !order.subject.empty()) return fail(Code::invalid, "a fault's id is a number");
    id ? array.clear({*id}) : array.clear_faults();
  } else {
    return inject(order, array);
  }
  return {};
}

json list_faults(const Array& array) {
  json faults = json::array();
  for (const auto& [id, fault] : array.faults()) {
    json entry{{"id", id.value}, {"kind", effect_names[size_t(fault.effect)]}};
    if (is_hold(fault.effect)) entry["where"] = std::exchange(entry["kind"], "stall");
    if (!fault.scope.host.empty()) entry["host"] = fault.scope.host;
    if (fault.scope.portal) entry["portal"] = *fault.scope.portal;
    if (fault.count) entry["count_left"] = *fault.count;
    faults.push_back(std::move(entry));
  }
  return faults;
}

json status(RunningSan& san) {
  json held = json::array(), registrations = json::array();
  for (const HeldCommand& command : san.array.held()) {
    held.push_back({{"command", command.id.value},
                    {"host", command.nexus.host()},
                    {"portal", command.nexus.portal},
                    {"op", name_of(command.operation)},
                    {"sector", command.range.first},
                    {"sectors", command.range.count},
                    {"where", effect_names[size_t(command.place)]}});
  }
  ReservationState reservations = san.array.reservations();
  for (const auto& [nexus, key] : reservations.registrations) {
    registrations.push_back({{"host", nexus.host()},
                             {"initiator", nexus.initiator},
                             {"isid", fmt::format("{:012x}", nexus.isid)},
                             {"portal", nexus.portal},
                             {"key", fmt::format("{:016x}", key)}});
  }
  if (san.audit) san.audit->flush();
  return {{"urls", san.urls},
          {"pid", getpid()},
          {"bytes", san.array.options().bytes},
          {"cache", san.array.options().volatile_cache ? "volatile" : "protected"},
          {"reservation_type", reservations.type},
          {"registrations", registrations},
          {"faults", list_faults(san.array)},
          {"held", held},
          {"late_steps", late_steps()},
          {"audit_lines_lost", san.audit ? san.audit->lost_lines() : 0}};
}

json counters(const Array& array) {
  json hosts = json::object();
  for (const auto& [host, by_operation] : array.counters()) {
    for (size_t i = 0; i < operation_count; ++i) {
      auto [commands, sectors, failed] = by_operation[i];
      hosts[host][operation_names[i]] = {
          {"commands", commands}, {"sectors", sectors}, {"failed", failed}};
    }
  }
  return hosts;
}

// Recorded first: after a restart the LUN must be as large as any initiator has seen it.
Result<json> grow(const Order& order, RunningSan& san) {
  Options options = san.array.options();
  ASSIGN(uint64_t bytes, parse_size(order.size));
  TRY(check_lun_size(bytes, options.bytes));
  TRY(save_json(san.directory / identity_file, LunIdentity{bytes, options.serial}));
  if (!sync_path(san.directory / identity_file) || !sync_path(san.directory)) {
    return system_failure("record the new size");
  }
  TRY(san.array.grow(bytes));
  return {};
}

}  // namespace

Result<json> obey(const Order& order, RunningSan& san) {
  if (order.command == "fault") return fault(order, san.array);
  if (order.command == "status") return status(san);
  if (order.command == "counters") return counters(san.array);
  if (order.command == "grow") return grow(order, san);
  return fail(Code::invalid, "there is no command '{}'", order.command);
}

}  // namespace atsfs::san
