#include "device/paths/trouble_log.h"

#include <spdlog/spdlog.h>

#include "device/scsi/in_words.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration long_run_of_busy = 5s, pause_between_lines = 10s;

// The others are answers that atsfs expects, or has other words for.
bool is_a_failure(const Reply& reply) {
  return reply.outcome == Outcome::check_condition &&
         scsi::remedy_for(reply) == scsi::Remedy::none && !scsi::is_miscompare(reply) &&
         !scsi::is_unsupported(reply);
}

}  // namespace

void TroubleLog::note(const Path& path, const Command& command, const Reply& reply,
                      std::optional<Instant>& busy_since) {
  const bool is_busy = reply.outcome == Outcome::busy;
  if (!is_busy && !is_a_failure(reply)) return;
  const Instant now = runtime_.now();
  if (is_busy && !busy_since) busy_since = now;
  if (is_busy && now - *busy_since < long_run_of_busy) return;
  if (now < quiet_until_) return void(++untold_);
  quiet_until_ = now + pause_between_lines;
  const std::string answer =
      is_busy ? fmt::format("BUSY or TASK SET FULL for {} s", (now - *busy_since) / 1s)
              : scsi::in_words(reply.sense);
  const uint64_t untold = std::exchange(untold_, 0);
  spdlog::warn("path {} has answered {} with {}{}", path.name(), scsi::in_words(command), answer,
               untold ? fmt::format("; {} such answers were not logged", untold) : "");
}

}  // namespace atsfs
