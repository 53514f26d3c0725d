// What a write does while other hosts have the last free space.
#pragma once

namespace atsfs {

enum class SpaceWait {
  // It waits, and in the end fails with Code::not_ready.
  patient,
  // For a front end whose waiting writes hold up other requests. It soon fails with
  // Code::interrupted, and is to be made again after a pause. In the end it fails with
  // Code::no_space, at which a guest pauses.
  gives_way,
};

}  // namespace atsfs
