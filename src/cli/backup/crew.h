// Threads that work through a list of disks, and the line that says how far they have got.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <mutex>
#include <string>

namespace atsfs::cli::backup {

inline constexpr uint32_t default_parallel = 8, most_parallel = 64;

// Calls work(worker, index) for each index below `count`, in order, on up to `workers` threads.
void in_parallel(size_t count, size_t workers, const std::function<void(size_t, size_t)>& work);

// Any thread may call it.
class Meter {
 public:
  // It is shown on a terminal, or if it `is_asked_for`.
  explicit Meter(bool is_asked_for);
  Meter(const Meter&) = delete;
  ~Meter() { end_line(); }

  void expect(size_t files) { total_ = files; }
  void add_files(size_t files);
  void add_bytes(size_t bytes);
  uint64_t bytes() const { return bytes_; }
  // On a line of its own, on stderr.
  void complain(const std::string& text);
  void end_line();

 private:
  void show(bool is_last);

  const bool is_shown_;
  std::atomic<uint64_t> total_ = 0, files_ = 0, bytes_ = 0;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point shown_;
  bool is_in_a_line_ = false;
};

}  // namespace atsfs::cli::backup
