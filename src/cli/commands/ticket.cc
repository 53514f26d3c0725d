#include "cli/command.h"
#include "cli/report.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string image;
  std::optional<int32_t> process;
  bool json = false;
};

// The holder comes before a guest that has stopped, and that before one that has yet to run.
Result<Json> choose_guest(std::vector<Json> guests, const Options& options) {
  std::erase_if(guests, [&](const Json& guest) {
    return options.process && guest.value("process", 0) != options.process;
  });
  for (const char* merit : {"holds", "has_held"}) {
    const auto has_it = [merit](const Json& guest) { return guest.value(merit, false); };
    if (std::ranges::any_of(guests, has_it)) std::erase_if(guests, std::not_fn(has_it));
  }
  if (guests.empty()) {
    return fail(
        Code::not_found,
        "no such guest has {} open on this host. Ask on the guest's host, before its QEMU ends",
        options.image);
  }
  if (guests.size() > 1) {
    return fail(Code::invalid, "{} guests of this host have {} open. Choose one with --process",
                guests.size(), options.image);
  }
  return guests.front();
}

Result<int> run(const Options& options) {
  Json request = {{"command", "ticket"}};
  ASSIGN(request["inode"], file_at(options.image));
  ASSIGN(const Json answer, call_through_restarts(options.image, request));
  if (!answer.value("feature_is_on", false))
    return fail(Code::unsupported, "this volume has no tickets yet; run 'atsfs upgrade'");
  ASSIGN(auto guests, field<std::vector<Json>>(answer, "guests"));
  ASSIGN(const Json guest, choose_guest(std::move(guests), options));
  const int32_t process = guest.value("process", 0);
  const Result<std::string> ticket = field<std::string>(guest, "ticket");
  if (!ticket) {
    return fail(Code::not_found, "process {} has not held {} yet. Let its guest run first", process,
                options.image);
  }
  if (options.json) {
    print_json({{"ticket", *ticket}, {"process", process}});
  } else {
    say("{}\n", *ticket);
  }
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image, "An image that a guest of this host writes")->required();
  app.add_option("--process", options->process, "That guest's QEMU, if there are several")
      ->type_name("PID");
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs ticket /srv/vms/web.raw >/var/saved/web.ticket"});
  app.footer("Ask after the guest has been saved, and before its QEMU ends.\n\n" +
             app.get_footer());
  return [options] { return run(*options); };
}

const Command command("ticket", "Print what a saved guest must show to get its image back", define);

}  // namespace
}  // namespace atsfs::cli
