// A manager's or an operator's word for the memory of a guest that is about to arrive.
#pragma once

#include <string>

#include "layout/file.h"

namespace atsfs {

struct Voucher {
  enum class Kind : uint8_t {
    ticket,     // the guest had `ticket`
    from_host,  // it is the guest that holds the image on `host` now
    unchecked,  // its memory fits the image, as with a copy of the disk
  };

  Kind kind = Kind::ticket;
  Ticket ticket;
  std::string host;
};

}  // namespace atsfs
