#include "cli/move/file_move.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include <thread>

#include "cli/file_holds.h"
#include "cli/named_bases.h"
#include "cli/snapshot_calls.h"

namespace atsfs::cli::move {
namespace {

using backup::ask_hook;
using backup::is_taken;

// On the copy: "VOLUME-INODE" of its source, and that only QEMU's mirror can have written it. The
// hook removes the second before the guest gets the copy.
constexpr const char *copy_xattr = "trusted.atsfs.copy_of", *mirror_xattr = "trusted.atsfs.mirror";
// On the source: its name before it was hidden, and that its deletion has been decided.
constexpr const char *name_xattr = "trusted.atsfs.former_name",
                     *moved_xattr = "trusted.atsfs.moved";
constexpr std::string_view retiring = "moved-";

std::string identity_of(const backup::SourceVolume& volume, FileId file) {
  return fmt::format("{}-{:x}", volume.id, file.inode_number());
}

Result<FileDescriptor> open_to_read(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return fail_with_errno(Code::io, "cannot open {}", path.string());
  return file;
}

Result<std::optional<std::string>> xattr_of(const fs::path& path, const char* name) {
  ASSIGN(const FileDescriptor file, open_to_read(path));
  return backup::read_xattr(file.number(), name);
}

Status set_xattr(const fs::path& path, const char* name, const std::string& value) {
  ASSIGN(const FileDescriptor file, open_to_read(path));
  return backup::write_xattr(file.number(), name, value);
}

// Such a note has the file's own number, and so means nothing once it is copied to another.
Status set_note(const fs::path& path, const char* name, const std::string& text = "") {
  ASSIGN(const uint64_t inode, file_at(path));
  return set_xattr(path, name, fmt::format("{:x} {}", inode, text));
}

Result<std::optional<std::string>> note_of(const fs::path& path, const char* name) {
  ASSIGN(const uint64_t inode, file_at(path));
  ASSIGN(const auto value, xattr_of(path, name));
  const std::string own = fmt::format("{:x} ", inode);
  if (!value || !value->starts_with(own)) return std::nullopt;
  return value->substr(own.size());
}

Status rename_to_a_free_name(const fs::path& from, const fs::path& to) {
  if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return ok();
  return fail_with_errno(Code::io, "cannot rename {} to {}", from.string(), to.string());
}

Error just_written() { return {Code::busy, "it has just been written; run this again"}; }

struct VmState {
  bool runs = false, has_source = false, has_overlay = false, has_target = false;
};

Result<VmState> look_at_vm(const FileMove& move) {
  if (!move.vm) return VmState();
  ASSIGN(const Json seen,
         ask_hook("move-look", {{"uuid", move.vm->uuid}, {"image", move.source.path().string()}}));
  ASSIGN(const auto objection, field<std::string>(seen, "objection"));
  if (!objection.empty()) return fail(Code::busy, "{} {}", move.vm->name, objection);
  ASSIGN(const auto images, field<std::set<std::string>>(seen, "images"));
  const VmState state{field<bool>(seen, "runs") == true, images.contains(move.source.path()),
                      images.contains(move.overlay()), images.contains(move.target)};
  if (state.has_overlay && !state.runs)
    return fail(Code::busy, "{} was stopped in its move; start it, and run this again",
                move.vm->name);
  return state;
}

Status check_overlay(const FileMove& move, VmState vm) {
  if (!is_taken(move.overlay())) return ok();
  ASSIGN(const auto bases, named_bases(move.overlay()));
  const bool is_ours = bases.size() == 1 && bases[0].inode == move.source.id.inode_number();
  if (is_ours && (vm.has_overlay || vm.has_target)) return ok();
  return fail(Code::exists,
              "{} is in the way. If a VM has it, run this on that VM's host; otherwise remove it",
              move.overlay().string());
}

class Mover {
 public:
  Mover(const FileMove& move, const MoveContext& context) : move_(move), context_(context) {}

  Status run() {
    ASSIGN(const VmState vm, look_at_vm(move_));
    TRY(check_overlay(move_, vm));
    ASSIGN(const bool is_target_in_force, is_in_force(vm));
    if (!is_target_in_force) {
      TRY(go_back_to_the_draft(vm));
      TRY(vm.runs && (vm.has_source || vm.has_overlay) ? switch_the_guest(vm) : switch_at_rest());
    }
    removexattr(target_.c_str(), mirror_xattr);
    TRY(hold_the_unchanged_source());
    TRY(adopt());
    if (move_.vm) TRY(redefine());
    return retire();
  }

 private:
  Json request() const { return {{"uuid", move_.vm->uuid}, {"overlay", move_.overlay().string()}}; }

  Error both_have_changed() const {
    return {Code::exists,
            fmt::format("both it and its copy {} have been written since the copy was made; "
                        "remove the one that you do not need",
                        target_.string())};
  }

