// Descriptors that outlive the daemon, because its keeper has a copy of each.
//
// Invariants:
// - What has been sent is safe: a keeper reads its daemon's last notes before it greets the next.
// - The daemon has its own copy until the keeper has closed one. So the last close, which takes as
//   long as a stranger likes, falls to that stranger's BackgroundCloser.
// - Nothing here blocks. Whoever stores a descriptor waits for catch_up() before storing more.
#pragma once

#include <sys/types.h>

#include <deque>
#include <map>
#include <optional>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "base/signal.h"
#include "machine/background_closer.h"

namespace atsfs {

struct StoredFdId {
  uint64_t owner = 0;
  uint64_t serial = 0;

  auto operator<=>(const StoredFdId&) const = default;
};

// What a keeper holds, and passes on to the next daemon.
using StoredFds = std::map<StoredFdId, FileDescriptor>;

// What daemons and keepers say of a stored descriptor. One with no descriptor withdraws it.
struct FdStoreNote {
  StoredFdId id;
  FileDescriptor descriptor;
};
bool send_note(int socket, StoredFdId id, int descriptor, int flags = 0);
std::optional<FdStoreNote> receive_note(int socket, int flags = 0);

// The daemon's side.
class FdStore {
 public:
  FdStore(EventLoop& loop, StoredFds inherited);
  FdStore(const FdStore&) = delete;
  ~FdStore();

  // In place of whatever had that id.
  void put(StoredFdId id, FileDescriptor descriptor, std::shared_ptr<BackgroundCloser> closer);
  void withdraw(StoredFdId id);
  // A copy of it, or nothing. One that was inherited is from now on let go through `closer`.
  FileDescriptor claim(StoredFdId id, std::shared_ptr<BackgroundCloser> closer);
  void withdraw_unclaimed(FdProxy& fd_proxy);
  // Until every note has been sent to a keeper, or there is none to be had for now.
  Task<> catch_up();

  // What a new keeper must start with.
  std::map<StoredFdId, int> list() const;
  // That keeper is our child, and has the other end of `channel`. It is killed if it stalls.
  void attach(FileDescriptor channel, pid_t keeper);
  void detach();
  // The daemon is stopping, perhaps before it has had a keeper.
  void stop_awaiting_keeper();

 private:
  struct Item {
    ~Item();

    FileDescriptor descriptor;
    std::shared_ptr<BackgroundCloser> closer;  // none while it is unclaimed
  };
  struct Note {
    StoredFdId id;
    std::shared_ptr<Item> added, removed;
  };
  enum class Keeper { awaited, attached, absent };

  void change(StoredFdId id, std::shared_ptr<Item> item);
  void exchange_notes();

  EventLoop& loop_;
  std::map<StoredFdId, std::shared_ptr<Item>> items_;
  Keeper keeper_ = Keeper::awaited;
  pid_t keeper_process_ = 0;
  FileDescriptor channel_;
  std::deque<Note> notes_;  // that the keeper has not confirmed
  size_t sent_ = 0;         // of those
  uint32_t silent_looks_ = 0;
  std::optional<TimerId> next_look_;
  Signal progress_{loop_};
};

// The keeper's side: acts on the notes that are waiting. False once the daemon has gone.
bool take_fd_store(int channel, StoredFds& held);

}  // namespace atsfs
