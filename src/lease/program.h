// What the process behind a descriptor is, by its executable and its command line. That is settled
// at the open, by machine/programs.h, and kept in the Token.
//
// A privilege needs this proof. A restriction needs only a sign, such as a name, a lock or an
// export: see Token::is_guests.
#pragma once

#include <cstdint>

namespace atsfs {

enum class Program : uint8_t {
  unknown,  // it is hidden from us, gave no answer in time, or was not looked at
  other,
  qemu_img,
  qemu_tool,       // qemu-io, qemu-nbd or qemu-storage-daemon
  guest,           // a system emulator that was started afresh
  incoming_guest,  // with -incoming: it is a migration's target, or once was
  tpm,             // swtpm, as the guest of the file of its state: see fuse/guest_tickets.h
};

constexpr bool runs_a_guest(Program program) { return program >= Program::guest; }
constexpr bool is_part_of_qemu(Program program) { return program >= Program::qemu_img; }

}  // namespace atsfs
