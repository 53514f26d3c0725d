// Holds files to their directories' quotas. See journal/quotas.md.
//
// Nothing is charged on the LUN. A host counts what a directory uses, gives itself a credit out of
// what is left, and counts again in the background when half of that is spent.
//
// Invariants:
// - Only a count that began after a request came can refuse it.
// - A file whose quotas could never be read does not grow.
// - A host publishes its growth before it counts. So peers miss at most one credit of it.
#pragma once

#include <map>
#include <set>

#include "base/signal.h"
#include "base/task_group.h"
#include "guest/directory_policies.h"
#include "map/growth_gate.h"

namespace atsfs {

Task<Error> leaves_no_room(Volume& volume, Quota quota);

class Quotas final : public GrowthGate {
 public:
  using PresentVolume = std::function<std::shared_ptr<Volume>()>;

  using Learn = std::function<Task<>(FileId)>;  // it ends with assign() or note_failure()

  Quotas(Runtime& runtime, PresentVolume volume, Learn learn)
      : runtime_(runtime),
        volume_(std::move(volume)),
        learn_(std::move(learn)),
        counting_(runtime),
        counted_(runtime) {}

  void assign(FileId file, const Inherited& inherited);
  void note_failure(FileId file, Error error);  // what was known of it stays
  void keep_only(const std::function<bool(FileId)>& is_open);
  std::set<FileId> take_waiters() { return std::exchange(waiters_, {}); }  // since the last call
  Task<> stop();  // waits for the counts that are running

  Task<Watch> watch(FileId file) override;
  bool take(FileId file) override;
  Task<Status> wait_for_room(FileId file, uint64_t blocks) override;

  // In bytes: the files beneath it with their snapshots and deleted origins, and those with no
  // name on this host.
  Task<Result<uint64_t>> usage(FileId directory);

  struct Reading {
    FileId directory;
    uint64_t limit_bytes, used_bytes;
  };
  // Of the directories in which this host has a file open, and has had one grow. The use is by the
  // last count, and counts come more often as the room shrinks.
  std::vector<Reading> readings() const;

 private:
  struct Account {
    uint64_t limit = 0;                  // in blocks, like the rest
    uint64_t credit = 0, low = 0;        // it is counted again once `credit` is down to `low`
    uint64_t taken = 0;                  // ever
    uint64_t begun = 0, ended = 0;       // counts
    Result<uint64_t> room = 0;           // by the last
    Instant rests_until;                 // after one that found no room
    bool is_resting = false;             // the count that has begun has read nothing yet
    std::set<FileId> grown;              // since the last began
    std::optional<uint64_t> used_bytes;  // by the last that succeeded
  };

  struct Assignment {
    Result<std::set<FileId>> directories;  // that have a quota
    Instant asked_at;
  };

  bool is_due(Assignment& assignment);
  Task<> learn_again(FileId file);
  void begin_count(FileId directory, Account& account);
  Task<> count(FileId directory, Account& account);
  Task<Status> wait_for_room_in(FileId directory, uint64_t blocks);

  Runtime& runtime_;
  PresentVolume volume_;
  Learn learn_;
  std::map<FileId, Account> accounts_;  // by directory; none is ever removed
  std::map<FileId, Assignment> files_;  // that are open or watched
  std::multiset<FileId> watched_;
  std::set<FileId> waiters_;
  bool stopping_ = false;
  TaskGroup counting_;
  Signal counted_;
};

}  // namespace atsfs
