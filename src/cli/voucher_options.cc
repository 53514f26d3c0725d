#include "cli/voucher_options.h"

#include "cli/listed_snapshots.h"
#include "cli/named_bases.h"
#include "cli/snapshot_calls.h"
#include "lease/snapshot_ticket.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

Status vouch_for_a_snapshot(const VoucherOptions& options, const ListedSnapshot& snapshot) {
  if (options.process || options.source || options.snapshot)
    return fail(Code::invalid, "a snapshot takes only --ticket or --unchecked");
  if (options.ticket && *options.ticket != to_string(ticket_of(snapshot.id.identity))) {
    return fail(Code::superseded,
                "{} is not the snapshot of that ticket; it may have been made again",
                snapshot.path());
  }
  const Json request = {{"command", "vouch"}, {"inode", snapshot.id.inode_number()}};
  TRY(call_through_restarts(snapshot.image, request));
  return ok();
}

}  // namespace

std::vector<CLI::Option*> VoucherOptions::add_to(CLI::App& app) {
  // An empty value, as from a shell's unset variable, must count as given, and then fail.
  const auto add_text = [&app](const char* name, std::optional<std::string>& into,
                               const char* help) {
    return app.add_option_function<std::string>(
        name, [&into](const std::string& text) { into = text; }, help);
  };
  CLI::Option* by_ticket =
      add_text("--ticket", ticket, "The arriving guest had this ticket; see 'atsfs ticket'")
          ->type_name("TICKET");
  CLI::Option* by_source =
      add_text("--from", source, "The arriving guest is the one that holds the image on that host")
          ->type_name("HOST")
          ->excludes(by_ticket);
  CLI::Option* by_snapshot =
      add_text("--snapshot", snapshot,
               "Its memory was saved with this snapshot, to which the image has been rolled back")
          ->type_name("NAME")
          ->excludes(by_ticket, by_source);
  // It lets a guest onto a disk that has no ticket of its, such as a copy. It is off because a
  // guest whose memory is older than its disk then ruins that. See journal/tickets-and-managers.md.
  CLI::Option* by_word =
      app.add_flag(
             "--unchecked", unchecked,
             "You know that the arriving guest's memory fits the image, as with a copy of its "
             "disk. If it does not, the guest ruins its filesystem")
          ->excludes(by_ticket, by_source, by_snapshot);
  CLI::Option* for_process =
      app.add_option("--process", process,
                     "The arriving guest is this QEMU, and not the next one to open the image")
          ->type_name("PID")
          ->check(CLI::PositiveNumber.description(""));
  return {by_ticket, by_source, by_snapshot, by_word, for_process};
}

Status VoucherOptions::give(const std::string& image) const {
  if (!ticket && !source && !snapshot && !unchecked)
    return fail(Code::invalid, "--process needs --ticket, --from or --unchecked");
  if (source == "") return fail(Code::invalid, "--from needs a host's name; see 'atsfs hosts'");
  if (!image_at(image)) {
    if (const Result<ListedSnapshot> found = find_snapshot(image))
      return vouch_for_a_snapshot(*this, *found);
  }
  Json request = {{"command", "vouch"}, {"unchecked", unchecked}};
  ASSIGN(request["inode"], image_at(image));
  if (ticket) {
    TRY(check_named_bases(image, *ticket));
    request["ticket"] = *ticket;
  }
  if (snapshot) {
    ASSIGN(const ListedSnapshot found, find_snapshot(image, *snapshot));
    request["ticket"] = to_string(ticket_of(found.id.identity));
  }
  if (source) request["from"] = *source;
  if (process) request["process"] = *process;
  const Result<Json> answer = call_through_restarts(image, request);
  return answer ? ok() : fail(answer.error().code, "{}: {}", image, answer.error().message);
}

Result<std::string> host_serving(const std::string& image) {
  ASSIGN(const Json state, call_daemon(image, {{"command", "state"}}));
  return field<std::string>(state, "host");
}

Status cancel_handoff_here(const std::string& image) {
  Json request = {{"command", "cancel_handoff"}};
  ASSIGN(request["inode"], image_at(image));
  ASSIGN(request["to"], host_serving(image));
  TRY(call_daemon(image, request));
  return ok();
}

}  // namespace atsfs::cli
