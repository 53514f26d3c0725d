#include "device/iscsi/full_feature_phase.h"

#include "base/footprint.h"
#include "base/hooks.h"
#include "device/scsi/codes.h"
#include "device/scsi/ending.h"
#include "device/scsi/in_words.h"
#include "device/scsi/scsi.h"

namespace atsfs::iscsi {
namespace {

constexpr uint8_t read_flag = 0x40, write_flag = 0x20, simple_task = 0x01;
constexpr uint8_t overflow_flag = 0x04, underflow_flag = 0x02, status_flag = 0x01;
constexpr uint8_t logical_unit_reset = 5, vendors_notice = 255;
constexpr size_t max_commands = 4096;
constexpr uint32_t kept_for_urgent_commands = 2;  // a heartbeat, and a probe or a preemption
constexpr uint32_t ping_tag = 0xFFFE;             // no command has that place
constexpr size_t max_unsent_answers = 1 << 20;

auto broken(std::string_view how) {
  return fail(Code::io, "the target broke the iSCSI protocol: it {}", how);
}

bool carries_status(const Header& header) {
  switch (header.opcode()) {
    case Opcode::data_in:
      return header.flags() & status_flag;
    case Opcode::ready_to_transfer:
      return false;
    case Opcode::nop_in:
      return header[Field::task_tag] == ping_tag;
    default:
      return true;
  }
}

bool writes(const Call& call) { return call.command && !call.command->data_out.empty(); }
bool reads(const Call& call) { return call.command && !call.command->data_in.empty(); }

}  // namespace

FullFeaturePhase::FullFeaturePhase(const Admission& admission, uint16_t lun, Outbox& outbox,
                                   std::function<void(const Reply&)> note_arrival,
                                   std::function<void(Call&)> finish)
    : terms_(admission.terms),
      lun_(lun),
      outbox_(outbox),
      note_arrival_(std::move(note_arrival)),
      finish_(std::move(finish)),
      expected_status_number_(admission.last_response[Field::status_number] + 1) {
  note_window(admission.last_response);
}

void FullFeaturePhase::start(Call& call) {
  if (const std::scoped_lock lock(mutex_); !has_ended_) return line_up(call);
  finish_(call);
}

void FullFeaturePhase::line_up(Call& call) {
  if (!call.command) return send_reset(call);
  ATSFS_ASSERT(!reads(call) || !writes(call));
  if (call.command->send_by) has_had_a_deadline_ = true;
  call.length = uint32_t(total_bytes(call.command->data_in) + total_bytes(call.command->data_out));
  if (urgent_.empty() && cores_.empty() && workers_.empty() && has_room(false))
    return send_command(call);
  (scsi::is_urgent(*call.command) ? urgent_ : call.side == 0 ? cores_ : workers_).push_back(&call);
  send_waiting_commands();
}

void FullFeaturePhase::ping() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_pinging_, true)) return;
  Header header = request(Opcode::nop_out, final_flag, ping_tag);
  header.make_immediate();
  header.set_lun(0);
  header.set(Field::transfer_tag, no_tag);
  outbox_.push(header);
}

std::string FullFeaturePhase::oldest_command() {
  const std::scoped_lock lock(mutex_);
  const Call* oldest = nullptr;
  for (const Call* call : sent_) {
    if (call && call->command && (!oldest || is_before(call->number, oldest->number)))
      oldest = call;
  }
  return oldest ? scsi::in_words(*oldest->command) : "";
}

bool FullFeaturePhase::has_room(bool is_urgent) const {
  const size_t in_flight = sent_.size() - free_places_.size();
  const bool takes_any = is_urgent || in_flight == 0 || !guard("session_keeps_room_for_heartbeats");
  const uint32_t kept = takes_any ? 0 : kept_for_urgent_commands;
  return !is_before(max_command_number_, next_command_number_ + kept) &&
         in_flight + kept < max_commands;
}

// The core gets every other place, so that a journal's write does not wait behind all the workers.
void FullFeaturePhase::send_waiting_commands() {
  for (; !urgent_.empty() && has_room(true); urgent_.pop_front()) send_command(*urgent_.front());
  while ((!cores_.empty() || !workers_.empty()) && has_room(false)) {
    was_cores_turn_ = workers_.empty() || (!cores_.empty() && !was_cores_turn_);
    std::deque<Call*>& line = was_cores_turn_ ? cores_ : workers_;
    send_command(*line.front());
    line.pop_front();
  }
}

