#include "bench/load/stream.h"

#include <bit>

namespace atsfs::bench {
namespace {

constexpr Duration burst_length = 200ms;
enum Kind : size_t { read, overwrite, first_write, blind_read, discard };

uint64_t round_to_bucket(Duration latency) {
  auto nanoseconds = uint64_t(latency.count());
  return round_up(nanoseconds, std::max<uint64_t>(1, std::bit_floor(nanoseconds) >> 7));
}

std::discrete_distribution<size_t> zipf(size_t count) {
  std::vector<double> weights;
  for (size_t rank = 1; rank <= count; ++rank) weights.push_back(1.0 / double(rank));
  return {weights.begin(), weights.end()};
}

}  // namespace

Stream::Stream(Runtime& runtime, std::vector<CheckedImage*> images, StreamPlan plan, uint64_t seed)
    : runtime_(runtime),
      images_(std::move(images)),
      plan_(std::move(plan)),
      random_(seed),
      pick_image_(zipf(images_.size())),
      pick_kind_(
          {plan_.reads, plan_.overwrites, plan_.first_writes, plan_.blind_reads, plan_.discards}),
      requests_(runtime) {}

Task<> Stream::run(Instant start, Duration length) {
  start_ = start;
  co_await runtime_.sleep(start - runtime_.now());
  for (uint32_t lane = 0; lane < plan_.depth; ++lane) {
    requests_.spawn(send_back_to_back(start + length));
  }
  if (plan_.rate > 0) co_await send_at_rate(start + length);
  co_await requests_.wait_until_fewer_than(1);
  outcome_.elapsed = runtime_.now() - start;
}

Task<> Stream::send_at_rate(Instant end) {
  for (Instant due = next_arrival(start_); due < end && may_send(); due = next_arrival(due)) {
    Duration early = due - runtime_.now();
    if (early > 0s) co_await runtime_.sleep(early);
    if (requests_.running() < plan_.max_in_flight) {
      requests_.spawn(timed_request(due));
    } else {
      ++second_of(due).missed;
    }
  }
}

Task<> Stream::send_back_to_back(Instant end) {
  for (Instant due = runtime_.now(); due < end && may_send(); due = runtime_.now()) {
    co_await timed_request(due);
  }
}

// Every host bursts at the same moment, since they share the start.
Instant Stream::next_arrival(Instant previous) {
  bool bursting = (previous - start_) % 1s >= 1s - burst_length;
  double seconds =
      std::exponential_distribution<>(plan_.rate * (bursting ? plan_.burst : 1))(random_);
  return previous + Duration(int64_t(seconds * 1e9));
}

Task<> Stream::timed_request(Instant due) {
  ++sent_;
  Status answer = co_await request();
  bool wrong = failed_with(answer, Code::damaged);
  if (answer || wrong) {
    ++second_of(due).count_by_nanoseconds[round_to_bucket(runtime_.now() - due)];
  } else {
    ++second_of(due).missed;
  }
  outcome_.wrong += wrong;
  if (!answer && outcome_.first_error.empty()) outcome_.first_error = answer.error().message;
}

Task<Status> Stream::request() {
  // All choices are made before the first wait, so one seed is the same traffic for every subject.
  CheckedImage& image = *images_[pick_image_(random_)];
  size_t kind = pick_kind_(random_);
  double position = std::pow(fraction(), 3);  // half of the traffic on an eighth of the pages
  bool flushed = fraction() < plan_.flushed;

  if (kind == read) co_return co_await image.read(position);
  if (kind == blind_read)
    co_return co_await image.read_blindly(plan_.blind_offset, plan_.blind_bytes);
  if (kind == discard) CO_TRY(co_await image.write_and_discard());
  if (kind == overwrite) CO_TRY(co_await image.overwrite(position));
  if (kind == first_write) CO_TRY(co_await image.first_write(plan_.first_write_bytes));
  if (flushed) CO_TRY(co_await image.flush());
  co_return ok();
}

Second& Stream::second_of(Instant due) {
  auto index = size_t((due - start_) / 1s);
  if (index >= outcome_.seconds.size()) outcome_.seconds.resize(index + 1);
  return outcome_.seconds[index];
}

}  // namespace atsfs::bench
