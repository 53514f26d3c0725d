#include "fuse/header_reads.h"

#include "machine/process.h"

namespace atsfs::fuse {
namespace {

constexpr Duration look_period = 250ms, time_to_load_bitmaps = 10s;

}  // namespace

void note_header(Filesystem& filesystem, Opening& opening, std::span<const uint8_t> header) {
  const Qcow2Parts tables = Qcow2Parts::named_by(header);
  for (Opening* each : opening.of_its_process()) {
    if (each->marks.qcow2_parts == tables && !tables.has_bitmaps) continue;
    each->marks.qcow2_parts = tables;
    if (tables.has_bitmaps)
      each->marks.loads_bitmaps_until = filesystem.host.loop().now() + time_to_load_bitmaps;
    filesystem.files.keep(*each);
  }
}

void note_answer(Filesystem& filesystem, Opening& opening) {
  Instant& until = opening.marks.loads_bitmaps_until;
  if (until == Instant{} || filesystem.host.loop().now() < until) return;
  until = {};
  filesystem.files.keep(opening);
}

bool may_be_reopening(const Opening& opening, std::optional<uint64_t> read_offset) {
  return opening.program() == Program::tpm || opening.marks.loads_bitmaps_until != Instant{} ||
         (read_offset && opening.marks.qcow2_parts.contain(*read_offset));
}

Task<bool> hold_header_read(Request request, Opening& opening) {
  if (!opening.may_be_resumed()) co_return false;
  request.note.inheritances = 0;  // it may wait through any number of restarts
  EventLoop& core = request.filesystem.host.loop();
  while (opening.may_be_resumed() && !request.connection.stopping) {
    const bool has_been_killed = co_await is_ending(core, opening.handle->token().process);
    if (has_been_killed) co_return false;
    co_await core.sleep(look_period);
  }
  co_return !opening.handle->is_suspended();
}

}  // namespace atsfs::fuse
