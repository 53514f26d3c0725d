#include "restart/record_files.h"

#include <unistd.h>

#include <fstream>

#include "base/assert.h"

namespace atsfs {
namespace {

namespace fs = std::filesystem;

constexpr const char* draft_name = "draft";

}  // namespace

std::vector<std::string> RecordFiles::names() const {
  std::vector<std::string> names;
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(directory_, ignored)) {
    if (path.filename() != draft_name) names.push_back(path.filename());
  }
  return names;
}

std::string RecordFiles::load(const std::string& name) const {
  std::string text;
  std::getline(std::ifstream(directory_ / name), text, '\0');
  return text;
}

Status RecordFiles::save(const std::string& name, std::string_view text) const {
  ATSFS_ASSERT(name != draft_name && !name.contains('/') && !text.contains('\0'));
  std::error_code ignored;
  fs::create_directory(directory_, ignored);
  const fs::path draft = directory_ / draft_name, path = directory_ / name;
  std::ofstream file(draft);
  file << text;
  file.close();
  if (file && rename(draft.c_str(), path.c_str()) == 0) {
    if (memory_) memory_->note_change();
    return ok();
  }
  auto failure = fail_with_errno(Code::io, "cannot write {}", path.native());
  erase(name);
  return failure;
}

void RecordFiles::erase(const std::string& name) const {
  unlink((directory_ / name).c_str());
  if (memory_) memory_->note_change();
}

}  // namespace atsfs
