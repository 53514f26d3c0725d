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

Task<Result<Bytes>> read_pages(Session& session, Incarnation writer, Sequence first, uint32_t count,
                               int copy) {
  return session.read_table(session.geometry().journal(writer.slot, first, copy),
                            count * page_sectors, Lane::metadata);
}

std::span<const uint8_t> page_at(std::span<const uint8_t> run, uint32_t index) {
  const auto bytes = run.subspan(index * page_bytes, page_bytes);
  return is_unreadable(bytes) ? std::span<const uint8_t>() : bytes;
}

Task<Result<Scanned>> scan(Session& session, Incarnation writer, FileIndex file, ByteRange bytes,
                           Sequence tail) {
  const Geometry& geometry = session.geometry();
  const uint32_t capacity = geometry.journal_capacity;
  Scanned scanned{.gap = tail};
  // One copy is enough, until it lacks a page. Then the other is asked, from there on.
  int copy = 0;
  for (uint32_t stride = first_read_pages; scanned.gap - tail < capacity;) {
    const uint32_t count = geometry.journal_run(scanned.gap, stride);
    CO_ASSIGN(const Bytes run, co_await read_pages(session, writer, scanned.gap, count, copy));
    stride = std::min(2 * stride, max_read_pages);
    for (uint32_t step = 0; step < count; ++step) {
      JournalCopies copies{page_at(run, step), {}};
      JournalLookup found = look_up_journal_page(copies, geometry, writer, scanned.gap);
      if (found.is_unknown) {
        CO_ASSIGN(const Bytes other,
                  co_await read_pages(session, writer, scanned.gap, 1, 1 - copy));
        copies[1] = page_at(other, 0);
        found = look_up_journal_page(copies, geometry, writer, scanned.gap);
      }
      if (found.is_unknown) {
        co_return fail(Code::io, "the array cannot read the journal of this file's writer");
      }
      CO_ASSIGN(const auto page, std::move(found.page));
      if (!page) co_return scanned;
      ++scanned.gap;
      for (const JournalRecord& record : page->records) {
        if (record.file != file || !changes(record, bytes)) continue;
        scanned.found.end = scanned.gap;
        if (record.change == Change::resize) scanned.found.last_resize = record;
      }
      if (found.copy == 0) continue;
      copy = 1 - copy;
      stride = 2;
      break;
    }
  }
  co_return scanned;
}

}  // namespace

Task<Result<Unpublished>> find_unpublished(Session& session, Registry& registry, Incarnation writer,
                                           FileIndex file, ByteRange bytes) {
  // A rescue slot has a lease only in passing, after the replay, and writes nothing.
  if (writer.slot.value >= session.geometry().host_slots) co_return Unpublished{};
  const Peer& peer = registry.peer(writer.slot);
  // Pages are overwritten only below the tail, so a gap that it has not passed is the real end.
  // What was acknowledged before this call is within a lap of the tail, which bounds the retries.
  std::optional<Scanned> scanned;
  std::optional<Sequence> limit;
  for (;;) {
    CO_TRY(co_await registry.refresh(writer));
    if (registry.has_ended(writer)) co_return Unpublished{};
    if (!peer.intact || peer.incarnation() != writer) {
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
