#include "image/content.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

// One image's flood must leave room in the device's queue for its neighbours.
constexpr uint32_t max_commands_per_image = 64;
constexpr Duration read_ahead_pause = 2ms;
constexpr uint32_t blocks_between_yields = 256;

bool is_whole_sectors(uint64_t offset, uint64_t length) {
  return (offset | length) % sector_bytes == 0;
}

Sector sector_of(Block block, uint64_t offset) {
  return first_sector(block) + offset % block_bytes / sector_bytes;
}

// Runs `piece(offset, buffers)` for each block that the request touches, all at once.
template <typename Piece>
Task<Status> in_parallel(Runtime& runtime, uint64_t offset, Buffers buffers, uint64_t length,
                         Piece piece) {
  std::list<std::vector<iovec>> slices;
  TaskGroup group(runtime);
  for (uint64_t done = 0; done < length;) {
    uint64_t count = std::min(length - done, block_bytes - (offset + done) % block_bytes);
    co_await group.wait_until_fewer_than(max_commands_per_image);
    group.spawn(piece(offset + done, slices.emplace_back(slice(buffers, done, count))));
    done += count;
  }
  co_return co_await group.join();
}

}  // namespace

Status check_range(uint64_t offset, uint64_t length) {
  if (offset <= max_file_bytes && length <= max_file_bytes - offset) return ok();
  return fail(Code::too_large, "a file can be at most {}", format_size(max_file_bytes));
}

Content::Content(ImageContext& context, const ChosenPage<RootPage>& root, Tenure tenure)
    : context_(context),
      session_(context.session),
      map_(context.session, context.cache, root),
      tenure_(tenure),
      scrub_due_(root.page.unclean && guard("scrub_after_crash")),
      ranges_(session_.runtime()),
      commands_(session_.runtime(), max_commands_per_image),
      touching_(session_.runtime()),
      appending_(session_.runtime()),
      checkpointing_(session_.runtime()),
      revived_(session_.runtime()) {
  if (root.page.discarded_blocks == 0 || tenure == Tenure{}) return;
  for (LogicalBlock page; page < logical_end; page = map_.skip_absent_pages(page_end(page))) {
    pages_with_discards_.insert(page);
  }
}

Task<Status> Content::load(LogicalBlock logical) {
  // A writer that has missed once would miss again, and pay a round trip in a first write.
  if (touched_ && !std::exchange(read_ahead_begun_, true)) {
    session_.background().spawn(read_ahead(shared_from_this()));
  }
  return map_.load(logical);
}

Task<> Content::read_ahead(std::shared_ptr<Content> self) {
  auto turn = co_await context_.reading_ahead.acquire();
  for (LogicalBlock page; page < root().size_in_blocks();
       page = map_.skip_absent_pages(page_end(page))) {
    if (map_.is_loaded(page)) continue;
    Status status = co_await session_.sleep(read_ahead_pause);
    if (!status || self->retired_ || !context_.cache.has_room_to_spare()) break;
    if (!co_await map_.load(page, Lane::background)) break;
  }
}

bool Content::has_room() const {
  return context_.journal.has_room() && context_.cache.has_room_for_changes();
}

Task<Status> Content::prepare_step(LogicalBlock logical) {
  const Duration deadline = context_.deadline(session_.patience());
  for (;;) {
    if (!has_room()) {
      CO_TRY(co_await context_.journal.wait_for_checkpoint(deadline));
    } else if (!map_.is_loaded(logical)) {
      CO_TRY(co_await load(logical));
    } else {
      co_return session_.alive();
    }
  }
}

void Content::commit(JournalRecord record, HeldRegion* region) {
  ATSFS_ASSERT(!retired_ && tenure_ != Tenure{});
  record.file = root().file.index;
  record.file_tenure = tenure_;
  if (region) record.region_tenure = region->tenure();
  last_record_ = context_.journal.append(record);
  map_.apply(record);
  if (region) region->apply(record, last_record_);
}

Task<Status> Content::acknowledgeable() { return context_.journal.written(last_record_); }

Task<Status> Content::touch() {
  auto permit = co_await touching_.acquire();
  if (touched_) co_return ok();
  CO_TRY(co_await scrub());
  CO_TRY(co_await prepare_step({}));
  auto now = session_.runtime().wall_time().time_since_epoch();
  commit({.change = Change::touch, .value = uint64_t(now.count())});
  map_.amend_root().last_writer = session_.self();
  if (guard("touch_before_first_change")) CO_TRY(co_await context_.journal.flush(Lane::metadata));
  touched_ = true;
  co_return ok();
}

