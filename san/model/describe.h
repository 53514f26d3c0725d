// The commands with which an initiator learns what the LUN is. None of them changes anything.
#pragma once

#include "san/model/decode.h"
#include "san/model/store.h"

namespace atsfs::san {

Reply inquiry(const Request& request, const Options& options, uint16_t portal,
              bool has_new_firmware);

// Any command of Operation::other but INQUIRY and REQUEST SENSE, unknown ones included.
Reply describe(const Request& request, const Options& options, Store& store);

}  // namespace atsfs::san
