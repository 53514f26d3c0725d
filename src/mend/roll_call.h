// Asking every host about one page, through the slots, and answering when another host asks.
//
// A host answers only the call in the lowest slot, so callers take turns. Nothing but speed rests
// on that: each call has drafts of its own, and a second caller only spoils those of the first.
//
// The answer to a call with drafts says that the drafts have all that this host holds in the page,
// and that it can gain nothing there. For regions it also says that the maps on the disk have all
// its earlier records, and for slots that it is not taking over from any of them.
#pragma once

#include <set>

#include "cluster/takeover.h"
#include "mend/drafts.h"
#include "mend/recollection.h"
#include "redo/journal.h"

namespace atsfs::mend {

class RollCall {
 public:
  RollCall(HostSession& session, Registry& registry, Heartbeat& heartbeat, Takeovers& takeovers,
           Journal& journal, const Recollection& recollection);

  void start();

  // Each call replaces this host's last. All fail with Code::not_ready if hosts do not answer.

  // Returns once no lower slot is calling, or the page is sound.
  Task<Status> take_turn(Sector page);
  // What the hosts that are beating have said to that call, taken together.
  Task<Result<MendingAnswer>> hear_who_can_read();
  // Replaces the damage with drafts, and returns them once each host has answered or ended. For
  // slots it is enough that a host is being fenced, or has no slot: shut_out_the_owners() follows.
  Task<Result<Drafts>> gather(const TablePage& found);
  // After that, for the hosts that it has spared because they have written their slots again. One
  // of them may still be replaying the journal of a destroyed slot.
  Task<Status> hear_latecomers(Drafts& drafts);
  void hang_up();

 private:
  enum class Until { being_fenced, drained, ended };  // for a host that does not answer

  Task<Status> hear_all(Drafts& drafts, Until until);
  Task<> answer_calls();
  Task<Result<MendingAnswer>> answer(MendingCall call);
  Task<Status> await_own(MendingCall call, std::function<bool()> is_so);
  const Peer* leader() const;
  MendingCall new_call(Sector page, bool has_drafts) const;
  Task<Status> announce(MendingCall call);
  Task<Status> look_again(Duration deadline);

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Takeovers& takeovers_;
  Journal& journal_;
  const Recollection& recollection_;
  std::set<Incarnation> heard_;  // or about to be shut out, since the last call with drafts
  Incarnation caller_;           // a joiner leaves its call behind in a rescue slot
  Signal wake_;
};

}  // namespace atsfs::mend
