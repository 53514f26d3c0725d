// One file as this host has it open: its handles, the lease that they need, and its Content.
//
// Invariants:
// - Every request that trusts the lease is counted in a Pass. A release stops new Passes and waits
//   for the rest, so nothing of ours touches the file's blocks once another host may.
// - Only a change can wait for space. A release lets the changes end before it stops anything, so
//   reads and the tidier's frees go on meanwhile (P9).
// - Leases change, and the Content is replaced, only under `transition_`.
// - Without a lease, the Content is a view of the last checkpoint, and each answer from it is
//   checked afterwards: if the lease record shows that a block may have been reused since the view
//   was loaded, the answer is thrown away (P6).
#pragma once

#include "base/gate.h"
#include "image/content.h"
#include "image/lease.h"
#include "image/users.h"
#include "layout/locks.h"

namespace atsfs {

class Image {
 public:
  class Pass {
   public:
    explicit Pass(Image& image) : entry_(image.passes_.enter()), content_(image.content_) {}
    void mark_as_change(Image& image) { change_ = image.changes_.enter(); }
    Content& operator*() const { return *content_; }
    Content* operator->() const { return content_.get(); }

   private:
    Gate::Entry entry_, change_;
    std::shared_ptr<Content> content_;
  };

  // A map with no lease behind it, and the lease record as it was before the map was read.
  struct View {
    std::shared_ptr<Content> content;
    LeaseRecord basis;
  };

  Image(ImageContext& context, FileId id);

  FileId id() const { return id_; }
  ImageContext& context() const { return context_; }
  // Null until something has been loaded.
  const std::shared_ptr<Content>& content() const { return content_; }
  bool is_writer() const { return lease_.is_writer() && phase_ != Phase::lease_unknown; }
  bool is_reader() const { return lease_.is_reader() && phase_ != Phase::lease_unknown; }
  bool holds_nothing() const { return !lease_.is_held() && !lease_.is_in_doubt(); }
  // It holds a lease that nobody needs, and is not already giving it up.
  bool is_unsettled() const;
  // The journal's tail must not pass this file's records until its lease says that it has a root.
  bool is_root_unrecorded() const { return has_stored_root() && !lease_.is_root_recorded(); }
  Task<Status> record_root() { return lease_.record_root(); }
  bool has_users() const { return !users_.is_empty(); }

  User& add_user() { return users_.add(); }
  // Does no I/O; settle() gives up what is no longer needed.
  void remove_user(const User& user) { users_.remove(user); }

  // Requests. The try_ forms are the fast path, and never wait.
  std::optional<Pass> try_read();
  std::optional<Pass> try_change(const User& user);
  Task<Result<Pass>> begin_change(User& user);
  Task<Status> set_access(User& user, Access access);
  Task<Status> publish();
  Task<Status> settle();

  // For locks. After end_turn() other hosts see every change that has returned here, and the users
  // that take turns no longer keep them from writing. Reads after begin_turn() see the same of
  // them.
  Task<Status> end_turn();
  void begin_turn();

  // Takes up the lease that an earlier life has passed to this one, if any, and holds it for
  // `user`.
  Task<Status> adopt(User& user);

  // For operations on names.
  Task<Result<bool>> create(User& user, std::span<const uint8_t> lease_bytes);
  Task<Status> hold_for_removal(User& user);
  void mark_as_directory() { is_directory_ = true; }
  void set_linked(bool linked) { orphan_ = !linked; }
  Task<Status> hand_off(Incarnation successor, bool now);

  // image_view.cc: reading with no lease.
  // Nothing if this host has a lease after all.
  Task<Result<std::optional<View>>> view(ByteRange wanted);
  Task<Result<bool>> is_still_true(const View& view);
  // For an open: what follows sees every close on another host (P10).
  Task<Status> refresh();
  // Just after a refresh: the tenure of the writer that is using the file, or 0.
  Tenure writers_tenure() const;
  // Under a lease, or just after a refresh.
  Finding finding() const;

  // image_tidying.cc: for the tidier. A spell ends early if a user's lease is released in the
  // middle of it.
  enum class Spell { shared_with_users, background, orphan };
  Task<Result<Spell>> begin_tidying();
  Result<Pass> tidy_step(Tenure tenure);
  // `waits`: the tidier holds a Pass that is marked as a change, until its batch is done.
  enum class Release { goes_first, waits };
  Task<Status> raise_reuse_count(Tenure tenure, Release release);
  Task<Status> renew();
  Task<Status> destroy();
  Task<Status> end_tidying();

 private:
  enum class Phase {
    open,
    draining,       // no new Pass, while a lease is being released or its map loaded
    lease_unknown,  // a release failed halfway, and must be finished before anything else
  };

  bool is_protected() const { return phase_ == Phase::open && lease_.is_held(); }
  Task<Status> hold(User& user, Purpose purpose, Duration deadline);

  // image_lease.cc: taking and releasing. Those that wait need `transition_`.
  bool holds_too_much() const;
  bool has_stored_root() const;
  bool needs_writer() const;
  bool needs_reader() const;
  Task<Status> take_lease(Purpose purpose, Duration deadline);
  Task<> load_leased(bool may_be_unlinked = false);
  Task<Status> check_health();
  void replace_content(const ChosenPage<RootPage>& root, Tenure tenure);
  Task<> await_changes();
  Task<> drain();
  Task<> await_reopening();  // needs no `transition_`
  bool may_be_releasing() const;
  bool is_release_starved() const;
  Task<Status> settle_locked();
  Task<Status> release();
  Task<Status> release_as_writer();

  bool is_of_this_turn(uint64_t turn) const;
  Task<Status> load_view();

  ImageContext& context_;
  Session& session_;
  const FileId id_;
  Lease lease_;
  Phase phase_ = Phase::open;
  std::shared_ptr<Content> content_;
  Status health_;  // why the leased Content must not be used: the file is damaged, or deleted
  LeaseRecord view_basis_;
  Instant view_expires_;
  uint64_t turns_ = 0;         // a view that began to load in an earlier one is not kept
  bool orphan_ = false;        // unlinked here, and kept for its open handles
  bool tidying_ = false;       // the background lease is needed
  bool is_directory_ = false;  // whose lease is held only to make or remove it
  Users users_;
  Gate passes_, changes_;  // the changes are among the Passes
  Gate closures_;          // the releases and loads under way, which keep new Passes out
  bool release_awaits_changes_ = false;
  Semaphore transition_, viewing_;
};

}  // namespace atsfs
