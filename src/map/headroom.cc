#include "map/headroom.h"

#include "base/hooks.h"
#include "layout/policy.h"
#include "space/search.h"

namespace atsfs {
namespace {

constexpr uint64_t percent_kept = 2;
constexpr const char* mark = snapshots_xattr;
// Short, since a guest may be frozen, and a migration would wait too.
constexpr Duration snapshots_wait_for_frees = 3s;
constexpr uint64_t least_blocks_in_a_step = 256;

uint64_t kept_blocks(const ImageContext& context) {
  return guard("last_space_is_kept_for_writes")
             ? context.geometry().data_blocks() * percent_kept / 100
             : 0;
}

bool is_marked(const XattrRecord& record) {
  return std::ranges::count(record.xattrs, std::string(mark), &Xattr::name) > 0;
}

Claim<XattrRecord> claim_of_the_mark(ImageContext& context) {
  return {context.session, xattr_address(context.geometry(), root_directory.index, mark)};
}

Status too_full() {
  return fail(Code::no_space,
              "the volume is too full, and its last {}% are kept for writes; delete something, "
              "or grow it",
              percent_kept);
}

Task<Status> wait_for_headroom(ImageContext& context, uint64_t blocks, Duration wait) {
  const Status fits =
      co_await context.pool.wait_until_free(blocks + kept_blocks(context), context.deadline(wait));
  co_return failed_with(fits, Code::no_space) ? too_full() : fits;
}

bool is_far_from_the_end(ImageContext& context, uint64_t blocks) {
  const uint64_t used =
      used_blocks(context.registry, context.session.self(), context.heartbeat.bulletin());
  return used + blocks + kept_blocks(context) <= context.geometry().data_blocks();
}

Task<Result<bool>> has_had_snapshots(ImageContext& context) {
  Claim<XattrRecord> claim = claim_of_the_mark(context);
  const Status loaded = co_await claim.load();
  if (!failed_with(loaded, Code::damaged)) CO_TRY(loaded);
  co_return loaded&& is_marked(claim.record());
}

Task<Result<uint64_t>> count_holes(Runtime& runtime, JournalledMap& map, LogicalBlock first,
                                   LogicalBlock end) {
  CO_TRY(co_await map.load_index());
  uint64_t holes = end - first;
  for (LogicalBlock logical = map.skip_holes(first); logical < end;
       logical = map.skip_holes(logical + 1)) {
    if (logical.value % least_blocks_in_a_step == 0) co_await runtime.yield();
    CO_TRY(co_await map.load(logical));
    holes -= map.shows_a_block(map.epochs().images_sight(), logical);
  }
  co_return holes;
}

Task<Status> check_reservation(ImageContext& context, Content& file, uint64_t begin, uint64_t end) {
  const LogicalBlock first = block_at(begin), last = block_after(end);
  if (is_far_from_the_end(context, last - first)) co_return ok();
  CO_ASSIGN(const uint64_t holes, co_await count_holes(file.runtime(), *file.map(), first, last));
  if (holes == 0) co_return ok();
  co_return co_await wait_for_headroom(context, holes, context.session.patience());
}

}  // namespace

// The mark only protects space, so a snapshot goes on without it if its sector is full or damaged.
Status check_headroom(ImageContext& context, uint64_t blocks) {
  return is_far_from_the_end(context, blocks) ? ok() : too_full();
}

Task<Status> make_room_for_snapshots(ImageContext& context, uint64_t blocks) {
  CO_TRY(co_await wait_for_headroom(context, blocks, snapshots_wait_for_frees));
  Claim<XattrRecord> claim = claim_of_the_mark(context);
  const Status marked = co_await claim.load_and_update([](XattrRecord& next) {
    if (is_marked(next)) return Decision::leave;
    next.xattrs.push_back({mark, "1"});
    return fits_in_sector(next) ? Decision::write : Decision::leave;
  });
  co_return failed_with(marked, Code::damaged) ? ok() : marked;
}

// In steps, since other reservations may be running too.
Task<Status> reserve_within_headroom(ImageContext& context, Content& file, uint64_t offset,
                                     uint64_t length, bool keep_size) {
  CO_TRY(check_range(offset, length));
  if (length == 0) co_return ok();
  const uint64_t end = offset + length;
  const uint64_t step = std::max(kept_blocks(context) / 4, least_blocks_in_a_step) * block_bytes;
  bool keeps_space = false;
  if (length > step || !is_far_from_the_end(context, block_after(end) - block_at(offset))) {
    CO_ASSIGN(keeps_space, co_await has_had_snapshots(context));
  }
  if (!keeps_space) co_return co_await file.reserve(offset, length, keep_size);
  CO_TRY(co_await check_reservation(context, file, offset, end));
  for (; end - offset > step; offset += step) {
    CO_TRY(co_await file.reserve(offset, step, true));
    CO_TRY(
        co_await check_reservation(context, file, offset + step, std::min(end, offset + 2 * step)));
  }
  co_return co_await file.reserve(offset, end - offset, keep_size);
}

}  // namespace atsfs