Task<Result<uint64_t>> Content::read(uint64_t offset, Buffers into) {
  const uint64_t wanted = total_bytes(into);
  if (offset >= root().size || wanted == 0) co_return 0;
  Ticket ticket(ranges_, offset, offset + wanted, RangeLock::Mode::shared);
  while (!ticket.is_granted()) co_await ticket.wait();

  const uint64_t length = std::min(wanted, root().size - std::min(offset, root().size));
  if (length == wanted && block_at(offset) == block_at(offset + length - 1)) {
    CO_TRY(co_await read_piece(offset, into));
  } else {
    auto piece = [this](uint64_t at, Buffers part) { return read_piece(at, part); };
    CO_TRY(co_await in_parallel(session_.runtime(), offset, into, length, piece));
  }
  co_return length;
}

Task<Status> Content::read_piece(uint64_t offset, Buffers into) {
  auto entries = map_.entries(block_at(offset));
  if (entries.empty()) {
    CO_TRY(co_await load(block_at(offset)));
    entries = map_.entries(block_at(offset));
  }
  if (!entries[0].is_live()) {
    fill_with_zeros(into);
    co_return ok();
  }
  const Sector first = sector_of(entries[0].block(), offset);
  const uint64_t length = total_bytes(into);
  auto permit = co_await commands_.acquire();
  if (is_whole_sectors(offset, length)) co_return co_await session_.read(first, into, Lane::data);

  const uint64_t head = offset % sector_bytes;
  Bytes sectors(round_up(head + length, sector_bytes));
  CO_TRY(co_await session_.read(first, sectors, Lane::data));
  scatter(std::span(sectors).subspan(head, length), into);
  co_return ok();
}

Task<Result<uint32_t>> Content::write(uint64_t offset, Buffers from) {
  const uint64_t length = total_bytes(from);
  CO_TRY(check_range(offset, length));
  if (length == 0) co_return 0;
  const bool shares = is_whole_sectors(offset, length) || !guard("partial_sector_is_exclusive");
  Ticket ticket(ranges_, round_down(offset, sector_bytes), round_up(offset + length, sector_bytes),
                shares ? RangeLock::Mode::shared : RangeLock::Mode::exclusive);
  while (!ticket.is_granted()) co_await ticket.wait();
  CO_TRY(check_extension(offset + length));

  written_at_ = session_.runtime().wall_time();
  uint32_t mapped = 0;
  if (block_at(offset) == block_at(offset + length - 1)) {
    CO_TRY(co_await write_piece(offset, from, mapped));
  } else {
    auto piece = [&](uint64_t at, Buffers part) { return write_piece(at, part, mapped); };
    CO_TRY(co_await in_parallel(session_.runtime(), offset, from, length, piece));
  }
  co_return mapped;
}

Task<Result<uint64_t>> Content::append(Buffers from) {
  auto permit = co_await appending_.acquire();
  const uint64_t offset = root().size;
  CO_TRY(co_await write(offset, from));
  co_return offset;
}

Task<Status> Content::write_piece(uint64_t offset, Buffers from, uint32_t& mapped) {
  const uint64_t end = offset + total_bytes(from);
  auto entries = map_.entries(block_at(offset));
  Mapped target;
  if (!entries.empty() && entries[0].is_live() && end <= root().size) {
    target = {entries[0].block(), false};
  } else {
    // The record is only queued here, and goes out beside the data.
    CO_ASSIGN(target, co_await make_live(block_at(offset), end));
    mapped += target.is_new;
    context_.first_writes += target.is_new;
  }
  // The block and the size follow from these records. Later ones would cost a second round trip.
  const Sequence needed = last_record_;
  CO_TRY(co_await write_within(target.block, offset, from));
  if (!context_.journal.is_written(needed) &&
      (target.is_new || guard("second_write_waits_for_mapping"))) {
    CO_TRY(co_await context_.journal.written(needed));
  }
  co_return ok();
}

Task<Status> Content::write_within(Block block, uint64_t offset, Buffers from) {
  const Sector first = sector_of(block, offset);
  const uint64_t length = total_bytes(from);
  auto permit = co_await commands_.acquire();
  if (is_whole_sectors(offset, length)) co_return co_await session_.write(first, from, Lane::data);

  const uint64_t head = offset % sector_bytes;
  Bytes sectors(round_up(head + length, sector_bytes));
  const uint64_t last = sectors.size() / sector_bytes - 1;
  if (head != 0 || last == 0) {
    CO_TRY(co_await session_.read(first, std::span(sectors).first(sector_bytes), Lane::data));
  }
  if (last > 0 && (head + length) % sector_bytes != 0) {
    CO_TRY(co_await session_.read(first + last, std::span(sectors).last(sector_bytes), Lane::data));
  }
  gather(from, std::span(sectors).subspan(head, length));
  co_return co_await session_.write(first, sectors, Lane::data);
}

