#include "guest/image_shares.h"

#include "guest/host.h"
#include "share/cost.h"
#include "share/scheduler.h"

namespace atsfs {

Task<> ImageShares::run() {
  Instant glanced_at = host_.loop().now(), looked_at = glanced_at;
  while (!stopping_) {
    co_await stop_requested_.wait_for(glance_interval);
    if (stopping_) break;
    const Instant now = host_.loop().now();
    const bool is_urgent = glance(now - std::exchange(glanced_at, now));
    if (is_urgent || now >= looked_at + look_interval) look(now - std::exchange(looked_at, now));
  }
}

bool ImageShares::glance(Duration elapsed) {
  const IoTotals traffic =
      host_.activity().traffic.take(reads_and_writes(host_.activity().totals().tallies));
  return host_.volume()->scheduler().glance_at_guests(elapsed, traffic);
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
    const IoTotals traffic = limiter.traffic.take(reads_and_writes(meter.tallies()));
    if (traffic.requests == 0 && !limiter.brake.is_on()) continue;
    images.push_back({file.inode_number(), limiter.tenant, traffic.requests, traffic.bytes,
                      traffic.time, &limiter.brake});
  }
  Scheduler& scheduler = host_.volume()->scheduler();
  host_.cap_watch().total_limits().look(host_.loop().now(), elapsed, scheduler);
  scheduler.look_at_guests(elapsed, images, line_);
}

}  // namespace atsfs
