#include <thread>

#include "cli/command.h"
#include "cli/listed_snapshots.h"
#include "cli/named_bases.h"
#include "cli/report.h"
#include "cli/snapshot_calls.h"
#include "lease/snapshot_ticket.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string image;
  std::optional<int32_t> process;
  bool last = false, no_media = false, json = false;
  bool just_ended = false;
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

int print(const Options& options, const std::string& ticket, const OrderedJson& process) {
  if (options.json) {
    print_json({{"ticket", ticket}, {"process", process}});
  } else {
    say("{}\n", ticket);
  }
  return 0;
}

// The kernel tells the daemon of a close after the process has ended.
Result<int> print_last(const Options& options, Json request) {
  request["command"] = "last_ticket";
  for (int looks_left = 100; looks_left > 0; --looks_left) {
    ASSIGN(const Json answer, call_through_restarts(options.image, request));
    if (const auto ticket = field<std::string>(answer, "ticket")) {
      const Listed which = options.just_ended ? Listed::as_of_now : Listed::only_snapshots;
      ASSIGN(const std::string bases, list_bases(options.image, "", which));
      return print(options, *ticket + bases, nullptr);
    }
    if (!answer.value("is_held", false))
      return fail(Code::not_found, "no guest has left {} in order since its last change",
                  options.image);
    std::this_thread::sleep_for(50ms);
  }
  return fail(Code::busy, "{} is still held; see 'atsfs info'", options.image);
}

Result<int> run(const Options& options) {
  Json request = {{"command", "ticket"}};
  ASSIGN(request["inode"], file_at(options.image));
  if (!image_at(options.image)) {
    ASSIGN(const ListedSnapshot snapshot, find_snapshot(options.image));
    return print(options, to_string(ticket_of(snapshot.id.identity)), nullptr);
  }
  if (options.last) return print_last(options, request);
  request["for_a_save"] = !options.process;
  request["no_media"] = options.no_media;
  ASSIGN(const Json answer, call_through_restarts(options.image, request));
  ASSIGN(auto guests, field<std::vector<Json>>(answer, "guests"));
  ASSIGN(const Json guest, choose_guest(std::move(guests), options));
  const int32_t process = guest.value("process", 0);
  const Result<std::string> ticket = field<std::string>(guest, "ticket");
  if (!ticket) {
    return fail(Code::not_found, "process {} has not held {} yet. Let its guest run first", process,
                options.image);
  }
  if (!options.process && guest.value("is_unsaved", false)) {
    return fail(
        Code::busy,
        "process {} has not given {} up, so its ticket would outlast its later writes. Save "
        "it first, without QEMU's background-snapshot. For a migration, add --process",
        process, options.image);
  }
  ASSIGN(const std::string bases, list_bases(options.image, guest.value("bases", ""), Listed::all));
  return print(options, *ticket + bases, process);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image,
                 "An image that a guest of this host writes, or IMAGE@NAME for memory that was "
                 "saved with that snapshot")
      ->required();
  app.add_option("--process", options->process, "That guest's QEMU, if there are several")
      ->type_name("PID");
  app.add_flag("--last", options->last,
               "That of the guest that ended last. Ask at once, since another may follow it")
      ->excludes("--process");
  app.add_flag("--just-ended", options->just_ended,
               "That guest ended a moment ago, so cover its backing files as they stand now")
      ->needs("--last");
  app.add_flag(
      "--no-media", options->no_media,
      "Leave out the files whose attribute user.atsfs.rewritable is 1, which may be made anew");
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs ticket /srv/vms/web.raw >/var/saved/web.ticket",
                     "atsfs ticket /srv/vms/web.raw@monday"});
  app.footer("Ask after the guest has been saved, and before its QEMU ends.\n\n" +
             app.get_footer());
  return [options] { return run(*options); };
}

const Command command("ticket", "Print the token that ties a VM's saved memory to its disk",
                      define);

}  // namespace
}  // namespace atsfs::cli
