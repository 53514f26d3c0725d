#include "cli/backup/crew.h"

#include <unistd.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "base/units.h"
#include "cli/output.h"

namespace atsfs::cli::backup {

void in_parallel(size_t count, size_t workers, const std::function<void(size_t, size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads;
  threads.reserve(workers);
  for (size_t worker = 0; worker < std::min(workers, count); ++worker) {
    threads.emplace_back([&, worker] {
      for (size_t index = next++; index < count; index = next++) work(worker, index);
    });
  }
}

Meter::Meter(bool is_asked_for) : is_shown_(is_asked_for || isatty(STDERR_FILENO) != 0) {}

void Meter::add_files(size_t files) {
  files_ += files;
  show(false);
}

void Meter::add_bytes(size_t bytes) {
  bytes_ += bytes;
  show(false);
}

void Meter::complain(const std::string& text) {
  std::string line = text;
  std::ranges::replace_if(line, [](unsigned char letter) { return std::iscntrl(letter); }, '?');
  const std::scoped_lock lock(mutex_);
  say(stderr, "{}{}\n", std::exchange(is_in_a_line_, false) ? "\n" : "", line);
}

void Meter::end_line() { show(true); }

void Meter::show(bool is_last) {
  if (!is_shown_) return;
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (is_last ? !is_in_a_line_ : now - shown_ < 150ms) return;
  shown_ = now;
  is_in_a_line_ = !is_last;
  say(stderr, "\r{} of {} files, {}    {}", files_.load(), total_.load(), format_size(bytes_),
      is_last ? "\n" : "");
}

}  // namespace atsfs::cli::backup
