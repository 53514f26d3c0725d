// Shows the volume's Scheduler what each open image has done, so that it can hold those that flood.
#pragma once

#include "base/signal.h"
#include "guest/activity.h"
#include "share/guest_rule.h"

namespace atsfs {

class Host;

class ImageShares {
 public:
  ImageShares(Host& host, Runtime& runtime) : host_(host), stop_requested_(runtime) {}

  Task<> run();  // until stop()
  void stop();   // lets every image go

 private:
  bool glance(Duration elapsed);
  void look(Duration elapsed);

  Host& host_;
  HostLine line_;
  bool stopping_ = false;
  Signal stop_requested_;
};

}  // namespace atsfs
