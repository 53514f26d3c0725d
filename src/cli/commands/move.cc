#include <fcntl.h>
#include <sys/xattr.h>

#include "cli/backup/subcommands.h"
#include "cli/move/plan.h"
#include "cli/report.h"
#include "layout/policy.h"

namespace atsfs::cli::move {
namespace {

using backup::SourceVolume;
using backup::Survey;
using Plan = std::vector<PlannedMove>;

struct Options : backup::CommonOptions {
  std::string source;
  std::optional<std::string> vm;
};

// Returns whether it has found any.
Result<bool> finish_earlier_moves(const Request& request, const Survey& survey,
                                  const backup::JobBoard& board) {
  bool has_found_one = false;
  for (const std::string& place : survey.unfinished) {
    const fs::path hidden = request.from->path_of(place);
    const auto name = former_name_of(hidden).value_or(std::nullopt);
    const std::string former = fs::path(place).parent_path() / name.value_or("");
    if (!name || !backup::is_within(former, request.place)) continue;
    const Result<uint64_t> inode = file_at(hidden);
    if (!inode) continue;
    ASSIGN(const auto held, claim_move(board, *request.from, FileId::from_inode_number(*inode)));
    if (held && file_at(hidden) == *inode)
      TRY(finish_retiring(*request.from, hidden, request.target_of(former)));
    has_found_one = true;
  }
  return has_found_one;
}

// One that is there already stays as it is.
Status copy_directory(const Request& request, const std::string& place) {
  const fs::path target = request.target_of(place);
  if (backup::is_taken(target)) return ok();
  const FileDescriptor source(open(request.from->path_of(place).c_str(), O_RDONLY | O_CLOEXEC));
  if (!source) return fail_with_errno(Code::io, "cannot open {}", place);
  ASSIGN(const auto facts, backup::facts_of(*request.from, place, source.number()));
  // It gets its name last, so that a cut leaves none without its owner and its limits.
  const fs::path draft =
      target.parent_path() /
      fmt::format("{}directory-{}", backup::unfinished_prefix, request.from->host);
  TRY(backup::make_directory(draft));
  TRY(backup::apply_facts(draft, facts));
  if (renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE) == 0)
    return ok();
  if (errno == EEXIST && rmdir(draft.c_str()) == 0) return ok();
  return fail_with_errno(Code::io, "cannot create {}", target.string());
}

// A quota comes last, since a copy needs more room for a while than it keeps.
Status finish_directory(const Request& request, const std::string& place) {
  const fs::path source = request.from->path_of(place), target = request.target_of(place);
  if (place.empty() || !backup::is_taken(target)) return ok();
  std::array<char, 64> quota{};
  const ssize_t length = getxattr(source.c_str(), quota_xattr, quota.data(), quota.size());
  if (length >= 0 &&
      setxattr(target.c_str(), quota_xattr, quota.data(), length, XATTR_CREATE) != 0 &&
      errno != EEXIST)
    return fail_with_errno(Code::io, "cannot give {} its quota", target.string());
  if (request.vm.empty()) rmdir(source.c_str());  // unless something has stayed
  return ok();
}

// The outer ones first.
std::vector<std::string> directories_of(const Request& request, const Survey& survey,
                                        const Plan& plan) {
  std::vector<std::string> places = survey.directories;
  places.emplace_back();
  std::erase_if(places, [&](const std::string& place) {
    auto has_it = [&](const PlannedMove& one) {
      return backup::is_within(one.move.source.place, place);
    };
    return !backup::is_within(place, request.place) ||
           (!request.vm.empty() && std::ranges::none_of(plan, has_it));
  });
  std::ranges::sort(places);
  return places;
}

// Also of those that must stay, so that their clones can go.
void prepare_templates(Plan& plan, const MoveContext& context, size_t workers) {
  for (int depth = 0; depth < max_clone_depth; ++depth) {
    backup::in_parallel(plan.size(), workers, [&](size_t, size_t index) {
      const PlannedMove& one = plan[index];
      auto is_wanted = [&](size_t clone) {
        return plan[clone].outcome || !plan[clone].clones.empty();
      };
      if (one.depth != depth || std::ranges::none_of(one.clones, is_wanted)) return;
      const Status prepared = prepare_template(one.move, context);
      for (const size_t clone : prepared ? std::vector<size_t>() : one.clones)
        plan[clone].outcome =
            fail(prepared.error().code, "its template: {}", prepared.error().message);
    });
  }
}

// A clone whose template has been deleted could no longer be moved thinly.
Status move_after_its_clones(const PlannedMove& one, const Plan& plan, const MoveContext& context) {
  for (const size_t clone : one.clones) {
    const backup::SourceFile& file = plan[clone].move.source;
    if (!failed_with(file.open(), Code::stale))
      return fail(Code::busy, "it waits for its clone {}", file.path().string());
  }
  TRY(move_file(one.move, context));
  context.meter.add_files(1);
  return ok();
}

void carry_out(Plan& plan, const MoveContext& context, size_t workers) {
  prepare_templates(plan, context, workers);
  for (int depth = max_clone_depth; depth >= 0; --depth) {
    std::map<std::string, std::vector<PlannedMove*>>
        by_user;  // a VM's disks go one after the other
    for (PlannedMove& one : plan) {
      if (one.outcome && one.depth == depth)
        by_user[one.move.vm ? one.move.vm->uuid : one.move.source.place].push_back(&one);
    }
    const std::vector<std::pair<std::string, std::vector<PlannedMove*>>> turns(by_user.begin(),
                                                                               by_user.end());
    backup::in_parallel(turns.size(), workers, [&](size_t, size_t index) {
      for (PlannedMove* one : turns[index].second)
        one->outcome = move_after_its_clones(*one, plan, context);
    });
  }
}

int print(const Plan& plan, const Survey& survey, backup::Meter& meter, const Options& options,
          bool is_everything) {
  OrderedJson moved = OrderedJson::array(), left = moved;
  auto leave = [&](const std::string& path, const std::string& problem) {
    left.push_back({{"path", path}, {"problem", problem}});
    meter.complain(fmt::format("{} is not done: {}", path, problem));
  };
  for (const PlannedMove& one : plan) {
    const std::string path = one.move.source.path();
    if (one.outcome) moved.push_back({{"path", path}, {"target", one.move.target.string()}});
    if (one.outcome && !one.other_hosts.empty()) {
      moved.back()["outdated_definitions"] = one.other_hosts;
      meter.complain(fmt::format("{} is also defined on {}, with the old path; undefine it there",
                                 one.move.vm->name, fmt::join(one.other_hosts, ", ")));
    }
    if (!one.outcome) leave(path, one.outcome.error().message);
  }
  for (const std::string& place : is_everything ? survey.unreadable : std::vector<std::string>())
    leave(place, "it is damaged; run `atsfs check`");
  if (options.json) {
    print_json({{"moved", moved}, {"left", left}, {"copied_bytes", meter.bytes()}});
  } else {
    say("Moved {}, copying {}. {} left.\n", counted(moved.size(), "file", "files"),
        format_size(meter.bytes()), left.size());
  }
  return left.empty() ? 0 : 1;
}

Result<Request> request_of(const Options& options) {
  if (options.source.empty() || options.destination.empty() || options.vm == "")
    return fail(Code::invalid, "an argument is empty");
  Request request{.vm = options.vm.value_or("")};
  ASSIGN(request.from, SourceVolume::holding(backup::nearest_that_exists(options.source)));
  request.place = request.from->place_of(options.source);
  std::error_code ignored;
  std::string target = fs::weakly_canonical(fs::absolute(options.destination, ignored), ignored);
  const bool is_a_directory = target.ends_with('/') || fs::is_directory(target, ignored);
  if (target.ends_with('/')) target.pop_back();
  request.target = target;
  if (is_a_directory && !fs::is_directory(options.source, ignored))
    request.target /= fs::path(request.place).filename();
  if (!fs::is_directory(request.target.parent_path(), ignored))
    return fail(Code::not_found, "there is no directory {}", request.target.parent_path().string());
  if (fs::is_directory(options.source, ignored) && fs::is_regular_file(target, ignored))
    return fail(Code::not_directory, "{} is not a directory", target);
  return request;
}

Result<int> run(const Options& options) {
  raise_descriptor_limit();
  ASSIGN(const Request request, request_of(options));
  ASSIGN(const auto to, SourceVolume::holding(backup::nearest_that_exists(request.target)));
  if (to->id == request.from->id)
    return fail(Code::invalid, "both are on one volume, where `mv` does this at once");
  ASSIGN(const auto board, backup::JobBoard::of(*request.from, true));
  ASSIGN(auto survey, Survey::of(request.from));
  ASSIGN(const bool was_cut_off, finish_earlier_moves(request, *survey, *board));
  if (was_cut_off) {
    ASSIGN(survey, Survey::of(request.from));
  }
  const bool is_a_file = survey->files.contains(request.place);
  if (!is_a_file && !was_cut_off && !request.place.empty() &&
      std::ranges::count(survey->directories, request.place) == 0)
    return fail(Code::not_found, "there is no file or directory {} to move", options.source);
  ASSIGN(Plan plan, plan_moves(request, survey));
  const bool is_everything = !is_a_file && request.vm.empty();
  for (const PlannedMove& one : plan) {
    if (is_everything || one.outcome) continue;
    return fail(one.outcome.error().code, "{}: {}. Nothing was copied",
                one.move.source.path().string(), one.outcome.error().message);
  }

  const std::vector<std::string> directories = directories_of(request, *survey, plan);
  for (const std::string& place : directories) TRY(copy_directory(request, place));
  ASSIGN(const auto templates, Templates::on(*to));
  backup::Meter meter(options.progress);
  meter.expect(plan.size());
  carry_out(plan, {{*survey, *templates, meter}, *to, *board}, options.workers());
  meter.end_line();
  for (auto place = directories.rbegin(); place != directories.rend(); ++place)
    TRY(finish_directory(request, *place));
  return print(plan, *survey, meter, options, is_everything);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("SOURCE", options->source, "A file, or a directory for all that is in it")
      ->required();
  app.add_option("TARGET", options->destination,
                 "Its new path on another volume. For a file, also a directory")
      ->required();
  app.add_option("--vm", options->vm, "Of that directory, only this VM's disks")->type_name("NAME");
  app.add_flag("--json", options->json, "Print JSON");
  backup::add_work_options(app, *options);
  add_examples(app, {"atsfs move /srv/old/acme/web.raw /srv/new/acme",
                     "atsfs move /srv/old /srv/new --vm web", "atsfs move /srv/old /srv/new"});
  app.footer("Exits with 1 if any file has stayed. If it is cut off, run it again.\n\n" +
             app.get_footer());
  return [options] { return run(*options); };
}

const Command command("move", "Move images, even of running VMs, to another volume", define);

}  // namespace
}  // namespace atsfs::cli::move
