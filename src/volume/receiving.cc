#include "volume/receiving.h"

#include "image/image.h"
#include "image/snapshot_reader.h"
#include "layout/backup_stream.h"
#include "map/draft.h"
#include "map/headroom.h"
#include "map/snapshots.h"
#include "share/scheduler.h"
#include "volume/snapshots.h"

namespace atsfs {
namespace {

constexpr size_t writes_at_once = 16;
constexpr size_t room_for_the_past = 2 * max_past_requests;  // counted in branches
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
  Receiver(const ReceiveOrder& order, Handle& image, Handle* spool, ChorePace& pace)
      : order_(order), handle_(image), spool_(spool), pace_(pace) {}

  Task<Status> run() {
    CO_ASSIGN(const SnapshotTable table,
              co_await read_snapshot_table(context_.session, order_.image));
    const Status status = co_await go_on_from(table);
    const bool may_have_forgotten =
        table.past.size() == max_past_requests || !table.fits(room_for_the_past);
    const bool may_have_been_made =
        order_.is_repeated && (may_have_forgotten || table.find_past(order_.request));
    if (status || !may_have_been_made || met_a_dry_pool(status)) co_return status;
    co_return fail(status.error().code,
                   "{}. An earlier attempt was cut off, and may have replaced the image",
                   status.error().message);
  }

 private:
  Task<Status> go_on_from(const SnapshotTable& table) {
    const auto made = std::ranges::find(table.snapshots, order_.request, &SnapshotRow::request);
    if (made != table.snapshots.end()) co_return co_await check_may_get_size(made->size);
    if (table.find_past(order_.request)) co_return ok();
    CO_TRY(check_is_held());
    const Duration deadline = context_.deadline(wait_for_a_close);
    while (!check_is_alone() && !context_.has_passed(deadline))
      CO_TRY(co_await context_.session.sleep(gap_between_looks));
    CO_TRY(check_is_alone());
    co_return co_await receive();
  }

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

  // Without the feature, the size and the content would take a write each.
  Task<Status> check_may_get_size(uint64_t size) {
    HostSession& session = context_.session;
    if (size == order_.size_before) co_return ok();
    if (!session.has(Feature::dated_sizes)) CO_TRY(co_await session.reread_superblock());
    if (session.has(Feature::dated_sizes)) co_return ok();
    co_return fail(Code::unsupported,
                   "the stream changes the image's size, which this volume cannot yet do safely; "
                   "run 'atsfs upgrade', or receive a full stream under a new name");
  }

  Task<Status> receive() {
    Spool spool(*spool_);
    CO_TRY(co_await spool.refill());
    CO_ASSIGN(StreamDecoder decoder, StreamDecoder::begin(std::bind_front(&Spool::take, &spool)));
    const StreamHeader header = decoder.header();
    const SnapshotRow row{.size = header.size,
                          .time = header.time,
                          .identity = header.identity,
                          .request = order_.request,
                          .name = header.name};
    CO_TRY(co_await check_may_get_size(header.size));
    CO_ASSIGN(const Pass pass, co_await image_.begin_change(handle_.user()));
    if (pass->size() != order_.size_before) {
      // The table may have forgotten an earlier attempt's commit.
      if (order_.is_repeated && pass->size() == header.size) co_return fail(cut_off_in_doubt());
      if (!context_.session.has(Feature::dated_sizes))
        co_return fail(Code::busy, "it has been resized meanwhile; send again");
    }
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
        CO_ASSIGN(ChorePace::Step step, co_await begin_step(data.size()));
        writes.spawn(write(draft, record.offset, std::move(data), std::move(step)));
      } else {
        CO_TRY(co_await draft.zero(record.offset, record.offset + record.length));
      }
      co_await context_.session.runtime().yield();  // guests share this thread
    }
    co_return ok();
  }

  // It pays for the read of the spool too.
  Task<Result<ChorePace::Step>> begin_step(uint64_t bytes) {
    const uint64_t piece_bytes = pace_.piece_bytes();
    handle_.set_piece_bytes(piece_bytes);
    spool_->set_piece_bytes(piece_bytes);
    return pace_.begin_step(2 * std::min(bytes, piece_bytes));
  }

  Task<> write(Draft& draft, uint64_t offset, Bytes data, ChorePace::Step step) {
    const Status status = co_await draft.write(offset, std::move(data));
    step.reset();
    if (written_) written_ = status;
  }

  const ReceiveOrder& order_;
  Handle& handle_;
  Handle* const spool_;  // null if it has gone
  ChorePace& pace_;
  Image& image_ = handle_.image();
  ImageContext& context_ = image_.context();
  Status written_;
};

}  // namespace

Task<Status> receive_stream(Volume& volume, ReceiveOrder order) {
  ImageContext& context = volume.snapshots().context();
  // That settles the table, so that no power cut can take back an earlier attempt's commit.
  if (order.is_repeated)
    CO_TRY(co_await volume.snapshots().aim_at_all({order.image}, std::nullopt));
  CO_ASSIGN(const std::unique_ptr<Handle> image, co_await volume.open(order.image));
  const HostSession::Moment asked = context.session.moment();
  const Result<std::unique_ptr<Handle>> spool = co_await volume.open(order.spool);
  Status status = spool || failed_with(spool, Code::stale) ? ok() : fail(spool.error());
  if (status) {
    Receiver receiver(order, *image, spool ? spool->get() : nullptr, volume.scheduler().chores());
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
