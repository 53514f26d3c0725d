#include "vhost/kept_connection.h"

#include <atomic>

namespace atsfs::vhost {

using Stage = ConnectionState::Ring::Stage;

Result<std::unique_ptr<KeptConnection>> KeptConnection::begin(FdStore& fd_store, uint64_t owner,
                                                              const Descriptor& socket) {
  std::unique_ptr<KeptConnection> kept(new KeptConnection(fd_store, owner, socket.closer()));
  ASSIGN(kept->state_file_, MemoryFile::create("atsfs-session", sizeof(Shared)));
  ASSIGN(FileDescriptor file, kept->state_file_->copy_of_descriptor());
  ASSIGN(Descriptor copy, socket.duplicate());
  kept->state.last_serial = last_fixed;
  kept->shared().states[0] = kept->state;
  kept->put(state_file, Descriptor(file.release()));
  kept->put(connection, std::move(copy));
  return kept;
}

Result<std::unique_ptr<KeptConnection>> KeptConnection::inherit(
    FdStore& fd_store, uint64_t owner, std::shared_ptr<BackgroundCloser> closer,
    Descriptor& socket) {
  std::unique_ptr<KeptConnection> kept(new KeptConnection(fd_store, owner, std::move(closer)));
  Descriptor file = kept->claim(state_file);
  socket = kept->claim(connection);
  if (!socket || !file) return fail(Code::not_found, "the keeper had no connection");
  ASSIGN(kept->state_file_, MemoryFile::inherit(FileDescriptor(file.release()), sizeof(Shared)));
  TRY(kept->rewind());
  return kept;
}

Status KeptConnection::rewind() {
  state = shared().states.at(shared().current);
  replaced_.clear();
  ASSIGN(story_, retell());
  return ok();
}

KeptConnection::~KeptConnection() {
  // In order, so the connection goes first, and no daemon inherits it without the rest.
  for (Serial serial : stored_fds_) fd_store_.withdraw({owner_, serial});
}

Result<std::vector<Message>> KeptConnection::retell() {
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
    ConnectionState::Ring ring = state.rings[index];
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

void KeptConnection::note(Message& message) {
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

void KeptConnection::note_of_ring(Message& message) {
  const auto [index, number] = message.as<RingNumber>();
  ConnectionState::Ring& ring = state.rings.at(index & ring_index_mask);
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

void KeptConnection::note_stop(uint32_t index, uint16_t base) {
  ConnectionState::Ring& ring = state.rings.at(index);
  if (ring.stage != Stage::started) return;
  ring.stage = Stage::unsettled;
  ring.base = base;
  replaced_.push_back(std::exchange(ring.kick, 0));
}

void KeptConnection::note_settled() {
  state.is_settling = false;
  for (ConnectionState::Ring& ring : state.rings) {
    if (ring.stage == Stage::unsettled) ring.stage = Stage::idle;
  }
}

Task<> KeptConnection::save() {
  co_await fd_store_.catch_up();
  const uint32_t spare = 1 - shared().current;
  shared().states[spare] = state;
  std::atomic_ref(shared().current).store(spare, std::memory_order_release);
  for (Serial serial : std::exchange(replaced_, {})) {
    fd_store_.withdraw({owner_, serial});
    stored_fds_.erase(serial);
  }
}

void KeptConnection::put(Serial serial, Descriptor descriptor) {
  fd_store_.put({owner_, serial}, FileDescriptor(descriptor.release()), closer_);
  stored_fds_.insert(serial);
}

void KeptConnection::replace(Serial& serial, Message& message, size_t index) {
  if (serial) replaced_.push_back(std::exchange(serial, 0));
  if (index < message.descriptors.size()) {
    put(serial = ++state.last_serial, std::move(message.descriptors[index]));
  }
}

Descriptor KeptConnection::claim(Serial serial) {
  stored_fds_.insert(serial);
  return Descriptor(fd_store_.claim({owner_, serial}, closer_).release(), closer_);
}

}  // namespace atsfs::vhost
