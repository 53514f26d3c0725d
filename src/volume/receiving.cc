#include "volume/receiving.h"

#include "image/image.h"
#include "image/snapshot_reader.h"
#include "layout/backup_stream.h"
#include "map/draft.h"
#include "map/headroom.h"
#include "map/snapshots.h"
#include "volume/rollback.h"
#include "volume/snapshots.h"

namespace atsfs {
namespace {

constexpr size_t writes_at_once = 16;
// The kernel tells us of a close after it has returned.
constexpr Duration wait_for_a_close = 2s, gap_between_looks = 20ms;

// A StreamDecoder cannot wait, so this reads ahead of it.
class Spool {
 public:
  explicit Spool(Handle& file) : file_(file) {}

  // Afterwards take() can give a whole record with its data.
  Task<Status> refill() {
    constexpr size_t least = 2 * StreamRecord::max_data_bytes;
    if (unread_.size() >= least || has_ended_) co_return ok();
    Bytes next(unread_.begin(), unread_.end());
    next.resize(4 * least);
    const iovec into{next.data() + unread_.size(), next.size() - unread_.size()};
    CO_ASSIGN(const uint64_t count, co_await file_.read(offset_, Buffers(&into, 1)));
    offset_ += count;
    has_ended_ = count < into.iov_len;
    bytes_ = std::move(next);
    unread_ = std::span(bytes_).first(unread_.size() + count);
    co_return ok();
  }

  Result<size_t> take(std::span<uint8_t> into) {
    const size_t count = std::min(into.size(), unread_.size());
    std::ranges::copy(unread_.first(count), into.begin());
    unread_ = unread_.subspan(count);
    return count;
  }

 private:
  Handle& file_;
  Bytes bytes_;
  std::span<uint8_t> unread_;
  uint64_t offset_ = 0;
  bool has_ended_ = false;
};

Error hold_is_lost() {
  return {Code::io, "this host lost the image meanwhile, so nothing was received; send again"};
}

bool may_write(const User& user) {
  return user.needs_writer() || (user.token.is_open_for_writing && !user.is_superseded());
}

class Receiver {
 public:
  Receiver(const ReceiveOrder& order, Handle& image, Handle* spool)
      : order_(order), handle_(image), spool_(spool) {}

  Task<Status> run() {
    CO_ASSIGN(const SnapshotTable table,
              co_await read_snapshot_table(context_.session, order_.image));
    const auto made = std::ranges::find(table.snapshots, order_.request, &SnapshotRow::request);
    if (made != table.snapshots.end()) co_return co_await finish_shrinking(*made);
    const bool was_deleted_since = table.find_past(order_.request) != nullptr;
    if (was_deleted_since && !check_is_held()) co_return fail(cut_off_in_doubt());
    CO_TRY(check_is_held());
    const Duration deadline = context_.deadline(wait_for_a_close);
    while (!check_is_alone() && !context_.has_passed(deadline))
      CO_TRY(co_await context_.session.sleep(gap_between_looks));
    CO_TRY(check_is_alone());
    co_return co_await receive(was_deleted_since);
  }

 private:
  Status check_is_held() {
    auto has_the_spool = [&](const User& user) {
      return &user != &spool_->user() && !user.is_suspended;
    };
    const bool is_held = spool_ && std::ranges::any_of(spool_->image().users(), has_the_spool) &&
                         image_.users().any_has(Access::exclusive);
    return is_held ? handle_.check_is_named() : fail(hold_is_lost());
  }

  Status check_is_alone() {
    TRY(check_is_held());
    const auto writers = std::ranges::count_if(image_.users(), [&](const User& user) {
      return &user != &handle_.user() && may_write(user);
    });
    if (writers == 1) return ok();
    return fail(Code::busy, "another program on this host has opened it for writing");
  }

  Status check_may_go_on() {
    if (context_.is_hurried || context_.closing)
      return fail(Code::interrupted, "the daemon is stopping; send again");
    return check_is_held();
  }

  Task<Status> finish_shrinking(const SnapshotRow& made) {
    if (made.size >= order_.size_before || handle_.size() != order_.size_before) co_return ok();
    if (!check_is_alone()) {
      co_return fail(Code::io,
                     "'{}' was received, but the image has not shrunk to it. A rollback does that",
                     made.name);
    }
    CO_ASSIGN(const Pass pass, co_await image_.begin_change(handle_.user()));
    co_return co_await shrink_by_command(*pass, made.size);
  }

