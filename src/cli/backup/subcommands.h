// The subcommands of `atsfs backup`, and what several of them share.
#pragma once

#include "cli/backup/crew.h"
#include "cli/backup/jobs.h"
#include "cli/command.h"

namespace atsfs::cli::backup {

Action define_run(CLI::App& app);
Action define_join(CLI::App& app);
Action define_stop(CLI::App& app);
Action define_status(CLI::App& app);
Action define_verify(CLI::App& app);
Action define_list(CLI::App& app);
Action define_restore(CLI::App& app);
Action define_forget(CLI::App& app);

struct CommonOptions {
  std::string destination, ssh;
  uint32_t parallel = 0;  // if it was not given
  bool json = false, progress = false;

  Result<Address> address() const { return Address::parse(destination, ssh); }
  uint32_t workers() const { return parallel == 0 ? default_parallel : parallel; }
};

// `name` is --to or --from.
void add_destination_options(CLI::App& app, const std::string& name, CommonOptions& options);
void add_work_options(CLI::App& app, CommonOptions& options);

// As parse_duration(), and also days and weeks.
Result<Duration> parse_age(std::string_view text);

}  // namespace atsfs::cli::backup
