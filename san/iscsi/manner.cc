#include "san/iscsi/manner.h"

#include <random>

namespace atsfs::san {

Manner Manner::drawn(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto flip = [&] { return random() % 2 == 0; };
  const auto pick = [&](std::initializer_list<uint64_t> choices) {
    return uint32_t(choices.begin()[random() % choices.size()]);
  };
  return {.immediate_data = flip(),
          .unsolicited_data = flip(),
          .first_burst_bytes = pick({512, 5000, 64 * KiB, MiB}),
          .burst_bytes = pick({8 * KiB, 70'001, 256 * KiB, 16 * MiB - 1}),
          .segment_bytes = pick({1023, 8 * KiB, 64 * KiB, max_segment_bytes}),
          .data_in_bytes = pick({1021, 8 * KiB, 50'001, 16 * MiB}),
          .separate_status = flip(),
          .command_window = pick({32, 32, 128, max_command_window}),
          .first_status_number = pick({0, 0x7FFF'FFF0, 0xFFFF'FFF0}),
          .header_digest = flip(),
          .data_digest = flip(),
          .pings = flip(),
          .wordy_login = flip(),
          .announces_end = flip()};
}

}  // namespace atsfs::san
