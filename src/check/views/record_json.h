// Every on-disk record as JSON, field for field, under the names that docs/format.md uses.
#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "layout/envelope.h"
#include "layout/slot.h"

namespace atsfs::check {

using OrderedJson = nlohmann::ordered_json;

std::string_view name_of(SlotState state);
std::string_view name_of(TakeoverReason reason);
std::string format_time(WallTime time);  // 2027-01-04T14:05:09.123456789Z

// Whether it is a page whose two copies are in a pair of map or index blocks.
bool lies_in_data_blocks(Magic magic);
// The size of a record of this kind, or none for a magic that we do not know.
std::optional<size_t> record_bytes(Magic magic);

OrderedJson envelope_json(const Envelope& envelope);
// The fields after the envelope, whether or not the checksum holds or the values make sense.
OrderedJson fields_json(Magic magic, std::span<const uint8_t> record);
// The same for the value of the attribute in layout/snapshot_request.h.
OrderedJson request_json(std::span<const uint8_t> value);
// Whether a host would accept it.
Status verify_record(Magic magic, std::span<const uint8_t> record, const Geometry& geometry,
                     Sector address);

}  // namespace atsfs::check
