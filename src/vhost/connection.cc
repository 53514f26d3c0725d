#include "vhost/connection.h"

#include <poll.h>

#include <asio/post.hpp>

#include "base/hooks.h"
#include "machine/cgroups.h"
#include "machine/process.h"

namespace atsfs::vhost {
namespace {

constexpr uint64_t offered_protocol_features = protocol_many_queues | protocol_shared_log |
                                               protocol_acknowledge | protocol_back_channel |
                                               protocol_config | protocol_inflight;
constexpr Duration claim_retry_interval = 20ms;
constexpr Duration closer_interval = 5ms;
constexpr Duration fragment_interval = 20ms, repeats_interval = 1ms;
constexpr Duration gap_between_proxies = 1s;
constexpr Duration announcement_interval = 500ms, trim_interval = 1s;

Result<Descriptor> take_descriptor(Message& message, bool (Descriptor::*is_of_kind)() const) {
  if (message.descriptors.size() != 1 || !(message.descriptors[0].*is_of_kind)()) {
    return fail(Code::invalid, "message {} lacks a descriptor of the right kind",
                uint32_t(message.header.verb));
  }
  return std::move(message.descriptors[0]);
}

bool switches_cache_on(const Message& message) {
  return message.header.verb == Verb::set_config && message.as<ConfigWindow>().content[0] != 0;
}

}  // namespace

Connection::Connection(EventLoop& loop, Disk& disk, Descriptor socket,
                       std::unique_ptr<KeptConnection> kept, WorkerPool* workers)
    : device_(loop, disk, workers, socket.closer()),
      closer_(socket.closer()),
      kept_(std::move(kept)) {
  std::ignore = adopt(socket_, std::move(socket));  // a failure looks like a hang-up
}

Task<> Connection::run() {
  Status status = co_await carry_on();
  if (status) status = co_await converse();
  auto wants_another_proxy = [this] {
    return device_.rings.has_failed() && is_connected() &&
           device_.phase() != BlockDevice::Phase::leaving;
  };
  const bool has_lost_its_proxy = wants_another_proxy();
  if (!status && !failed_with(status, Code::not_found)) {
    device_.complain(has_lost_its_proxy ? "the guest is waiting" : "closing the connection",
                     status.error());
  }
  if (!has_lost_its_proxy) kept_->abandon();
  device_.rings.lose_patience();
  // QEMU must not see us go while we may still write to the guest's memory.
  co_await stop(started_queues());
  co_await claiming_.wait_until_fewer_than(1);
  co_await stations_.close();
  co_await device_.rings.close();
  if (has_lost_its_proxy) {
    co_await device_.loop.sleep(gap_between_proxies);
    if (wants_another_proxy() && kept_->rewind()) co_return;
    kept_->abandon();
  }
  // Its switchover may come before the next daemon does.
  if (device_.phase() == BlockDevice::Phase::leaving) co_await settle(/*migrating=*/false);
  ATSFS_ASSERT(started_queues().empty());
  close_socket();
}

std::optional<Connection::Remains> Connection::take_remains() {
  if (!socket_.is_open()) return std::nullopt;
  return Remains{Descriptor(socket_.release(), closer_), std::move(kept_)};
}

Task<Status> Connection::route_queues() {
  for (auto& [index, ring] : queues_) CO_TRY(co_await ring.route());
  co_return ok();
}

void Connection::close_socket() {
  if (socket_.is_open()) hang_up(Descriptor(socket_.release(), closer_));
}

bool Connection::is_connected() {
  pollfd event{socket_.native_handle(), POLLRDHUP};
  return socket_.is_open() && poll(&event, 1, 0) == 0;
}

void Connection::look_after_proxy() {
  if (!is_connected()) device_.rings.lose_patience();
  if (socket_.is_open() && !device_.rings.check_is_alive()) socket_.cancel();
  const std::shared_ptr<HatchMemory>& memory = device_.rings.memory();
  if (!memory) return;
  if (Hatch::Head& head = memory->hatch().head; head.has_complaint) {
    device_.complain("a ring is out of use until the guest resets it",
                     {Code::invalid, head.complaint.get()});
    head.has_complaint = false;
  }
  if (memory->has_idle_pages() && device_.loop.now() >= next_trim_) {
    next_trim_ = device_.loop.now() + trim_interval;
    asio::post(device_.loop_of(device_.first_station).context(), [memory] { memory->trim(); });
  }
}

void Connection::leave() {
  device_.rings.lose_patience();
  device_.set_phase(BlockDevice::Phase::leaving);
  if (socket_.is_open()) socket_.cancel();
}

void Connection::announce_size() {
  device_.learn_size();
  const ConnectionState& state = kept_->state;
  if (state.has_shown_size && state.shown_size == device_.disk.size()) return;
  // QEMU drops the message while its device is stopped, so only its asking shows that it has heard.
  const Instant now = device_.loop.now();
  const bool may_hear = !started_queues().empty() && device_.phase() == BlockDevice::Phase::running;
  if (!back_channel_ || !may_hear || now < next_announcement_) return;
  next_announcement_ = now + announcement_interval;
  (void)send_message(back_channel_.number(), {{.verb = config_changed}});
}

// From where the last daemon was, if there was one.
Task<Status> Connection::carry_on() {
  std::vector<Message> messages = kept_->take_story();
  for (Message& message : messages) CO_TRY(co_await handle(message));
  for (auto& [index, ring] : queues_) {
    if (kept_->state.rings[index].stage == ConnectionState::Ring::Stage::unsettled) {
      unsettled_.insert(&ring);
    }
  }
  const bool must_finish_settling =
      kept_->state.is_settling && guard("cut_off_settling_is_finished");
  if (must_finish_settling) device_.claimed = true;
  co_return co_await route_queues();
}

Task<Status> Connection::converse() {
  const int socket = socket_.native_handle();
  MessageReader reader(closer_);
  while (device_.phase() != BlockDevice::Phase::leaving) {
    CO_TRY(device_.rings.check_is_alive());
    if (closer_ && closer_->is_full()) {
      // Or a front end that has gone would keep its image.
      if (!is_connected()) break;
      co_await device_.loop.sleep(closer_interval);
      continue;
    }
    CO_ASSIGN(std::optional<Message> message, reader.peek(socket));
    if (message) {
      CO_TRY(co_await deal_with(*message));
      reader.note_taken(kept_->receipts().taking);
      co_await device_.loop.yield();
    } else if (!has_input(socket)) {
      co_await readable(socket_);
    } else {
      // The socket stays readable meanwhile.
      if (!is_connected()) break;
      if (const ProxyJob* inspection = reader.inspection()) {
        co_await wait_for_input(device_.loop, inspection->report(), fragment_interval);
      } else {
        co_await device_.loop.sleep(fragment_interval);
      }
    }
  }
  co_return ok();
}

Task<Status> Connection::deal_with(Message& message) {
  Receipts& receipts = kept_->receipts();
  if (!receipts.is_answered_but_not_taken()) {
    receipts.clear();
    CO_ASSIGN(Message copy, message.duplicate());
    CO_ASSIGN(Reply reply, co_await handle(copy));
    // A request may have been left unanswered, which a reply to a stop would deny.
    if (device_.phase() == BlockDevice::Phase::leaving) co_return ok();
    CO_TRY(device_.rings.check_is_alive());
    kept_->note(message);
    co_await kept_->save();
    if (!reply && message.header.flags & flag_wants_acknowledgement) {
      reply = Message::of(message.header.verb, uint64_t(0));
    }
    if (reply) {
      reply->header.flags |= flag_reply;
      CO_TRY(send_message(socket_.native_handle(), *reply, &receipts.answer));
    }
  }
  CO_TRY(take_message(socket_.native_handle(), message, &receipts.taking));
  // No sooner, for without our answer the guest goes on seeing no cache, and sends no flushes.
  // A failure leaves the disk's note, and so costs the next guest only speed.
  if (switches_cache_on(message)) (void)co_await device_.disk.set_write_through(false);
  co_return ok();
}

Task<Result<Connection::Reply>> Connection::handle(Message& message) {
  switch (message.header.verb) {
    case Verb::set_owner:  // it comes before a migration's downtime
      CO_TRY(co_await put_proxy_beside_qemu());
      co_return Reply();
    case Verb::set_features:
      device_.features = message.as<uint64_t>();
      CO_TRY(co_await device_.rings.call(
          {.kind = RingCall::Kind::set_logging, .is_logging = device_.is_logging()}));
      CO_TRY(co_await route_queues());
      co_return Reply();
    case Verb::set_log_base: {
      CO_ASSIGN(const Descriptor file, take_descriptor(message, &Descriptor::is_memory));
      const RingCall call{.kind = RingCall::Kind::set_log, .window = message.as<FileWindow>()};
      CO_TRY(co_await device_.rings.call(call, {&file, 1}));
      co_return Message::of(Verb::set_log_base, uint64_t(0));
    }
    case Verb::set_inflight:
      CO_TRY(co_await set_inflight_area(message));
      co_return Reply();
    case Verb::set_ring_address: {
      CO_ASSIGN(Queue * ring, queue(message.as<RingNumber>().ring & ring_index_mask));
      CO_TRY(co_await ring->set_addresses(message.as<RingAddresses>()));
      co_return Reply();
    }
    case Verb::set_ring_enable: {
      CO_ASSIGN(Queue * ring, queue(message.as<RingNumber>().ring & ring_index_mask));
      ring->set_enabled(message.as<RingNumber>().number != 0);
      CO_TRY(co_await ring->route());
      co_return Reply();
    }
    case Verb::set_memory_table:
      CO_TRY(co_await set_memory_table(message));
      co_return Reply();
    case Verb::set_ring_kick:
      CO_TRY(co_await start_ring(message));
      co_return Reply();
    case Verb::set_ring_call:
      CO_TRY(co_await set_call(message));
      co_return Reply();
    case Verb::get_ring_base:
      co_return co_await stop_ring(message.as<RingNumber>().ring);
    case Verb::set_config:
      CO_TRY(co_await set_config(message.as<ConfigWindow>()));
      co_return Reply();
    default:
      co_return handle_at_once(message);
  }
}

Result<Connection::Reply> Connection::handle_at_once(Message& message) {
  Verb verb = message.header.verb;
  switch (verb) {
    case Verb::get_features:
      return Message::of(verb, offered_features(device_.disk));
    case Verb::get_protocol_features:
      return Message::of(verb, offered_protocol_features);
    case Verb::get_queue_count:
      return Message::of(verb, uint64_t(max_queues));
    case Verb::get_config:
      return get_config(message.as<ConfigWindow>());
    case Verb::get_inflight:
      return make_inflight_area(message.as<InflightDescription>());
    case Verb::set_protocol_features:  // each of them shows in the messages that follow
      return Reply();
    case Verb::set_back_channel: {
      ASSIGN(back_channel_, take_descriptor(message, &Descriptor::is_socket));
      return Reply();
    }
    default:
      TRY(configure_ring(message));
      return Reply();
  }
}

Status Connection::configure_ring(Message& message) {
  auto [index, number] = message.as<RingNumber>();
  ASSIGN(Queue * ring, queue(index & ring_index_mask));
  switch (message.header.verb) {
    case Verb::set_ring_size:
      ring->setup.size = number;
      return ok();
    case Verb::set_ring_base:
      ring->setup.next_available = number;
      return ok();
    case Verb::set_ring_error:  // QEMU would only log it, as we do
      return ok();
    default:
      return fail(Code::unsupported, "message {} was not offered", uint32_t(message.header.verb));
  }
}

Task<Status> Connection::set_call(Message& message) {
  const uint32_t index = message.as<RingNumber>().ring;
  CO_ASSIGN(Queue * ring, queue(index & ring_index_mask));
  Descriptor call;
  if (!(index & ring_has_no_descriptor)) {
    CO_ASSIGN(call, take_descriptor(message, &Descriptor::is_event));
  }
  co_return co_await ring->set_call(std::move(call));
}

Result<Queue*> Connection::queue(uint32_t index) {
  if (index >= max_queues) return fail(Code::invalid, "a disk has at most {} queues", max_queues);
  return &queues_.try_emplace(index, device_, stations_, index).first->second;
}

std::vector<Queue*> Connection::started_queues() {
  std::vector<Queue*> started;
  for (auto& [index, ring] : queues_) {
    if (ring.is_started()) started.push_back(&ring);
  }
  return started;
}

// A page that the guest has never touched is charged to the cgroup of whoever does so first.
Task<Status> Connection::put_proxy_beside_qemu() {
  if (std::exchange(is_proxy_placed_, true)) co_return ok();
  const int socket = socket_.native_handle();
  const ucred peer = peer_credentials(socket);
  // A program of root's may connect for a QEMU, and then end.
  const bool must_join = peer.pid != 0 && !(peer.uid == 0 && has_peer_ended(socket)) &&
                         can_join_cgroups() && guard("qemu_pays_for_its_ring_proxy");
  const RingCall call{.kind = RingCall::Kind::join_cgroup, .qemu = must_join ? peer.pid : 0};
  const Result<RingReply> joined = co_await device_.rings.call(call);
  if (peer.uid == 0) co_return ok();
  if (must_join && has_peer_ended(socket))
    co_return fail(Code::denied, "the process that connected has ended; let QEMU itself connect");
  CO_TRY(joined);
  co_return ok();
}

// Running requests point into the old table, so the rings stop for the change.
Task<Status> Connection::set_memory_table(Message& message) {
  CO_TRY(co_await put_proxy_beside_qemu());
  std::vector<Queue*> started = started_queues();
  co_await stop(started);
  ATSFS_ASSERT(started_queues().empty());
  const RingCall call{.kind = RingCall::Kind::set_table, .table = message.as<MemoryTable>()};
  CO_TRY(co_await device_.rings.call(call, message.descriptors));
  for (Queue* ring : started) CO_TRY(co_await start(*ring));
  co_return ok();
}

Task<Status> Connection::start_ring(Message& message) {
  uint32_t index = message.as<uint64_t>() & ring_index_mask;
  CO_ASSIGN(Queue * ring, queue(index));
  CO_ASSIGN(Descriptor kick, take_descriptor(message, &Descriptor::is_event));
  co_await stop({ring});
  CO_TRY(co_await ring->set_kick(std::move(kick)));
  ring->setup.event_index = device_.has_feature(VIRTIO_RING_F_EVENT_IDX);
  co_return co_await start(*ring);
}

Task<Status> Connection::start(Queue& ring) {
  if (device_.phase() == BlockDevice::Phase::leaving) co_return ok();
  CO_TRY(co_await ring.start());
  unsettled_.insert(&ring);
  // A QEMU that has reconnected is left to start all its rings first.
  if (!kept_->state.has_shown_size) next_announcement_ = device_.loop.now() + announcement_interval;
  if (!device_.claimed && claiming_.running() == 0) claiming_.spawn(claim_disk());
  co_return ok();
}

// In the background, because QEMU's main loop waits for our replies.
Task<> Connection::claim_disk() {
  ATSFS_ASSERT(!device_.claimed);
  Instant since = device_.loop.now();
  while (!started_queues().empty()) {
    RingMark rings;
    for (Queue* ring : started_queues()) rings = std::max(rings, ring->mark_at_start());
    device_.claimed =
        co_await device_.disk.try_claim(device_.loop.now() - since, rings, device_.is_logging());
    if (device_.claimed) break;
    co_await device_.loop.sleep(claim_retry_interval);
  }
  (void)co_await route_queues();  // or else the connection ends
}

Task<> Connection::stop(std::vector<Queue*> queues) {
  if (std::ranges::none_of(queues, &Queue::is_started)) co_return;
  device_.set_phase(BlockDevice::Phase::draining);
  for (Queue* ring : queues) co_await ring->begin_stop();
  for (Queue* ring : queues) co_await ring->finish_stop();
  device_.set_phase(BlockDevice::Phase::running);
}

// A pause, a reset and a migration's switchover all stop the rings. Only the dirty log tells the
// last from the others. QEMU lets the target run only after this reply.
Task<Result<Connection::Reply>> Connection::stop_ring(uint32_t index) {
  CO_ASSIGN(Queue * ring, queue(index));
  if (guard("repeats_come_before_a_stop"))
    co_await take_repeats(*ring, kept_->state.rings[index].is_enabled);
  co_await stop({ring});
  CO_TRY(device_.rings.check_is_alive());  // or nobody knows where the ring has stopped
  kept_->note_stop(index, ring->setup.next_available);
  bool migrating = device_.is_logging() || !guard("paused_guest_keeps_lease");
  if (started_queues().empty()) co_await settle(migrating);
  co_return Message::of(Verb::get_ring_base, RingNumber{index, ring->setup.next_available});
}

// The reply to a stop says that they were answered. QEMU may have disabled the ring by now.
Task<> Connection::take_repeats(Queue& ring, bool is_enabled) {
  bool has_repeats = co_await ring.has_repeats();
  if (!has_repeats) co_return;
  device_.set_phase(BlockDevice::Phase::draining);
  ring.set_enabled(true);
  (void)co_await ring.route();
  while (has_repeats && device_.phase() != BlockDevice::Phase::leaving && is_connected()) {
    co_await device_.loop.sleep(repeats_interval);
    has_repeats = co_await ring.has_repeats();
  }
  ring.set_enabled(is_enabled);
}

Task<> Connection::settle(bool migrating) {
  ATSFS_ASSERT(started_queues().empty());
  co_await claiming_.wait_until_fewer_than(1);
  const std::set<Queue*> rings = std::exchange(unsettled_, {});
  if (std::exchange(device_.claimed, false)) {
    // From here on no daemon may start these rings again, for the image may have been let go.
    kept_->state.is_settling = true;
    co_await kept_->save();
    Task<Disk::Stop> stopping = migrating ? device_.disk.hand_over() : device_.disk.pause();
    Disk::Stop ticket = co_await stopping;
    for (Queue* ring : rings) {
      if (co_await ring->has_unanswered()) ticket.reset();
    }
    if (ticket) {
      for (Queue* ring : rings) co_await ring->mark_as_settled(*ticket);
      device_.disk.note_settled_rings();
    }
  }
  kept_->note_settled();
}

Result<Connection::Reply> Connection::get_config(ConfigWindow window) {
  if (window.offset > max_config_bytes || window.bytes > max_config_bytes - window.offset) {
    return fail(Code::invalid, "a read beyond the device's configuration");
  }
  virtio_blk_config config = block_config(device_.disk);
  std::array<uint8_t, max_config_bytes> whole{};
  std::memcpy(whole.data(), &config, sizeof config);
  std::copy_n(whole.begin() + window.offset, window.bytes, window.content.begin());
  device_.learn_size();
  kept_->state.has_shown_size = true;
  kept_->state.shown_size = device_.disk.size();
  next_announcement_ = {};
  return Message::of(Verb::get_config, window, window.payload_bytes());
}

Task<Status> Connection::set_config(ConfigWindow window) {
  if (window.offset != offsetof(virtio_blk_config, wce) || window.bytes != 1) {
    co_return fail(Code::invalid, "only the write cache can be configured");
  }
  if (window.content[0] != 0) co_return ok();  // see deal_with()
  co_return co_await device_.disk.set_write_through(true);
}

Result<Connection::Reply> Connection::make_inflight_area(InflightDescription description) {
  if (description.queues == 0 || description.queues > max_queues) {
    return fail(Code::invalid, "a disk has from 1 to {} queues", max_queues);
  }
  description.window = {.bytes = InflightTable::bytes_for(description.queues)};
  Message reply = Message::of(Verb::get_inflight, description);
  ASSIGN(reply.descriptors.emplace_back(),
         make_memory_file("atsfs-inflight", description.window.bytes));
  return reply;
}

Task<Status> Connection::set_inflight_area(Message& message) {
  FileWindow window = message.as<InflightDescription>().window;
  if (!started_queues().empty() || window.offset != 0 ||
      window.bytes > InflightTable::bytes_for(max_queues)) {
    co_return fail(Code::invalid, "an inflight area that we did not make, or while rings run");
  }
  CO_ASSIGN(const Descriptor file, take_descriptor(message, &Descriptor::is_memory));
  const RingCall call{.kind = RingCall::Kind::set_inflight_area, .window = window};
  CO_TRY(co_await device_.rings.call(call, {&file, 1}));
  co_return ok();
}

}  // namespace atsfs::vhost
