#include "redo/peer_journal.h"

namespace atsfs {
namespace {

constexpr uint32_t first_read_pages = 8;
constexpr uint32_t max_read_pages = 128;

struct Scanned {
  Unpublished found;
  Sequence gap;
};

bool changes(const JournalRecord& record, ByteRange bytes) {
  if (record.change == Change::touch) return false;
  if (record.change == Change::resize) return record.value <= bytes.last;
  const uint64_t blocks = record.change == Change::discard ? record.count : 1;
  const uint64_t first = record.logical.value * block_bytes;
  return bytes.overlaps({first, first + blocks * block_bytes - 1});
}

Task<Result<Scanned>> scan(Session& session, Incarnation writer, FileIndex file, ByteRange bytes,
                           Sequence tail) {
  const Geometry& geometry = session.geometry();
  const uint32_t capacity = geometry.journal_capacity;
  Scanned scanned{.gap = tail};
  // One copy is enough, until it lacks a page. Then the other is asked, from there on.
  int copy = 0, copies_lacking = 0;
  bool was_unreadable = false;
  for (uint32_t stride = first_read_pages; scanned.gap - tail < capacity && copies_lacking < 2;) {
    const uint32_t count = geometry.journal_run(scanned.gap, stride);
    CO_ASSIGN(Bytes run,
              co_await session.read_table(geometry.journal(writer.slot, scanned.gap, copy),
                                          count * page_sectors, Lane::metadata));
    stride = std::min(2 * stride, max_read_pages);
    for (uint32_t step = 0; step < count; ++step) {
      const auto sectors = sector_at(run, step * page_sectors, page_sectors);
      CO_ASSIGN(const auto page, decode_journal_page(sectors, geometry, writer, scanned.gap));
      if (!page) {
        was_unreadable = is_unreadable(sectors) || (copies_lacking > 0 && was_unreadable);
        ++copies_lacking;
        copy = 1 - copy;
        stride = 1;
        break;
      }
      copies_lacking = 0;
      ++scanned.gap;
      for (const JournalRecord& record : page->records) {
        if (record.file != file || !changes(record, bytes)) continue;
        scanned.found.end = scanned.gap;
        if (record.change == Change::resize) scanned.found.last_resize = record;
      }
    }
  }
  if (copies_lacking == 2 && was_unreadable) {
    co_return fail(Code::io, "the array cannot read the journal of this file's writer");
  }
  co_return scanned;
}

}  // namespace

Task<Result<Unpublished>> find_unpublished(Session& session, Registry& registry, Incarnation writer,
                                           FileIndex file, ByteRange bytes) {
  const Peer& peer = registry.peer(writer.slot);
  // Pages are overwritten only below the tail, so a gap that it has not passed is the real end.
  // What was acknowledged before this call is within a lap of the tail, which bounds the retries.
  std::optional<Scanned> scanned;
  std::optional<Sequence> limit;
  for (;;) {
    CO_TRY(co_await registry.refresh(writer));
    if (registry.has_ended(writer)) co_return Unpublished{};
    if (!peer.intact || peer.incarnation() != writer ||
        writer.slot.value >= session.geometry().host_slots) {
      co_return fail(Code::io, "cannot read the slot of this file's writer; run 'atsfs check'");
    }
    const Sequence tail = peer.record.bulletin.journal_tail;
    if (!limit) limit = tail + session.geometry().journal_capacity;
    if (tail >= *limit) co_return Unpublished{};
    if (scanned && tail <= scanned->gap) co_return scanned->found;
    CO_ASSIGN(scanned, co_await scan(session, writer, file, bytes, tail));
  }
}

}  // namespace atsfs
