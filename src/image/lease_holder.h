// The one owner of a file's lease on this host, and of the Content that goes with it. It moves the
// file through the states of image_state.h, as its users need.
//
// Invariants:
// - Only this class touches the Lease, one step at a time. A step waits for the array and for
//   requests that are running, but never for another host or for space. Those waits lie between
//   steps, so they hold up nobody who does not need the same thing (P9).
// - What is admitted follows from the state and the condition, and from nothing else.
// - A release is: let the changes end, drain, checkpoint, one compare-and-write. Once it has begun,
//   whoever needs the lease waits for it, and takes the lease anew.
#pragma once

#include "image/admission.h"
#include "image/holds.h"
#include "lease/lease.h"

namespace atsfs {

class LeaseHolder {
 public:
  LeaseHolder(ImageContext& context, FileId id, Users& users);

  ImageState state() const { return state_; }
  Condition condition() const { return condition_; }
  Status usability() const { return is_usable(condition_) ? ok() : fail(trouble_); }
  bool is_directory() const { return kind_ == FileKind::directory; }
  const Lease& lease() const { return lease_; }
  bool is_viewed() const { return reads_go_to_a_view(state_); }
  // Null until something has been loaded. If is_viewed(), a view or what the last lease left.
  const std::shared_ptr<Content>& content() const { return content_; }
  // What the content was loaded under: our lease, or the record as it was before a view was read.
  const LeaseRecord& basis() const { return is_viewed() ? view_basis_ : lease_.record(); }
  Finding finding() const;
  // Rises with each move, so a view can tell that no lease has come and gone.
  uint64_t moves() const { return moves_; }

  std::optional<Pass> admit(bool Admits::* request, Admission::Counts counts) {
    return admission_.admit(request, content_, counts);
  }

  enum class Readers { allow, refuse };  // what those on this host do to the taking of a lease
  // Waits for other hosts until `deadline`. Before its next wait the caller must mark a user as
  // needing the lease, or else settle(). Success says nothing of the condition.
  Task<Status> take(Purpose purpose, Duration deadline, Readers readers = Readers::allow,
                    Claimant claimant = {});
  // Somebody waits in take(), and the last attempt found another host in the way.
  bool is_contested() const { return met_obstacle_ && !contenders_.is_free(); }
  Task<Result<bool>> create(std::span<const uint8_t> lease_bytes);
  // Takes up the lease that an earlier life has passed to this one, if any.
  Task<Status> adopt();
  // Takes this host's mark out of the record, unless it is a reader.
  Task<Status> drop_stray_mark();
  // Gives up what nobody needs. A release that is due has begun by its first wait.
  Task<Status> settle();
  // It has that to do, and is not doing it.
  bool is_unsettled() const;
  // For a read that was not admitted. Returns once it would be, or is_viewed(). It writes nothing.
  Task<Status> await_reading();

  void show_view(const ChosenPage<RootPage>& root, const LeaseRecord& basis);
  void mark_as_directory() { kind_ = FileKind::directory; }
  void set_linked(bool linked);
  Task<Status> name_successor(Incarnation successor, bool with_release);
  Task<Status> cancel_successor(Incarnation successor);
  // If the lease stays when its last lock has gone, a successor may ask for it again.
  Task<> forget_ended_lock();
  Task<Status> note_sharing();
  Task<Status> publish_links(Ticket ticket, LinkHashes links);
  // For a writer, to learn what other hosts have put into its record.
  Task<Status> reload_lease();
  // The journal's tail must not pass this file's records until its lease says that it has a root.
  bool is_root_unrecorded() const { return has_stored_root() && !lease_.is_root_recorded(); }
  Task<Status> record_root() { return lease_.record_root(); }

  Holds& holds() { return holds_; }
  Tenure written_in() const { return content_->root().last_writers_tenure; }
  LeaseRecord with_ended_holds() const;  // the basis, as it is about to be
  // For a HoldKeeper. The first fails unless the file is being written, and the second needs it.
  Task<Result<Semaphore::Permit>> begin_writers_step();
  Task<Status> amend_tickets(Lease::Amendment change);

  // For a TidyTurn. Those with a tenure fail once it is over, or an unmount has begun.
  Status check_tenure(Tenure tenure) const;
  Task<Result<bool>> has_other_readers();
  Task<Status> raise_reuse_count(Tenure tenure);
  Task<Status> renew(Tenure tenure);
  Task<Status> destroy(Tenure tenure);
  Task<Status> end_tidying();

 private:
  void move_to(ImageState next);
  void review_admission();
  void set_condition(Condition condition, Error trouble = {});
  ImageState state_under_lease() const;
  bool has_stored_root() const;
  bool needs_writer() const;
  bool needs_reader() const;
  bool holds_too_much() const;
  bool suffices_for(Purpose purpose) const;
  bool must_load_again() const;
  Status check_not_closing() const;
  bool is_in_a_step() const { return !steps_.is_free(); }

  bool are_tickets_behind() const;
  Task<Status> supply(Lease::Attempt::Lack lack, Claimant& claimant);

  // Steps, and parts of them.
  Task<Result<Lease::Attempt>> attempt(Purpose purpose, Readers readers, const Claimant& claimant);
  Task<> load(Condition if_unlinked = Condition::deleted);
  void replace_content(const ChosenPage<RootPage>& root, Tenure tenure);
  void note_foreground();
  Task<Status> drain();
  Task<Status> release();
  Task<Status> withdraw_as_writer();

  ImageContext& context_;
  HostSession& session_;
  const FileId id_;
  Users& users_;
  Holds holds_;
  Lease lease_;
  ImageState state_ = ImageState::unleased;
  uint64_t moves_ = 0;
  Condition condition_ = Condition::sound;
  Error trouble_;  // what a request is told, if that is not usable
  FileKind kind_ = FileKind::regular;
  std::shared_ptr<Content> content_;
  LeaseRecord view_basis_;
  bool drained_with_root_ = false;  // for the withdrawal, in which a view may replace the content
  std::optional<Tenure> drained_as_written_in_;  // likewise, if the root page could be read
  bool met_obstacle_ = false;
  Admission admission_;
  Semaphore steps_;
  Semaphore contenders_;  // they wait in line, so that only one polls the array
  Signal moved_;
};

}  // namespace atsfs