Header FullFeaturePhase::request(Opcode opcode, uint8_t flags, uint32_t tag) const {
  Header header(opcode, flags, tag);
  header.set_lun(lun_);
  if (opcode != Opcode::data_out) header.set(Field::command_number, next_command_number_);
  header.set(Field::expected_status_number, expected_status_number_);
  return header;
}

void FullFeaturePhase::send_command(Call& call) {
  give_tag(call);
  const uint32_t first_burst = writes(call) ? std::min(call.length, terms_.first_burst_bytes) : 0;
  const uint32_t immediate =
      terms_.immediate_data ? std::min(first_burst, terms_.segment_bytes) : 0;
  const uint32_t unsolicited = terms_.unsolicited_data ? first_burst - immediate : 0;
  const uint8_t direction = writes(call) ? write_flag : reads(call) ? read_flag : 0;

  Header header = request(Opcode::command,
                          (unsolicited == 0 ? final_flag : 0) | direction | simple_task, call.tag);
  call.number = next_command_number_++;
  header.set(Field::expected_length, call.length);
  std::ranges::copy(call.command->cdb, &header.bytes[32]);
  call.last_pdu = outbox_.push(header, call.command->data_out, 0, immediate);
  call.moved = immediate;
  send_data(call, unsolicited, no_tag);
}

void FullFeaturePhase::send_data(Call& call, uint32_t length, uint32_t transfer_tag) {
  for (uint32_t number = 0; length > 0; ++number) {
    const uint32_t segment = std::min(length, terms_.segment_bytes);
    length -= segment;
    Header header = request(Opcode::data_out, length == 0 ? final_flag : 0, call.tag);
    if (transfer_tag == no_tag) header.set_lun(0);
    header.set(Field::transfer_tag, transfer_tag);
    header.set(Field::data_number, number);
    header.set(Field::buffer_offset, call.moved);
    call.last_pdu = outbox_.push(header, call.command->data_out, call.moved, segment);
    call.moved += segment;
  }
}

// It needs no room in the window, which may be full of the commands that it is to end.
void FullFeaturePhase::send_reset(Call& call) {
  give_tag(call);
  Header header = request(Opcode::management, final_flag | logical_unit_reset, call.tag);
  header.make_immediate();
  header.set(Field::referenced_tag, no_tag);
  call.last_pdu = outbox_.push(header);
}

Status FullFeaturePhase::receive(Inbox& inbox) {
  Result<std::optional<Pdu>> pdu;
  while ((pdu = inbox.take_pdu()) && *pdu) taken_.push_back(**pdu);
  Call* reader = nullptr;
  std::unique_lock lock(mutex_);
  const Status status = receive_taken(pdu ? inbox.divertible() : std::nullopt, reader);
  lock.unlock();
  for (const Copy& copy : copies_) copy_into(copy.to, copy.offset, copy.from);
  if (reader) inbox.divert(reader->command->data_in, reader->moved);
  for (Call* call : answered_) finish_(*call);
  taken_.clear(), copies_.clear(), answered_.clear();
  TRY(status);
  TRY(pdu);
  return ok();
}

// `reader` is the Call to which the data of the `next` PDU can go straight.
Status FullFeaturePhase::receive_taken(const std::optional<Header>& next, Call*& reader) {
  for (const Pdu& pdu : taken_) TRY(receive(pdu));
  if (next && next->opcode() == Opcode::data_in) {
    ASSIGN(reader, reader_of(*next));
  }
  send_waiting_commands();
  return ok();
}

// The target can answer before the sender is back from its system call.
bool FullFeaturePhase::has_sent(const Call& call) {
  if (outbox_.has_sent(call.last_pdu)) return true;
  mutex_.unlock();
  if (guard("receiver_waits_for_the_sender")) const std::scoped_lock sent(outbox_.senders_lock());
  mutex_.lock();
  return outbox_.has_sent(call.last_pdu);
}

void FullFeaturePhase::note_window(const Header& header) {
  const uint32_t most = header[Field::max_command_number];
  const bool is_void = is_before(most, header[Field::expected_command_number] - 1);
  if (!is_void && is_before(max_command_number_, most)) max_command_number_ = most;
}

