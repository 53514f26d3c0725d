// What kind of array to be. Every choice here is one that some real array makes.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/units.h"

namespace atsfs::san {

inline constexpr uint64_t max_lun_bytes = PiB;
inline constexpr uint64_t max_transfer_bytes = 32 * MiB;
inline constexpr uint32_t max_unmap_descriptors = 4095;
inline constexpr uint64_t unmap_granularity_bytes = 4 * KiB;
inline constexpr uint64_t physical_sector_bytes = 4 * KiB;

// Uniform between the two, drawn for each command, which is what reorders commands.
struct Delay {
  Duration least{};
  Duration most{};
};

enum class Reservations {
  by_nexus,  // a registration belongs to initiator name, ISID and portal, as SPC says
  // As on Linux LIO: keys belong to the nexus, but access ignores the ISID. So an old session
  // shares a new registration, and one session's unregistering shuts out the others of its name.
  by_name,
  by_port,       // as on VNX: one registration for an initiator port, whichever portal it reaches
  by_initiator,  // and even whatever its ISID
  none,          // PERSISTENT RESERVE IN and OUT are unknown commands
};

// What waits until the commands of a path's old session have ended.
enum class LoginWait {
  login,         // the login itself, and they are aborted
  commands,      // as on SCST: every command but TEST UNIT READY, and meanwhile they land
  medium_access  // likewise, but only commands that have passed the check to read or write
};

// Whether each portal is a target port group, whose state can be asked for.
enum class Alua {
  none,
  announced,  // with a unit attention at each change
  quiet,      // with none, as when multipathd has taken it; and it is ready on standby
};

enum class WriteSame { unmapping, no_unmap_bit, none };  // what is not offered is rejected

struct Options {
  uint64_t bytes = 200 * TiB;
  uint64_t serial = 1;
  std::string_view vendor = "ATSFS", product = "SIMULATED SAN";
  uint32_t company = 0x02A75F;  // in its NAA name; this one is locally administered
  bool placeholder = false;     // as on Dell's Unity: a LUN that is not there calls itself a disk
  uint16_t lowest_aligned_sector = 0;  // only reported, to see the LUN refused
  bool volatile_cache = true;
  uint64_t cache_bytes = 256 * MiB;  // beyond this, the oldest unflushed writes become durable

  Delay fabric_delay, service_delay, reply_delay;
  // All sessions share one link, with one queue each way. 0 is no limit.
  uint64_t link_bytes_per_second = 0;
  uint32_t task_set_size = 0;        // for all sessions together; 0 is no limit
  uint64_t commands_per_second = 0;  // likewise

  Reservations reservations = Reservations::by_nexus;
  uint32_t max_registrations = 4096;
  Duration key_change_time{};  // each PERSISTENT RESERVE OUT holds up all later commands so long
  uint32_t max_room_for_keys = UINT16_MAX;  // READ KEYS that offers more is rejected
  uint32_t max_sessions = UINT32_MAX;       // that are connected; a login beyond them is refused
  uint32_t max_sessions_of_a_name = UINT32_MAX;  // likewise, at each portal
  bool compare_and_write = true;                 // if false it is still advertised, as on tgt
  // If false LBPRZ is 0, and UNMAP leaves the old data in place. As on Linux LIO, and against SBC,
  // so does WRITE SAME with its unmap bit.
  bool unmap_zeroes = true;
  bool strict_unmap = false;    // UNMAP ignores whatever is not a whole, aligned granule
  bool advisory_unmap = false;  // one UNMAP in three does nothing, whatever LBPRZ says
  WriteSame write_same = WriteSame::unmapping;
  uint64_t write_same_limit = 256 * MiB, transfer_limit = max_transfer_bytes;
  bool terse = false;       // it has no pages on its limits, its provisioning or its cache
  bool long_pages = false;  // the port's name comes before the LUN's, and takes hundreds of bytes
  bool descriptor_sense = false;  // D_SENSE=1
  // SBC keeps only other COMPARE AND WRITEs from landing between the compare and the write.
  bool loose_compare_and_write = false;
  // As on Linux LIO: once it has refused a COMPARE AND WRITE, two that overlap in time both win.
  bool refusal_ends_atomicity = false;
  Duration
      compare_lock_time{};     // as on LIO: each COMPARE AND WRITE holds the LUN's one lock so long
  Duration zeroing_per_mib{};  // added service time of UNMAP and WRITE SAME
  uint64_t zeroing_bytes_per_second = 0;  // for all sessions together; 0 is no limit
  bool force_unit_access = true;  // if false DPOFUA is 0 and the bit is ignored, as on LIO's TCMU
  // As on Linux LIO, though not under its name: PREEMPT AND ABORT aborts nothing.
  bool lio_preemption = false;
  bool silent_aborts = false;   // TAS=0: a command that another session aborted gets no status
  bool login_attention = true;  // a new session hears of the power-on or of its lost nexus

  Alua alua = Alua::none;

  Duration login_time{};  // logins are served one at a time, and each takes this long
  LoginWait login_wait = LoginWait::login;
  Duration old_session_lingers{};  // unless the login waits: how long its commands take to land
  // As on SCST: for this long after that, the path's key is listed but still the old session's.
  // Not with medium_access, where the key has been of use since the login.
  Duration key_handover{};
  bool vague_resets = false;     // as on SCST: a reset is announced as 29/00, like a power loss
  bool one_notice = false;       // a session keeps only its most urgent unit attention
  bool eager_conflicts = false;  // a conflict comes before a notice, and to TEST UNIT READY too
  bool repeated_keys = false;    // READ KEYS lists each key once for each of two target ports
  bool shifting_designators = false;  // each portal lists the LUN's names in an order of its own
};

// The preset `limited`: `base` with the limits that arrays of a large site have. Its preemption
// does not drain, so a volume on it has no verdict and every takeover needs a reset.
constexpr Options limited_array(Options base = {}) {
  base.lio_preemption = true;
  base.max_registrations = 256;
  base.commands_per_second = 100'000;
  base.login_time = 15ms;
  base.key_change_time = 10ms;
  return base;
}

}  // namespace atsfs::san
