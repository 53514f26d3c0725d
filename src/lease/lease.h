// One file's lease record: one writer, or many readers. This is the protocol on the disk;
// LeaseHolder decides when a lease is needed. One call at a time, except for record_root().
#pragma once

#include <functional>

#include "lease/context.h"
#include "lease/file_records.h"
#include "lease/lease_rules.h"
#include "lease/ticket_rule.h"

namespace atsfs {

class Lease {
 public:
  // One that neither wins nor meets an obstacle, and lacks nothing, has lost a race.
  struct Attempt {
    bool has_won = false;
    std::optional<Obstacle> obstacle;
    bool is_only_tidying = false;  // the obstacle
    bool is_asked_to_go = false;   // likewise
    // What the Claimant must bring next time, since the last writer has ended without a release.
    enum class Lack { nothing, the_root_page, a_checked_name } lack = Lack::nothing;
  };

  using Amendment = std::function<void(LeaseRecord&)>;  // it may be applied more than once

  Lease(LeaseContext& context, FileId file);

  const LeaseRecord& record() const { return claim_.record(); }
  bool is_writer() const { return standing_.writer; }
  bool is_foreground_writer() const { return standing_.writer && !standing_.background; }
  bool is_reader() const { return standing_.reader; }
  bool is_held() const { return standing_.writer || standing_.reader; }
  // A claim failed, but may have won. Peers would wait for it for as long as this host lives.
  bool is_in_doubt() const { return in_doubt_; }
  bool is_root_recorded() const { return root_is_recorded_ || claim_->has_root; }
  Tenure tenure() const { return tenure_; }

  // Takes an unused index, whose lease was read as `bytes`, as its next generation.
  Task<Result<bool>> create(std::span<const uint8_t> bytes);
  // Counts as its own whatever the record shows of this life, which an earlier one has passed to
  // it.
  Task<Status> adopt();
  // Waits for no other host. A background writer comes to the foreground in the same tenure.
  Task<Result<Attempt>> attempt(Purpose purpose, const Claimant& claimant);

  // Everything must have been checkpointed. After a failure the lease may or may not be held.
  Task<Status> release(bool tidy_due, bool stay_reader, bool has_root, Amendment tickets);
  Task<Status> unshare();
  // Takes out of the record whatever a failed claim has put there.
  Task<Status> end_doubt();
  // It was given up while damaged, and a mender may have heard before then that it was held.
  bool awaits_its_mending() const { return awaits_its_mending_; }
  Task<> doubt_if_mended();  // which does not wait for that
  Task<Status> destroy();

  // For a writer that already had the lease when it was asked for outright.
  Task<Status> note_lock();
  Task<Status> forget_lock();  // for one that keeps it for its changes alone
  Task<Status> raise_reuse_count();
  // Makes every record journalled so far void for this file.
  Task<Status> renew(bool has_root);
  // Sets `has_root`. It may overlap any other call, since a release can wait for a checkpoint.
  Task<Status> record_root();
  // Needs no lease. But only the host that held it last can vouch for its release.
  Task<Status> name_successor(Incarnation successor, bool with_release);
  Task<Status> cancel_successor(Incarnation successor);  // if it is the one that is named
  // It would change the record, or the last such change may or may not have been made.
  bool needs(const Amendment& tickets) const;
  Task<Status> amend_tickets(Amendment tickets);
  Task<Status> publish_links(Ticket ticket,
                             LinkHashes links);  // if it is the latest; needs no lease
  // Needs no lease. A guest that waits for a resume is refused, as after a reader lease.
  Task<Status> note_sharing();
  Task<Status> reload() { return claim_.load(); }
  Task<Result<bool>> has_other_readers();

 private:
  // What this host counts as its own. After a failure the record may show more.
  struct Standing {
    bool writer = false, background = false, reader = false;
  };

  Task<Status> load_with_its_hosts(Purpose purpose);
  void enter(LeaseRecord& next, Purpose purpose, const Claimant& claimant) const;
  // Nothing if only the root page can tell.
  std::optional<Ruling> rule_on_bid(const LeaseRecord& lease, const Claimant& claimant) const;
  void ask_for(LeaseRecord& lease) const;
  template <typename Also>
  Task<Status> withdraw(Standing keep, Also also);
  template <typename Amend>
  Task<Status> amend(Amend change);
  bool is_ours(const LeaseRecord& lease) const;
  HostTag host_tag() const { return context_.host; }
  void note_hold(LeaseRecord& lease) const;
  void note_writers_end(LeaseRecord& lease) const;

  LeaseContext& context_;
  HostSession& session_;
  const FileId file_;
  Claim<LeaseRecord> claim_;
  Standing standing_;
  bool in_doubt_ = false;
  bool awaits_its_mending_ = false;
  bool root_is_recorded_ = false;
  bool are_tickets_in_doubt_ = false;
  Tenure tenure_;
};

// One request's wait for other hosts: until `deadline`, and for longer if one is only tidying, has
// been asked to let go, or is silent or named by a dead source as a guest starts.
class Contest {
 public:
  Contest(LeaseContext& context, FileId file, Purpose purpose, Claimant claimant, Duration deadline,
          Duration last_resort);

  // From a request's coming, since it may first wait behind others for the same file.
  static Duration last_resort(const LeaseContext& context) {
    return context.deadline(context.session.patience());
  }
  void begin_attempt() {
    is_last_attempt_ = claimant_.is_hurried || context_.has_passed(deadline_);
  }
  // Fails when it is time to give up.
  Task<Status> await_next_attempt(Lease::Attempt lost);

 private:
  bool is_a_need() const;
  bool waits_beyond_deadline(const Lease::Attempt& lost) const;

  LeaseContext& context_;
  const FileId file_;
  const Purpose purpose_;
  const Claimant claimant_;
  const Duration deadline_, last_resort_;
  const Instant began_;
  Backoff backoff_;
  bool is_last_attempt_ = false;
};

inline Error lease_is_changing() { return {Code::not_ready, "the lease is being released"}; }

}  // namespace atsfs
