#include "cli/report.h"

#include <fmt/chrono.h>

#include <algorithm>

namespace atsfs::cli {
namespace {

Task<Result<int>> open_and_report(const ReportWork& work, Runtime& runtime, Device& device) {
  CO_ASSIGN(const check::Reader opened, co_await check::Reader::open(runtime, device));
  CO_ASSIGN(const check::Reader reader, co_await opened.with_noted_settings());
  co_return co_await work(reader);
}

}  // namespace

void add_report_options(CLI::App& app, ReportOptions& options) {
  app.add_option("VOLUME", options.target, "The LUN's URL, or where it is mounted")->required();
  app.add_flag("--json", options.json, "Print JSON, with sizes in bytes and times in seconds");
}

Result<int> report_on(const Target& target, const ReportWork& work) {
  return observe(target, std::bind_front(open_and_report, std::cref(work)));
}

Result<int> report_on(const std::string& target, const ReportWork& work) {
  ASSIGN(const Target resolved, resolve_target(target));
  return report_on(resolved, work);
}

void print_json(const OrderedJson& json) {
  say("{}\n", json.dump(2, ' ', false, OrderedJson::error_handler_t::replace));
}

OrderedJson text_or_null(const std::string& text) {
  return text.empty() ? OrderedJson() : OrderedJson(text);
}

std::string local_time(WallTime time) {
  return fmt::format("{:%F %T}", fmt::localtime(std::chrono::system_clock::to_time_t(time)));
}

std::string format_blocks(uint64_t blocks) { return format_size(blocks * block_bytes); }

std::string counted(uint64_t count, std::string_view one, std::string_view several) {
  return fmt::format("{} {}", count, count == 1 ? one : several);
}

std::string printable(std::string text) {
  std::ranges::replace_if(text, [](unsigned char letter) { return std::iscntrl(letter); }, '?');
  return text;
}

void print_table(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = row[column].empty() ? "-" : printable(row[column]);
      if (column + 1 < row.size()) {
        say("{:{}}  ", cell, widths[column]);
      } else {
        say("{}\n", cell);
      }
    }
  }
}

OrderedJson caps_to_json(Caps caps) {
  auto or_null = [](uint64_t cap) { return cap ? OrderedJson(cap) : OrderedJson(); };
  return {{"iops", or_null(caps.requests)}, {"bytes_per_second", or_null(caps.bytes)}};
}

std::string note_of_caps(Caps caps) {
  return caps ? fmt::format("  (limited to {})", describe_caps(caps)) : "";
}

}  // namespace atsfs::cli
