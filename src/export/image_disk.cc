#include "export/image_disk.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "base/task_group.h"
#include "export/raw_note.h"
#include "guest/plugged_disks.h"
#include "image/early_reads.h"
#include "image/image.h"
#include "image/tickets.h"
#include "lease/live_tickets.h"

namespace atsfs::vhost {
namespace {

using enum DiskState;

// A refusal is for good, so whatever may pass is waited out first.
Duration patience_for(Code failure, const ExportOptions& options) {
  switch (failure) {
    case Code::no_space:
      return patience_for_space;
    case Code::busy:
    case Code::fenced:
    case Code::io:
    case Code::not_ready:
    case Code::recalled:
      return options.wait;
    default:
      return 0s;
  }
}

// As `atsfs exports` shows it.
std::string_view name_of(DiskState state) {
  switch (state) {
    case idle:
      return "idle";
    case connected:
      return "connected";
    case serving:
      return "serving";
    case released:
      return "released";
    case refused:
      return "refused";
    default:
      return "dead";
  }
}

DiskState state_on_connecting(const ExportRecord& record) {
  if (record.is_dead()) return dead;
  if (!record.refusal.empty()) return refused;
  return record.token ? released : connected;
}

bool is_of_another_history(const ExportRecord& record, const Volume& volume) {
  return record.history != volume.lineage().history && guard("export_checks_history");
}

bool comes_with_unsettled_rings(const ExportRecord& record, RingMark rings) {
  return !record.token && rings.state == RingState::running &&
         guard("target_checks_that_rings_settled");
}

// A guest that only reads had no lease before it ran, or after it handed over.
bool has_missed_a_write(const ExportRecord& record, RingMark rings, Handle& image) {
  if (!record.options.read_only || rings.state == RingState::unused) return false;
  const Tenure written_in = image.image().lease_holder().written_in();
  if (record.token) return written_in > record.token->seen;
  const bool knows_another_state = rings.ticket != Ticket{} && !record.arrival.is_unchecked &&
                                   rings.ticket != readers_ticket(image.id(), written_in);
  return knows_another_state || is_written_since(record.arrival.credential, written_in);
}

Ticket ticket_in(const Token& token) {
  const Credential& credential = token.guest.credential;
  return credential.kind == Credential::Kind::ticket ? credential.ticket : Ticket{};
}

}  // namespace

ImageDisk::ImageDisk(Host& host, ExportRecord record, const fuse::GuestFiles& unexported,
                     fuse::GuestFiles& forced_off)
    : host_(host),
      unexported_(unexported),
      forced_off_(forced_off),
      record_(std::move(record)),
      note_(record_.options.file),
      queue_(host.workers(), host.activity().meter(record_.options.file)) {}

Json ImageDisk::describe() const {
  Json json = to_json(record_.options);
  json.update({{"state", holds_requests() ? "holding" : name_of(record_.state)},
               {"guest_process", record_.is_connected() ? Json(record_.guest.id) : Json()},
               {"problem", record_.fails_requests() ? record_.refusal : ""},
               {"last_claim_nanoseconds", last_claim_.count()},
               {"last_hand_over_nanoseconds", last_hand_over_.count()}});
  return json;
}

std::string ImageDisk::serial() const {
  if (!record_.options.serial.empty()) return record_.options.serial;
  return fmt::format("{:06x}-{:x}", host_.volume()->volume_id() & 0xFF'FFFF,
                     record_.options.file.inode_number());
}

Task<Status> ImageDisk::create() {
  ATSFS_ASSERT(record_.state == idle && !hold_);
  record_.history = host_.volume()->lineage().history;
  CO_TRY(co_await open());
  co_await close();
  CO_TRY(co_await check_is_raw(host_.volume(), record_.options.file, name()));
  co_return save_record(host_.saved_state(), record_);
}

Task<> ImageDisk::restore() {
  ATSFS_ASSERT(!hold_);
  const std::shared_ptr<Volume> volume = host_.volume();
  if (is_of_another_history(record_, *volume)) {
    die({Code::superseded,
         "the LUN is an older copy or another volume, or the run directory is an older copy or has "
         "lost a file"});
  }
  if (!record_.is_connected()) co_return;
  // The last daemon may have died before its release, which must enter this guest's ticket.
  if (record_.state == released) (void)co_await open();
  if (!is_alive(record_.guest)) co_return co_await disconnect();
  // The last daemon knew only of its fence, and not what became of its writes.
  if (record_.state == interrupted && record_.history == volume->lineage().history &&
      record_.token->lineage != volume->lineage()) {
    record_.refusal = explain(Verdict::taken_over).message;
  }
  if (record_.state != serving) co_return;

  // At once, and not when the rings start: the guest may be paused.
  const Status status = co_await claim({RingState::running});
  if (status) co_return write_owed_ticket();
  die(status.error());
  co_await close();
}

Task<> ImageDisk::connect(Process guest, bool is_incoming) {
  // All that are hidden from us look alike.
  const bool is_new = guest != record_.guest || (guest.id == 0 && !record_.is_connected());
  lacks_its_arrival_ = is_new;
  if (is_new) {
    co_await close();
    record_.guest = guest;
    record_.token.reset();
    record_.writes_through = false;
    record_.stopped_with = {};
    record_.arrival = {is_incoming ? Credential::missing() : Credential::needless()};
    if (!is_read_only()) {
      record_.connections = 1;
      record_.last_writing_connection = 0;
      if (const auto left = host_.vouchers().take(record_.options.file, guest))
        record_.arrival = Arrival::vouched_for_by(*left);
    } else if (const auto left = host_.vouchers().take(record_.options.file, guest)) {
      record_.arrival.is_unchecked = Arrival::vouched_for_by(*left).is_unchecked;
    }
    flushed_changes_ = changes_;
    if (!record_.is_dead()) record_.refusal.clear();
  }
  if (is_new || !record_.is_connected()) record_.enter(state_on_connecting(record_));
  // For the size and the note. For a guest that has run a failure is no matter.
  Status looked = co_await look_at_image();
  if (!looked && record_.state == connected) looked = co_await keep_looking(looked.error());
  // The file may have been written over since it was exported.
  if (looked && is_new && !is_incoming && record_.state == connected) {
    const Status is_raw = co_await check_is_raw(host_.volume(), record_.options.file, name());
    if (failed_with(is_raw, Code::invalid)) looked = is_raw;
  }
  if (looked && is_new && !is_read_only() && record_.state == connected)
    looked = co_await announce_disk(host_, guest);
  if (!looked && leaving_) co_return;  // a new guest is that to the next daemon too
  lacks_its_arrival_ = false;
  if (is_new && is_read_only() && hold_)
    record_.arrival.credential = missing_as_of_now(hold_->handle());
  if (!looked && record_.state == connected) refuse(looked.error());
  save();
  co_await hear_source(is_incoming);
  if (is_new && hold_) co_await report_no_cache_if_true();
}

Task<Status> ImageDisk::look_at_image() {
  CO_TRY(co_await open());
  co_return co_await learn_note();
}

// QEMU waits for our first answer, so no guest can migrate to it meanwhile.
Task<Status> ImageDisk::keep_looking(Error failure) {
  spdlog::warn("{}: cannot admit its new guest yet: {}", name(), failure.message);
  const Instant started = host_.loop().now();
  Status looked = fail(std::move(failure));
  while (!looked && !leaving_ && is_alive(record_.guest) &&
         host_.loop().now() - started < patience_for(looked.error().code, record_.options)) {
    co_await host_.loop().sleep(retry_interval);
    looked = co_await look_at_image();
  }
  co_return looked;
}

Task<> ImageDisk::disconnect() {
  co_await catching_up_.wait_until_fewer_than(1);
  if (hold_ && record_.is_holding()) {
    // Or the same guest could come back, as one that had flushed.
    const Status settled = co_await settle_writes();
    settled ? end_tenure() : refuse(settled.error());
  }
  co_await close();
  if (record_.token) record_.token->has_handed_over = true;
  record_.enter(record_.is_dead() ? dead_and_idle : idle);
  save();
}

Task<> ImageDisk::leave() {
  co_await catching_up_.wait_until_fewer_than(1);
  co_await close();
}

Task<> ImageDisk::close() {
  co_await abandoning_.wait_until_fewer_than(1);
  if (!hold_) co_return;
  if (record_.state == serving && has_unflushed_writes()) (void)co_await sync();
  if (record_.state == serving) hold_->handle().strand();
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
  } else if (!lacks_its_arrival_ && std::exchange(record_.size, size()) != size()) {
    save();
  }
}