Task<Result<Content::Mapped>> Content::make_live(LogicalBlock logical, uint64_t end) {
  std::optional<Duration> deadline;
  for (;;) {
    if (!has_room() || !map_.is_loaded(logical)) CO_TRY(co_await prepare_step(logical));
    const MapEntry entry = map_.entries(logical)[0];
    if (entry.is_discarded()) {
      CO_TRY(co_await revive(logical, entry.block()));
      continue;
    }
    HeldRegion* region = entry.is_hole() ? context_.pool.source() : nullptr;
    if (entry.is_hole() && !region) {
      if (!deadline) deadline = context_.deadline(session_.patience());
      CO_TRY(co_await context_.pool.wait_for_block(*deadline));
      continue;
    }
    const Block block = region ? region->first_ready() : entry.block();
    if (!map_.has_page(logical)) {
      commit({.change = Change::add_map_block, .logical = logical, .block = block}, region);
      map_.note_blank_map_block(logical);
      context_.pool.note_taken();
      continue;
    }
    if (end > root().size) commit({.change = Change::resize, .value = end});
    if (region) {
      commit({.change = Change::map, .logical = logical, .block = block}, region);
      context_.pool.note_taken();
    }
    co_return Mapped{block, region != nullptr};
  }
}

Task<Status> Content::revive(LogicalBlock logical, Block block) {
  if (!reviving_.insert(logical).second) co_return co_await session_.wait(revived_);
  reached("discarded_block_revived");
  if (guard("revived_block_is_not_freed")) freeable_.erase(logical);
  const Extent whole{first_sector(block), block_sectors};
  Status status;
  if (guard("revived_block_is_zeroed")) status = co_await session_.zero({&whole, 1}, Lane::data);
  if (status) status = co_await session_.barrier(Lane::data);
  if (status) status = co_await prepare_step(logical);
  if (status) commit({.change = Change::revive, .logical = logical, .block = block});
  reviving_.erase(logical);
  revived_.notify_all();
  co_return status;
}

Status Content::check_extension(uint64_t end) const {
  if (end <= root().size || !scrub_due_) return ok();
  TRY(session_.alive());
  return fail(Code::io, "an earlier truncate of this file failed halfway; try again");
}

Task<Status> Content::extend(uint64_t end) {
  Ticket ticket(ranges_, end - 1, end, RangeLock::Mode::shared);
  while (!ticket.is_granted()) co_await ticket.wait();
  CO_TRY(check_extension(end));
  CO_TRY(co_await prepare_step({}));
  if (end > root().size) commit({.change = Change::resize, .value = end});
  co_return ok();
}

Task<Status> Content::reserve(uint64_t offset, uint64_t length, bool keep_size) {
  CO_TRY(check_range(offset, length));
  if (length == 0) co_return ok();
  const LogicalBlock first = block_at(offset), end = block_after(offset + length);
  const uint32_t held = root().live_blocks + root().discarded_blocks;
  if (end - first > held + blocks_between_yields) {
    // Rather than fill the volume, and pause every growing guest, only to fail.
    CO_ASSIGN(bool possible, co_await context_.pool.might_supply(end - first - held));
    if (!possible)
      co_return fail(Code::no_space, "the volume has less than {} free", format_size(length));
  }
  for (LogicalBlock logical = first; logical < end; ++logical) {
    if (logical.value % blocks_between_yields == 0) co_await session_.runtime().yield();
    Ticket ticket(ranges_, offset_of(logical), offset_of(logical + 1), RangeLock::Mode::shared);
    while (!ticket.is_granted()) co_await ticket.wait();
    CO_TRY(co_await make_live(logical, 0));
  }
  if (!keep_size) CO_TRY(co_await extend(offset + length));
  co_return co_await acknowledgeable();
}

Task<Result<uint64_t>> Content::seek(uint64_t offset, bool for_data) {
  if (offset >= root().size) co_return fail(Code::no_more_data, "past the end of the file");
  auto end = [&] { return std::min(root().size_in_blocks(), root().mapped_end); };
  LogicalBlock logical = block_at(offset);
  for (;;) {
    if (for_data) logical = map_.skip_absent_pages(logical);
    if (logical >= end()) break;
    CO_TRY(co_await map_.load(logical));
    auto entries = map_.entries(logical);
    auto found = std::ranges::find(entries, for_data, &MapEntry::is_live);
    logical = logical + (found - entries.begin());
    if (found != entries.end()) break;
  }
  if (for_data && logical >= end()) co_return fail(Code::no_more_data, "only holes follow");
  co_return std::min(std::max(offset, offset_of(logical)), root().size);
}

}  // namespace atsfs
