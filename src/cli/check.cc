#include "check/check.h"

#include <unistd.h>

#include <iostream>

#include "cli/report.h"

namespace atsfs::cli {
namespace {

constexpr size_t max_lines_of_a_kind = 20;

struct Options : ReportOptions {};

// One line that is rewritten on a terminal, and a line now and then in a log.
class ProgressLine {
 public:
  explicit ProgressLine(Runtime& runtime) : runtime_(runtime), shown_(runtime.now()) {}
  ~ProgressLine() {
    if (is_terminal_) fmt::print(stderr, "\r\033[K");
  }

  void operator()(std::string_view stage, uint64_t done, uint64_t total) {
    if (runtime_.now() - shown_ < (is_terminal_ ? 100ms : 5000ms)) return;
    shown_ = runtime_.now();
    fmt::print(stderr, "{}reading {}: {}%{}", is_terminal_ ? "\r\033[K" : "", stage,
               100 * done / total, is_terminal_ ? "" : "\n");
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
          {"active_hosts", report.active_hosts},
          {"journal_records", report.journal_records}};
}

void print(const check::Report& report) {
  std::map<check::Problem, size_t> counts;
  for (const auto& [problem, message] : report.findings) {
    if (++counts[problem] > max_lines_of_a_kind) continue;
    fmt::print("{}: {}\n", check::is_warning(problem) ? "warning" : "error", printable(message));
  }
  for (auto [problem, count] : counts) {
    if (count <= max_lines_of_a_kind) continue;
    fmt::print("and {} more of the kind '{}', which --json lists\n", count - max_lines_of_a_kind,
               name_of(problem));
  }
  const check::BlockTotals& blocks = report.blocks;
  fmt::print("{} files, {} directories, {} hosts mounted or not yet recovered\n", report.files,
             report.directories, report.active_hosts);
  fmt::print("{}: {} free, {} in files, {} in their maps, {} being freed\n",
             format_blocks(blocks.data), format_blocks(blocks.free), format_blocks(blocks.in_files),
             format_blocks(blocks.in_maps), format_blocks(blocks.being_freed));
  if (blocks.changed_hands > 0) {
    fmt::print("{} was allocated or freed during the check, and left for the next\n",
               format_blocks(blocks.changed_hands));
  }
  fmt::print("{}\n", report.is_consistent()
                         ? "The volume is consistent."
                         : "The volume is NOT consistent. Unmount it on every host, and run "
                           "'atsfs check --repair'.");
}

Task<Result<int>> check_and_print(const Options& options, OrderedJson more, Runtime& runtime,
                                  Device& device) {
  check::Report report;
  {
    ProgressLine progress(runtime);
    CO_ASSIGN(report, co_await check::check_volume(runtime, device, std::ref(progress)));
  }
  if (options.json) {
    OrderedJson json = to_json(report);
    json.update(more);
    print_json(json);
  } else {
    print(report);
  }
  co_return report.is_consistent() ? 0 : 1;
}

Result<int> run(const Options& options) {
  ASSIGN(const Target target, resolve_target(options.target));
  return observe(target.url, std::bind_front(check_and_print, options, OrderedJson::object()));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_report_options(app, *options);
  add_examples(app, {"atsfs check /mnt/vms"});
  app.footer("Exits with 0 only if the volume is consistent.\n\n" + app.get_footer());
  return [options] { return run(*options); };
}

const Command command("check", "Prove that a volume is consistent, or repair it", define);

}  // namespace
}  // namespace atsfs::cli
