#include "cli/commands/host_list.h"

namespace atsfs::cli {
namespace {

Task<Result<int>> list_hosts(bool json, const check::Reader& reader) {
  CO_ASSIGN(const check::HostSurvey survey, co_await check::survey_hosts(reader));
  if (json) {
    print_json({{"hosts", hosts_json(survey.hosts)}});
  } else if (survey.hosts.empty()) {
    say("No host has mounted this volume yet.\n");
  } else {
    print_hosts(survey.hosts);
  }
  co_return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  add_report_options(app, *options);
  add_examples(app, {"atsfs hosts /srv/vms",
                     "atsfs hosts iscsi://san/iqn.2027-01.com.example:vms/0 --json"});
  return
      [options] { return report_on(options->target, std::bind_front(list_hosts, options->json)); };
}

const Command command("hosts", "List the hosts of a volume and their heartbeats", define);

std::string_view state_of_slot(const SlotRecord& slot) {
  return slot.state == SlotState::live && slot.is_joining ? "joining" : check::name_of(slot.state);
}

// An ended host's bulletin is its last word, and no longer true.
Bulletin bulletin_of(const check::HostView& host) {
  return host.slot.is_reusable() ? Bulletin() : host.slot.bulletin;
}

OrderedJson time_left(const check::HostView& host, Duration Deadlines::* deadline) {
  return host.time_left ? OrderedJson(in_seconds(*host.time_left.*deadline)) : nullptr;
}

}  // namespace

std::string state_of(const check::HostView& host) {
  return std::string(host.is_silent ? "silent" : state_of_slot(host.slot));
}

OrderedJson hosts_json(const std::vector<check::HostView>& hosts) {
  OrderedJson list = OrderedJson::array();
  for (const check::HostView& host : hosts) {
    list.push_back({{"name", host.slot.name},
                    {"slot", host.incarnation.slot.value},
                    {"incarnation", host.incarnation.number},
                    {"state", state_of_slot(host.slot)},
                    {"silent", host.is_silent},
                    {"drained", host.is_drained},
                    {"heartbeat_age_seconds",
                     host.heartbeat_age ? OrderedJson(in_seconds(*host.heartbeat_age)) : nullptr},
                    {"grace_left_seconds", time_left(host, &Deadlines::grace)},
                    {"takeover_in_seconds", time_left(host, &Deadlines::stale_window)},
                    {"joined", check::format_time(host.slot.joined)},
                    {"version", text_or_null(host.slot.version)},
                    {"known_features", host.slot.known_features.names()},
                    {"features_in_use", host.slot.features_in_use.names()},
                    {"key", fmt::format("{:016x}", host.slot.key)},
                    {"held_bytes", bulletin_of(host).held_blocks * block_bytes},
                    {"being_freed_bytes", bulletin_of(host).pending_frees * block_bytes},
                    {"recoverer", text_or_null(host.recoverer)}});
  }
  return list;
}

void print_hosts(const std::vector<check::HostView>& hosts) {
  Table table{
      {"HOST", "STATE", "HEARTBEAT", "RESERVED", "BEING FREED", "SLOT", "VERSION", "JOINED"}};
  for (const check::HostView& host : hosts) {
    table.push_back(
        {host.slot.name,
         state_of(host) + (host.recoverer.empty() ? "" : " by " + host.recoverer) +
             (host.is_drained ? ", drained" : ""),
         host.heartbeat_age ? fmt::format("{:.1f} s ago", in_seconds(*host.heartbeat_age)) : "",
         format_blocks(bulletin_of(host).held_blocks),
         format_blocks(bulletin_of(host).pending_frees),
         std::to_string(host.incarnation.slot.value), host.slot.version,
         local_time(host.slot.joined)});
  }
  print_table(table);
}

}  // namespace atsfs::cli
