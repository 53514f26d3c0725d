#include "check/views/survey.h"
#include "cli/report.h"

namespace atsfs::cli {
namespace {

const char* explain(TakeoverReason reason) {
  switch (reason) {
    case TakeoverReason::stale:
      return "its heartbeat stopped";
    case TakeoverReason::evicted:
      return "an operator evicted it";
    case TakeoverReason::restarted:
      return "its daemon restarted";
    case TakeoverReason::stuck:
      return "it was stuck in taking another host over";
  }
  std::unreachable();
}

Task<Result<int>> list_events(bool json, const check::Reader& reader) {
  CO_ASSIGN(const auto events, co_await check::survey_events(reader));
  OrderedJson list = OrderedJson::array();
  Table table{{"TIME", "HOST", "TAKEN OVER BY", "TOOK", "REPLAYED", "WHY"}};
  for (const EventRecord& event : events) {
    list.push_back({{"time", check::format_time(event.time)},
                    {"victim", event.victim_name},
                    {"victim_version", text_or_null(event.victim_version)},
                    {"slot", event.victim.slot.value},
                    {"incarnation", event.victim.number},
                    {"recoverer", event.recoverer_name},
                    {"reason", check::name_of(event.reason)},
                    {"took_seconds", in_seconds(event.took)},
                    {"records_replayed", event.records_replayed},
                    {"journal_end_ruined", event.end_was_ruined}});
    const std::string version =
        event.victim_version.empty() ? "" : " (" + event.victim_version + ")";
    table.push_back({local_time(event.time), event.victim_name + version, event.recoverer_name,
                     format_duration(event.took),
                     fmt::format("{} records{}", event.records_replayed,
                                 event.end_was_ruined ? ", up to a ruined page" : ""),
                     explain(event.reason)});
  }
  if (json) {
    print_json({{"events", list}});
  } else if (events.empty()) {
    say("No host has been taken over.\n");
  } else {
    print_table(table);
  }
  co_return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  add_report_options(app, *options);
  add_examples(app, {"atsfs events /srv/vms", "atsfs events /srv/vms --json"});
  return
      [options] { return report_on(options->target, std::bind_front(list_events, options->json)); };
}

const Command command("events", "Show which hosts were fenced, when and why", define);

}  // namespace
}  // namespace atsfs::cli
