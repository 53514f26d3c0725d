#include "guest/image_shares.h"

#include "guest/host.h"
#include "share/cost.h"
#include "share/scheduler.h"

namespace atsfs {

Task<> ImageShares::run() {
  Instant last = host_.loop().now();
  while (!stopping_) {
    co_await stop_requested_.wait_for(look_interval);
    const Instant now = host_.loop().now();
    if (!stopping_) look(now - std::exchange(last, now));
  }
}

void ImageShares::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
  for (const auto& [file, meter] : host_.activity().meters()) meter.lock()->limiter.brake.release();
}

void ImageShares::look(Duration elapsed) {
  std::vector<ImageUse> images;
  for (const auto& [file, listed] : host_.activity().meters()) {
    Activity::Meter& meter = *listed.lock();  // its holders are on this thread
    Limiter& limiter = meter.limiter;
    if (limiter.brake.is_on()) limiter.time_held += elapsed;
    const ByOperation<Tally> tallies = meter.tallies();
    Limiter::Traffic total;
    for (const Operation operation : {Operation::read, Operation::write}) {
      const Tally& tally = tallies[size_t(operation)];
      total.requests += tally.requests, total.bytes += tally.bytes, total.time += tally.time;
    }
    const Limiter::Traffic traffic = limiter.take_guests_traffic(total);
    if (traffic.requests == 0 && !limiter.brake.is_on()) continue;
    images.push_back({file.inode_number(), limiter.tenant, traffic.requests, traffic.bytes,
                      traffic.time, &limiter.brake});
  }
  Scheduler& scheduler = host_.volume()->scheduler();
  host_.cap_watch().total_limits().look(host_.loop().now(), elapsed, scheduler);
  scheduler.look_at_guests(elapsed, images, line_);
}

}  // namespace atsfs
