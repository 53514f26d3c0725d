// Where an export stands with its guest. Each state may be followed by itself, and by these:
//
//   From            To              When
//   idle            connected       a guest connects that has not run here
//                   released        the last guest comes back, and had run
//                   refused         the last guest comes back, and had been refused
//   connected       serving         it claims the image
//   serving         released        it hands over
//   released        serving         it claims the image again
//   these three     refused         its memory may not match the disk
//   refused         connected       the operator vouches for a guest that has not run here
//   these four      idle            it disconnects
//                   connected       a restarted daemon finds another guest in its place
//
// An export dies of a fence, a failed flush or hand-over, or another LUN. It then fails every guest
// until the image is exported anew, unless the guest that held the image is resumed:
//
//   serving         interrupted     it dies
//   idle            dead_and_idle   it dies
//   the other three dead            it dies
//   interrupted     resume_refused  a resume is refused for good
//   these two       serving         a resume succeeds
//                   dead            the guest hands over, or another is found in its place
//   these three     dead_and_idle   the guest disconnects
//   dead_and_idle   dead            a guest connects
#pragma once

#include <cstdint>

namespace atsfs::vhost {

enum class DiskState : uint8_t {
  idle,       // the last guest is remembered, since a reconnection looks just like a new guest
  connected,  // its guest has yet to run here
  serving,    // its guest holds the image
  released,   // its guest has handed over, and may yet run here again
  refused,    // every request of this guest fails
  interrupted,
  resume_refused,
  dead,
  dead_and_idle,
};

bool may_follow(DiskState from, DiskState to);

}  // namespace atsfs::vhost
