#include "check/check.h"

#include <unistd.h>

#include <iostream>

#include "check/reading/registry.h"
#include "check/repair/repair.h"
#include "cli/report.h"

namespace atsfs::cli {
namespace {

constexpr size_t max_lines_of_a_kind = 20;

struct Options : ReportOptions {
  bool repair = false;
  bool yes = false;
  check::RepairOptions repair_options;
};

// One line that is rewritten on a terminal, and a line now and then in a log.
class ProgressLine {
 public:
  explicit ProgressLine(Runtime& runtime) : runtime_(runtime), shown_(runtime.now()) {}
  ~ProgressLine() {
    if (is_terminal_) say(stderr, "\r\033[K");
  }

  void operator()(std::string_view stage, uint64_t done, uint64_t total) {
    if (runtime_.now() - shown_ < (is_terminal_ ? 100ms : 5000ms)) return;
    shown_ = runtime_.now();
    say(stderr, "{}reading {}: {}%{}", is_terminal_ ? "\r\033[K" : "", stage, 100 * done / total,
        is_terminal_ ? "" : "\n");
  }

 private:
  Runtime& runtime_;
  Instant shown_;
  const bool is_terminal_ = isatty(STDERR_FILENO);
};

OrderedJson to_json(const check::Report& report) {
  OrderedJson problems = OrderedJson::array(), warnings = OrderedJson::array();
  for (const check::Finding& finding : report.findings) {
    (check::is_warning(finding.problem) ? warnings : problems)
        .push_back({{"kind", name_of(finding.problem)}, {"message", finding.message}});
  }
  const check::BlockTotals& blocks = report.blocks;
  return {{"consistent", report.is_consistent()},
          {"problems", problems},
          {"warnings", warnings},
          {"blocks",
           {{"data", blocks.data},
            {"free", blocks.free},
            {"in_files", blocks.in_files},
            {"in_maps", blocks.in_maps},
            {"being_freed", blocks.being_freed},
            {"leaked", blocks.leaked},
            {"overlapping", blocks.overlapping},
            {"changed_hands", blocks.changed_hands}}},
          {"block_bytes", block_bytes},
          {"files", report.files},
          {"directories", report.directories},
          {"orphans", report.orphans},
          {"kept_origins", report.kept_origins},
          {"active_hosts", report.active_hosts},
          {"journal_records", report.journal_records}};
}

void print_findings(const check::Report& report) {
  std::map<check::Problem, size_t> counts;
  for (const auto& [problem, message] : report.findings) {
    if (++counts[problem] > max_lines_of_a_kind) continue;
    say("{}: {}\n", check::is_warning(problem) ? "warning" : "error", printable(message));
  }
  for (auto [problem, count] : counts) {
    if (count <= max_lines_of_a_kind) continue;
    say("and {} more of the kind '{}', which --json lists\n", count - max_lines_of_a_kind,
        name_of(problem));
  }
}

bool has_damaged_records(const check::Report& report) {
  return std::ranges::any_of(report.findings, [](const check::Finding& finding) {
    return finding.problem == check::Problem::damaged_record ||
           finding.problem == check::Problem::damaged_event;
  });
}

void print(const check::Report& report) {
  print_findings(report);
  const check::BlockTotals& blocks = report.blocks;
  say("{}, {}, {} mounted or not yet recovered\n", counted(report.files, "file", "files"),
      counted(report.directories, "directory", "directories"),
      counted(report.active_hosts, "host", "hosts"));
  say("{}: {} free, {} in files, {} in their maps, {} being freed\n", format_blocks(blocks.data),
      format_blocks(blocks.free), format_blocks(blocks.in_files), format_blocks(blocks.in_maps),
      format_blocks(blocks.being_freed));
  if (report.kept_origins > 0) {
    say("{} kept for clones\n",
        counted(report.kept_origins, "deleted file is", "deleted files are"));
  }
  if (blocks.changed_hands > 0) {
    say("{} was changing hands during the check, and is left for the next\n",
        format_blocks(blocks.changed_hands));
  }
  say("{}\n", report.is_consistent() ? "The volume is consistent."
              : has_damaged_records(report)
                  ? "The volume is NOT consistent. Run 'atsfs check --repair' on a mountpoint, and "
                    "for what is left unmount it on every host."
                  : "The volume is NOT consistent. Unmount it on every host, and run "
                    "'atsfs check --repair'.");
}

int show(const Options& options, const check::Report& report, const OrderedJson& more) {
  if (options.json) {
    OrderedJson json = to_json(report);
    json.update(more);
    print_json(json);
  } else {
    print(report);
  }
  return report.is_consistent() ? 0 : 1;
}

Task<Result<check::Report>> check_with_progress(Runtime& runtime, Device& device) {
  ProgressLine progress(runtime);
  co_return co_await check::check_volume(runtime, device, std::ref(progress));
}

Task<Result<int>> only_check(const Options& options, Runtime& runtime, Device& device) {
  CO_ASSIGN(const check::Report report, co_await check_with_progress(runtime, device));
  co_return show(options, report, OrderedJson::object());
}

bool approve(const Options& options, const std::vector<std::string>& plan) {
  if (options.json) return options.yes;
  say("\nThe repair would:\n");
  for (const std::string& step : plan) say("  {}\n", printable(step));
  if (options.yes) return true;
  if (!isatty(STDIN_FILENO)) return false;
  say("Go ahead? [y/N] ");
  std::fflush(stdout);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "y" || answer == "yes";
}

Task<Result<std::string>> find_a_mounted_host(Runtime& runtime, Device& device) {
  CO_ASSIGN(const check::Reader reader, co_await check::Reader::open(runtime, device));
  CO_ASSIGN(const check::Registry registry, co_await check::Registry::read(reader));
  for (const auto& slot : registry.slots) {
    if (slot && slot->record.state == SlotState::live) co_return slot->record.name;
  }
  co_return fail(Code::not_found, "no host is mounted");
}

Task<Result<int>> check_and_repair(const Options& options, Runtime& runtime, Device& device,
                                   Key key, bool& has_a_plan) {
  CO_ASSIGN(check::Report report, co_await check_with_progress(runtime, device));
  OrderedJson outcome{{"plan", OrderedJson::array()}, {"repaired", false}};
  if (!report.findings.empty()) {
    if (!options.json) print_findings(report);
    check::Approval ask = [&](const std::vector<std::string>& plan) {
      outcome["plan"] = plan;
      has_a_plan = true;
      return approve(options, plan);
    };
    Status repaired =
        co_await check::repair_volume(runtime, device, key, options.repair_options, ask);
    if (failed_with(repaired, Code::denied)) {
      if (!options.json) co_return fail(Code::denied, "nothing was changed; --yes goes ahead");
    } else {
      CO_TRY(repaired);
      outcome["repaired"] = true;
      if (!options.json) say("\nDone. Checking again:\n");
      CO_ASSIGN(report, co_await check_with_progress(runtime, device));
    }
  }
  co_return show(options, report, outcome);
}

Task<Result<int>> repair(const Options& options, Runtime& runtime, Device& device) {
  const Key key = make_key(KeyKind::host, runtime.random());
  CO_TRY(co_await register_if_possible(device, key));
  const Result<std::string> host = co_await find_a_mounted_host(runtime, device);
  bool has_a_plan = false;
  Result<int> code = co_await check_and_repair(options, runtime, device, key, has_a_plan);
  (void)co_await device.unregister_key();
  if (has_a_plan || !host || !failed_with(code, Code::fenced)) co_return code;
  // A live host removes such a key after two graces, and the check can take longer.
  co_return fail(Code::busy,
                 "this command's key is gone, probably since the host {} is using the volume; "
                 "unmount it on every host first",
                 *host);
}

Result<check::Report> check_as_observer(const Target& target) {
  check::Report report;
  auto work = [](check::Report* into, Runtime& runtime, Device& device) -> Task<Result<int>> {
    CO_ASSIGN(*into, co_await check_with_progress(runtime, device));
    co_return 0;
  };
  TRY(observe(target, std::bind_front(work, &report)));
  return report;
}

// The daemon does it: see mend/mender.h.
Result<int> mend(const Options& options, const Target& target, check::Report report) {
  const std::vector<std::string> plan{
      "mend the damaged records while the hosts run, set aside any file whose name no host knows, "
      "and clear extended attributes that are lost"};
  OrderedJson outcome{{"plan", plan}, {"repaired", false}};
  if (!options.json) print_findings(report);
  if (!approve(options, plan)) {
    if (!options.json) return fail(Code::denied, "nothing was changed; --yes goes ahead");
    return show(options, report, outcome);
  }
  ASSIGN(const Json answer, call_daemon(target.mountpoint, {{"command", "mend"}}));
  const auto done = answer.value("done", std::vector<std::string>());
  outcome["done"] = done;
  if (!options.json) {
    for (const std::string& line : done) say("{}\n", printable(line));
    say("\nChecking again:\n");
  }
  const std::vector<check::Finding> before = report.findings;
  ASSIGN(report, check_as_observer(target));
  outcome["repaired"] = std::ranges::any_of(before, [&](const check::Finding& finding) {
    return std::ranges::count(report.findings, finding.message, &check::Finding::message) == 0;
  });
  return show(options, report, outcome);
}

Result<int> run(const Options& options) {
  ASSIGN(const Target target, resolve_target(options.target));
  if (options.repair && target.daemon) {
    ASSIGN(check::Report report, check_as_observer(target));
    const bool has_a_bad_copy = std::ranges::count(report.findings, check::Problem::degraded_mirror,
                                                   &check::Finding::problem) > 0;
    if (has_damaged_records(report) || has_a_bad_copy)
      return mend(options, target, std::move(report));
  }
  if (options.repair) return with_device(target.url, std::bind_front(repair, options));
  return observe(target, std::bind_front(only_check, options));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_report_options(app, *options);
  CLI::Option* repair =
      app.add_flag("--repair", options->repair,
                   "Show a plan to repair it, and ask. On a mountpoint it mends records while "
                   "hosts run; for the rest no host may be mounted");
  app.add_flag("--yes", options->yes, "Carry the plan out without asking")->needs(repair);
  app.add_option("--give-up", options->repair_options.give_up,
                 "A path or file number that loses the blocks that it shares with another file")
      ->type_name("FILE")
      ->allow_extra_args(false)
      ->needs(repair);
  // It lets a repair go on after both superblocks and every slot were lost, on a LUN that still has
  // an earlier volume's tables; there is nothing to measure. It is off because by that volume's
  // superblock a repair writes over images. Give it once you are sure of the backup. See
  // journal/bugs/repair-believes-tables-that-outlived-a-wipe.md.
  app.add_flag("--trust-superblock", options->repair_options.trusts_superblock,
               "Sector 0 is surely of the LUN's last format, although the repair cannot tell")
      ->needs(repair);
  add_examples(app, {"atsfs check /srv/vms",
                     "atsfs check iscsi://san/iqn.2027-01.com.example:vms/0 --repair"});
  app.footer("Exits with 0 only if the volume is consistent.\n\n" + app.get_footer());
  return [options] { return run(*options); };
}

const Command command("check", "Prove that a volume is consistent, or repair it", define);

}  // namespace
}  // namespace atsfs::cli
