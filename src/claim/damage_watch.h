// What the claims of one host tell its mender (mend/mender.h), and how they wait for it.
#pragma once

#include "claim/host_session.h"

namespace atsfs {

class DamageWatch {
 public:
  // Around each command for a claim. `desired` is empty for a read, and `found` is empty unless the
  // command has shown what the sector holds. end() is given what begin() returned.
  virtual uint64_t begin(Sector address, std::span<const uint8_t> desired) = 0;
  virtual void end(Sector address, uint64_t begun, std::span<const uint8_t> found) = 0;
  // For leases and inodes that were read together.
  virtual void note_files(Sector first, std::span<const uint8_t> sectors) = 0;

  // The sector cannot be read, or holds no record. Nothing happens unless one belongs there.
  virtual void report(Sector address) = 0;
  // Reports it too, and returns when that sector may have changed. False if it is not being mended.
  virtual Task<bool> await_news(Sector address, Duration deadline) = 0;
  virtual Duration deadline() const = 0;  // for a wait that begins now

 protected:
  ~DamageWatch() = default;
};

// Whether the bytes are whole, and were written to that sector of this volume.
bool is_record_of(std::span<const uint8_t> bytes, const Geometry& geometry, Sector address);

// Reads records that lie in a row, and waits for any of them that is being mended. The caller may
// still find damage.
Task<Status> read_records(HostSession& session, Sector first, std::span<uint8_t> into);

}  // namespace atsfs
