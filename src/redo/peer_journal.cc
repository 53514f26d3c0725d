#include "redo/peer_journal.h"

namespace atsfs {
namespace {

constexpr uint32_t first_read_sectors = 8;
constexpr uint32_t max_read_sectors = 512;

struct Scanned {
  Sequence end_of_changes;
  Sequence gap;
};

Task<Result<Scanned>> scan(Session& session, Incarnation writer, FileIndex file, Sequence tail) {
  const Geometry& geometry = session.geometry();
  const uint32_t capacity = geometry.journal_capacity;
  auto changes_file = [&](const JournalRecord& record) {
    return record.file == file && record.change != Change::touch;
  };
  Scanned scanned{.gap = tail};
  for (uint32_t stride = first_read_sectors; scanned.gap - tail < capacity;
       stride = std::min(2 * stride, max_read_sectors)) {
    const uint64_t count = std::min<uint64_t>(stride, capacity - scanned.gap.value % capacity);
    CO_ASSIGN(Bytes bytes, co_await session.read_table(geometry.journal(writer.slot, scanned.gap),
                                                       2 * count, Lane::metadata));
    for (uint64_t step = 0; step < count; ++step) {
      auto copies = sector_at(bytes, 2 * step, 2);
      auto sector = decode_journal_sector(copies, geometry, writer, scanned.gap);
      if (!sector && is_unreadable(copies)) {
        co_return fail(Code::io, "the array cannot read the journal of this file's writer");
      }
      if (!sector) co_return scanned;
      ++scanned.gap;
      if (std::ranges::any_of(sector->records, changes_file)) scanned.end_of_changes = scanned.gap;
    }
  }
  co_return scanned;
}

}  // namespace

Task<Result<Sequence>> find_end_of_changes(Session& session, Registry& registry, Incarnation writer,
                                           FileIndex file) {
  const Peer& peer = registry.peer(writer.slot);
  // Sectors are overwritten only below the tail, so a gap that it has not passed is the real end.
  // What was acknowledged before this call is within a lap of the tail, which bounds the retries.
  std::optional<Scanned> scanned;
  std::optional<Sequence> limit;
  for (;;) {
    CO_TRY(co_await registry.refresh(writer));
    if (registry.has_ended(writer)) co_return Sequence{};
    if (!peer.intact || peer.incarnation() != writer ||
        writer.slot.value >= session.geometry().host_slots) {
      co_return fail(Code::io, "cannot read the slot of this file's writer; run 'atsfs check'");
    }
    const Sequence tail = peer.record.bulletin.journal_tail;
    if (!limit) limit = tail + session.geometry().journal_capacity;
    if (tail >= *limit) co_return Sequence{};
    if (scanned && tail <= scanned->gap) co_return scanned->end_of_changes;
    CO_ASSIGN(scanned, co_await scan(session, writer, file, tail));
  }
}

}  // namespace atsfs
