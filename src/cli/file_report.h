// What the commands that show files share.
#pragma once

#include <set>

#include "check/views/survey.h"
#include "cli/report.h"

namespace atsfs::cli {

// The file or directory that the argument names, by its path within the volume.
Result<std::string> scope_of(const std::string& target);
// Like add_report_options(), for an argument that scope_of() takes.
void add_scope_options(CLI::App& app, ReportOptions& options);

// The files in which the target's daemon has met damage. Its status page may not say so yet.
std::set<FileIndex> damage_met_by(const Target& target);

std::string describe_holder(const check::FileView& file);
std::string describe_origin(const check::FileView& file);  // empty unless it is a clone
OrderedJson file_json(const check::FileView& file);
OrderedJson sizes_json(const check::FileView& file);  // a part of that

}  // namespace atsfs::cli