// A guest that holds nothing loses nothing by a fence, and goes on with the next incarnation.
Task<Status> ImageDisk::open() {
  if (hold_ && hold_->volume().is_fenced() && !record_.is_holding()) co_await close();
  if (hold_) co_return ok();
  if (!record_.token || record_.fails_requests()) {
    CO_ASSIGN(auto opened,
              co_await ImageHold::open(host_, record_.options.file, record_.options.image));
    if (hold_) {
      co_await opened->close();  // a resume has come meanwhile, and its handle has the lease
    } else {
      hold_ = std::move(opened);
      if (record_.is_connected() && !record_.token) {
        hold_->handle().set_process(record_.guest);
        show(record_.arrival.credential);
        follow(hold_->handle());
      }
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
std::unique_ptr<ImageHold> ImageDisk::restore_hold() {
  ATSFS_ASSERT(record_.token);
  Token token = *record_.token;
  if (token.has_handed_over) {
    token.access = Access::none;
    token.has_changed = token.guest.is_holding = false;
  }
  const std::shared_ptr<Volume> volume = host_.volume();
  auto hold = std::make_unique<ImageHold>(host_, volume, volume->restore(token));
  follow(hold->handle());
  return hold;
}

Task<bool> ImageDisk::try_claim(Duration waited, RingMark rings, bool is_migrating) {
  const bool has_run_here = record_.token.has_value();
  // These were started only for their errors. revive() is judging them as the guest brought them.
  if (!has_run_here && rings.state == RingState::running && catching_up_.running() > 0)
    co_return false;
  if (rings.writes_through && !std::exchange(record_.writes_through, true)) save();
  if (comes_with_unsettled_rings(record_, rings)) {
    refuse({Code::superseded, "this guest left its last export while that was down or failing"});
  }
  if (are_from_an_earlier_stop(rings)) {
    const Error outdated{Code::superseded,
                         "this guest has loaded memory that is older than its disk"};
    record_.is_interrupted() ? stop_guest(dead, outdated) : refuse(outdated);
  }
  if (std::exchange(record_.has_settled_rings, false)) save();
  // A disk that has been plugged in again has new rings.
  const bool has_lost_its_export = !has_run_here && rings.state != RingState::unused &&
                                   !unexported_.files_of(record_.guest).empty();
  if (has_lost_its_export && guard("unexported_guest_is_remembered")) {
    refuse({Code::superseded, "this guest's last export was ended under it"});
  }
  // A guest that reboots during the copy may have no ring at the switchover.
  const bool keeps_its_ticket = has_run_here && is_migrating && rings.state == RingState::unused &&
                                guard("reset_during_a_copy_keeps_the_ticket");
  // Rings are marked as running only after a claim, and no target is served that finds them so.
  if (record_.is_holding() && rings.state != RingState::running &&
      guard("paused_source_draws_a_ticket")) {
    co_await go_on(keeps_its_ticket);
  }
  if (record_.fails_requests() || record_.state == serving) co_return true;
  // Asked before the claim, since the takeover may end just after that has failed.
  Duration for_a_takeover{};
  if (waited >= record_.options.wait) {
    const std::shared_ptr<Volume> volume = host_.volume();
    for_a_takeover = (co_await volume->time_to_outwait_writer(record_.options.file)).value_or(0s);
  }
  Instant started = host_.loop().now();
  Status status = co_await claim(rings, keeps_its_ticket);
  if (status) {
    last_claim_ = waited + (host_.loop().now() - started);
    spdlog::info("{}: claimed for process {} in {}", name(), record_.guest.id,
                 format_duration(last_claim_));
    co_return true;
  }
  Code code = status.error().code;
  // A stall that ends in a fence, and then the rejoin, would each use up the patience for the next.
  const Instant now = host_.loop().now();
  if (claim_met_a_fence_ != (code == Code::fenced)) fence_came_or_went_ = now;
  claim_met_a_fence_ = code == Code::fenced;
  waited = std::min(waited, now - fence_came_or_went_);
  if (leaving_ || waited < patience_for(code, record_.options) + for_a_takeover) co_return false;
  if (claim_met_a_fence_ && record_.options.holds) co_return false;
  if (code == Code::fenced) {
    die(status.error());
  } else if (code == Code::superseded && !has_run_here && !is_read_only()) {
    refuse_for_its_ticket(rings, status.error());
  } else {
    refuse(status.error());
  }
  co_return true;
}

Task<Status> ImageDisk::claim(RingMark rings, bool keeps_its_ticket) {
  CO_TRY(co_await open());
  co_await host_.link_watch().note_start(hold_->handle());
  if (!hold_->handle().token().guest.has_held) {
    CO_ASSIGN(const Credential credential, co_await credential_with(rings));
    show(credential);
  }
  if (keeps_its_ticket) tickets::keep_ticket(hold_->handle());
  CO_TRY(
      co_await hold_->take(is_read_only() ? Access::shared : Access::exclusive, record_.guest.id));
  Status status = record_.token ? ok() : hold_->handle().check_is_named();
  if (status && has_missed_a_write(record_, rings, hold_->handle()))
    status = fail(Code::superseded,
                  "this image has changed since its guest last read it. If you know better, run "
                  "'atsfs handoff IMAGE --here --unchecked' before its QEMU starts");
  // Whatever other ticket its rings show before its first stop here is from an earlier one.
  if (status && !record_.token && !is_read_only())
    record_.stopped_with = std::max(rings.ticket, Ticket{1});
  if (status) status = co_await begin_tenure();
  if (!status) (void)co_await hold_->release();
  co_return status;
}

Task<Status> ImageDisk::begin_tenure() {
  Handle& image = hold_->handle();
  // A guest that runs on has no more use for these, and they may be what is failing.
  if (record_.state != released) {
    TaskGroup reads(host_.loop());
    reads.spawn(host_.cap_watch().learn(record_.options.file));
    reads.spawn(learn_note());
    CO_TRY(co_await reads.join());
  }
  if (record_.fails_requests()) co_return fail(Code::superseded, "{}", record_.refusal);
  CO_TRY(image.begin_run());
  ExportRecord holding = record_;
  holding.token = image.token();
  holding.enter(serving);
  CO_TRY(save_record(host_.saved_state(), holding));
  record_ = std::move(holding);
  host_.vouchers().use_up(record_.options.file, record_.guest);
  forced_off_.remove(record_.guest, record_.options.file);  // it has reset the disk
  co_return ok();
}

Task<Status> ImageDisk::learn_note() {
  CO_TRY(co_await note_.read(hold_->volume()));
  // Only ever off: QEMU may already have shown the guest that it has no cache.
  record_.writes_through |= note_.is_set();
  co_return ok();
}

// A paused guest can be migrated with no further word to us.
Task<Disk::Stop> ImageDisk::pause() {
  co_await catching_up_.wait_until_fewer_than(1);
  Status flushed;
  if (record_.state == serving && has_unflushed_writes()) flushed = co_await sync();
  // No write would void a save that had the live form.
  if (record_.state == serving && flushed &&
      ticket_in(*record_.token) != plain_form(ticket_in(*record_.token)))
    co_await tickets::go_on(hold_->handle());
  if (record_.state != serving || !flushed) co_return co_await promise_a_ticket();
  host_.link_watch().note_pause(hold_->handle());
  co_return give_to_the_rings(plain_form(ticket_in(*record_.token)));
}

// If the guest no longer holds the image, the last daemon died in here, and we do the rest.
Task<Disk::Stop> ImageDisk::hand_over() {
  co_await catching_up_.wait_until_fewer_than(1);
  const Instant started = host_.loop().now();
  const bool was_holding = record_.is_holding();
  while (record_.is_holding()) {
    co_await await_resume();
    if (record_.fails_requests()) co_return co_await promise_a_ticket();
    const Status settled = co_await settle_writes();
    if (!settled) die(settled.error());
    if (!settled && leaving_) co_return std::nullopt;
    if (record_.state == serving) end_tenure();
  }
  if (record_.state != released) co_return std::nullopt;
  Status status;
  if (!was_holding) status = co_await open();
  if (status) status = co_await release_patiently();
  // Its writes are safe. After the takeover its ticket is still the latest, for either side to
  // show.
  const bool is_left_to_a_takeover = failed_with(status, Code::fenced);
  if (!status && !is_left_to_a_takeover) {
    die(status.error());
    co_return std::nullopt;
  }
  last_hand_over_ = host_.loop().now() - started;
  spdlog::info("{}: handed over in {}", name(), format_duration(last_hand_over_));
  co_return give_to_the_rings(ticket_in(*record_.token));
}

// QEMU completes a migration whatever we answer, and its target would be refused.
Task<> ImageDisk::await_resume() {
  look_around();
  if (!may_be_resumed()) co_return;
  spdlog::warn("{}: its switchover waits for 'atsfs resume'", name());
  const Instant deadline = host_.loop().now() + record_.options.wait;
  while (may_be_resumed() && !leaving_ && is_alive(record_.guest) &&
         (record_.options.holds || host_.loop().now() < deadline)) {
    co_await hold_may_end_.wait();
  }
  co_await catching_up_.wait_until_fewer_than(1);
}

// QEMU waits for us meanwhile, so the target does not begin its own wait for the lease.
Task<Status> ImageDisk::release_patiently() {
  const Instant started = host_.loop().now();
  for (;;) {
    const Status status = co_await hold_->release();
    if (status || leaving_ || failed_with(status, Code::fenced) ||
        host_.loop().now() - started >= patience_for(status.error().code, record_.options)) {
      co_return status;
    }
    co_await host_.loop().sleep(retry_interval);
  }
}

// QEMU sends no flush at a switchover, and the next host could not vouch for our writes.
Task<Status> ImageDisk::settle_writes() {
  if (has_unflushed_writes()) CO_TRY(co_await sync());
  // An earlier holder may have removed it, or the guest have switched while it awaited a resume.
  if (record_.writes_through && !note_.is_set() && !is_read_only() && !record_.is_dead()) {
    CO_TRY(co_await note_.write(host_.volume(), true));
  }
  (void)co_await host_.link_watch().note_stop(hold_->handle());
  co_return ok();
}

void ImageDisk::end_tenure() {
  hold_->handle().hand_over();
  record_.token = hold_->handle().token();
  record_.enter(record_.is_dead() ? dead : released);
  if (record_.state == released) host_.link_watch().note_release(hold_->handle());
  save();
}

// Such a guest sends no flushes. The note comes first, because it goes on sending none after a
// restart or a migration, when the array may have a cache.
Task<> ImageDisk::report_no_cache_if_true() {
  if (record_.writes_through || is_read_only() || host_.volume()->has_volatile_cache()) co_return;
  if (!co_await note_.write(host_.volume(), true)) co_return;
  record_.writes_through = true;
  save();
}

Task<Status> ImageDisk::set_write_through(bool on) {
  record_.writes_through = on;
  save();
  if (is_read_only() || record_.fails_requests()) co_return ok();
  if (!on && !record_.is_holding()) co_return ok();  // the note may be another guest's
  if (on && record_.is_holding()) CO_TRY(co_await sync());
  co_return co_await note_.write(host_.volume(), on);
}

// A dead export may also have opened the image anew, only to learn its size.
bool ImageDisk::is_suspended() const {
  return record_.is_interrupted() &&
         (is_being_resumed_ || !hold_ || hold_->handle().is_suspended() ||
          !hold_->handle().token().has_run);
}

bool ImageDisk::may_be_resumed() const { return record_.state == interrupted && is_suspended(); }

bool ImageDisk::holds_requests() const {
  return record_.options.holds && may_be_resumed() && !leaving_ && is_alive(record_.guest);
}

bool ImageDisk::may_resume_writing() const { return may_be_resumed() && !is_read_only(); }

void ImageDisk::list_if_stopped(std::vector<StoppedDisk>& disks) {
  look_around();
  if (!record_.is_connected() || !record_.fails_requests() || leaving_) return;
  disks.push_back({.process = record_.guest,
                   .file = record_.options.file,
                   .is_suspended = is_suspended(),
                   .attach = [this](const std::shared_ptr<Volume>&) { return attach(); }});
  if (is_suspended()) disks.back().conclude = std::bind_front(&ImageDisk::conclude, this);
}

void ImageDisk::hold_suspended() {
  if (hold_) abandoning_.spawn(ImageHold::abandon(std::move(hold_), catching_up_));
  hold_ = restore_hold();
}

Result<Handle*> ImageDisk::attach() {
  if (!is_suspended()) return fail(Code::superseded, "{}", record_.refusal);
  hold_suspended();
  is_being_resumed_ = true;
  TRY(hold_->lock(record_.token->access, record_.guest.id));
  return &hold_->handle();
}

void ImageDisk::conclude(const std::optional<Refusal>& refusal) {
  is_being_resumed_ = false;
  if (!hold_ || !record_.is_interrupted()) return;  // it is being closed, or its guest has gone
  if (!refusal) {
    record_.token = hold_->handle().token();
    record_.refusal.clear();
    record_.enter(serving);
    write_owed_ticket();
  } else {
    hold_->unlock();
    if (!refusal->is_final()) return;
    record_.refusal = "its resume was refused: " + refusal->error.message;
    record_.enter(resume_refused);
  }
  save();
  hold_may_end_.notify_all();
}

void ImageDisk::die(const Error& reason) {
  // A daemon that cannot stop in time fences itself. The next one finds out whether a peer came.
  if (record_.is_dead() || (leaving_ && reason.code == Code::fenced)) return;
  stop_guest(record_.state == serving ? interrupted
             : record_.is_connected() ? dead
                                      : dead_and_idle,
             reason);
}

void ImageDisk::refuse(const Error& reason) {
  if (!record_.fails_requests()) stop_guest(refused, reason);
}

void ImageDisk::stop_guest(DiskState next, const Error& reason) {
  record_.refusal = reason.message;
  record_.enter(next);
  if (hold_) hold_->handle().recall_shortcut();
  spdlog::error("{}: its guest {}: {}", name(),
                holds_requests() ? "waits for 'atsfs resume'"
                : is_suspended() ? "gets I/O errors until 'atsfs resume'"
                                 : "gets I/O errors from now on, and must be stopped",
                reason.message);
  save();
}

void ImageDisk::save() {
  if (Status saved = save_record(host_.saved_state(), record_); !saved) {
    spdlog::error("{}: its export will not survive a restart: {}", name(), saved.error().message);
  }
}

}  // namespace atsfs::vhost