Status FullFeaturePhase::receive(const Pdu& pdu) {
  const Header& header = pdu.header;
  note_window(header);
  if (carries_status(header)) expected_status_number_ = header[Field::status_number] + 1;
  switch (header.opcode()) {
    case Opcode::data_in:
      return on_data(pdu);
    case Opcode::response:
      return on_response(pdu);
    case Opcode::ready_to_transfer:
      return on_request_for_data(header);
    case Opcode::management_response:
      return on_reset_response(header);
    case Opcode::nop_in:
      return on_ping(header);
    case Opcode::notice:
      // The others tell of a unit attention, of ended commands or of the session's own end.
      if (header.bytes[36] == vendors_notice) return ok();
      return fail(Code::io, "the target sent asynchronous event {}", header.bytes[36]);
    case Opcode::rejection:
      return on_rejection(pdu);
    default:
      return broken("sent a PDU that we did not ask for");
  }
}

Status FullFeaturePhase::on_data(const Pdu& pdu) {
  ASSIGN(Call * call, reader_of(pdu.header));
  if (!has_sent(*call)) return broken("sent data for a command that it had not been sent");
  copies_.push_back({call->command->data_in, call->moved, pdu.data});
  call->moved += pdu.header.data_bytes();
  ++call->next_data_number;
  return pdu.header.flags() & status_flag ? conclude(*call, pdu.header, {}) : ok();
}

Status FullFeaturePhase::on_response(const Pdu& pdu) {
  ASSIGN(Call * call, call_for(pdu.header));
  if (!call->command) return broken("answered a reset as if it were a command");
  const size_t sense_bytes = scsi::get_number(pdu.data, 0, 2);
  const auto rest = pdu.data.subspan(std::min<size_t>(2, pdu.data.size()));
  return conclude(*call, pdu.header, rest.first(std::min(sense_bytes, rest.size())));
}

Status FullFeaturePhase::conclude(Call& call, const Header& header,
                                  std::span<const uint8_t> sense) {
  // The target cannot have taken what is still in the Outbox.
  const uint32_t unmoved = has_sent(call) ? call.length - call.moved : call.length;
  const uint32_t counted = guard("moved_bytes_are_counted") ? unmoved : 0;
  const uint32_t reported = header.flags() & underflow_flag ? header[Field::residual] : 0;
  call.reply = scsi::to_reply(
      *call.command,
      {.target_failed = header.opcode() == Opcode::response && header.bytes[2] != 0,
       .status = header.bytes[3],
       .sense = sense,
       .missing_bytes = std::max(counted, reported),
       .overflowed = (header.flags() & overflow_flag) && header[Field::residual] > 0});
  if (call.reply.outcome == Outcome::lost) {
    return fail(Code::io, "the target failed a command (response {}, status {})", header.bytes[2],
                header.bytes[3]);
  }
  retire(call);
  return ok();
}

Status FullFeaturePhase::on_request_for_data(const Header& header) {
  ASSIGN(Call * call, call_for(header));
  const uint32_t length = header[Field::desired_length];
  if (!writes(*call) || header[Field::buffer_offset] != call->moved || length == 0 ||
      length > call->length - call->moved || header[Field::transfer_tag] == no_tag) {
    return broken("asked for data out of order, or for more than there is");
  }
  send_data(*call, length, header[Field::transfer_tag]);
  return ok();
}

Status FullFeaturePhase::on_reset_response(const Header& header) {
  constexpr Sense invalid_command{scsi::illegal_request, scsi::invalid_operation};
  ASSIGN(Call * call, call_for(header));
  if (call->command) return broken("answered a command as if it were a reset");
  call->reply = header.bytes[2] == 0 ? Reply{} : Reply{Outcome::check_condition, invalid_command};
  retire(*call);
  // The commands that a reset ends get no reply on the session that sent it.
  const auto is_command = [](const Call* other) { return other && other->command; };
  if (std::ranges::none_of(sent_, is_command)) return ok();
  return fail(Code::io, "this host has reset the LUN");
}

