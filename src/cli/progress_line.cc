#include "cli/progress_line.h"

#include <unistd.h>

#include "base/units.h"
#include "cli/output.h"

namespace atsfs::cli {

ProgressLine::ProgressLine(bool is_asked_for) : is_shown_(is_asked_for || isatty(STDERR_FILENO)) {}

void ProgressLine::update(CopyProgress progress) {
  if (!is_shown_) return;
  latest_ = progress;
  if (Clock::now() - printed_ >= 150ms) print();
}

void ProgressLine::end() {
  if (!latest_) return;
  print();
  say(stderr, "\n");
  latest_.reset();
}

void ProgressLine::print() {
  printed_ = Clock::now();
  const double seconds = in_seconds(printed_ - started_ + 1us);
  say(stderr, "\r{:3.0f}%  {} of {}, {} written, {}/s    ",
      100.0 * double(latest_->position) / double(std::max<uint64_t>(latest_->size, 1)),
      format_size(latest_->position), format_size(latest_->size),
      format_size(latest_->written_bytes),
      format_size(uint64_t(double(latest_->written_bytes) / seconds)));
}

}  // namespace atsfs::cli
