#include "image/read_ahead.h"

#include <algorithm>

#include "base/hooks.h"
#include "image/image.h"

namespace atsfs {
namespace {

constexpr uint64_t largest_small_read = 32 * KiB, least_ahead = 64 * KiB, most_ahead = 256 * KiB;
constexpr size_t fills_at_once = 8;

}  // namespace

ReadAhead& ReadAhead::of(ImageContext& context) {
  if (!context.small_reads) context.small_reads = std::make_shared<ReadAhead>();
  return *context.small_reads;
}

void ReadAhead::expect_a_read_of_the_start(Image& image) {
  image.context().session.background().spawn(read_the_start(image.shared_from_this()));
}

Task<> ReadAhead::read_the_start(std::shared_ptr<Image> image) {
  ReadAhead& self = of(image->context());
  const std::optional<View> view = (co_await image->view()).value_or(std::nullopt);
  if (!view || view->basis->writer || self.fills_ >= fills_at_once) co_return;
  const std::shared_ptr<Run> run = self.run_of(view->content);
  co_await self.fill(*run, *view->content, 0);
}

std::shared_ptr<ReadAhead::Run> ReadAhead::run_of(const std::shared_ptr<Content>& view) {
  const std::shared_ptr<Run>* const known = runs_.find(view->root().file);
  if (known && ((*known)->view.lock() == view || !guard("bytes_read_ahead_end_with_their_view")))
    return *known;
  const auto run = std::make_shared<Run>(view, known ? (*known)->next : 0);
  runs_.put(view->root().file, run);
  return run;
}

// A failure may be of a sector that nobody wants, so it is left to the reads themselves.
Task<> ReadAhead::fill(Run& run, Content& view, uint64_t offset) {
  Bytes bytes(std::clamp(2 * run.bytes.size(), least_ahead, most_ahead));
  run.tried_to = offset + bytes.size();
  const iovec into = as_iovec(bytes);
  ++fills_;
  const Result<uint64_t> length = co_await view.read(offset, {&into, 1});
  --fills_;
  if (length) run.tried_to = 0;
  bytes.resize(length.value_or(0));
  run.first = offset;
  run.bytes = std::move(bytes);
}

Task<Result<uint64_t>> ReadAhead::read(std::shared_ptr<Content> view, uint64_t offset,
                                       Buffers into) {
  const uint64_t length = total_bytes(into), end = offset + length;
  if (length > largest_small_read || offset >= view->size() || end > view->size())
    co_return co_await view->read(offset, into);
  const std::shared_ptr<Run> run = run_of(view);
  auto is_there = [&] { return offset >= run->first && end <= run->first + run->bytes.size(); };
  const bool follows = std::exchange(run->next, end) == offset;
  if (follows && !is_there() && offset >= run->tried_to && fills_ < fills_at_once)
    co_await fill(*run, *view, offset);
  if (!is_there()) co_return co_await view->read(offset, into);
  scatter(std::span(run->bytes).subspan(offset - run->first, length), into);
  co_return length;
}

}  // namespace atsfs
