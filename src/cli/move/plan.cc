#include "cli/move/plan.h"

#include <fcntl.h>

#include "cli/named_bases.h"
#include "layout/qcow2.h"

namespace atsfs::cli::move {
namespace {

using backup::Definition;
using backup::SourceFile;

constexpr size_t lookers = 16;

std::string resolved(const std::string& path) {
  std::error_code ignored;
  return fs::weakly_canonical(path, ignored);
}

// The external data file that a qcow2 header names. Its name is empty if the header has none.
Result<std::optional<fs::path>> data_file_of(const fs::path& image) {
  constexpr uint64_t version_field = 4, features_field = 72, length_field = 100;
  constexpr uint64_t has_a_data_file = 4, name_extension = 0x44415441;
  if (image.extension() == ".raw") return std::nullopt;
  const FileDescriptor file(open(image.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes header(8 * KiB);
  if (!file || pread(file.number(), header.data(), header.size(), 0) < 0)
    return fail_with_errno(Code::io, "cannot read {}", image.string());
  if (std::memcmp(header.data(), "QFI\xfb", 4) != 0 ||
      qcow2::number_at(header, version_field, 4) < 3 ||
      (qcow2::number_at(header, features_field, 8) & has_a_data_file) == 0)
    return std::nullopt;
  for (uint64_t at = qcow2::number_at(header, length_field, 4); at + 8 <= header.size();) {
    const uint64_t kind = qcow2::number_at(header, at, 4),
                   length = qcow2::number_at(header, at + 4, 4);
    if (kind == 0 || at + 8 + length > header.size()) break;
    if (kind == name_extension)
      return image.parent_path() /
             std::string(reinterpret_cast<char*>(header.data()) + at + 8, length);
    at += 8 + round_up(length, 8);
  }
  return fs::path();
}

// Whatever names a file by its path would lose it.
class Users {
 public:
  static Result<Users> of(const backup::Survey& survey, const std::vector<Definition>& vms) {
    Users users;
    for (const Definition& vm : vms) {
      for (const std::string& image : vm.images) users.writers_.emplace(resolved(image), &vm);
      for (const std::string& path : vm.other_paths) users.others_.emplace(resolved(path), &vm);
    }
    const std::vector<const SourceFile*> files = survey.within("");
    std::vector<Result<std::vector<NamedBase>>> bases(files.size());
    std::vector<Result<std::optional<fs::path>>> data_files(files.size());
    backup::in_parallel(files.size(), lookers, [&](size_t, size_t index) {
      data_files[index] = data_file_of(files[index]->path());
      if (!is_a_moves_overlay(survey, *files[index]))
        bases[index] = named_bases(files[index]->path(), true);
    });
    for (size_t index = 0; index < files.size(); ++index) {
      if ((!bases[index] || !data_files[index]) && failed_with(files[index]->open(), Code::stale))
        continue;
      TRY(bases[index]);
      const std::string overlay = files[index]->path();
      ASSIGN(const auto data_file, data_files[index]);
      if (data_file) {
        users.chains_.emplace(overlay, "it has an external data file");
        users.chains_.emplace(resolved(*data_file), "it is the data file of " + overlay);
      }
      for (const NamedBase& base : *bases[index]) {
        const std::string path = resolved(base.path);
        users.chains_.emplace(overlay, "it is an overlay of " + path);
        for (const std::string& image : {path, path.substr(0, path.rfind('@'))})
          users.chains_.emplace(image, "it is the backing file of " + overlay);
      }
    }
    return users;
  }

  static bool is_a_moves_overlay(const backup::Survey& survey, const SourceFile& file) {
    return file.place.ends_with(overlay_ending) &&
           survey.files.contains(file.place.substr(0, file.place.size() - overlay_ending.size()));
  }

  // Also one that has got its overlay or its copy.
  std::set<const Definition*> vms_of(const FileMove& move) const {
    std::set<const Definition*> vms;
    for (const fs::path& path : {move.source.path(), move.overlay(), move.target}) {
      for (auto [one, end] = writers_.equal_range(path); one != end; ++one) vms.insert(one->second);
    }
    return vms;
  }

  Status check(const FileMove& move) const {
    const std::string path = move.source.path();
    if (const auto chain = chains_.find(path); chain != chains_.end())
      return fail(Code::busy,
                  "{}; make them one file, as with `virsh blockpull` or `qemu-img convert`",
                  chain->second);
    const std::set<const Definition*> vms = vms_of(move);
    if (vms.size() > 1) {
      return fail(Code::busy, "both {} and {} have it or its new name", (*vms.begin())->name,
                  (*vms.rbegin())->name);
    }
    const bool is_beneath_its_overlay = backup::is_taken(move.overlay());
    for (fs::path above = path; above.has_relative_path(); above = above.parent_path()) {
      for (auto [one, end] = others_.equal_range(above); one != end; ++one) {
        if (is_beneath_its_overlay && vms.contains(one->second) && above == path) continue;
        return fail(Code::busy, "{} uses {}, and not as a disk that it writes", one->second->name,
                    above.string());
      }
    }
    if (vms.empty() || (*vms.begin())->host == move.source.volume->host) return ok();
    return fail(Code::busy, "it belongs to {}; run this on {}", (*vms.begin())->name,
                (*vms.begin())->host);
  }

 private:
  std::multimap<std::string, const Definition*> writers_, others_;
  std::map<std::string, std::string> chains_;
};

void link_clones(std::vector<PlannedMove>& plan) {
  std::map<FileId, size_t> index_of;
  for (size_t index = 0; index < plan.size(); ++index) index_of[plan[index].move.source.id] = index;
  for (size_t index = 0; index < plan.size(); ++index) {
    auto origin = index_of.find(plan[index].move.source.origin.file);
    if (origin != index_of.end()) plan[origin->second].clones.push_back(index);
    for (; origin != index_of.end() && plan[index].depth < max_clone_depth; ++plan[index].depth)
      origin = index_of.find(plan[origin->second].move.source.origin.file);
  }
}

}  // namespace

Result<std::vector<PlannedMove>> plan_moves(const Request& request,
                                            const std::shared_ptr<const backup::Survey>& survey) {
  ASSIGN(const auto grouping, backup::Grouping::of(request.from, survey, request.place));
  ASSIGN(const Users users, Users::of(*survey, grouping.vms));
  std::vector<PlannedMove> plan;
  for (const SourceFile* file : survey->within(request.place)) {
    if (Users::is_a_moves_overlay(*survey, *file) && file->place != request.place) continue;
    FileMove move{*file, request.target_of(file->place)};
    const std::set<const Definition*> vms = users.vms_of(move);
    if (!vms.empty()) move.vm = **vms.begin();
    auto is_meant = [&](const Definition* vm) {
      return vm->name == request.vm || vm->uuid == request.vm;
    };
    if (request.vm.empty() || std::ranges::any_of(vms, is_meant)) plan.push_back({std::move(move)});
  }
  auto is_named = [&](const Definition& vm) {
    return vm.name == request.vm || vm.uuid == request.vm;
  };
  if (!request.vm.empty() && std::ranges::count_if(grouping.vms, is_named) != 1)
    return fail(Code::not_found, "not one VM has the name {:?}; give its UUID", request.vm);
  backup::in_parallel(plan.size(), lookers, [&](size_t, size_t index) {
    PlannedMove& one = plan[index];
    one.outcome = Users::is_a_moves_overlay(*survey, one.move.source)
                      ? fail(Code::invalid, "it is part of a move; name the image beneath it")
                      : users.check(one.move);
    if (one.outcome) one.outcome = check_move(one.move);
  });
  for (const Definition& spare : grouping.spares) {
    for (PlannedMove& one : plan) {
      if (one.move.vm && one.move.vm->uuid == spare.uuid && spare.host != request.from->host &&
          std::ranges::count(spare.images, one.move.source.path().native()) > 0)
        one.other_hosts.insert(spare.host);
    }
  }
  link_clones(plan);
  return plan;
}

}  // namespace atsfs::cli::move