// It leaves a gap in the commands' numbers, so the session cannot go on. But the command at fault
// is told apart from those that are merely lost with it.
Status FullFeaturePhase::on_rejection(const Pdu& pdu) {
  Header rejected;
  std::ranges::copy(pdu.data.first(std::min(pdu.data.size(), header_bytes)), rejected.bytes.data());
  const Result<Call*> call = call_for(rejected);
  const bool is_a_commands =
      (rejected.opcode() == Opcode::command || rejected.opcode() == Opcode::data_out) && call &&
      (*call)->command && guard("rejected_command_has_failed");
  if (is_a_commands) (*call)->reply = {Outcome::lost, {scsi::illegal_request, scsi::invalid_field}};
  return fail(Code::io, "the target rejected {}, for reason {}",
              is_a_commands ? scsi::in_words(*(*call)->command) : "a request", pdu.header.bytes[2]);
}

Status FullFeaturePhase::on_ping(const Header& header) {
  if (header[Field::task_tag] == ping_tag) is_pinging_ = false;
  if (header[Field::transfer_tag] == no_tag) return ok();  // it wants no answer
  while (!unsent_answers_.empty() && outbox_.has_sent(unsent_answers_.front()))
    unsent_answers_.pop_front();
  if (unsent_answers_.size() > max_unsent_answers) return broken("pings, and reads no answers");
  Header answer = request(Opcode::nop_out, final_flag, no_tag);
  answer.make_immediate();
  std::copy_n(&header.bytes[8], 8, &answer.bytes[8]);  // the LUN
  answer.set(Field::transfer_tag, header[Field::transfer_tag]);
  unsent_answers_.push_back(outbox_.push(answer));
  return ok();
}

// The high half of a tag keeps a repeated reply from passing for that of the place's next command.
void FullFeaturePhase::give_tag(Call& call) {
  if (free_places_.empty()) {
    ATSFS_ASSERT(sent_.size() < UINT16_MAX);
    free_places_.push_back(uint16_t(sent_.size()));
    sent_.push_back(nullptr);
  }
  const uint16_t place = free_places_.back();
  free_places_.pop_back();
  note_use(&sent_[place], free_places_.data());
  sent_[place] = &call;
  call.tag = uint32_t(++tags_given_) << 16 | place;
}

Result<Call*> FullFeaturePhase::call_for(const Header& header) const {
  const uint32_t tag = header[Field::task_tag];
  const uint16_t place = uint16_t(tag);
  if (place < sent_.size() && sent_[place] && sent_[place]->tag == tag) return sent_[place];
  return broken("answered a command that is not outstanding");
}

Result<Call*> FullFeaturePhase::reader_of(const Header& data) const {
  ASSIGN(Call * call, call_for(data));
  if (!reads(*call) || data[Field::buffer_offset] != call->moved ||
      data[Field::data_number] != call->next_data_number ||
      data.data_bytes() > call->length - call->moved) {
    return broken("sent data out of order, or more than was asked for");
  }
  return call;
}

void FullFeaturePhase::retire(Call& call) {
  const uint16_t place = uint16_t(call.tag);
  sent_[place] = nullptr;
  free_places_.push_back(place);
  note_arrival_(call.reply);
  (outbox_.has_sent(call.last_pdu) ? answered_ : answered_early_).push_back(&call);
}

void FullFeaturePhase::note_sent() {
  std::vector<Call*> done;
  std::unique_lock lock(mutex_);
  std::erase_if(answered_early_, [&](Call* call) {
    if (!outbox_.has_sent(call->last_pdu)) return false;
    done.push_back(call);
    return true;
  });
  lock.unlock();
  for (Call* call : done) finish_(*call);
}

Instant FullFeaturePhase::deadline_of_the_outbox(uint64_t last_bytes) {
  Instant deadline = Instant::max();
  if (!has_had_a_deadline_) return deadline;
  const std::scoped_lock lock(mutex_);
  for (const Call* call : sent_) {
    if (call && call->command && call->command->send_by &&
        !outbox_.has_sent(call->last_pdu + last_bytes))
      deadline = std::min(deadline, *call->command->send_by);
  }
  return deadline;
}

void FullFeaturePhase::end() {
  std::vector<Call*> all;
  const auto take = [&](auto& calls) {
    std::ranges::remove_copy(std::exchange(calls, {}), std::back_inserter(all), nullptr);
  };
  std::unique_lock lock(mutex_);
  has_ended_ = true;
  take(answered_early_), take(sent_), take(urgent_), take(cores_), take(workers_);
  free_places_.clear();
  lock.unlock();
  for (Call* call : all) finish_(*call);
}

}  // namespace atsfs::iscsi
