// Guests coming and going. Their claims are in image_tenure.cc, their requests in
// image_requests.cc.
#include "export/image_disk.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

std::string_view state_of(const ExportRecord& record) {
  if (record.dead) return "dead";
  if (!record.connected) return "idle";
  if (!record.refusal.empty()) return "refused";
  if (record.is_holding()) return "serving";
  return record.token ? "released" : "connected";
}

}  // namespace

ImageDisk::ImageDisk(Host& host, RecordFile file, ExportRecord record)
    : host_(host),
      file_(std::move(file)),
      record_(std::move(record)),
      meter_(host.activity().meter(record_.options.file)) {}

Json ImageDisk::describe() const {
  Json json = to_json(record_.options);
  json.update({{"state", holds_requests() ? "holding" : state_of(record_)},
               {"guest_process", record_.connected ? Json(record_.guest.id) : Json()},
               {"problem", record_.connected || record_.dead ? record_.refusal : ""},
               {"last_claim_nanoseconds", last_claim_.count()},
               {"last_hand_over_nanoseconds", last_hand_over_.count()}});
  return json;
}

std::string ImageDisk::serial() const {
  return fmt::format("{:06x}-{:x}", host_.volume()->volume_id() & 0xFF'FFFF,
                     record_.options.file.inode_number());
}

Task<Status> ImageDisk::create() {
  record_.history = host_.volume()->lineage().history;
  CO_TRY(co_await open());
  co_await close();
  co_return file_.save(record_);
}

Task<> ImageDisk::restore() {
  const std::shared_ptr<Volume> volume = host_.volume();
  if (record_.history != volume->lineage().history && guard("export_checks_history")) {
    die({Code::superseded,
         "the LUN is an older copy or another volume, or the run directory has lost a file"});
  }
  if (!record_.connected) co_return;
  is_inherited_ = record_.token.has_value();
  if (!is_alive(record_.guest)) co_return co_await disconnect();
  // The last daemon knew only of its fence, and not what became of its writes.
  if (is_suspended() && !record_.resume_was_refused &&
      record_.history == volume->lineage().history && record_.token->lineage != volume->lineage()) {
    record_.refusal = explain(Verdict::taken_over).message;
  }
  if (!record_.is_holding() || !record_.refusal.empty()) co_return;

  // At once, and not when the rings start: the guest may be paused.
  const Status status = co_await claim({RingState::running});
  if (status) co_return;
  die(status.error());
  co_await close();
}

Task<> ImageDisk::connect(Process guest) {
  bool is_new = guest != record_.guest;
  if (is_new) {
    record_.guest = guest;
    record_.token.reset();
    has_run_on_ = is_inherited_ = record_.writes_through = record_.resume_was_refused = false;
    record_.answers_are_flushed = false;
    flushed_changes_ = changes_;
    if (!record_.dead) record_.refusal.clear();
  }
  record_.connected = true;
  // For the size and the notes. A failure is no matter: a claim has read them, or will.
  if (Status opened = co_await open()) (void)co_await learn_notes();
  if (is_new) record_.arrival = {ran_on_, hold_ ? hold_->handle().token().opened_during : Tenure{}};
  save();
  if (is_new && hold_) co_await report_no_cache_if_true();
}

Task<> ImageDisk::disconnect() {
  if (hold_ && record_.is_holding()) {
    // Or the same guest could come back, as one that had flushed.
    if (const Status ended = co_await end_tenure(); !ended) refuse(ended.error());
  }
  co_await close();
  if (record_.token) record_.token->has_handed_over = true;
  record_.connected = false;
  save();
}

Task<> ImageDisk::close() {
  if (!hold_) co_return;
  if (record_.is_holding() && has_unflushed_writes() && !record_.dead) (void)co_await sync();
  record_.size = size();
  std::unique_ptr<ImageHold> closing = std::move(hold_);
  co_await closing->close();
}

void ImageDisk::begin_leaving() {
  leaving_ = true;
  hold_may_end_.notify_all();
}

void ImageDisk::look_around() {
  hold_may_end_.notify_all();  // its guest may have ended
  if (!hold_) return;
  if (hold_->volume().is_fenced()) {
    hold_->unlock();
    if (record_.is_holding()) {
      die({Code::fenced, "this host was fenced: " + hold_->volume().why_fenced()});
    }
  } else if (std::exchange(record_.size, size()) != size()) {
    save();
  }
}

// A guest that holds nothing loses nothing by a fence, and goes on with the next incarnation.
Task<Status> ImageDisk::open() {
  if (hold_ && hold_->volume().is_fenced() && !record_.is_holding()) co_await close();
  if (hold_) co_return ok();
  if (!record_.token || !record_.refusal.empty()) {
    CO_ASSIGN(auto opened, co_await ImageHold::open(host_, record_.options.file));
    if (hold_) {
      co_await opened->close();  // a resume has come meanwhile, and its handle has the lease
    } else {
      hold_ = std::move(opened);
    }
    co_return ok();
  }
  std::unique_ptr<ImageHold> restored = restore_hold();
  const Occasion occasion = record_.is_holding() ? Occasion::restart : Occasion::comeback;
  const Status woken = co_await restored->volume().carry_on(restored->handle(), occasion);
  if (woken) {
    hold_ = std::move(restored);
  } else {
    co_await restored->close();
  }
  co_return woken;
}

// The record is saved before a release, so its token may still show the lease.
std::unique_ptr<ImageHold> ImageDisk::restore_hold() const {
  Token token = *record_.token;
  token.answers_are_flushed = record_.answers_are_flushed;
  if (token.has_handed_over) {
    token.access = Access::none;
    token.has_changed = false;
  }
  const std::shared_ptr<Volume> volume = host_.volume();
  return std::make_unique<ImageHold>(volume, volume->restore(token), host_.locks(token.file));
}

void ImageDisk::refuse(const Error& reason) {
  if (!record_.refusal.empty()) return;
  record_.refusal = reason.message;
  if (hold_) hold_->handle().recall_shortcut();
  spdlog::error("{}: its guest {}: {}", name(),
                holds_requests() ? "waits for 'atsfs resume'"
                : is_suspended() ? "gets I/O errors until 'atsfs resume'"
                                 : "gets I/O errors from now on, and must be stopped",
                reason.message);
  save();
}

void ImageDisk::die(const Error& reason) {
  // A daemon that cannot stop in time fences itself. The next one finds out whether a peer came.
  if (record_.dead || (leaving_ && reason.code == Code::fenced)) return;
  record_.dead = true;
  record_.refusal.clear();
  refuse(reason);
}

void ImageDisk::save() {
  if (Status saved = file_.save(record_); !saved) {
    spdlog::error("{}: its export will not survive a restart: {}", name(), saved.error().message);
  }
}

}  // namespace atsfs::vhost
