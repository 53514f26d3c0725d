#include "map/shortcut_piece.h"

#include "base/hooks.h"

namespace atsfs {

using enum Served::Kind;

bool Shortcut::Piece::may_read(Block block, uint64_t length) const {
  // A clone's origin can end within a sector.
  return first_sector(block) < shortcut_.volume_end_ && length % sector_bytes == 0 &&
         seat_.channel.takes_reads(length);
}

void Shortcut::Piece::read(Block block, uint64_t offset, Buffers into, Then then) {
  then_ = then;
  transfer_ = {.first = sector_of(block, offset), .data = into};
  take_turn();
}

void Shortcut::Piece::vouch(Then then) {
  transfer_.is_done = !guard("workers_memory_is_vouched_for");
  if (transfer_.is_done || !seat_.channel.takes_reads(any_bytes_.size())) return then.resume();
  then_ = then;
  any_ = as_iovec(any_bytes_);
  transfer_ = {.first = superblock_address, .data = {&any_, 1}};
  take_turn();
}

void Shortcut::Piece::take_turn() {
  length_ = total_bytes(transfer_.data);
  if (seat_.line.try_take(length_)) return send();
  in_line_.emplace(seat_.line.wait(length_)).await_suspend(step<&Piece::send>());
}

void Shortcut::Piece::send() {
  transfer_.waiter = step<&Piece::on_reply>();
  seat_.channel.start(transfer_);
}

void Shortcut::Piece::on_reply() {
  seat_.line.give_back(length_);
  transfer_.is_write ? await_record() : then_.resume();
}

void Shortcut::Piece::place(GuestIo& write, uint64_t begin, uint64_t end, Then then) {
  write_ = &write, begin_ = begin, end_ = end, then_ = then;
  const LogicalBlock logical = block_at(begin);
  const PageRun pages = PageRun::around(begin, std::min(end, offset_of(logical + 1)) - begin);
  target_ = shortcut_.content_.map()->locate(seat_.worker, Intent::write, logical, end, pages);
  if (target_.is_block() || target_.needs_core()) return then.resume();
  seat_.visitor.bring(step<&Piece::place_on_the_core>(), shortcut_.context_.session.runtime());
}

void Shortcut::Piece::place_on_the_core() {
  Content& content = shortcut_.content_;
  target_ = content.try_place(begin_, end_);
  // Only a write's last block is reserved, after which nothing can decline the write.
  const uint64_t length = end_ - begin_;
  if (target_.lacks_pages() && is_within_block(begin_, length) &&
      first_sector(target_.block) < shortcut_.volume_end_) {
    const LogicalBlock logical = block_at(begin_);
    const PageRun pages = PageRun::around(begin_, length);
    if (!content.versioned().is_reserved(logical, pages)) {
      reached("first_write_on_a_worker");
      target_.kind = Location::Kind::block;
      target_.reservation = content.versioned().reserve(logical, pages);
      target_.promised = content.versioned().promise(
          target_.reservation, begin_, slice(write_->data, begin_ - write_->offset, length));
      // So that the visit which finishes the write has nothing to wait for.
      if (!target_.promised.empty()) target_.needed = content.map()->last_record();
    }
  }
  seat_.here.send(then_);
}

void Shortcut::Piece::write(uint64_t offset, Buffers from, Then then) {
  ATSFS_ASSERT(is_placed() && offset == begin_);
  then_ = then;
  const bool is_promised = !target_.promised.empty();
  transfer_ = {.first = sector_of(target_.block, offset),
               .data = is_promised ? target_.promised : from,
               .is_write = true,
               .is_steady = is_promised || write_->is_steady};
  shortcut_.content_.note_write(seat_.here.wall_time());
  take_turn();
}

void Shortcut::Piece::await_record() {
  const bool must_await_record = target_.needed && guard("worker_waits_for_its_record");
  if (!transfer_.is_done || !must_await_record) return end_write();
  auto mark = shortcut_.context_.journal.written_mark().reaches(*target_.needed, seat_.here);
  if (mark.await_ready() || !mark.await_suspend(step<&Piece::on_record>())) on_record();
}

void Shortcut::Piece::on_record() {
  transfer_.is_done = *target_.needed <= shortcut_.context_.journal.written_mark().get();
  end_write();
}

void Shortcut::Piece::end_write() {
  if (transfer_.is_done && target_.reservation == Reservation{}) return then_.resume();
  // It may have landed, so it must not be refused later for want of the lease that it has now.
  if (guard("doubtful_write_keeps_its_lease")) return void(finish_on_the_core());
  write_->served.kind = declined;
  then_.resume();
}

Detached Shortcut::Piece::finish_on_the_core() {
  Runtime& core = shortcut_.context_.session.runtime();
  if (transfer_.is_done) {
    co_await started_by([&](Then self) { seat_.visitor.bring(self, core); });
  } else {
    co_await core.enter();
  }
  const Status rewritten = co_await shortcut_.content_.finish_for_a_worker(
      target_, begin_, transfer_.is_done ? Buffers() : transfer_.data);
  co_await seat_.here.enter();
  if (!rewritten && write_->served.is_done())
    write_->served = {guard("failed_rewrite_is_final") ? failed : declined, rewritten.error()};
  then_.resume();
}

}  // namespace atsfs
