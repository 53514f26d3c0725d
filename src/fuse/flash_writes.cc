#include "fuse/flash_writes.h"

#include "fuse/header_reads.h"
#include "image/image.h"

namespace atsfs::fuse {
namespace {

constexpr Duration gap_between_attempts = 250ms;
// Arm's is 64 MiB, and a little more as qcow2.
constexpr uint64_t largest_flash = 65 * MiB, largest_flash_of_a_pc = 4 * MiB;

// A file that QEMU reaches through a link or an export is on its command line by another name.
// If that no longer leads to it, it goes by its size. It is empty if the command line cannot be
// read.
Task<std::optional<bool>> is_a_flash(Filesystem& filesystem, Opening& opening) {
  const Token& token = opening.handle->token();
  const uint64_t size = filesystem.nodes.at(opening.node()).saved.size;
  const bool is_a_vms = token.program == Program::guest || token.program == Program::incoming_guest;
  if (!is_a_vms || token.process.id == 0 || size > largest_flash) co_return false;
  if (!opening.mention) {
    const Geometry geometry = opening.handle->image().context().geometry();
    auto is_its_path = [geometry, hash = opening.marks.path_hash](std::string_view path) {
      return hash_name(geometry, {}, path).value == hash;
    };
    const std::optional<Mention> mention = co_await filesystem.programs.find_mention(
        token.process, opening.marks.user, token.file.inode_number(), is_its_path);
    if (!mention) co_return std::nullopt;
    opening.mention = mention;
  }
  const bool is_too_small_for_a_disk = size > 0 && size <= largest_flash_of_a_pc &&
                                       !opening.was_empty &&
                                       opening.marks.qcow2_parts == Qcow2Parts{};
  co_return opening.mention == Mention::as_a_flash ||
      (opening.mention == Mention::perhaps_as_a_flash && is_too_small_for_a_disk);
}

}  // namespace

Task<bool> hold_flash_write(Request request, Opening& opening, Error failure) {
  const bool may_pass = failure.code == Code::no_space || failure.code == Code::io ||
                        failure.code == Code::not_ready || failure.code == Code::damaged;
  const bool was_suspended = opening.may_be_resumed();
  if (!may_pass && !was_suspended) co_return false;
  const std::optional<bool> is_one = co_await is_a_flash(request.filesystem, opening);
  if (is_one == false) co_return false;
  if (is_one && was_suspended) co_return co_await hold_header_read(request, opening);
  if (is_one) failure.message += "; a guest waits to write its firmware's variables";
  request.filesystem.failures.report(failure, opening.handle->id());
  request.note.inheritances = 0;  // it may wait through any number of restarts
  EventLoop& core = request.filesystem.host.loop();
  co_await core.sleep(gap_between_attempts);
  const bool has_been_killed = co_await is_ending(core, opening.handle->token().process);
  co_return !has_been_killed && !request.connection.stopping;
}

}  // namespace atsfs::fuse
