// Runs jobs on threads, many at a time, and gives their outcomes in the order in which they came.
#pragma once

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <deque>
#include <future>

#include "base/units.h"

namespace atsfs::cli {

template <typename Outcome>
class Pipeline {
 public:
  bool is_empty() const { return jobs_.empty(); }
  // Then the next outcome should be taken, before another job is added.
  bool is_full() const { return jobs_.size() >= most_jobs || bytes_ >= most_bytes; }

  // `bytes` is the memory that it holds until its outcome is taken.
  void add(uint64_t bytes, auto job) {
    std::packaged_task<Outcome()> task(std::move(job));
    jobs_.push_back({task.get_future(), bytes});
    bytes_ += bytes;
    asio::post(threads_, [run = std::move(task)]() mutable { run(); });
  }

  Outcome take() {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    bytes_ -= job.bytes;
    return job.outcome.get();
  }

 private:
  static constexpr size_t thread_count = 32, most_jobs = 256;
  static constexpr uint64_t most_bytes = 16 * MiB;

  struct Job {
    std::future<Outcome> outcome;
    uint64_t bytes;
  };

  std::deque<Job> jobs_;
  uint64_t bytes_ = 0;
  asio::thread_pool threads_{thread_count};  // it waits for the jobs that have begun
};

}  // namespace atsfs::cli
