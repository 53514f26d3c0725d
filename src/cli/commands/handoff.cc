#include <thread>

#include "cli/command.h"
#include "cli/snapshot_calls.h"
#include "cli/voucher_options.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string image, successor;
  bool here = false, name_only = false, cancel = false, boot = false;
  VoucherOptions voucher;
};

Result<int> vouch(const Options& options) {
  TRY(options.voucher.give(options.image));
  if (const std::optional<int32_t> process = options.voucher.process) {
    say("Process {} may take {}.\n", *process, options.image);
  } else {
    say("The next QEMU to open {} on this host, within ten minutes, may take it.\n", options.image);
  }
  return 0;
}

// Asking has a holder taken over once it has been silent for the grace. One that beats is alive.
Result<int> prepare_to_boot(const std::string& image) {
  Json request = {{"command", "need_writer"}};
  ASSIGN(request["inode"], image_at(image));
  ASSIGN(const std::string here, host_serving(image));
  std::optional<std::pair<std::string, uint64_t>> first_seen;
  for (;; std::this_thread::sleep_for(100ms)) {
    ASSIGN(const Json answer, call_through_restarts(image, request));
    const std::string holder = field<std::string>(answer, "holder").value_or(here);
    if (holder == here) break;
    ASSIGN(const uint64_t beats, field<uint64_t>(answer, "beats"));
    if (!first_seen || first_seen->first != holder || beats < first_seen->second)
      first_seen = {holder, beats};
    if (beats > first_seen->second + 2)
      return fail(Code::busy, "{} holds {}, and is alive", holder, image);
  }
  say("No other host holds {}.\n", image);
  return 0;
}

Result<int> run(Options options) {
  if (options.boot) return prepare_to_boot(options.image);
  if (options.voucher.is_given()) return vouch(options);
  if (options.here) {
    ASSIGN(options.successor, host_serving(options.image));
  }
  if (options.successor.empty() && !options.cancel) {
    return fail(Code::invalid, "give --to HOST, --here or --cancel");
  }
  ASSIGN(uint64_t inode, image_at(options.image));
  const bool cancels_one_name = options.cancel && !options.successor.empty();
  TRY(call_daemon(options.image, {{"command", cancels_one_name ? "cancel_handoff" : "handoff"},
                                  {"inode", inode},
                                  {"to", options.successor},
                                  {"name_only", options.name_only || options.cancel}}));
  if (cancels_one_name) {
    say("{} is not kept for {} now.\n", options.image, options.successor);
  } else if (options.cancel) {
    say("{} has no successor now.\n", options.image);
  } else {
    say("{} is kept for {} for a minute after its release.\n", options.image, options.successor);
  }
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image, "A file on a mounted volume")->required();
  CLI::Option* to =
      app.add_option("--to", options->successor, "The next host to write it")->type_name("HOST");
  CLI::Option* name_only =
      app.add_flag("--name-only", options->name_only,
                   "Do not release it now. An image that QEMU has locked is never released early");
  CLI::Option* here = app.add_flag("--here", options->here, "The next is this host")->excludes(to);
  CLI::Option* cancel =
      app.add_flag("--cancel", options->cancel,
                   "Let any host be the next again, and drop a ticket that was left on this one. "
                   "With --to or --here, only if that host is the successor");
  CLI::Option* boot = app.add_flag("--boot", options->boot,
                                   "Only wait until a silent holder has been taken over, and fail "
                                   "if another host that holds it is alive")
                          ->needs(here)
                          ->excludes(cancel, name_only);
  for (CLI::Option* option : options->voucher.add_to(app))
    option->needs(here)->excludes(cancel, name_only, boot);
  add_examples(app, {"atsfs handoff /srv/vms/web.raw --to host7",
                     "atsfs handoff /srv/vms/web.raw --here --from host1",
                     "atsfs handoff /srv/vms/web.raw --here --ticket 5f0c2a9be1d47c36",
                     "atsfs handoff /srv/vms/web.raw --here --unchecked --process 4211",
                     "atsfs handoff /srv/vms/web.raw --cancel"});
  return [options] { return run(*options); };
}

const Command command("handoff", "Pass an image to another host, or to a VM that arrives here",
                      define);

}  // namespace
}  // namespace atsfs::cli
