#include "image/handle.h"

#include "base/hooks.h"
#include "image/image.h"

namespace atsfs {
namespace {

constexpr int max_view_attempts = 64;

Error view_keeps_changing() {
  return {Code::not_ready, "another host keeps changing this file; try again"};
}

// Runs `ask(content, is_leased)` until its answer is known to be true.
template <typename Ask>
Task<Result<uint64_t>> answer(Image& image, Ask ask) {
  Session& session = image.context().session;
  const Instant asked = session.runtime().now();
  for (int attempt = 0; attempt < max_view_attempts; ++attempt) {
    if (auto pass = image.try_read()) {
      Result<uint64_t> result = co_await ask(**pass, true);
      if (!session.is_vouched_for(asked)) CO_TRY(co_await session.vouch_for(asked));
      co_return result;
    }
    CO_ASSIGN(auto view, co_await image.view());
    if (!view) continue;
    // A view's failure may also come of a map block that has been reused.
    Result<uint64_t> result = co_await ask(*view->content, false);
    CO_ASSIGN(bool is_true, co_await image.is_still_true(*view));
    if (is_true) co_return result;
  }
  co_return fail(view_keeps_changing());
}

// Runs `apply(content)` under the writer lease.
template <typename T, typename Apply>
Task<Result<T>> change(Image& image, User& user, Apply apply) {
  Session& session = image.context().session;
  const Instant asked = session.runtime().now();
  std::optional<Image::Pass> pass = image.try_change(user);
  if (!pass) {
    CO_ASSIGN(Image::Pass granted, co_await image.begin_change(user));
    pass.emplace(std::move(granted));
  }
  Result<T> result = co_await apply(**pass);
  if (!session.is_vouched_for(asked)) CO_TRY(co_await session.vouch_for(asked));
  co_return result;
}

}  // namespace

Handle::Handle(std::shared_ptr<Image> image)
    : image_(std::move(image)),
      user_(&image_->add_user()),
      opened_during_(image_->writers_tenure()) {}

Handle::~Handle() {
  if (user_) image_->remove_user(*user_);
}

FileId Handle::id() const { return image_->id(); }
uint64_t Handle::size() const { return image_->content()->root().size; }

bool Handle::is_leased() const { return image_->try_read().has_value(); }

WriteMark Handle::write_mark() const {
  const RootPage& root = image_->content()->root();
  return {root.write_count, root.last_writer};
}

bool Handle::is_written_after(Tenure tenure) const {
  return tenure != Tenure{} && image_->content()->root().last_writers_tenure > tenure;
}

Task<Result<uint64_t>> Handle::read(uint64_t offset, Buffers into) {
  // Bytes read without a lease may turn out to be another file's, so the caller must not see them.
  Bytes unchecked;
  iovec bounce;
  auto ask = [&](Content& content, bool is_leased) {
    unchecked.resize(is_leased ? 0 : total_bytes(into));
    bounce = as_iovec(unchecked);
    return content.read(offset, is_leased ? into : Buffers(&bounce, 1));
  };
  CO_ASSIGN(uint64_t length, co_await answer(*image_, ask));
  if (!unchecked.empty()) scatter(std::span(unchecked).first(length), slice(into, 0, length));
  co_return length;
}

Task<Status> Handle::prepare_change() {
  if (!can_change_at_once()) CO_TRY(co_await image_->begin_change(*user_));
  co_return ok();
}

bool Handle::can_change_at_once() const { return image_->try_change(*user_).has_value(); }

Task<Status> Handle::write(uint64_t offset, Buffers from) {
  return change<void>(*image_, *user_,
                      [=](Content& content) { return content.write(offset, from); });
}

Task<Result<uint64_t>> Handle::append(Buffers from) {
  return change<uint64_t>(*image_, *user_, [=](Content& content) { return content.append(from); });
}

// Whatever has been acknowledged is on the device already, mapping and all.
Task<Status> Handle::sync() {
  if (!guard("sync_flushes")) co_return ok();
  Session& session = image_->context().session;
  const Instant asked = session.runtime().now();
  std::shared_ptr<Content> content = image_->content();
  CO_TRY(co_await content->sync());
  if (!session.is_vouched_for(asked)) CO_TRY(co_await session.vouch_for(asked));
  co_return ok();
}

Task<Status> Handle::truncate(uint64_t size) {
  return change<void>(*image_, *user_, [=](Content& content) { return content.truncate(size); });
}

Task<Status> Handle::zero(uint64_t offset, uint64_t length, ZeroMode mode, bool keep_size) {
  return change<void>(*image_, *user_, [=](Content& content) {
    return content.zero(offset, length, mode, keep_size);
  });
}

Task<Status> Handle::reserve(uint64_t offset, uint64_t length, bool keep_size) {
  return change<void>(*image_, *user_,
                      [=](Content& content) { return content.reserve(offset, length, keep_size); });
}

Task<Result<uint64_t>> Handle::seek_data(uint64_t offset) {
  return answer(*image_, [=](Content& content, bool) { return content.seek(offset, true); });
}

Task<Result<uint64_t>> Handle::seek_hole(uint64_t offset) {
  return answer(*image_, [=](Content& content, bool) { return content.seek(offset, false); });
}

Task<Status> Handle::set_access(Access access) { return image_->set_access(*user_, access); }

bool Handle::takes_turns() const { return user_->takes_turns; }

Task<Status> Handle::publish() { return image_->publish(); }

Task<Status> Handle::close() {
  if (!user_) co_return ok();
  image_->remove_user(*std::exchange(user_, nullptr));
  CO_TRY(co_await image_->settle());
  // Another handle may keep the lease, and this one may have written before it lowered its access.
  co_return co_await image_->publish();
}

}  // namespace atsfs
