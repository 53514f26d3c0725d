#include "cli/backup/vms.h"

namespace atsfs::cli::backup {
namespace {

constexpr const char* hook = "/etc/libvirt/hooks/qemu.d/atsfs";

Json place_of(const SourceVolume& volume) {
  return {{"mountpoint", volume.mountpoint.string()}, {"host", volume.host}};
}

class Grouper {
 public:
  Grouper(std::shared_ptr<const SourceVolume> volume, const std::shared_ptr<const Survey>& survey,
          std::string place)
      : volume_(std::move(volume)), survey_(*survey), place_(std::move(place)) {
    result_.surveys[volume_->id] = survey;
  }

  Result<Grouping> run() {
    if (has_hook()) {
      ASSIGN(const Json listed, ask_hook("backup-list", place_of(*volume_)));
      ASSIGN(result_.hosts_with_timers, field<std::set<std::string>>(listed, "hosts_with_timers"));
      ASSIGN(auto definitions, field<std::vector<Definition>>(listed, "definitions"));
      std::ranges::sort(definitions, std::greater(), std::bind_front(&Grouper::rank_of, this));
      for (std::set<std::string> seen; const Definition& vm : definitions) {
        if (!seen.insert(vm.uuid).second) {
          result_.spares.push_back(vm);
          continue;
        }
        result_.vms.push_back(vm);
        TRY(add(vm));
      }
    }
    for (const SourceFile* file : survey_.within(place_)) {
      if (!taken_.contains(file)) result_.groups.push_back({.files = {*file}});
    }
    return std::move(result_);
  }

 private:
  const SourceFile* find_here(const std::string& image) const {
    const std::string& root = volume_->mountpoint.native();
    auto found = survey_.files.end();
    if (is_within(image, root)) found = survey_.files.find(image.substr(root.size()));
    if (found == survey_.files.end()) found = survey_.files.find(volume_->place_of(image));
    const bool is_here = found != survey_.files.end() && !image.empty() &&
                         (is_within(image, root) || volume_->place_of(image) != image);
    return is_here ? &found->second : nullptr;
  }

  Result<const SourceFile*> find(const std::string& image) {
    if (const SourceFile* file = find_here(image)) return file;
    const Result<MountEntry> mount = find_mount(image);
    if (!mount || mount->mountpoint == volume_->mountpoint) return nullptr;
    auto& volume = other_volumes_[mount->mountpoint];
    if (!volume) {
      ASSIGN(volume, SourceVolume::holding(image));
    }
    auto& survey = result_.surveys[volume->id];
    if (!survey) {
      ASSIGN(survey, Survey::of(volume));
    }
    const auto found = survey->files.find(volume->place_of(image));
    return found == survey->files.end() ? nullptr : &found->second;
  }

  // A lease shows where a VM really runs. One that has yet to take any can only be seen here.
  bool runs(const Definition& vm) const {
    bool is_held_elsewhere = false;
    for (const std::string& image : vm.is_live ? vm.images : std::vector<std::string>()) {
      const SourceFile* const file = find_here(image);
      if (file && file->holder == vm.host) return true;
      is_held_elsewhere |= file && !file->holder.empty();
    }
    return vm.is_live && vm.host == volume_->host && !is_held_elsewhere;
  }

  std::pair<bool, int64_t> rank_of(const Definition& vm) const { return {runs(vm), vm.written}; }

  Status add(const Definition& vm) {
    const bool is_concerned = std::ranges::any_of(vm.images, [&](const std::string& image) {
      const SourceFile* const file = find_here(image);
      return file && is_within(file->place, place_) && !taken_.contains(file);
    });
    if (!is_concerned) return ok();
    Group group{.vm = vm, .runs = runs(vm)};
    for (const std::string& image : vm.images) {
      ASSIGN(const SourceFile* const file, find(image));
      if (file && taken_.insert(file).second) {
        group.files.push_back(*file);
      } else {
        group.left_out.push_back(image);
      }
    }
    result_.groups.push_back(std::move(group));
    return ok();
  }

  const std::shared_ptr<const SourceVolume> volume_;
  const Survey& survey_;
  const std::string place_;
  std::map<fs::path, std::shared_ptr<const SourceVolume>> other_volumes_;
  std::set<const SourceFile*> taken_;
  Grouping result_;
};

}  // namespace

Result<Json> answer_of(Child& helper) {
  const Result<Json> answer = helper.wire().receive();
  if (!answer) return fail(Code::io, "libvirt's hook: {}", helper.explain(answer.error()).message);
  if (const auto error = field<std::string>(*answer, "error")) return fail(Code::io, "{}", *error);
  return answer;
}

Result<std::shared_ptr<Child>> start_hook(const std::string& request, const Json& arguments) {
  ASSIGN(auto helper, Child::start({hook, "-", request}));
  std::ignore = helper->wire().send(arguments);  // the answer that does not come says more
  return helper;
}

bool has_hook() { return access(hook, F_OK) == 0; }

Result<Json> ask_hook(const std::string& request, const Json& arguments) {
  ASSIGN(const auto helper, start_hook(request, arguments));
  ASSIGN(Json answer, answer_of(*helper));
  TRY(helper->finish());
  return answer;
}

Result<Grouping> Grouping::of(const std::shared_ptr<const SourceVolume>& volume,
                              const std::shared_ptr<const Survey>& survey,
                              const std::string& place) {
  return Grouper(volume, survey, place).run();
}

Status announce_this_host(const SourceVolume& volume) {
  if (has_hook()) TRY(ask_hook("backup-announce", place_of(volume)));
  return ok();
}

Status release_leftovers(const SourceVolume& volume) {
  TRY(ask_hook("backup-release", {{"mountpoint", volume.mountpoint.string()}}));
  return ok();
}

Result<Hold> Hold::begin(const SourceVolume& volume, const Definition& vm, bool must_be_still,
                         bool can_wait) {
  Json request = place_of(volume);
  request.update({{"uuid", vm.uuid},
                  {"name", vm.name},
                  {"images", vm.images},
                  {"must_be_still", must_be_still},
                  {"can_wait", can_wait}});
  ASSIGN(const auto helper, start_hook("backup-hold", request));
  ASSIGN(const Json answer, answer_of(*helper));
  if (const auto reason = field<std::string>(answer, "later"))
    return fail(Code::stale, "{} {}", vm.name, *reason);
  return Hold(helper, field<std::string>(answer, "xml").value_or(""));
}

Result<std::string> Hold::end() {
  const auto helper = std::exchange(helper_, nullptr);
  if (!helper) return "running";
  std::ignore = helper->wire().end_output();
  ASSIGN(const Json answer, answer_of(*helper));
  std::ignore = helper->finish();
  return field<std::string>(answer, "was");
}

Result<std::string> definition_of_a_copy(const VmFacts& vm, const Renames& renames) {
  ASSIGN(const Json answer, ask_hook("backup-copy", {{"xml", vm.xml}, {"renames", renames}}));
  return field<std::string>(answer, "xml");
}

}  // namespace atsfs::cli::backup