  // Whether the target is what counts from now on.
  Result<bool> is_in_force(VmState vm) const {
    if (!is_taken(target_)) return false;
    if (!is_copy_of(*source_.volume, source_.id, target_))
      return fail(Code::exists, "{} exists", target_.string());
    ASSIGN(const Divergence found, compare(source_.path(), target_));
    ASSIGN(const auto mirror, note_of(target_, mirror_xattr));
    if (vm.has_overlay && mirror) return false;
    const bool is_source_in_use = vm.has_overlay || (vm.runs && vm.has_source);
    if (!found.has_source_changed && !is_source_in_use && (vm.has_target || !mirror))
      return vm.has_target || found.has_copy_changed || found.missing.empty();
    if (found.has_copy_changed || vm.has_target) return fail(both_have_changed());
    return false;
  }

  Status go_back_to_the_draft(VmState vm) const {
    if (vm.has_overlay) TRY(ask_hook("move-abort", request()));
    if (!is_taken(target_)) return ok();
    ASSIGN(const LockedFile held, hold_for_replacement(target_));
    ASSIGN(const bool is_target_in_force, is_in_force(vm));
    if (is_target_in_force) return fail(Code::busy, "{} has just been written", target_.string());
    TRY(backup::run_atsfs({"unprotect", target_}));
    return rename_to_a_free_name(target_, draft_);
  }

  Status name_the_copy(bool is_for_a_mirror) const {
    ASSIGN(const FileDescriptor file, source_.open());
    ASSIGN(const auto facts, backup::facts_of(*source_.volume, source_.place, file.number()));
    TRY(backup::apply_facts(draft_, facts));
    TRY(set_note(draft_, copy_xattr, identity_of(*source_.volume, source_.id)));
    if (is_for_a_mirror) TRY(set_note(draft_, mirror_xattr));
    if (!is_for_a_mirror) removexattr(draft_.c_str(), mirror_xattr);
    return rename_to_a_free_name(draft_, target_);
  }

  // Most is copied before the hold, so that a VM can start meanwhile.
  Status switch_at_rest() {
    TRY(copy_up_to_now(source_, draft_, context_));
    ASSIGN(held_, hold_for_replacement(source_.path()));
    ASSIGN(const Divergence found, compare(source_.path(), draft_));
    if (found.has_source_changed || !found.missing.empty())
      TRY(copy_up_to_now(source_, draft_, context_));
    return name_the_copy(false);
  }

  Status switch_the_guest(VmState vm) const {
    Json order = request();
    order["mountpoint"] = source_.volume->mountpoint.string();
    if (!vm.has_overlay) {
      TRY(copy_up_to_now(source_, draft_, context_));
      Json diversion = order;
      diversion["image"] = source_.path().string();
      TRY(ask_hook("move-divert", diversion));
    }
    TRY(copy_up_to_now(source_, draft_, context_));
    TRY(name_the_copy(true));
    order["copy"] = target_.string();
    TRY(ask_hook("move-mirror", order));
    return ok();
  }

  Status hold_the_unchanged_source() {
    if (held_) return ok();
    ASSIGN(held_, hold_for_replacement(source_.path()));
    ASSIGN(const Divergence found, compare(source_.path(), target_));
    return found.has_source_changed ? fail(just_written()) : ok();
  }

  // What only a whole copy may have.
  Status adopt() const {
    ASSIGN(const FileDescriptor source, source_.open());
    ASSIGN(const FileDescriptor target, open_to_read(target_));
    ASSIGN(const auto disk, backup::disk_identity(*source_.volume, source_.place, source.number()));
    if (!backup::is_of_a_small_file(disk))
      TRY(backup::keep_disk_identity(context_.to, target.number(), disk));
    return source_.is_protected ? backup::run_atsfs({"protect", target_}) : ok();
  }

  Status redefine() const {
    Json order = request();
    order.update({{"image", source_.path().string()}, {"copy", target_.string()}});
    TRY(ask_hook("move-redefine", order));
    return ok();
  }

  Status check_is_spare(const fs::path& source) const {
    ASSIGN(const Divergence found, compare(source, target_));
    if (found.has_source_changed) return fail(just_written());
    if (found.missing.empty()) return ok();
    return fail(Code::exists,
                "it has been moved, but its snapshot '{}' came too late for that; delete that, and "
                "run this again",
                found.missing);
  }

  Status remove_overlay() const {
    if (!is_taken(move_.overlay())) return ok();
    ASSIGN(const Snapshots snapshots, list_snapshots(move_.overlay()));
    for (const ListedSnapshot& one : snapshots) {
      if (one.name.starts_with(backup::snapshot_prefix)) continue;
      return fail(Code::exists,
                  "it has been moved, but {} needs it; delete that, and run this again",
                  one.path());
    }
    return backup::discard(move_.overlay());
  }

