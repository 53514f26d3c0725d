#include <thread>

#include "cli/clones.h"
#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/report.h"
#include "cli/snapshot_calls.h"
#include "volume/flattening.h"

namespace atsfs::cli {
namespace {

using State = FlatteningProgress::State;

constexpr Duration gap_between_looks = 200ms;

struct Options {
  std::string image;
  bool progress = false, no_wait = false;
};

Result<FlatteningProgress> look(const std::string& image, uint64_t inode, uint64_t position) {
  const Json request{{"command", "flatten-progress"}, {"inode", inode}, {"position", position}};
  ASSIGN(const Json answer, call_through_fences(image, request));
  FlatteningProgress progress;
  ASSIGN(progress.state, field<State>(answer, "state"));
  ASSIGN(progress.position, field<uint64_t>(answer, "position"));
  ASSIGN(progress.size, field<uint64_t>(answer, "size"));
  ASSIGN(progress.own_bytes, field<uint64_t>(answer, "own_bytes"));
  ASSIGN(progress.may_have_clones, field<bool>(answer, "may_have_clones"));
  return progress;
}

Status check_has_no_clones(const std::string& image) {
  ASSIGN(const std::vector<ListedClone> clones, list_clones(image));
  if (clones.empty()) return ok();
  const std::string& path = clones.back().path;
  return fail(Code::not_permitted, "it has clones of its own, such as {}; flatten or delete those",
              path.empty() ? "a deleted one that others read from" : printable(path));
}

Result<State> follow(const Options& options, uint64_t inode, const FlatteningProgress& first) {
  ProgressLine line(options.progress);
  for (FlatteningProgress now = first;; std::this_thread::sleep_for(gap_between_looks)) {
    const bool were_clones_sought = now.may_have_clones;
    ASSIGN(now, look(options.image, inode, now.position));
    line.update({now.position, now.size, now.own_bytes - std::min(now.own_bytes, first.own_bytes)});
    if (now.state == State::not_begun) return fail(Code::not_ready, "it has stopped; try again");
    if (now.state != State::copying) return now.state;
    if (now.may_have_clones && !were_clones_sought) TRY(check_has_no_clones(options.image));
  }
}

Result<int> run(const Options& options) {
  ASSIGN(const uint64_t inode, image_at(options.image));
  ASSIGN(const FlatteningProgress first, look(options.image, inode, 0));
  if (first.state == State::flat) {
    say("{} is no clone, so there is nothing to flatten.\n", options.image);
    return 0;
  }
  if (first.may_have_clones) TRY(check_has_no_clones(options.image));
  TRY(call_through_fences(options.image, {{"command", "flatten"}, {"inode", inode}}));
  if (options.no_wait) {
    say("{} is being flattened; `atsfs info` shows when that has ended.\n", options.image);
    return 0;
  }
  const Result<State> state = follow(options, inode, first);
  if (!state) {
    const Error& error = state.error();
    const bool goes_on = error.code == Code::no_space || error.code == Code::not_permitted;
    return fail(error.code, "{}{}", error.message,
                goes_on ? ". The flattening then goes on by itself" : "");
  }
  say("Flattened {}.{}\n", options.image,
      state == State::flat ? "" : " Its origin is kept until its readers have closed it.");
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image, "A clone, which may be in use on any host")->required();
  app.add_flag("--progress", options->progress, "Show progress even without a terminal");
  app.add_flag("--no-wait", options->no_wait, "Return once it has begun; it goes on by itself");
  add_examples(app, {"atsfs flatten /srv/vms/web.raw"});
  return [options] { return run(*options); };
}

const Command command("flatten", "Give a clone its own copy of what it shares with its origin",
                      define);

}  // namespace
}  // namespace atsfs::cli
