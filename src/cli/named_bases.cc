#include "cli/named_bases.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/file_descriptor.h"
#include "cli/snapshot_calls.h"
#include "guest/saved_bases.h"
#include "image/snapshot_id.h"
#include "layout/qcow2.h"

namespace atsfs::cli {
namespace {

Result<SavedBase> as_of_now(const NamedBase& base) {
  ASSIGN(const Json answer,
         call_through_restarts(base.path, {{"command", "last_ticket"}, {"inode", base.inode}}));
  ASSIGN(const uint32_t written_in, field<uint32_t>(answer, "written_in"));
  // What a writer is doing now, no guest can be said to have seen.
  return SavedBase{base.inode, {answer.value("is_held", true) ? 0 : written_in + 1}};
}

// Empty unless it is a qcow2 overlay.
Result<std::string> read_name_of_base(const std::filesystem::path& image) {
  constexpr uint64_t place_field = 8, length_field = 16, longest_name = 1023;
  const FileDescriptor file(open(image.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<uint8_t, sector_bytes> header{};
  if (!file || pread(file.number(), header.data(), header.size(), 0) < 0)
    return fail_with_errno(Code::io, "cannot read {}", image.string());
  if (!qcow2::Header::parse(header)) return std::string();
  const uint64_t place = qcow2::number_at(header, place_field, 8);
  const uint64_t length = qcow2::number_at(header, length_field, 4);
  if (place == 0 || place > UINT32_MAX || length > longest_name) return std::string();
  std::string name(length, 0);
  if (pread(file.number(), name.data(), length, off_t(place)) < 0)
    return fail_with_errno(Code::io, "cannot read {}", image.string());
  return name;
}

}  // namespace

// A guest can write any header into its raw disk, so nothing is opened beyond this volume, and a
// file whose name says that it is raw is not read. A name that is not followed has the inode 0.
Result<std::vector<NamedBase>> named_bases(std::filesystem::path image, bool with_unfollowed) {
  struct stat top, status;
  if (stat(image.c_str(), &top) != 0) return fail_with_errno(Code::io, "{}", image.string());
  std::vector<NamedBase> bases;
  while (image.extension() != ".raw") {
    ASSIGN(const std::string name, read_name_of_base(image));
    image = image.parent_path() / name;
    if (name.empty()) return bases;
    const bool is_there = stat(image.c_str(), &status) == 0;
    if (!is_there && (errno == EIO || errno == EAGAIN))
      return fail_with_errno(Code::io, "{:?}", image.string());
    if (!is_there || status.st_dev != top.st_dev || !S_ISREG(status.st_mode) ||
        status.st_ino == top.st_ino ||
        std::ranges::count(bases, status.st_ino, &NamedBase::inode) > 0) {
      if (with_unfollowed) bases.push_back({image, 0, name});
      return bases;
    }
    bases.push_back({image, status.st_ino, name});
  }
  return bases;
}

Result<std::string> list_bases(const std::string& image, const std::string& known, Listed which) {
  ASSIGN(const std::vector<NamedBase> named, named_bases(image, which == Listed::only_snapshots));
  ASSIGN(const std::vector<SavedBase> seen, parse_bases(known));
  std::string text;
  for (const SavedBase base : seen) text += to_string(base);
  for (const NamedBase& base : named) {
    if (SnapshotId::is_inode_number(base.inode)) {
      text += to_string(SavedBase{base.inode, {}});
    } else if (which == Listed::as_of_now) {
      ASSIGN(const SavedBase present, as_of_now(base));
      text += to_string(present);
    } else if (which == Listed::only_snapshots) {
      return fail(Code::invalid,
                  "{} has the backing file {:?}, and nothing shows how that stood when its last "
                  "guest ended. Ask without --last, before the QEMU ends. If you know that the "
                  "file has not changed since, restore with 'atsfs handoff --here --unchecked'",
                  image, base.path.string());
    }
  }
  return text;
}

Result<std::string> list_before_a_start(const std::string& image) {
  ASSIGN(const uint64_t inode, image_at(image));
  ASSIGN(const SavedBase itself, as_of_now({image, inode}));
  return list_bases(image, to_string(itself), Listed::as_of_now);
}

Result<std::string> bases_beneath(const std::string& image, const std::string& list) {
  ASSIGN(const uint64_t inode, image_at(image));
  ASSIGN(const std::vector<SavedBase> listed, parse_bases(list));
  if (!list.starts_with('+') || listed.front().inode != inode)
    return fail(Code::invalid, "give --bases what 'atsfs ticket {} --before-start' printed", image);
  return bases_in(list.substr(1));
}

Status check_named_bases(const std::string& image, const std::string& ticket) {
  ASSIGN(const std::vector<SavedBase> listed, parse_bases(ticket));
  if (listed.empty()) return ok();
  ASSIGN(const std::vector<NamedBase> named, named_bases(image));
  for (const NamedBase& base : named) {
    if (std::ranges::count(listed, base.inode, &SavedBase::inode) > 0) continue;
    return fail(Code::superseded, "{}: its backing file {:?} is not one that this guest has had",
                image, base.path.string());
  }
  return ok();
}

}  // namespace atsfs::cli
