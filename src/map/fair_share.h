// Shares a host's queue at the array among its images. What has been sent cannot be overtaken, so
// a flood must do its waiting here, in a line of its own. See journal/floods.md.
//
// Invariants:
// - An image waits only for its own commands: with none in flight, it may always send one.
// - An image's commands leave in order of arrival.
#pragma once

#include <memory>

#include "base/budget.h"
#include "base/files.h"
#include "base/task.h"

namespace atsfs {

constexpr uint32_t max_commands_per_image = 64;

// All images of one host.
class Neighbours {
 public:
  Neighbours(Runtime& runtime, size_t paths, uint64_t bytes_when_alone = 8 * MiB)
      : runtime_(runtime), paths_(paths), alone_{max_commands_per_image, bytes_when_alone} {}

 private:
  friend class FairShare;
  // Notes that `file` is in use, and says how much it may have in flight.
  Load allowance_for(FileIndex file);

  Runtime& runtime_;
  const size_t paths_;
  const Load alone_;
  uint32_t busy_images_ = 0;
  std::optional<FileIndex> last_user_;
  Instant last_use_, shared_until_;
};

//   auto turn = co_await share.take(bytes);
class FairShare {
  struct GiveBack {
    uint64_t bytes;
    void operator()(FairShare* share) const { share->give_back(bytes); }
  };

 public:
  using Turn = std::unique_ptr<FairShare, GiveBack>;

  FairShare(Neighbours& neighbours, FileIndex file);
  Task<Turn> take(uint64_t bytes);

  // The same with no coroutine. Whoever fails to take must wait, and has then taken.
  bool try_take(uint64_t bytes);
  Signal::Waiter wait(uint64_t bytes) { return budget_.take(bytes); }
  void give_back(uint64_t bytes);

 private:
  void adjust_limit();

  Neighbours& neighbours_;
  const FileIndex file_;
  Budget budget_;
  Load demand_;  // in flight and waiting
  bool is_busy_ = false;
};

}  // namespace atsfs
