#include "redo/peer_journal.h"

#include "claim/damage_watch.h"

namespace atsfs {
namespace {

constexpr uint32_t first_read_pages = 8;
constexpr uint32_t max_read_pages = 128;

Task<Result<Bytes>> read_pages(HostSession& session, Incarnation writer, Sequence first,
                               uint32_t count, int copy) {
  return session.read_table(session.geometry().journal(writer.slot, first, copy),
                            count * page_sectors, Lane::metadata);
}

std::span<const uint8_t> page_at(std::span<const uint8_t> run, uint32_t index) {
  const auto bytes = run.subspan(index * page_bytes, page_bytes);
  return is_unreadable(bytes) ? std::span<const uint8_t>() : bytes;
}

Error unreadable_journal() {
  return {Code::io, "the array cannot read the journal of this file's writer"};
}

}  // namespace

Task<Result<Peer>> glance_at(HostSession& session, Registry& registry, Incarnation writer) {
  if (registry.has_ended(writer)) co_return registry.peer(writer.slot);
  const Sector address = session.geometry().slot(writer.slot);
  SectorBytes bytes;
  const Status read = co_await read_records(session, address, bytes);
  if (!failed_with(read, Code::io)) CO_TRY(read);
  if (!read) bytes = {};
  const auto slot = decode<SlotRecord>(bytes, session.geometry(), address);
  Peer seen = registry.peer(writer.slot);
  if (slot && slot->stamp.version > seen.version) {
    seen = {writer.slot, slot->record, slot->stamp.version};
  }
  if (!guard("only_durable_slots_are_believed"))
    registry.note(seen.slot, seen.record, seen.version);
  if (seen.shows_ended(writer) || (slot && slot->record.number == writer.number)) co_return seen;
  co_return fail(Code::io, "cannot read the slot of this file's writer; run 'atsfs check'");
}

PeerJournal::PeerJournal(HostSession& session, Registry& registry, FileIndex file,
                         const LeaseRecord& lease)
    : session_(session), registry_(registry), file_(file), tenure_(lease.tenure) {
  // A rescue slot has a lease only in passing, after the replay, and writes nothing.
  const bool has_journal = lease.writer.slot.value < session.geometry().host_slots;
  if (has_journal && lease.writer != session.self() && !lease.background) writer_ = lease.writer;
}

Task<Result<std::optional<PeerJournal::Records>>> PeerJournal::read_on() {
  std::optional<Scanned> scanned;
  if (lap_end_ && !registry_.has_ended(writer_)) {
    CO_ASSIGN(scanned, co_await scan());
  }
  CO_ASSIGN(const Peer slot, co_await glance_at(session_, registry_, writer_));
  if (slot.shows_ended(writer_)) {
    writer_ = {};
    co_return std::nullopt;
  }
  // Pages are overwritten only below the tail, so a gap that it has not passed is the real end.
  const Sequence tail = slot.record.bulletin.journal_tail;
  if (scanned && tail <= scanned->gap) {
    if (scanned->is_gap_in_one_copy && scanned->gap < slot.record.bulletin.lone_end &&
        guard("reader_heeds_lone_pages"))
      co_return fail(unreadable_journal());
    next_ = scanned->gap;
    last_resize_ = scanned->last_resize;
    co_return std::move(scanned->records);
  }
  if (!lap_end_) lap_end_ = tail + session_.geometry().journal_capacity;
  next_ = tail;
  co_return std::nullopt;
}

Task<Result<PeerJournal::Scanned>> PeerJournal::scan() const {
  const Geometry& geometry = session_.geometry();
  Scanned scanned{.gap = next_, .last_resize = last_resize_};
  // One copy is enough, until it lacks a page. Neither is read twice: what both have lacked was not
  // acknowledged before we began, and to ask again would be to chase a busy writer.
  for (uint32_t stride = first_read_pages; scanned.gap - next_ < geometry.journal_capacity;) {
    const Sequence first = scanned.gap;
    const uint32_t count = geometry.journal_run(first, stride);
    CO_ASSIGN(const Bytes run, co_await read_pages(session_, writer_, first, count, 0));
    Bytes other;
    stride = std::min(2 * stride, max_read_pages);
    for (uint32_t step = 0; step < count; ++step) {
      JournalCopies copies{page_at(run, step), {}};
      JournalLookup found = look_up_journal_page(copies, geometry, writer_, scanned.gap);
      if (found.is_unknown) {
        if (other.empty()) {
          CO_ASSIGN(other, co_await read_pages(session_, writer_, first, count, 1));
        }
        copies[1] = page_at(other, step);
        found = look_up_journal_page(copies, geometry, writer_, scanned.gap);
      }
      if (found.is_unknown && !found.is_unacknowledged) co_return fail(unreadable_journal());
      scanned.is_gap_in_one_copy = found.is_unknown;
      CO_ASSIGN(const auto page, std::move(found.page));
      if (!page) co_return scanned;
      for (const JournalRecord& record : page->records) {
        if (record.file != file_ || record.file_tenure != tenure_) continue;
        scanned.records.push_back(record);
        if (record.change == Change::resize) scanned.last_resize = scanned.gap;
      }
      ++scanned.gap;
    }
  }
  co_return scanned;
}

}  // namespace atsfs
