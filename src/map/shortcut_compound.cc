// The requests of a Shortcut that cross the end of a block, or read from several versions or
// through the OriginCache.
#include "map/origin_cache.h"
#include "map/scattered_read.h"
#include "map/shortcut_piece.h"

namespace atsfs {

using enum Served::Kind;
using Then = std::coroutine_handle<>;

Detached Shortcut::serve_in_pieces(GuestIo& access, Seat& seat, Entry entry) {
  auto serving = access.kind == GuestIo::Kind::read ? read_in_pieces(access, seat)
                                                    : write_in_pieces(access, seat);
  const Served::Kind kind = co_await serving;
  entry.reset();
  access.end(kind);
}

Task<Served::Kind> Shortcut::read_in_pieces(GuestIo& read, Seat& seat) {
  const uint64_t length = total_bytes(read.data);
  bool has_asked = false;
  auto piece = [&](uint64_t at, Buffers part) {
    return read_piece(seat, at, part, read.served, has_asked);
  };
  if (is_within_block(read.offset, length)) {
    co_await piece(read.offset, read.data);
  } else {
    (void)co_await in_parallel(seat.here, read.offset, read.data, length, piece);
  }
  if (!read.served.is_done() || has_asked) co_return read.served.kind;
  Piece voucher(*this, seat);
  co_await started_by([&](Then self) { voucher.vouch(self); });
  co_return voucher.is_read() ? done : declined;
}

Task<> Shortcut::read_piece(Seat& seat, uint64_t offset, Buffers into, Served& served,
                            bool& has_asked) {
  const uint64_t length = total_bytes(into);
  const PageRun pages = PageRun::around(offset, length);
  JournalledMap& map = *content_.map();
  const Location source =
      map.locate(seat.worker, Intent::read, block_at(offset), offset + length, pages);
  if (source.is_hole() || source.is_discarded()) co_return fill_with_zeros(into);
  if (source.is_block()) {
    auto read = [&](uint64_t at, Buffers part) {
      return read_run(seat, source.block, at, part, has_asked);
    };
    auto reading = source.is_cached()
                       ? context_.origin_cache->read(seat.here, source.origin, offset, into, read)
                       : read(offset, into);
    if (co_await reading) co_return;
  }
  if (source.kind == Location::Kind::scattered) {
    auto read = [&](Block block, uint64_t at, Buffers part) {
      return read_run(seat, block, at, part, has_asked);
    };
    if (auto sources = map.sources(seat.worker, block_at(offset), pages)) {
      if (co_await read_scattered(seat.here, *std::move(sources), offset, into, read)) co_return;
    }
  }
  served.kind = declined;
}

Task<Status> Shortcut::read_run(Seat& seat, Block block, uint64_t offset, Buffers into,
                                bool& has_asked) {
  Piece run(*this, seat);
  if (run.may_read(block, total_bytes(into))) {
    has_asked = true;
    co_await started_by([&](Then self) { run.read(block, offset, into, self); });
    if (run.is_read()) co_return ok();
  }
  co_return fail(Code::not_ready, "the core must read this");
}

Task<Served::Kind> Shortcut::write_in_pieces(GuestIo& write, Seat& seat) {
  const uint64_t length = total_bytes(write.data), end = write.offset + length;
  std::deque<Piece> pieces;  // all of them are placed before any is written
  for (uint64_t begin = write.offset; begin < end; begin = offset_of(block_at(begin) + 1)) {
    Piece& piece = pieces.emplace_back(*this, seat);
    co_await started_by([&](Then self) { piece.place(write, begin, end, self); });
    if (!piece.is_placed()) co_return declined;
  }
  auto send = [](Piece& piece, uint64_t at, Buffers part) -> Task<> {
    co_await started_by([&](Then self) { piece.write(at, part, self); });
  };
  (void)co_await in_parallel(seat.here, write.offset, write.data, length,
                             [&](uint64_t at, Buffers part) {
                               return send(pieces[block_at(at) - block_at(write.offset)], at, part);
                             });
  if (write.served.is_done()) content_.vouchers().earn(seat.here.now());
  co_return write.served.kind;
}

}  // namespace atsfs
