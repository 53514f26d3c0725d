// Keeps each open image's Limiter and quotas in step with the LUN, where any host may change them.
// It reads them when an image is opened, and then only while that has requests and a slot has
// told of a change. While the slots cannot tell, it reads them every two seconds.
#pragma once

#include "base/signal.h"
#include "guest/activity.h"
#include "guest/quotas.h"
#include "machine/control.h"

namespace atsfs {

class Host;

class CapWatch {
 public:
  CapWatch(Host& host, Runtime& runtime);

  Task<> run();  // until stop()
  void stop();

  // After a failure the caps stay as they were, and are read again once there are requests.
  Task<> learn(FileId file);
  // An open need not wait for that, but its first change must, or it would escape its quota.
  void begin_learning(FileId file);
  Task<> finish_learning(FileId file);
  Task<> learn_of_new(FileId file, FileId directory, bool has_a_name);
  Quotas& quotas() { return quotas_; }
  TotalLimits& total_limits() { return total_limits_; }
  // Whether the quotas leave room for a new file of so many blocks. It always counts.
  Task<Status> check_room_in(FileId directory, uint64_t blocks);
  // The control socket's command. It changes the caps that are named, and answers with both.
  Task<Result<Json>> limit(Json request);
  // Likewise for a directory's quota. It answers with that, and with what is used.
  Task<Result<Json>> quota(Json request);
  // Likewise for a directory's total limit, and for its weight.
  Task<Result<Json>> total_limit(Json request);
  Task<Result<Json>> weight(Json request);

 private:
  Task<> look_around();
  Task<> learn_quotas(FileId file);
  Task<> learn_and_tell(FileId file);
  Task<> learn_of_a_directorys_change();
  Task<> inherit(FileId file, std::optional<Inherited>& found);
  void join_tenant(Limiter& limiter, const Inherited& inherited);
  void listen_for_changes();
  bool needs_reading(FileId file, Instant now) const;

  Host& host_;
  DirectoryPolicies policies_;
  Quotas quotas_;
  TotalLimits total_limits_;
  std::map<FileId, FileId> made_in_;  // of open files that were made with no name
  struct Use {
    uint64_t requests = 0;
    Instant seen_at;
  };
  std::map<FileId, Use> uses_;
  struct Reading {
    Instant began;
    bool is_whole = false;
  };
  std::map<FileId, Reading> readings_;  // the last of each open file
  std::optional<uint64_t> stamp_;       // see policy_stamp()
  Instant stamped_at_;
  // These outlast a close, or each opening would bring a new burst and lose the debt.
  std::map<FileId, std::shared_ptr<Activity::Meter>> lately_capped_;
  std::map<FileId, std::shared_ptr<Signal>> being_learnt_;
  TaskGroup learners_;
  bool stopping_ = false;
  Signal stop_requested_;
};

}  // namespace atsfs
