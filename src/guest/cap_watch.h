// Keeps each open image's Limiter in step with the caps on the LUN, which any host may change.
// It reads them when an image is opened, and then only while that has requests.
#pragma once

#include "base/signal.h"
#include "guest/activity.h"
#include "machine/control.h"

namespace atsfs {

class Host;

class CapWatch {
 public:
  CapWatch(Host& host, Runtime& runtime) : host_(host), stop_requested_(runtime) {}

  Task<> run();  // until stop()
  void stop();

  // After a failure the caps stay as they were, and are read again once there are requests.
  Task<> learn(FileId file);
  // The control socket's command. It changes the caps that are named, and answers with both.
  Task<Result<Json>> limit(Json request);

 private:
  Task<> look_around();
  Task<Result<Caps>> read(FileId file);

  Host& host_;
  std::map<FileId, uint64_t> requests_seen_;
  // These outlast a close, or each opening would bring a new burst and lose the debt.
  std::map<FileId, std::shared_ptr<Activity::Meter>> lately_capped_;
  bool stopping_ = false;
  Signal stop_requested_;
};

}  // namespace atsfs
