// atsfs-load: the guests of one host. bench/crowd.py drives it, with one line of JSON on stdin for
// each step and one on stdout in answer:
//
//   first   {"front_end", "url", "host", "images": [DiskPlan and ImagePlan in one]}
//   then    {"start_ns", "seconds", "seed", "abandon", "streams": {name: StreamPlan}}
//   or      {"verify": true}
//
// The start is on CLOCK_BOOTTIME. With "abandon", it answers when the time is up, and exits with
// its requests in flight.
#include <malloc.h>

#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/load/stream.h"

namespace atsfs::bench {

using nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ImagePlan, address, start, id, working_blocks,
                                                pages_per_working_block, working_page_bytes,
                                                fresh_blocks, holes_of, fresh_at, sequential,
                                                is_prepared)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskPlan, address, threads, queues, queue_depth,
                                                switch_cache_on, sealed_memory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StreamPlan, images, rate, burst, max_in_flight,
                                                depth, limit, reads, overwrites, first_writes,
                                                blind_reads, discards, flushed, first_write_bytes,
                                                blind_offset, blind_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Second, count_by_nanoseconds, missed)

namespace {

json describe(const Status& status) {
  return {{"wrong", int(failed_with(status, Code::damaged))},
          {"error", status ? "" : status.error().message}};
}

json describe(const StreamOutcome& outcome, Duration elapsed) {
  return {{"seconds", outcome.seconds},
          {"elapsed_ns", elapsed.count()},
          {"wrong", outcome.wrong},
          {"error", outcome.first_error}};
}

class Guests {
 public:
  explicit Guests(EventLoop& loop) : loop_(loop) {}

  Task<Status> open(json plan) {
    if (plan["front_end"] == "fuse" || plan["front_end"] == "file") {
      front_end_ = file_front_end(loop_);
    } else if (plan["front_end"] == "vhost") {
      front_end_ = vhost_front_end(loop_);
    } else {
      CO_ASSIGN(front_end_, co_await direct_front_end(loop_, plan["url"], plan["host"]));
    }
    for (const json& image : plan["images"]) {
      CO_ASSIGN(auto disk, co_await front_end_->open(image.get<DiskPlan>()));
      images_.emplace_back(loop_, std::move(disk), image.get<ImagePlan>());
      CO_TRY(co_await images_.back().prepare());
    }
    co_return ok();
  }

  Task<json> run(json step) {
    Instant start(Duration(step["start_ns"].get<int64_t>()));
    Duration length(int64_t(step["seconds"].get<double>() * 1e9));
    std::map<std::string, Stream> streams;
    TaskGroup running(loop_);
    for (auto& [name, settings] : step["streams"].items()) {
      StreamPlan plan = settings;
      std::vector<CheckedImage*> images;
      for (size_t index : plan.images) images.push_back(&images_.at(index));
      uint64_t seed = scramble(step["seed"]) + streams.size();
      Stream& stream = streams.try_emplace(name, loop_, images, plan, seed).first->second;
      running.spawn(stream.run(start, length));
    }

    json answer = json::object();
    if (step.value("abandon", false)) {
      co_await loop_.sleep(start + length - loop_.now());
      for (auto& [name, stream] : streams) {
        answer[name] = describe(stream.outcome(), loop_.now() - start);
      }
      std::cout << answer << std::endl;
      std::_Exit(0);
    }
    co_await running.wait_until_fewer_than(1);
    for (auto& [name, stream] : streams) {
      answer[name] = describe(stream.outcome(), stream.outcome().elapsed);
    }
    co_return answer;
  }

  bool sees_write_cache() const {
    return std::ranges::any_of(images_, &CheckedImage::has_write_cache);
  }

  Task<Status> verify() {
    for (CheckedImage& image : images_) CO_TRY(co_await image.verify());
    co_return ok();
  }

  Task<> close() {
    images_.clear();
    if (front_end_) co_await front_end_->close();
  }

 private:
  EventLoop& loop_;
  std::unique_ptr<FrontEnd> front_end_;
  std::deque<CheckedImage> images_;
};

}  // namespace
}  // namespace atsfs::bench

int main() {
  using namespace atsfs;
  using bench::json;
  // Buffers are reused rather than mapped and faulted in for each request.
  mallopt(M_MMAP_THRESHOLD, 16 * MiB);
  mallopt(M_TRIM_THRESHOLD, GiB);

  EventLoop loop;
  bench::Guests guests(loop);
  for (std::string line; std::getline(std::cin, line);) {
    json step = json::parse(line), answer;
    if (step.contains("front_end")) {
      answer = bench::describe(loop.run(guests.open(step)));
      answer["write_cache"] = guests.sees_write_cache();
    } else if (step.contains("verify")) {
      answer = bench::describe(loop.run(guests.verify()));
    } else {
      answer = loop.run(guests.run(step));
    }
    std::cout << answer << std::endl;
  }
  loop.run(guests.close());
}
