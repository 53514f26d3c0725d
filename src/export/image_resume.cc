// An ImageDisk whose guest held the image when its host was fenced.
#include "export/image_disk.h"

namespace atsfs::vhost {

// A dead export may also have opened the image anew, only to learn its size.
bool ImageDisk::is_suspended() const {
  return record_.dead && record_.connected && record_.is_holding() &&
         (!hold_ || hold_->handle().is_suspended() || !hold_->handle().token().has_run);
}

bool ImageDisk::holds_requests() const {
  return record_.options.holds && is_suspended() && !record_.resume_was_refused && !leaving_ &&
         is_alive(record_.guest);
}

bool ImageDisk::may_resume_writing() const {
  return is_suspended() && !is_read_only() && !record_.resume_was_refused;
}

void ImageDisk::list_if_stopped(std::vector<StoppedDisk>& disks) {
  look_around();
  if (!record_.connected || record_.refusal.empty() || leaving_) return;
  disks.push_back({.process = record_.guest,
                   .file = record_.options.file,
                   .is_suspended = is_suspended(),
                   .attach = [this](const std::shared_ptr<Volume>&) { return attach(); }});
  if (is_suspended()) disks.back().conclude = std::bind_front(&ImageDisk::conclude, this);
}

Result<Handle*> ImageDisk::attach() {
  if (!is_suspended()) return fail(Code::superseded, "{}", record_.refusal);
  hold_ = restore_hold();
  TRY(hold_->lock(record_.token->access, record_.guest.id));
  return &hold_->handle();
}

void ImageDisk::conclude(const std::optional<Refusal>& refusal) {
  if (!hold_) return;  // it is being closed
  if (!refusal) {
    record_.token = hold_->handle().token();
    setbacks_ += record_.token->answers_are_flushed;  // so a loss would not have refused it
    record_.answers_are_flushed &= hold_->volume().has_volatile_cache();
    record_.dead = record_.resume_was_refused = false;
    record_.refusal.clear();
  } else {
    hold_->unlock();
    if (!refusal->is_final()) return;
    record_.resume_was_refused = true;
    record_.refusal = "its resume was refused: " + refusal->error.message;
  }
  save();
  hold_may_end_.notify_all();
}

}  // namespace atsfs::vhost
