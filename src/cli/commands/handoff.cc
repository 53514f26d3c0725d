#include "cli/command.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string image, successor;
  bool here = false, name_only = false, cancel = false, forgets = false;
};

Result<int> forget_lost_guests(const std::string& image) {
  ASSIGN(const uint64_t inode, file_at(image));
  TRY(call_daemon(image, {{"command", "forget_lost_guests"}, {"inode", inode}}));
  say("Any guest can now be restored or migrated to {}.\n", image);
  return 0;
}

// Some daemons that lack the command take it as a field. Still older ones would give the name.
Result<Json> cancel_name(const std::string& image, Json request) {
  constexpr uint64_t first_version_with_the_field = 7;
  request["command"] = "cancel_handoff";
  const Result<Json> answer = call_daemon(image, request);
  if (!failed_with(answer, Code::unsupported)) return answer;
  ASSIGN(const Json state, call_daemon(image, {{"command", "state"}}));
  if (field<uint64_t>(state, "saved_state_version").value_or(0) < first_version_with_the_field)
    return answer;
  request.update({{"command", "handoff"}, {"cancel", true}});
  return call_daemon(image, request);
}

Result<int> run(Options options) {
  if (options.forgets) return forget_lost_guests(options.image);
  if (options.here) {
    ASSIGN(Json state, call_daemon(options.image, {{"command", "state"}}));
    ASSIGN(options.successor, field<std::string>(state, "host"));
  }
  if (options.successor.empty() && !options.cancel) {
    return fail(Code::invalid, "give --to HOST, --here or --cancel");
  }
  ASSIGN(uint64_t inode, file_at(options.image));
  const bool cancels_one_name = options.cancel && !options.successor.empty();
  const Json request{{"command", "handoff"},
                     {"inode", inode},
                     {"to", options.successor},
                     {"name_only", options.name_only || options.cancel}};
  TRY(cancels_one_name ? cancel_name(options.image, request) : call_daemon(options.image, request));
  if (cancels_one_name) {
    say("{} is not kept for {} now.\n", options.image, options.successor);
  } else if (options.cancel) {
    say("{} has no named successor now.\n", options.image);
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
  app.add_flag("--name-only", options->name_only,
               "Release it only when a QEMU with -incoming first writes there, as a migration "
               "without locks needs. "
               "An image that QEMU has locked is never released early");
  app.add_flag("--here", options->here, "The next is this host")->excludes(to);
  app.add_flag("--cancel", options->cancel,
               "Let any host be the next again. With --to or --here, only if that host is named");
  // It lets a guest be restored from a file although a host that once had the image is still away.
  // It is off because only the operator can know that the guest on that host has ended.
  app.add_flag("--forget-lost-guests", options->forgets,
               "Only say that every guest which lost this image with its host has ended")
      ->excludes(to, "--here", "--name-only", "--cancel");
  add_examples(app, {"atsfs handoff /srv/vms/web.raw --to host7",
                     "atsfs handoff /srv/vms/web.raw --here --name-only",
                     "atsfs handoff /srv/vms/web.raw --cancel"});
  return [options] { return run(*options); };
}

const Command command("handoff", "Pass an image to a named host, so no other can slip in", define);

}  // namespace
}  // namespace atsfs::cli
