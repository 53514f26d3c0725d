// SCSI commands, their data in both directions, and task management.
#include "san/iscsi/connection.h"
#include "san/model/decode.h"
#include "san/model/sense.h"

namespace atsfs::san {
namespace {

constexpr uint8_t read_flag = 0x40, write_flag = 0x20;
constexpr uint8_t overflow_flag = 0x04, underflow_flag = 0x02, status_flag = 0x01;
constexpr uint64_t max_bytes_in_flight = GiB;
constexpr uint32_t max_managements_in_flight = 2 * max_command_window;

enum ManagementResponse : uint8_t { no_such_task = 1, no_such_lun = 2, unsupported_function = 5 };

std::optional<Management> management_of(uint8_t function) {
  switch (function) {
    case 1:
      return Management::abort_task;
    case 2:
      return Management::abort_task_set;
    case 4:
      return Management::clear_task_set;
    case 5:  // of the logical unit
    case 6:  // of the target, warm
      return Management::reset;
    default:
      return {};
  }
}

// What the CDB takes of the data that came with it, for the residual count.
uint32_t bytes_taken(const Request& request) {
  static constexpr Options any_size{.bytes = max_lun_bytes};
  if (request.data.empty()) return 0;
  Decoded decoded = decode(request, any_size);
  bool sized = decoded.operation == Operation::write && decoded.range;
  return uint32_t(sized ? decoded.range->count * sector_bytes : request.data.size());
}

}  // namespace

void Connection::on_command(const Pdu& pdu) {
  const Header& header = pdu.header;
  uint32_t tag = header[Field::task_tag], expected = header[Field::expected_length];
  bool writes = header.flags() & write_flag;
  const Negotiated& terms = login_.negotiated();
  const uint32_t first_burst = writes ? std::min(expected, terms.first_burst_bytes) : 0;
  const bool more_comes = pdu.data.size() < first_burst && !(header.flags() & final_flag);
  if (commands_.contains(tag) || tag == no_tag || (more_comes && !terms.unsolicited_data) ||
      pdu.data.size() > (terms.immediate_data ? first_burst : 0)) {
    return reject(pdu, Rejection::protocol_error);
  }
  if (expected > config_.rejects_over_bytes) return reject(pdu, Rejection::out_of_resources);
  Command& command = commands_[tag];
  if (writes && expected > max_transfer_bytes) {
    return answer_command(tag, refusal(sense::invalid_field_in_cdb));
  }
  if (commands_.size() > 2 * max_command_window || bytes_in_flight_ > max_bytes_in_flight) {
    return answer_command(tag, {.status = ScsiStatus::task_set_full});
  }
  command.request.tag = tag;
  const uint64_t lun = config_.drops_high_byte_of_lun ? header.lun() << 8 : header.lun();
  command.request.lun = lun | (login_.negotiated().is_stranger && !config_.default_lun);
  std::memcpy(command.request.cdb.data(), &header.bytes[32], command.request.cdb.size());
  command.request.data.assign(pdu.data.begin(), pdu.data.end());
  command.expected_bytes = expected;
  command.reads = !writes && (header.flags() & read_flag);
  command.gathering = writes && pdu.data.size() < expected;
  command.burst_end = first_burst;
  bytes_in_flight_ += std::min<uint64_t>(expected, max_transfer_bytes);
  if (!more_comes) ask_for_data_or_submit(command);
}

void Connection::on_data_out(const Pdu& pdu) {
  auto found = commands_.find(pdu.header[Field::task_tag]);
  if (found == commands_.end()) return;  // it was aborted or refused while its data was on the way
  Command& command = found->second;
  Bytes& data = command.request.data;
  if (!command.gathering || pdu.header[Field::buffer_offset] != data.size() ||
      pdu.header[Field::data_number] != command.data_number++ ||
      data.size() + pdu.data.size() > command.burst_end) {
    return reject(pdu, Rejection::protocol_error);
  }
  data.reserve(command.expected_bytes);
  data.insert(data.end(), pdu.data.begin(), pdu.data.end());
  command.gathering = data.size() < command.expected_bytes;
  if (!command.gathering || (pdu.header.flags() & final_flag)) ask_for_data_or_submit(command);
}

void Connection::ask_for_data_or_submit(Command& command) {
  uint32_t tag = command.request.tag;
  if (!command.gathering) {
    command.transferred_bytes = bytes_taken(command.request);
    array_->submit(session_, std::move(command.request), post_as(Letter::About::command, tag));
    return;
  }
  auto offset = uint32_t(command.request.data.size());
  command.burst_end = std::min(command.expected_bytes, offset + login_.negotiated().burst_bytes);
  command.data_number = 0;
  Header header(PduKind::ready_to_transfer, final_flag, tag);
  put(header.bytes, 8, 8, command.request.lun);
  header.set(Field::transfer_tag, tag);
  header.set(Field::data_number, command.bursts_asked++);
  header.set(Field::buffer_offset, offset);
  header.set(Field::desired_length, command.burst_end - offset);
  send(header, {}, false);
}

void Connection::answer_command(uint32_t tag, const Reply& reply) {
  auto entry = commands_.extract(tag);
  ATSFS_ASSERT(entry);
  const Command& command = entry.mapped();
  uint64_t expected = command.expected_bytes;
  bytes_in_flight_ -= std::min(expected, max_transfer_bytes);
  if (!reply.delivered) return;

  uint64_t moved = reply.data.empty() ? command.transferred_bytes : reply.data.size();
  if (!command.reads) moved -= std::min<uint64_t>(moved, reply.unmoved_bytes);
  uint8_t flags = moved == expected ? 0 : moved > expected ? overflow_flag : underflow_flag;
  Header status(PduKind::response, final_flag | flags, tag);
  if (reply.target_failed) status = Header(PduKind::response, final_flag, tag);
  status.bytes[2] = reply.target_failed;
  status.bytes[3] = uint8_t(reply.status);
  status.set(Field::residual, std::max(moved, expected) - std::min(moved, expected));
  size_t sent = command.reads ? std::min<uint64_t>(reply.data.size(), expected) : 0;
  if (manner_.pings && status_number_ % 16 == 0) ping();
  const bool rides = sent > 0 && reply.status == ScsiStatus::good && !manner_.separate_status;
  const uint32_t pdus =
      send_data(tag, std::span(reply.data).first(sent), rides ? &status : nullptr);
  if (rides) return;

  Bytes sense;
  if (reply.status == ScsiStatus::check_condition) {
    sense = reply.sense_bytes();
    sense.insert(sense.begin(), {0, uint8_t(sense.size())});
  }
  status.set(Field::data_number, command.bursts_asked + pdus);
  send(status, sense);
}

// Returns the number of PDUs. The last carries `status`, if there is one.
uint32_t Connection::send_data(uint32_t tag, std::span<const uint8_t> data, const Header* status) {
  const Negotiated& limits = login_.negotiated();
  const size_t most = std::min(limits.send_segment_bytes, manner_.data_in_bytes);
  uint32_t number = 0;
  for (size_t offset = 0; offset < data.size(); ++number) {
    size_t burst_end = std::min(data.size(), round_up(offset + 1, limits.burst_bytes));
    size_t end = std::min(burst_end, offset + most);
    bool has_status = status && end == data.size();
    uint8_t flags = has_status ? status->flags() | status_flag : end == burst_end ? final_flag : 0;
    Header header(PduKind::data_in, flags, tag);
    header.set(Field::transfer_tag, no_tag);
    header.set(Field::data_number, number);
    header.set(Field::buffer_offset, offset);
    if (has_status) header.set(Field::residual, (*status)[Field::residual]);
    send(header, data.subspan(offset, end - offset), has_status);
    offset = end;
  }
  return number;
}

void Connection::on_management(const Pdu& pdu) {
  uint32_t tag = pdu.header[Field::task_tag], victim = pdu.header[Field::referenced_tag];
  std::optional<Management> function = management_of(pdu.header.flags() & 0x7F);
  bool single = function == Management::abort_task;
  if (!function) return answer_management(tag, unsupported_function);
  if (pdu.header.lun() != 0) return answer_management(tag, no_such_lun);
  if (single && !commands_.contains(victim)) return answer_management(tag, no_such_task);
  if (managements_in_flight_ == max_managements_in_flight) {
    return reject(pdu, Rejection::protocol_error);
  }
  std::vector<uint32_t> unknown_to_array;
  for (const auto& [its_tag, command] : commands_) {
    if (command.gathering && (!single || its_tag == victim)) unknown_to_array.push_back(its_tag);
  }
  for (uint32_t its_tag : unknown_to_array) answer_command(its_tag, {.delivered = false});
  ++managements_in_flight_;
  array_->manage(session_, *function, victim, post_as(Letter::About::management, tag));
}

void Connection::answer_management(uint32_t tag, uint8_t response) {
  Header header(PduKind::management_response, final_flag, tag);
  header.bytes[2] = response;
  send(header);
}

}  // namespace atsfs::san
