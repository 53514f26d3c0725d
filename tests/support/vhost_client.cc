// The QEMU half of the client. vhost_driver.cc is the guest's.
#include "tests/support/vhost_client.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <atomic>

#include "vhost/mapping.h"

namespace atsfs {

using namespace vhost;

namespace {

constexpr int reply_patience_ms = 120'000;

Result<Message> receive(int socket, int patience_ms) {
  for (pollfd event{socket, POLLIN}; poll(&event, 1, patience_ms) != 0;) {
    ASSIGN(std::optional<Message> message, MessageReader().peek(socket));
    if (!message) continue;
    TRY(take_message(socket, *message));
    return std::move(*message);
  }
  return fail(Code::not_ready, "the server did not reply");
}

}  // namespace

VhostClient::VhostClient(std::filesystem::path socket, VhostClientOptions options)
    : path_(std::move(socket)), options_(options), started_(options.start) {}

VhostClient::~VhostClient() {
  for (std::span mapped : {memory_, log_}) {
    if (!mapped.empty()) munmap(mapped.data(), mapped.size());
  }
}

Result<std::unique_ptr<VhostClient>> VhostClient::connect(const std::filesystem::path& socket,
                                                          VhostClientOptions options) {
  std::unique_ptr<VhostClient> client(new VhostClient(socket, options));
  TRY(client->make_memory());
  TRY(client->reconnect());
  return client;
}

Status VhostClient::reconnect() {
  sockaddr_un address{.sun_family = AF_UNIX};
  path_.native().copy(address.sun_path, sizeof address.sun_path - 1);
  socket_ = Descriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return fail_with_errno(Code::io, "cannot connect to {}", path_.native());
  }
  TRY(negotiate());
  return started_ ? start() : ok();
}

bool VhostClient::is_connected() const {
  pollfd event{socket(), POLLRDHUP};
  return socket_ && poll(&event, 1, 0) == 0;
}

Status VhostClient::tell(Message message, int descriptor) {
  if (descriptor >= 0) message.descriptors.emplace_back(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  pollfd room{socket(), POLLOUT};  // the messages for many queues can fill the socket
  if (socket_) poll(&room, 1, reply_patience_ms);
  return send_message(socket(), message);
}

Result<Message> VhostClient::ask(Message message, int descriptor) {
  TRY(tell(std::move(message), descriptor));
  return receive(socket(), reply_patience_ms);
}

Status VhostClient::negotiate() {
  constexpr uint64_t wanted = bit(VIRTIO_F_VERSION_1) | bit(VIRTIO_RING_F_EVENT_IDX) |
                              bit(VIRTIO_BLK_F_FLUSH) | bit(VIRTIO_BLK_F_CONFIG_WCE) |
                              bit(VIRTIO_BLK_F_MQ) | bit(VIRTIO_BLK_F_DISCARD) |
                              bit(VIRTIO_BLK_F_WRITE_ZEROES) | feature_protocol;
  ASSIGN(Message offer, ask({{Verb::get_features}}));
  features_ = offer.as<uint64_t>() & wanted & ~options_.declined_features;
  ASSIGN(offer, ask({{Verb::get_protocol_features}}));
  protocol_features_ =
      offer.as<uint64_t>() & (protocol_many_queues | protocol_shared_log | protocol_back_channel |
                              protocol_config | protocol_inflight);
  TRY(tell(Message::of(Verb::set_protocol_features, protocol_features_)));
  TRY(tell({{Verb::set_owner}}));
  if (!(protocol_features_ & protocol_back_channel)) return ok();

  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    return fail_with_errno(Code::io, "cannot make a socket pair");
  }
  back_channel_ = Descriptor(ends[0]);
  return tell({{Verb::set_back_channel}}, Descriptor(ends[1]).number());
}

Status VhostClient::send_features() {
  return tell(Message::of(Verb::set_features, features_ | (log_file_ ? feature_log_all : 0)));
}

Status VhostClient::share_inflight_area() {
  if (!(protocol_features_ & protocol_inflight)) return ok();
  if (!inflight_file_) {
    InflightDescription wanted{.queues = options_.queues, .ring_size = ring_size_};
    ASSIGN(Message area, ask(Message::of(Verb::get_inflight, wanted)));
    inflight_ = area.as<InflightDescription>();
    inflight_file_ = std::move(area.descriptors.at(0));
  }
  return tell(Message::of(Verb::set_inflight, inflight_), inflight_file_.number());
}

Status VhostClient::share_log() {
  TRY(ask(Message::of(Verb::set_log_base, FileWindow{log_.size()}), log_file_.number()));
  return ok();
}

