// A burn-in's host: it rejoins after each fence, and does its work again in the next life.
#pragma once

#include "base/task_group.h"
#include "burn_in/logbook.h"
#include "daemon/rejoiner.h"
#include "device/heap_memory.h"

namespace atsfs::burn_in {

struct Life {
  std::shared_ptr<Volume> volume;
  std::shared_ptr<Device> device;
};

// Opens the file, and closes it afterwards.
using FileWork = std::function<Task<Status>(Handle&)>;
Task<Status> with_file(FileId file, FileWork work, Life life);

class Member {
 public:
  Member(EventLoop& loop, Logbook& log, OpenOptions device, MountOptions mount);

  Task<Status> join();
  // Fails every request, from now on.
  void abandon();
  // Once no work is left.
  Task<> leave();

  Life life() const { return {rejoiner_->volume(), rejoiner_->share_device()}; }  // the latest
  const std::string& name() const { return mount_.host_name; }

  // Repeats `work` until it succeeds, or the run is halted. Any error may pass, on an array that
  // is failing over, but one that says that a file is gone or damaged is a violation if it lasts.
  using Work = std::function<Task<Status>(Life)>;
  Task<Status> persist(Work work);
  Task<Status> persist(FileId file, FileWork work);

  // The next fence is no outage. The host then stays away for at least `least`, and until its key
  // has gone or `most` is over. With no key it writes `canary`, which the array must refuse.
  struct Absence {
    Duration least, most;
    Sector canary;
    int attempts = 3;
  };
  void expect_a_takeover(Absence absence) { absence_ = absence; }
  bool expects_a_takeover() const { return absence_.has_value(); }
  // It sends nothing more, and gives nothing back.
  void crash() { rejoiner_->abandon("it plays dead"); }

 private:
  Task<> stay_joined();
  Task<> stay_away(Absence absence, Key key, bool has_keys);
  Task<Status> write_once_fenced(Device& device, Key key, Instant deadline);
  Task<Status> rejoin();

  EventLoop& loop_;
  Logbook& log_;
  const OpenOptions device_;
  HeapMemory memory_;
  MountOptions mount_;
  std::shared_ptr<Rejoiner> rejoiner_, next_;
  Device* keyless_ = nullptr;
  std::optional<Absence> absence_;
  bool is_ending_ = false, has_left_ = false;
  TaskGroup keeper_{loop_};
};

}  // namespace atsfs::burn_in
