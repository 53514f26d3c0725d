#include "serve/vhost/kept_session.h"

#include <atomic>

namespace atsfs::vhost {

using Stage = SessionState::Ring::Stage;

Result<std::unique_ptr<KeptSession>> KeptSession::begin(Deposits& deposits, uint64_t owner,
                                                        const Descriptor& socket) {
  std::unique_ptr<KeptSession> kept(new KeptSession(deposits, owner, socket.disposal()));
  ASSIGN(Descriptor file, make_memory_file("atsfs-session", sizeof(Shared)));
  ASSIGN(kept->memory_, Mapping::map(file, {.bytes = sizeof(Shared)}));
  ASSIGN(Descriptor copy, socket.duplicate());
  kept->state.last_serial = last_fixed;
  kept->shared().states[0] = kept->state;
  kept->put(state_file, std::move(file));
  kept->put(connection, std::move(copy));
  return kept;
}

Result<std::unique_ptr<KeptSession>> KeptSession::inherit(Deposits& deposits, uint64_t owner,
                                                          std::shared_ptr<Disposal> disposal,
                                                          Descriptor& socket) {
  std::unique_ptr<KeptSession> kept(new KeptSession(deposits, owner, std::move(disposal)));
  const Descriptor file = kept->claim(state_file);
  socket = kept->claim(connection);
  if (!socket || !file) return fail(Code::not_found, "the keeper had no connection");
  ASSIGN(kept->memory_, Mapping::map(file, {.bytes = sizeof(Shared)}));
  kept->state = kept->shared().states.at(kept->shared().current);
  ASSIGN(kept->story_, kept->retell());
  return kept;
}

KeptSession::~KeptSession() {
  // In order, so the connection goes first, and no daemon inherits it without the rest.
  for (Serial serial : deposited_) deposits_.withdraw({owner_, serial});
}

Result<std::vector<Message>> KeptSession::retell() {
  std::vector<Message> messages;
  bool is_whole = true;
  auto tell = [&](Verb verb, const auto& content, std::vector<Serial> serials = {}) {
    Message& message = messages.emplace_back(Message::of(verb, content));
    for (Serial serial : serials) is_whole &= bool(message.descriptors.emplace_back(claim(serial)));
  };
  tell(Verb::set_features, state.features);
  tell(Verb::set_memory_table, state.memory,
       {state.memory_files.begin(), state.memory_files.begin() + state.memory.count});
  if (state.log_file) tell(Verb::set_log_base, state.log, {state.log_file});
  if (state.inflight_file) tell(Verb::set_inflight, state.inflight, {state.inflight_file});
  if (state.back_channel) tell(Verb::set_back_channel, uint64_t(0), {state.back_channel});
  for (uint32_t index = 0; index < max_queues; ++index) {
    SessionState::Ring ring = state.rings[index];
    if (ring.stage == Stage::unknown) continue;
    ring.addresses.ring = index;
    tell(Verb::set_ring_size, RingNumber{index, ring.size});
    tell(Verb::set_ring_base, RingNumber{index, ring.base});
    tell(Verb::set_ring_address, ring.addresses);
    tell(Verb::set_ring_enable, RingNumber{index, ring.is_enabled});
    if (ring.call) tell(Verb::set_ring_call, uint64_t(index), {ring.call});
    if (ring.stage != Stage::started) continue;
    if (InflightTable::bytes_for(index + 1) > state.inflight.bytes) {
      return fail(Code::unsupported, "a ring runs without an inflight area");
    }
    tell(Verb::set_ring_kick, uint64_t(index), {ring.kick});
  }
  if (!is_whole) return fail(Code::io, "the keeper lacked some of its descriptors");
  return messages;
}

void KeptSession::note(Message& message) {
  switch (message.header.verb) {
    case Verb::set_features:
      state.features = message.as<uint64_t>();
      return;
    case Verb::set_memory_table:
      state.memory = message.as<MemoryTable>();
      for (size_t index = 0; index < max_regions; ++index) {
        replace(state.memory_files[index], message, index);
      }
      return;
    case Verb::set_log_base:
      state.log = message.as<FileWindow>();
      return replace(state.log_file, message);
    case Verb::set_inflight:
      state.inflight = message.as<FileWindow>();
      return replace(state.inflight_file, message);
    case Verb::set_back_channel:
      return replace(state.back_channel, message);
    case Verb::set_ring_size:
    case Verb::set_ring_base:
    case Verb::set_ring_address:
    case Verb::set_ring_enable:
    case Verb::set_ring_call:
    case Verb::set_ring_kick:
      return note_of_ring(message);
    default:
      return;
  }
}

void KeptSession::note_of_ring(Message& message) {
  const auto [index, number] = message.as<RingNumber>();
  SessionState::Ring& ring = state.rings.at(index & ring_index_mask);
  if (ring.stage == Stage::unknown) ring.stage = Stage::idle;
  switch (message.header.verb) {
    case Verb::set_ring_size:
      ring.size = number;
      return;
    case Verb::set_ring_base:
      ring.base = number;
      return;
    case Verb::set_ring_address:
      ring.addresses = message.as<RingAddresses>();
      return;
    case Verb::set_ring_enable:
      ring.is_enabled = number != 0;
      return;
    case Verb::set_ring_call:
      // Any that came in spite of that flag has not been examined.
      return replace(ring.call, message, index & ring_has_no_descriptor ? max_regions : 0);
    default:
      ring.stage = Stage::started;
      return replace(ring.kick, message);
  }
}

void KeptSession::note_stop(uint32_t index, uint16_t base) {
  SessionState::Ring& ring = state.rings.at(index);
  if (ring.stage != Stage::started) return;
  ring.stage = Stage::unsettled;
  ring.base = base;
  replaced_.push_back(std::exchange(ring.kick, 0));
}

void KeptSession::note_settled() {
  state.is_settling = false;
  for (SessionState::Ring& ring : state.rings) {
    if (ring.stage == Stage::unsettled) ring.stage = Stage::idle;
  }
}

Task<> KeptSession::save() {
  co_await deposits_.catch_up();
  const uint32_t spare = 1 - shared().current;
  shared().states[spare] = state;
  std::atomic_ref(shared().current).store(spare, std::memory_order_release);
  for (Serial serial : std::exchange(replaced_, {})) {
    deposits_.withdraw({owner_, serial});
    deposited_.erase(serial);
  }
}

void KeptSession::put(Serial serial, Descriptor descriptor) {
  deposits_.put({owner_, serial}, FileDescriptor(descriptor.release()), disposal_);
  deposited_.insert(serial);
}

void KeptSession::replace(Serial& serial, Message& message, size_t index) {
  if (serial) replaced_.push_back(std::exchange(serial, 0));
  if (index < message.descriptors.size()) {
    put(serial = ++state.last_serial, std::move(message.descriptors[index]));
  }
}

Descriptor KeptSession::claim(Serial serial) {
  deposited_.insert(serial);
  return Descriptor(deposits_.claim({owner_, serial}, disposal_).release(), disposal_);
}

}  // namespace atsfs::vhost
