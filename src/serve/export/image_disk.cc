// Who holds the image, and when. The guest's requests are in image_requests.cc.
#include "serve/export/image_disk.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

std::string_view state_of(const ExportRecord& record) {
  if (record.dead) return "dead";
  if (!record.connected) return "idle";
  if (!record.refusal.empty()) return "refused";
  if (record.is_holding()) return "serving";
  return record.tenure ? "released" : "connected";
}

}  // namespace

ImageDisk::ImageDisk(Host& host, RecordFile file, ExportRecord record)
    : host_(host),
      file_(std::move(file)),
      record_(std::move(record)),
      meter_(host.activity().meter(record_.options.file)) {}

Json ImageDisk::describe() const {
  Json json = to_json(record_.options);
  json.update({{"state", state_of(record_)},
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
  CO_TRY(co_await open());
  co_await close();
  file_.set_unflushed_writes(false);
  co_return file_.save(record_);
}

Task<> ImageDisk::restore(Restart restart) {
  if (!record_.connected) co_return;
  if (!record_.guest.is_alive()) co_return co_await disconnect();
  if (!record_.is_holding() || !record_.refusal.empty()) co_return;

  // At once, and not when the rings start: the guest may be paused.
  Status status = check_continuity(*record_.tenure, file_.has_unflushed_writes(), restart);
  if (status) status = co_await claim(RingState::running);
  if (!status) {
    die(status.error());
    co_await close();
  }
}

Task<> ImageDisk::connect(Process guest) {
  bool is_new = guest != record_.guest;
  if (is_new) {
    record_.guest = guest;
    record_.tenure.reset();
    has_run_on_ = write_through_ = false;
    file_.set_unflushed_writes(false);
    if (!record_.dead) record_.refusal.clear();
  }
  record_.connected = true;
  // For the size and the notes. A failure is no matter: a claim has read them, or will.
  if (Status opened = co_await open()) (void)co_await learn_notes();
  if (is_new)
    record_.arrival = {ran_on_, hold_ ? hold_->handle().opened_during() : atsfs::Tenure{}};
  save();
}

Task<> ImageDisk::disconnect() {
  if (hold_ && record_.is_holding()) (void)co_await end_tenure();
  co_await close();
  if (record_.tenure) record_.tenure->ended = true;
  record_.connected = false;
  save();
}

Task<> ImageDisk::close() {
  if (!hold_) co_return;
  if (record_.is_holding() && file_.has_unflushed_writes()) (void)co_await sync();
  record_.size = size();
  std::unique_ptr<ImageHold> closing = std::move(hold_);
  co_await closing->close();
  // A slot that is left in order can be reused at once, and then shows nothing of this life.
  if (leaving_ && record_.is_holding() && !file_.has_unflushed_writes() &&
      !closing->volume().is_fenced()) {
    record_.tenure->set_down = true;
    save();
  }
}

void ImageDisk::look_around() {
  if (!hold_) return;
  if (hold_->volume().is_fenced()) {
    hold_->unlock();
    if (record_.is_holding()) die({Code::fenced, "this host was fenced"});
  } else if (std::exchange(record_.size, size()) != size()) {
    save();
  }
}

// A guest that holds nothing loses nothing by a fence, and goes on with the next incarnation.
Task<Status> ImageDisk::open() {
  if (hold_ && hold_->volume().is_fenced() && !record_.is_holding()) co_await close();
  if (!hold_) {
    CO_ASSIGN(hold_, co_await ImageHold::open(host_, record_.options.file));
  }
  co_return ok();
}

Task<bool> ImageDisk::try_claim(Duration waited, RingState rings) {
  const bool has_run_here = record_.tenure.has_value();
  if (!has_run_here && rings == RingState::running && guard("target_checks_that_rings_settled")) {
    refuse({Code::superseded, "this guest left its last export while that was down or failing"});
  }
  if (!record_.refusal.empty()) co_return true;
  if (record_.is_holding()) {
    if (guard("paused_source_notes_running_on")) co_await note_running_on();
    co_return true;
  }
  Instant started = host_.loop().now();
  Status status = co_await claim(rings);
  if (status) {
    if (has_run_here) co_await note_running_on();
    last_claim_ = waited + (host_.loop().now() - started);
    spdlog::info("{}: claimed for process {} in {}", name(), record_.guest.id,
                 format_duration(last_claim_));
    co_return true;
  }
  Code code = status.error().code;
  bool may_pass = code == Code::busy || code == Code::not_ready || code == Code::fenced;
  if (leaving_ || (may_pass && waited < record_.options.wait)) co_return false;
  refuse(status.error());
  co_return true;
}

Task<Status> ImageDisk::claim(RingState rings) {
  CO_TRY(co_await open());
  CO_TRY(
      co_await hold_->take(is_read_only() ? Access::shared : Access::exclusive, record_.guest.id));
  Status status = co_await begin_tenure(rings);
  if (!status) (void)co_await hold_->release();
  co_return status;
}

Task<Status> ImageDisk::begin_tenure(RingState rings) {
  WriteMark mark = hold_->handle().write_mark();
  CO_TRY(co_await learn_notes());
  const std::optional<Tenure> last = record_.tenure;
  if (last && !last->explains(mark)) {
    co_return fail(Code::superseded, "the image has been written since this guest last held it");
  }
  if (!last && rings != RingState::unused) {
    CO_TRY(check_memory_is_current(record_.arrival, ran_on_, hold_->handle()));
  }
  ExportRecord holding = record_;
  holding.tenure = {.host = hold_->volume().incarnation(), .mark = mark};
  CO_TRY(file_.save(holding));
  record_ = std::move(holding);
  co_return ok();
}

Task<Status> ImageDisk::learn_notes() {
  CO_ASSIGN(ImageNotes notes,
            co_await read_notes(host_.loop(), hold_->volume(), record_.options.file));
  // Only ever off: QEMU may already have shown the guest that it has no cache.
  write_through_ |= !notes.write_through.empty();
  ran_on_ = notes.ran_on;
  co_return ok();
}

Task<> ImageDisk::note_running_on() {
  has_run_on_ = true;
  return leave_note(fmt::format("{:016x}", host_.loop().random()));
}

// A failure here is no reason to take the disk from a guest that has every right to it.
Task<> ImageDisk::leave_note(std::string value) {
  if (is_read_only()) co_return;
  Status status = co_await write_note(hold_->volume(), record_.options.file, ran_on_note, value);
  if (!status) {
    spdlog::error("{}: end any QEMU that is waiting to take this guest over: {}", name(),
                  status.error().message);
  }
}

// A paused guest can be migrated with no further word to us.
Task<bool> ImageDisk::pause() {
  if (!record_.is_holding() || !record_.refusal.empty()) co_return false;
  co_return !file_.has_unflushed_writes() || (co_await sync()).has_value();
}

Task<bool> ImageDisk::hand_over() {
  if (!record_.is_holding() || !record_.refusal.empty()) co_return false;
  Instant started = host_.loop().now();
  Status status = co_await end_tenure();
  if (status && has_run_on_) co_await leave_note(handed_over_at(record_.tenure->mark));
  if (status) status = co_await hold_->release();
  if (!status) {
    die(status.error());
    co_return false;
  }
  last_hand_over_ = host_.loop().now() - started;
  spdlog::info("{}: handed over in {}", name(), format_duration(last_hand_over_));
  co_return true;
}

// QEMU sends no flush at a switchover, and the next host could not vouch for our writes.
Task<Status> ImageDisk::end_tenure() {
  if (file_.has_unflushed_writes()) CO_TRY(co_await sync());
  record_.tenure->mark = hold_->handle().write_mark();
  record_.tenure->ended = true;
  save();
  co_return ok();
}

void ImageDisk::refuse(const Error& reason) {
  if (!record_.refusal.empty()) return;
  record_.refusal = reason.message;
  spdlog::error("{}: its guest gets I/O errors from now on, and must be stopped: {}", name(),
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