  // An earlier commit may have grown it. If there is data, that commit was made, and the table has
  // forgotten its snapshot.
  Task<Status> take_back_growth(Content& file) {
    CO_ASSIGN(const bool loses_nothing, co_await has_only_zeros_from(file, order_.size_before));
    if (!loses_nothing) co_return fail(cut_off_in_doubt());
    co_return co_await shrink_by_command(file, order_.size_before);
  }

  Task<Status> receive(bool was_made) {
    Spool spool(*spool_);
    CO_TRY(co_await spool.refill());
    CO_ASSIGN(StreamDecoder decoder, StreamDecoder::begin(std::bind_front(&Spool::take, &spool)));
    const StreamHeader header = decoder.header();
    const SnapshotRow row{.size = header.size,
                          .identity = header.identity,
                          .request = order_.request,
                          .name = header.name};
    if (was_made) co_return co_await finish_shrinking(row);
    CO_ASSIGN(const Pass pass, co_await image_.begin_change(handle_.user()));
    if (order_.is_repeated && pass->size() == header.size) CO_TRY(co_await take_back_growth(*pass));
    CO_TRY(co_await make_room_for_snapshots(context_, pass->root().has_index() ? 0 : 2));

    Draft draft(*pass, row);
    CO_TRY(co_await draft.begin([this] { return check_is_alone(); }));
    if (header.has_base()) {
      CO_TRY(co_await check_base(pass->map()->epochs().table(), header));
    } else {
      CO_TRY(co_await draft.zero(0, max_file_bytes));
    }
    TaskGroup writes(context_.session.runtime());
    const Status read = co_await apply_records(spool, decoder, draft, writes);
    (void)co_await writes.join();
    CO_TRY(written_);
    CO_TRY(read);
    CO_TRY(check_may_go_on());
    co_return co_await draft.commit();
  }

  Task<Status> check_base(const SnapshotTable& table, const StreamHeader& header) {
    const auto base = std::ranges::find_if(table.snapshots, [&](const SnapshotRow& row) {
      return row.identity == header.base_identity && row.state != SnapshotState::closing;
    });
    if (base == table.snapshots.end()) co_return fail(no_such_snapshot(header.base_name));
    SnapshotReader reader(context_, SnapshotId::of(order_.image, *base));
    CO_ASSIGN(const bool has_changed, co_await reader.has_image_changed());
    if (!has_changed) co_return ok();
    co_return fail(Code::invalid, "it has changed since the stream's base; roll it back to '{}'",
                   base->name);
  }

  Task<Status> apply_records(Spool& spool, StreamDecoder& decoder, Draft& draft,
                             TaskGroup& writes) {
    while (written_) {
      co_await writes.wait_until_fewer_than(writes_at_once);
      CO_TRY(co_await spool.refill());
      CO_TRY(check_may_go_on());
      Bytes data;
      CO_ASSIGN(const StreamRecord record, decoder.next(data));
      if (record.kind == StreamRecord::Kind::end) break;
      if (record.kind == StreamRecord::Kind::data) {
        writes.spawn(write(draft, record.offset, std::move(data)));
      } else {
        CO_TRY(co_await draft.zero(record.offset, record.offset + record.length));
      }
      co_await context_.session.runtime().yield();  // guests share this thread
    }
    co_return ok();
  }

  Task<> write(Draft& draft, uint64_t offset, Bytes data) {
    const Status status = co_await draft.write(offset, std::move(data));
    if (written_) written_ = status;
  }

  const ReceiveOrder& order_;
  Handle& handle_;
  Handle* const spool_;  // null if it has gone
  Image& image_ = handle_.image();
  ImageContext& context_ = image_.context();
  Status written_;
};

}  // namespace

Task<Status> receive_stream(Volume& volume, ReceiveOrder order) {
  ImageContext& context = volume.snapshots().context();
  CO_ASSIGN(const std::unique_ptr<Handle> image, co_await volume.open(order.image));
  const HostSession::Moment asked = context.session.moment();
  const Result<std::unique_ptr<Handle>> spool = co_await volume.open(order.spool);
  Status status = spool || failed_with(spool, Code::stale) ? ok() : fail(spool.error());
  if (status) {
    Receiver receiver(order, *image, spool ? spool->get() : nullptr);
    status = co_await receiver.run();
  }
  // What a close cannot release is released in the background.
  if (spool) (void)co_await (*spool)->close();
  (void)co_await image->close();
  CO_TRY(co_await context.session.vouch_for(asked));
  if (!met_a_dry_pool(status)) co_return status;
  CO_TRY(co_await context.pool.wait_for_block(context.deadline(context.session.patience())));
  co_return fail(Code::interrupted, "other hosts take all space that is freed; send again");
}

}  // namespace atsfs