  // Once it is hidden no guest can come, even if a fence has ended our hold.
  Status retire() {
    const fs::path path = source_.path();
    const fs::path hidden = path.parent_path() / fmt::format("{}{}{:x}", backup::unfinished_prefix,
                                                             retiring, source_.id.inode_number());
    TRY(remove_overlay());
    TRY(source_.open());
    TRY(check_is_spare(path));
    removexattr(path.c_str(), moved_xattr);
    TRY(set_note(path, name_xattr, path.filename()));
    if (source_.is_protected) TRY(backup::run_atsfs({"unprotect", path}));
    TRY(rename_to_a_free_name(path, hidden));
    const Status decided = [&]() -> Status {
      ASSIGN(const LockedFile again, hold_for_replacement(hidden));
      if (file_at(hidden) != source_.id.inode_number())
        return fail(Code::stale, "it has been replaced");
      TRY(check_is_spare(hidden));
      return set_note(hidden, moved_xattr);
    }();
    held_ = LockedFile();
    if (!decided && file_at(hidden) != source_.id.inode_number())
      TRY(rename_to_a_free_name(hidden, path));
    if (is_taken(hidden)) TRY(finish_retiring(*source_.volume, hidden, target_));
    return decided;
  }

  const FileMove& move_;
  const MoveContext& context_;
  const backup::SourceFile& source_ = move_.source;
  const fs::path& target_ = move_.target;
  const fs::path draft_ = move_.draft();
  LockedFile held_;
};

Status check_is_still_there(const backup::SourceFile& file) {
  TRY(file.open());
  return ok();
}

Result<backup::Claim> claim(const FileMove& move, const MoveContext& context) {
  ASSIGN(auto held, claim_move(context.board, *move.source.volume, move.source.id));
  if (!held) return fail(Code::busy, "another command is moving it");
  return std::move(*held);
}

}  // namespace

fs::path FileMove::draft() const {
  return target.parent_path() / fmt::format("{}moving-{}", backup::unfinished_prefix,
                                            identity_of(*source.volume, source.id));
}

Result<std::optional<backup::Claim>> claim_move(const backup::JobBoard& board,
                                                const backup::SourceVolume& volume, FileId source) {
  return board.claim("move-" + identity_of(volume, source));
}

bool is_copy_of(const backup::SourceVolume& volume, FileId source, const fs::path& target) {
  return note_of(target, copy_xattr).value_or(std::nullopt) == identity_of(volume, source);
}

Status check_move(const FileMove& move) {
  if (is_taken(move.target) && !is_copy_of(*move.source.volume, move.source.id, move.target))
    return fail(Code::exists, "{} exists", move.target.string());
  TRY(check_hides_no_snapshot(move.target));
  ASSIGN(const VmState vm, look_at_vm(move));
  TRY(check_overlay(move, vm));
  ASSIGN(const Snapshots snapshots, move.source.snapshots());
  constexpr size_t room_for_checkpoints = 2;
  if (std::ranges::count_if(
          snapshots,
          [](const ListedSnapshot& one) { return !one.name.starts_with(checkpoint_prefix); }) +
          room_for_checkpoints >
      max_snapshots)
    return fail(Code::too_large, "it needs room for two more snapshots; delete some");
  ASSIGN(const std::string holder, move.source.volume->holder_of(move.source.id));
  if (holder.empty() || (vm.runs && vm.has_source)) return ok();
  return fail(Code::busy, "{} is writing it, and not for a VM that libvirt runs on this host",
              holder);
}

Status prepare_template(const FileMove& move, const MoveContext& context) {
  // Another host may be at it.
  for (;; std::this_thread::sleep_for(1s)) {
    const Result<backup::Claim> held = claim(move, context);
    if (failed_with(held, Code::busy)) continue;
    if (!held) return fail(held.error());
    if (!is_copy_of(*move.source.volume, move.source.id, move.target))
      return copy_snapshots(move.source, move.draft(), context);
    ASSIGN(const Snapshots snapshots, list_snapshots(move.target));
    for (const ListedSnapshot& one : snapshots) context.templates.add(move.target, one.id.identity);
    return ok();
  }
}

Status move_file(const FileMove& move, const MoveContext& context) {
  ASSIGN(const backup::Claim held, claim(move, context));
  const Status source = check_is_still_there(move.source);
  const bool has_another_moved_it = failed_with(source, Code::stale) &&
                                    is_copy_of(*move.source.volume, move.source.id, move.target);
  if (!source) return has_another_moved_it ? ok() : fail(source.error());
  return Mover(move, context).run();
}

Result<std::optional<std::string>> former_name_of(const fs::path& hidden) {
  if (!hidden.filename().native().starts_with(
          fmt::format("{}{}", backup::unfinished_prefix, retiring)))
    return std::nullopt;
  return note_of(hidden, name_xattr);
}

Status finish_retiring(const backup::SourceVolume& volume, const fs::path& hidden,
                       const fs::path& target) {
  ASSIGN(const auto name, former_name_of(hidden));
  ASSIGN(const auto is_moved, note_of(hidden, moved_xattr));
  ASSIGN(const uint64_t inode, file_at(hidden));
  if (!name) return fail(Code::invalid, "{} is not from a move", hidden.string());
  if (!is_moved) return rename_to_a_free_name(hidden, hidden.parent_path() / *name);
  if (is_copy_of(volume, FileId::from_inode_number(inode), target)) TRY(delete_checkpoints(target));
  const Status discarded = backup::discard(hidden);
  if (discarded) return ok();
  return fail(discarded.error().code,
              "it has moved to {}, but the old file is only hidden, so run this again: {}",
              target.string(), discarded.error().message);
}

}  // namespace atsfs::cli::move
