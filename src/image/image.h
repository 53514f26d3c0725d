// One file as this host has it open: its users, and what each of their requests needs of the lease.
//
//   LeaseHolder     owns the lease and the Content, and is the state machine (image_state.h)
//   Admission       says whether a request may go, and when none is left
//   Views           serve reads while there is no lease
//   Holds           are its guests' rights to write, whose tickets a HoldKeeper keeps true
//   ArrivalWatch    begins the hold of a guest that has arrived without a word
//   SuccessorWatch  lets go when a migration's target asks
//   TidyTurn        is the tidier's turn with the lease
#pragma once

#include "image/arrival_watch.h"
#include "image/handle.h"
#include "image/hold_keeper.h"
#include "image/successor_watch.h"
#include "image/views.h"

namespace atsfs {

class Image : public std::enable_shared_from_this<Image> {
 public:
  Image(ImageContext& context, FileId id);

  FileId id() const { return id_; }
  ImageContext& context() const { return context_; }
  LeaseHolder& lease_holder() { return lease_holder_; }
  HoldKeeper& hold_keeper() { return hold_keeper_; }
  Users& users() { return users_; }
  Views& views() { return views_; }
  // Null until something has been loaded.
  const std::shared_ptr<Content>& content() const { return lease_holder_.content(); }
  bool is_writer() const;
  bool holds_nothing() const;
  bool has_users() const { return !users_.is_empty(); }

  User& add_user() { return users_.add(); }
  // Does no I/O; LeaseHolder::settle() gives up what is no longer needed.
  void remove_user(User& user);

  // The fast path, which never waits.
  std::optional<Pass> try_read();
  std::optional<Pass> try_change(const User& user);

  // For as much as the fast path would let `user` do now. It may be null.
  std::shared_ptr<Shortcut> shortcut(const User& user);
  void recall_shortcut(const User& user);

  // For a read that has no Pass. Nothing if it should ask for one again.
  Task<Result<std::optional<View>>> view();
  // A change that cuts nothing below `spares` and writes nothing leaves every ticket good.
  Task<Result<Pass>> begin_change(User& user, std::optional<uint64_t> spares = std::nullopt);
  Task<Status> prepare_change(User& user);
  bool is_prepared(const User& user);
  Task<Status> begin_hold(User& user);  // with no lock, and without waiting for another holder
  Task<Status> set_access(User& user, Access access);
  Task<Status> publish();
  // For an open: what follows sees every close on another host (P10).
  Task<Status> refresh(const EarlierRound* earlier = nullptr);
  // A guest that has this token, and no lease, is to be refused.
  bool has_moved_on(const Token& token, const View& view) const;
  Task<Result<bool>> has_overtaken(Token token);
  bool has_outdated(const GuestState& guest) const;  // its ticket, under a lease
  bool refuses_reads(const User& user) const;        // as far as can be told without a view
  // Just after a refresh: the last tenure that may have written, whatever its root page shows yet.
  Tenure latest_possible_writer() const;
  // Under a lease, or just after a refresh.
  Finding finding() const { return lease_holder_.finding(); }

  // For locks. Afterwards other hosts see every change that has returned here, and the users that
  // take turns no longer keep them from writing.
  Task<Status> end_turn();
  // Holds for `user` whatever lease an earlier life has passed to this one.
  Task<Status> adopt(User& user);

  // For operations on names.
  Task<Result<bool>> create(User& user, std::span<const uint8_t> lease_bytes);
  Task<Status> hold_for_removal(User& user, FileKind kind);
  Task<Status> hand_off(Incarnation successor, bool now);
  // Costs nothing unless the lease may have a successor who can ask for it.
  void watch_for_successor() { watch_.start_if_due(shared_from_this()); }
  void watch_for_arrivals() { arrival_watch_.start_if_due(); }

 private:
  Task<Status> hold(User& user, Purpose purpose, Duration wait);
  Task<Status> take_lease(User& user, Purpose purpose, Duration deadline, bool is_hurried);
  Task<Status> outwait_guests(User& user);
  Task<Status> ready_tickets(User& user, bool keeps_content);
  bool must_keep_the_list() const;
  bool is_bad(const GuestState& guest, const LeaseRecord& lease, Tenure written_in) const;

  ImageContext& context_;
  HostSession& session_;
  const FileId id_;
  Users users_;
  LeaseHolder lease_holder_;
  Views views_;
  HoldKeeper hold_keeper_;
  SuccessorWatch watch_;
  ArrivalWatch arrival_watch_;
};

}  // namespace atsfs
