// What the commands that only look at a volume share: their arguments, and how they print.
#pragma once

#include <string>
#include <vector>

#include "check/reading/reader.h"
#include "check/views/record_json.h"
#include "cli/command.h"
#include "cli/target.h"
#include "layout/caps.h"

namespace atsfs::cli {

using check::OrderedJson;

struct ReportOptions {
  std::string target;
  bool json = false;
};

void add_report_options(CLI::App& app, ReportOptions& options);

// Opens the volume as an observer, and runs `work` on it.
using ReportWork = std::function<Task<Result<int>>(const check::Reader&)>;
Result<int> report_on(const std::string& target, const ReportWork& work);
Result<int> report_on(const Target& target, const ReportWork& work);

void print_json(const OrderedJson& json);
OrderedJson text_or_null(const std::string& text);
std::string local_time(WallTime time);
std::string format_blocks(uint64_t blocks);
std::string counted(uint64_t count, std::string_view one, std::string_view several);
// Names come from the disk, and must not be able to steer the terminal.
std::string printable(std::string text);

// The first row is the heading. Empty cells show as "-".
using Table = std::vector<std::vector<std::string>>;
void print_table(const Table& table);

OrderedJson caps_to_json(Caps caps);
std::string note_of_caps(Caps caps);  // to follow an image's name

}  // namespace atsfs::cli
