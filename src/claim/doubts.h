// Claims that the disk may show as this host's, though the host does not count them as held: a
// command failed, and so did the reads that would have told its outcome. Peers would respect such a
// claim for as long as this incarnation lives, so each is tried again, once a heartbeat.
//
// There is at most one task for a key, and it ends when the array answers or the session does.
#pragma once

#include <functional>
#include <set>

#include "claim/host_session.h"

namespace atsfs {

// Whether the array may yet take the command that ended like this.
inline bool may_pass(const Status& status) {
  return failed_with(status, Code::io) || failed_with(status, Code::no_space);
}

template <typename Key>
class Doubts {
 public:
  // `give_up` takes this host's name off the record, if it is there.
  Doubts(HostSession& session, std::function<Task<Status>(Key)> give_up)
      : session_(session), give_up_(std::move(give_up)) {}

  void add(Key key) {
    if (!session_.is_fenced() && keys_.insert(key).second) session_.background().spawn(settle(key));
  }

 private:
  Task<> settle(Key key) {
    while (co_await session_.sleep(session_.beat_interval())) {
      const Status status = co_await give_up_(key);
      if (!may_pass(status)) break;
    }
    ATSFS_ASSERT(keys_.contains(key));
    keys_.erase(key);
  }

  HostSession& session_;
  std::function<Task<Status>(Key)> give_up_;
  std::set<Key> keys_;
};

}  // namespace atsfs
