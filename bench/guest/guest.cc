#include "bench/guest/guest.h"

#include "base/files.h"
#include "bench/load/pages.h"

namespace atsfs::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t mark_offset = block_bytes - page_bytes;  // in no working set of atsfs-load

}  // namespace

Result<Duration> Guest::start(std::unique_ptr<Drive> drive) {
  drive_ = std::move(drive);
  const auto began = Clock::now();
  TRY(drive_->arrive());
  TRY(leave_mark());
  return Clock::now() - began;
}

Result<Duration> Guest::move(std::unique_ptr<Drive> target) {
  TRY(drive_->prepare_to_leave());
  const std::unique_ptr<Drive> source = std::exchange(drive_, std::move(target));
  const auto began = Clock::now();
  TRY(source->leave());
  TRY(drive_->arrive());
  TRY(expect_mark(marks_));
  TRY(leave_mark());
  return Clock::now() - began;
}

Result<Duration> Guest::scatter(uint64_t blocks) {
  ASSIGN(uint64_t bytes, drive_->size());
  const auto began = Clock::now();
  Pages data(page_bytes);
  for (uint64_t index = 0; index < blocks; ++index) {
    const uint64_t stride = bytes / block_bytes / blocks;
    const uint64_t offset = (index * stride + scramble(id_ + marks_) % stride) * block_bytes;
    data.fill({id_, offset, marks_});
    TRY(drive_->write(offset, data.bytes()));
  }
  return Clock::now() - began;
}

Result<Duration> Guest::trim() {
  const auto began = Clock::now();
  TRY(drive_->discard_all());
  TRY(drive_->flush());
  const Duration took = Clock::now() - began;
  TRY(expect_mark(0));
  return took;
}

Status Guest::leave_mark() {
  Pages mark(page_bytes);
  mark.fill({id_, mark_offset, ++marks_});
  TRY(drive_->write(mark_offset, mark.bytes()));
  return drive_->flush();
}

Status Guest::expect_mark(uint32_t version) {
  Pages mark(page_bytes);
  mark.bytes()[0] = 0xFF;  // so that a read that moves nothing cannot pass for zeros
  TRY(drive_->read(mark_offset, mark.bytes()));
  if (mark.holds({id_, mark_offset, version})) return ok();
  return fail(Code::damaged, "the guest's mark is not version {}", version);
}

}  // namespace atsfs::bench
