// An image as the disk of one guest after another. It decides when the guest holds the lease, and
// when the guest must never touch the image again. disk_state.h has its states and their
// transitions.
//
// Invariants:
// - No request reaches the image unless the record says that this guest holds it.
// - The record is saved before what it describes matters: a hold before its first request, and
//   its end before the release.
// - A new guest is neither answered nor saved until it has an Arrival, or has been refused.
// - A refusal is for good, for the guest's memory no longer matches the disk. A resume lifts that
// of
//   a guest which held the image when its host was fenced, and a voucher that of one whose ticket
//   was bad or missing as it arrived.
#pragma once

#include "base/task_group.h"
#include "export/export_record.h"
#include "export/image_hold.h"
#include "export/write_through_note.h"
#include "fuse/guest_files.h"
#include "vhost/disk.h"

namespace atsfs::vhost {

class ImageDisk final : public Disk {
 public:
  // `unexported` has the guests that have outlived an export of theirs, and `forced_off` those that
  // count as stopped for that until they are served again.
  ImageDisk(Host& host, ExportRecord record, const fuse::GuestFiles& unexported,
            fuse::GuestFiles& forced_off);

  const ExportRecord& record() const { return record_; }
  Json describe() const;

  // One of these two comes first. A restored disk stays connected if its guest may come back.
  Task<Status> create();
  Task<> restore();

  // `is_incoming` says that its QEMU waits for the memory of a guest that has run before.
  Task<> connect(Process guest, bool is_incoming);
  void note_new_connection() { ++record_.connections; }  // before that, unless it is inherited
  Task<> disconnect();
  // Now and then: notices a fence or a new size even while the guest is idle.
  void look_around();
  // From here on, the record stays as the next daemon needs it.
  void begin_leaving();
  bool is_leaving() const { return leaving_; }
  bool holds_requests() const;
  bool may_resume_writing() const;
  bool is_open_for_writing() const { return hold_ && !is_read_only(); }
  void list_if_stopped(std::vector<StoppedDisk>& disks);
  Handle* guests_handle() const;  // null if its guest has no use for a ticket
  // Lets the image go. No request may be running.
  Task<> leave();

  std::string name() const override { return record_.options.image; }
  std::string serial() const override;
  uint64_t size() const override {
    return hold_ && hold_->handle().check_awake() ? hold_->handle().size() : record_.size;
  }
  bool is_read_only() const override { return record_.options.read_only; }
  bool writes_through() const override { return record_.writes_through; }
  Task<Status> set_write_through(bool on) override;
  Task<bool> try_claim(Duration waited, RingMark rings, bool is_migrating) override;
  Task<Stop> pause() override;
  Task<Stop> hand_over() override;
  void note_settled_rings() override;
  GuestDisk& guest_disk() override { return guest_disk_; }
  Handle* handle() override;
  Task<Status> serve(GuestRequest& request) override;

 private:
  static constexpr Duration retry_interval = 100ms;

  bool has_unflushed_writes() const { return flushed_changes_ != changes_; }
  bool is_suspended() const;
  bool may_be_resumed() const;
  void hold_suspended();
  Result<Handle*> attach();
  void conclude(const std::optional<Refusal>& refusal);
  Task<Status> open();
  Task<> close();
  Task<Status> look_at_image();
  Task<> hear_source(bool may_wait);
  Task<Status> keep_looking(Error failure);
  std::unique_ptr<ImageHold> restore_hold();
  void follow(Handle& handle);
  void note_token(const Token& token);
  Task<Result<Credential>> credential_with(RingMark rings);
  void show(Credential credential);
  Task<> revive(RingMark rings);
  Task<> go_on(bool keeps_its_ticket);
  void write_owed_ticket();
  Task<> flush_and_renew();
  Stop give_to_the_rings(Ticket ticket);
  Task<Stop> promise_a_ticket();
  bool are_from_an_earlier_stop(RingMark rings) const;
  Task<Status> claim(RingMark rings, bool keeps_its_ticket = false);
  Task<Status> begin_tenure();
  Task<Status> learn_note();
  Task<> report_no_cache_if_true();
  Task<> await_resume();
  Task<Status> settle_writes();
  void end_tenure();
  Task<Status> release_patiently();
  void refuse(const Error& reason);
  void refuse_for_its_ticket(RingMark rings, const Error& reason);
  void die(const Error& reason);
  void stop_guest(DiskState next, const Error& reason);
  void save();
  Status admit() const;
  Task<Status> sync();

  Host& host_;
  const fuse::GuestFiles& unexported_;
  fuse::GuestFiles& forced_off_;
  ExportRecord record_;
  bool lacks_its_arrival_ = false;  // if saved now, a new guest would be judged by the last one's
  Credential shown_;  // by the handle of a guest that has yet to run; any other is a new voucher
  WriteThroughNote note_;
  std::unique_ptr<ImageHold> hold_;
  ImageQueue queue_;
  GuestDisk guest_disk_{queue_};
  bool leaving_ = false;  // this daemon is, which is no state of the export
  Signal hold_may_end_{host_.loop()};
  TaskGroup catching_up_{host_.loop()};  // on a ticket; requests and stops wait for that
  TaskGroup abandoning_{host_.loop()};
  uint64_t changes_ = 0, flushed_changes_ = 0;
  bool is_being_resumed_ = false;  // its handle wakes before the guest's other disks are ready
  bool claim_met_a_fence_ = false;
  Instant fence_came_or_went_{};
  Duration last_claim_{}, last_hand_over_{};
};

}  // namespace atsfs::vhost
