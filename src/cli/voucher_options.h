// The options by which `handoff` and `export` vouch for the memory of a guest that arrives here.
#pragma once

#include <optional>

#include "cli/command.h"

namespace atsfs::cli {

struct VoucherOptions {
  std::optional<std::string> ticket, source, snapshot;
  bool unchecked = false;
  std::optional<int32_t> process;

  // Returns the options that it has added.
  std::vector<CLI::Option*> add_to(CLI::App& app);
  bool is_given() const { return ticket || source || snapshot || unchecked || process; }
  // Has the daemon check the voucher, and keep it for the guest.
  Status give(const std::string& image) const;
};

// The name of this host on the volume that has `image`.
Result<std::string> host_serving(const std::string& image);
// Takes back what VoucherOptions::give() has left.
Status cancel_handoff_here(const std::string& image);

}  // namespace atsfs::cli
