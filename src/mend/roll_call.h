// Asking every host about one page, through the slots, and answering when another host asks.
//
// A host answers only the call in the lowest slot, so callers take turns. Nothing but speed rests
// on that: each call has drafts of its own, and a second caller only spoils those of the first.
//
// The answer to a call with drafts says that the drafts have all that this host holds in the page,
// and that it can gain nothing there. For regions it also says that the maps on the disk have all
// its earlier records, and for slots that it is not taking over from any of them.
#pragma once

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
  // slots it is enough that a host is being fenced: see rebuild_slots().
  Task<Result<Drafts>> gather(const TablePage& found);
  void hang_up();

 private:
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
  Signal wake_;
};

}  // namespace atsfs::mend
