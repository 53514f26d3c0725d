#include "vhost/ring_server.h"

#include <cstring>

#include "machine/cgroups.h"

namespace atsfs::vhost {

Result<RingReply> RingServer::serve(const RingCall& call, std::span<const Descriptor> files,
                                    std::span<uint8_t> data) {
  using Kind = RingCall::Kind;
  RingReply reply;
  switch (call.kind) {
    case Kind::join_cgroup:
      if (call.qemu != 0) TRY(join_cgroup_of(call.qemu));
      break;
    case Kind::set_table:
      TRY(memory_.set_table(call.table, files));
      break;
    case Kind::set_log:
      TRY(memory_.set_log(files.front(), call.window));
      break;
    case Kind::set_logging:
      memory_.set_logging(call.is_logging);
      break;
    case Kind::set_inflight_area: {
      ASSIGN(inflight_area_, Mapping::map(files.front(), call.window));
      break;
    }
    case Kind::set_addresses:
      rings_.at(call.ring).set_logged_address(call.setup.addresses);
      break;
    case Kind::attach:
      return attach(call.ring, call.setup);
    case Kind::detach:
      reply.next_available = rings_.at(call.ring).next_available();
      rings_.erase(call.ring);
      break;
    case Kind::take:
      return take(call, data);
    case Kind::copy_from_guest:
    case Kind::copy_to_guest:
      TRY(copy(call, data));
      break;
    case Kind::answer:
      reply.wants_interrupt = answer(call);
      break;
    case Kind::put_back:
      rings_.at(call.ring).put_back(requests_.at(call.request).chain);
      requests_.erase(call.request);
      break;
    case Kind::find_unanswered:
      reply.has_unanswered = has_unanswered_request(memory_, call.setup);
      break;
    case Kind::mark_running:
      mark_running(memory_, call.setup);
      break;
    case Kind::mark_settled:
      mark_settled(memory_, call.setup, call.mark.ticket, call.mark.writes_through);
      break;
  }
  return reply;
}

Result<RingReply> RingServer::attach(uint32_t index, RingSetup setup) {
  const bool has_table =
      inflight_area_ && InflightTable::bytes_for(index + 1) <= inflight_area_->bytes().size();
  setup.inflight = has_table ? &InflightTable::within(*inflight_area_, index) : nullptr;
  RingMark mark = read_mark(memory_, setup);
  mark.was_loaded = mark.state == RingState::running && setup.inflight &&
                    setup.inflight->is_younger_than_its_ring();
  ASSIGN(Ring ring, Ring::attach(memory_, setup));
  const RingReply reply{.mark = mark, .has_repeats = ring.has_repeats()};
  rings_.insert_or_assign(index, std::move(ring));
  return reply;
}

Result<RingReply> RingServer::take(const RingCall& call, std::span<uint8_t> room) {
  TRY(check_memory());
  Ring& ring = rings_.at(call.ring);
  RingReply reply;
  for (; room.size() >= sizeof(TakenRequest); room = room.subspan(sizeof(TakenRequest))) {
    Chain chain;
    const Result<bool> is_taken = ring.take(chain);
    if (reply.taken == 0) TRY(is_taken);  // or else the next take meets the error
    if (!is_taken.value_or(false)) break;
    Taken& taken = requests_[++last_request_];
    taken.chain = std::move(chain);
    taken.request = parse_request(taken.chain, call.disk);
    TakenRequest told{last_request_, taken.request};
    told.request.data = {}, told.request.status = nullptr;
    std::memcpy(room.data(), &told, sizeof told);
    ++reply.taken;
    if (told.request.weight() > call.small_bytes || memory_.is_lost()) break;
  }
  reply.is_armed = ring.is_empty() && ring.arm();
  reply.has_repeats = ring.has_repeats();
  return reply;
}

Status RingServer::copy(const RingCall& call, std::span<uint8_t> data) {
  TRY(check_memory());
  const auto pieces = slice(requests_.at(call.request).request.data, call.start, data.size());
  call.kind == RingCall::Kind::copy_from_guest ? gather(pieces, data) : scatter(data, pieces);
  return check_memory();
}

// Returns whether the guest wants an interrupt.
bool RingServer::answer(const RingCall& call) {
  Ring& ring = rings_.at(call.ring);
  const auto& [chain, request] = requests_.at(call.request);
  if (request.status) *request.status = call.status;
  ring.answer(chain, (request.fills_data() ? request.bytes : 0) + (request.status ? 1 : 0));
  requests_.erase(call.request);
  return ring.wants_interrupt();
}

// Each page of lost memory that we touch is one more of our own.
Status RingServer::check_memory() const {
  return memory_.is_lost() ? fail(Code::invalid, "its QEMU has shrunk its memory") : ok();
}

}  // namespace atsfs::vhost
