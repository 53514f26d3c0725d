#include "fuse/arriving_readers.h"

#include <algorithm>

#include "base/hooks.h"
#include "guest/guest_notes.h"
#include "guest/plugged_disks.h"
#include "guest/saved_bases.h"

namespace atsfs::fuse {
namespace {

bool is_an_unjudged_reader(Filesystem& filesystem, const Opening& opening) {
  const Token& token = opening.handle->token();
  // A running guest copies its locks to each new descriptor.
  auto has_taken_it_up = [](const Opening* any) {
    return any->handle->token().is_open_for_writing ||
           (any->access() != Access::none && !any->is_locked_for_its_guest());
  };
  return token.program != Program::tpm && !token.was_open_for_writing &&
         filesystem.files.is_guests(opening) &&
         std::ranges::none_of(opening.of_its_process(), has_taken_it_up) &&
         !is_admitted_reader(filesystem.host, token.process, token.file) &&
         guard("arriving_reader_is_judged");
}

bool is_yet_to_be_admitted(Filesystem& filesystem, const Opening& opening) {
  return opening.handle->token().guest.credential.is_missing() &&
         is_an_unjudged_reader(filesystem, opening);
}

std::optional<SavedBase> as_listed(Filesystem& filesystem, Process guest, uint64_t inode) {
  for (const FileId any : filesystem.files.files_of(guest)) {
    const auto list = parse_bases(brought_list(filesystem.host, guest, any).value_or(""));
    for (const SavedBase base : list.value_or(std::vector<SavedBase>())) {
      if (base.inode == inode) return base;
    }
  }
  return std::nullopt;
}

// A guest that is wrongly taken to have one is refused at that file's first hold.
bool gets_a_file_without_a_list(Filesystem& filesystem, Process guest) {
  return std::ranges::any_of(filesystem.files.files_of(guest), [&](FileId file) {
    const Opening* const opening = filesystem.files.find_latest(guest, file);
    if (!opening || brought_list(filesystem.host, guest, file)) return false;
    const Handle& handle = *opening->handle;
    return !handle.token().guest.credential.is_missing() || handle.is_being_handed_here();
  });
}

Task<bool> is_a_medium(Volume& volume, FileId file) {
  for (const char* name : {"user.atsfs.medium", "user.atsfs.rewritable"}) {
    const Result<std::string> mark = co_await volume.get_xattr(file, name);
    if (mark == "1") co_return true;
  }
  co_return false;
}

Task<bool> is_excused(Filesystem& filesystem, Process guest, uid_t user, FileId file) {
  if (is_libvirts(guest)) co_return true;
  const std::shared_ptr<Volume> volume = filesystem.host.volume();
  const bool is_declared = co_await is_a_medium(*volume, file);
  if (is_declared) co_return true;
  co_return co_await filesystem.programs.is_judged_by_the_hook(guest, user);
}

// A guest that starts with -loadvm gets its other files as one that boots, so they show nothing.
Task<Status> judge(Filesystem& filesystem, Opening& opening) {
  const Process guest = opening.handle->token().process;
  const FileId file = opening.handle->id();
  const bool has_come = opening.handle->token().guest.credential.is_missing();
  const std::shared_ptr<Volume> volume = filesystem.host.volume();
  if (const std::optional<SavedBase> listed = as_listed(filesystem, guest, file.inode_number())) {
    if (!guard("bases_are_checked_at_the_start")) co_return ok();
    co_return co_await check_bases(volume, to_string(*listed), std::nullopt);
  }
  if (has_come && gets_a_file_without_a_list(filesystem, guest)) co_return ok();
  const bool needs_nothing = co_await is_excused(filesystem, guest, opening.marks.user, file);
  if (needs_nothing) co_return ok();
  // A base is taken up before the disk above it, whose ticket may come with the connection.
  if (has_come) co_await filesystem.host.link_watch().match_now(*opening.handle);
  if (has_come && gets_a_file_without_a_list(filesystem, guest)) co_return ok();

  const std::string mountpoint = filesystem.connections.at(the_mount)->path;
  const Result<std::string> path = co_await volume->path_of(file);
  co_return fail(
      Code::superseded,
      "process {0} is refused {1:?}: its guest comes from elsewhere, and has no ticket that shows "
      "how this file stood. Run 'atsfs handoff {1:?} --here --process {0}' with the --ticket that "
      "'atsfs ticket' printed for that file, or with --unchecked if it has not changed, and give "
      "this QEMU 'cont'. If that has ended, leave out --process and start it again. An ISO needs "
      "neither once its attribute user.atsfs.medium is 1",
      guest.id, path ? mountpoint + *path : "FILE");
}

Task<Status> judge_once(Filesystem& filesystem, Opening& opening) {
  CO_TRY(co_await judge(filesystem, opening));
  if (filesystem.files.is_guests(opening))
    note_admitted_reader(filesystem.host, opening.handle->token().process, opening.handle->id());
  co_return ok();
}

}  // namespace

void note_brought_list(Host& host, const Opening& opening) {
  const Token& token = opening.handle->token();
  std::optional<Credential> shown = token.guest.credential;
  if (shown->is_missing()) {
    shown = host.vouchers().take(token.file, token.process);
    if (!shown || !shown->is_missing()) return;  // only a reader's ticket leaves such a one
  } else if (!shown->names_a_hold() || token.guest.has_held) {
    return;
  }
  if (const std::optional<std::string> list = bases_for(host, token.file, shown->ticket))
    note_brought_list(host, token.process, token.file, list);
}

Task<Status> admit_arriving_reader(Filesystem& filesystem, Opening& opening) {
  if (!is_yet_to_be_admitted(filesystem, opening)) co_return ok();
  co_return co_await judge_once(filesystem, opening);
}

Task<Status> admit_if_it_has_loadvm(Filesystem& filesystem, Opening& opening) {
  const Token token = opening.handle->token();
  const Credential& shown = token.guest.credential;
  // The operator's word leaves no tenure.
  if (token.program != Program::guest || shown.kind != Credential::Kind::needless ||
      shown.tenure == Tenure{} || !is_an_unjudged_reader(filesystem, opening))
    co_return ok();
  const std::optional<bool> has_it =
      co_await filesystem.programs.has_loadvm(token.process, opening.marks.user);
  if (has_it != true) co_return ok();
  Host& host = filesystem.host;
  const std::optional<Credential> left = host.vouchers().take(token.file, token.process);
  if (left && left->is_missing() && !brought_list(host, token.process, token.file))
    note_brought_list(host, token.process, token.file, bases_for(host, token.file, left->ticket));
  if (!left || left->kind != Credential::Kind::needless)
    co_return co_await judge_once(filesystem, opening);
  note_admitted_reader(host, token.process, token.file);
  co_return ok();
}

Task<Status> admit_to_a_snapshot(Filesystem& filesystem, Process guest, uid_t user,
                                 SnapshotId snapshot, SnapshotCall call) {
  const uint64_t inode = snapshot.inode_number();
  // Such a file is refused in its turn, unless it comes by a migration or the operator's word.
  const std::shared_ptr<Volume> volume = filesystem.host.volume();
  for (const FileId file : filesystem.files.files_of(guest)) {
    if (brought_list(filesystem.host, guest, file)) continue;
    const bool is_declared = co_await is_a_medium(*volume, file);
    if (!is_declared) co_return ok();
  }
  if (as_listed(filesystem, guest, inode) ||
      filesystem.host.vouchers().take(FileId::from_inode_number(inode), guest) ||
      !guard("arriving_reader_is_judged"))
    co_return ok();
  const Startup startup = co_await filesystem.programs.startup_of(guest.id, user);
  const bool is_plugged_in =
      startup == Startup::over && filesystem.host.link_watch().has_arrived(guest);
  const bool may_open_more =
      startup == Startup::under_way &&
      (call == SnapshotCall::seek || filesystem.files.files_of(guest).empty());
  if (is_plugged_in || may_open_more) co_return ok();
  const bool needs_nothing = co_await is_excused(filesystem, guest, user, snapshot.file);
  if (needs_nothing) co_return ok();
  co_return fail(
      Code::superseded,
      "process {} is refused a snapshot of this image: its guest comes from elsewhere, "
      "and nothing shows that it has read this one. Run 'atsfs handoff IMAGE@NAME --here' "
      "with the --ticket that 'atsfs ticket IMAGE@NAME' printed then, or with "
      "--unchecked, and give this QEMU 'cont', or start it again",
      guest.id);
}

Task<Status> admit_if_it_loads_state(Filesystem& filesystem, Opening& opening) {
  if (!is_yet_to_be_admitted(filesystem, opening)) co_return ok();
  const Startup startup = co_await filesystem.programs.startup_of(
      opening.handle->token().process.id, opening.marks.user);
  if (startup != Startup::loads_state) co_return ok();
  co_return co_await admit_arriving_reader(filesystem, opening);
}

}  // namespace atsfs::fuse