Status VhostClient::start() {
  started_ = true;
  TRY(send_features());
  TRY(share_inflight_area());
  MemoryTable table{.count = 1};
  table.regions[0] = {.bytes = memory_.size(), .front_end_address = uintptr_t(memory_.data())};
  size_t table_bytes = offsetof(MemoryTable, regions) + sizeof(RegionDescription);
  TRY(tell(Message::of(Verb::set_memory_table, table, table_bytes), memory_file()));
  if (log_file_) TRY(share_log());
  for (uint16_t queue = 0; queue < options_.queues; ++queue) TRY(start_ring(queue));
  TRY(config());  // its reply shows that the server has come this far
  for (RingView& view : rings_) eventfd_write(view.kick.number(), 1);
  return ok();
}

Status VhostClient::start_ring(uint16_t queue) {
  uint16_t base = std::atomic_ref(rings_[queue].used->idx).load();
  TRY(tell(Message::of(Verb::set_ring_size, RingNumber{queue, ring_size_})));
  TRY(tell(Message::of(Verb::set_ring_base, RingNumber{queue, base})));
  TRY(send_addresses(queue));
  TRY(tell(Message::of(Verb::set_ring_call, uint64_t(queue)), call_.number()));
  TRY(tell(Message::of(Verb::set_ring_kick, uint64_t(queue)), rings_[queue].kick.number()));
  return tell(Message::of(Verb::set_ring_enable, RingNumber{queue, 1}));
}

Status VhostClient::send_addresses(uint16_t queue) {
  const RingView& view = rings_[queue];
  RingAddresses addresses{.ring = queue,
                          .flags = log_file_ ? ring_logs_used : 0,
                          .descriptors = uintptr_t(view.descriptors),
                          .used = uintptr_t(view.used),
                          .available = uintptr_t(view.available),
                          .used_in_guest = address_of(view.used)};
  return tell(Message::of(Verb::set_ring_address, addresses));
}

Status VhostClient::stop() {
  started_ = false;
  for (uint16_t queue = 0; queue < options_.queues; ++queue) {
    TRY(ask(Message::of(Verb::get_ring_base, RingNumber{queue})));
  }
  return ok();
}

Status VhostClient::start_logging() {
  if (!log_file_) {
    uint64_t bytes = round_up(divide_up(memory_.size(), 8 * log_page_bytes), 4 * KiB);
    ASSIGN(log_file_, make_memory_file("dirty-log", bytes));
    ASSIGN(log_, map_whole(log_file_, bytes));
  }
  TRY(share_log());
  TRY(send_features());
  for (uint16_t queue = 0; queue < options_.queues; ++queue) TRY(send_addresses(queue));
  TRY(config());
  return ok();
}

bool VhostClient::is_logged(const void* place) const {
  uint64_t page = address_of(place) / log_page_bytes;
  return std::atomic_ref(log_[page / 8]).load() & 1 << page % 8;
}

Result<std::span<uint8_t>> VhostClient::map_whole(const Descriptor& file, uint64_t bytes) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  if (start == MAP_FAILED) return fail_with_errno(Code::io, "cannot map shared memory");
  return std::span(static_cast<uint8_t*>(start), bytes);
}

Result<virtio_blk_config> VhostClient::config() {
  // As far as qemu-storage-daemon 7.2 knows it.
  ConfigWindow window{.bytes = offsetof(virtio_blk_config, unused1)};
  ASSIGN(Message reply, ask(Message::of(Verb::get_config, window, window.payload_bytes())));
  virtio_blk_config answer;
  std::memcpy(&answer, reply.as<ConfigWindow>().content.data(), sizeof answer);
  return answer;
}

Result<bool> VhostClient::sees_write_cache() {
  if (!(features_ & bit(VIRTIO_BLK_F_CONFIG_WCE)))
    return (features_ & bit(VIRTIO_BLK_F_FLUSH)) != 0;
  ASSIGN(virtio_blk_config settings, config());
  return settings.wce != 0;
}

Status VhostClient::set_write_cache(bool on) {
  ConfigWindow window{.offset = offsetof(virtio_blk_config, wce), .bytes = 1, .content = {on}};
  TRY(tell(Message::of(Verb::set_config, window, window.payload_bytes())));
  TRY(config());
  return ok();
}

bool VhostClient::is_granted_a_write_cache() {
  ConfigWindow window{.offset = offsetof(virtio_blk_config, wce), .bytes = 1, .content = {1}};
  Message message = Message::of(Verb::set_config, window, window.payload_bytes());
  message.header.flags |= flag_wants_acknowledgement;
  return ask(std::move(message)).has_value();
}

bool VhostClient::wait_for_config_change(Duration limit) {
  Result<Message> message = receive(back_channel_.number(), limit / 1ms);
  return message && message->header.verb == config_changed;
}

}  // namespace atsfs
