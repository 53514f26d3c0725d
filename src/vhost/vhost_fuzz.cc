// A hostile QEMU and guest. The input is a script of messages, changes to guest memory, kicks and
// worse, played against a session that may first have been set up properly.
//
// It must not crash, hang, pass the disk a request outside it (MemoryDisk checks), or write to the
// pages on either side of the guest's memory. And it must end when the socket closes.
#include <fcntl.h>
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "base/hooks.h"
#include "tests/support/memory_disk.h"
#include "vhost/connection.h"

namespace atsfs::vhost {
namespace {

constexpr uint64_t margin_bytes = 4 * KiB, memory_bytes = 8 * KiB;
constexpr uint32_t ring_size = 8;
constexpr RingAddresses layout{
    .flags = ring_logs_used, .descriptors = 0, .used = 256, .available = 128, .used_in_guest = 256};
constexpr uint64_t headers_address = 512, buffers_address = 4 * KiB;

class Attack {
 public:
  Attack(EventLoop& loop, FuzzedDataProvider& input) : loop_(loop), input_(input) {
    int ends[2];
    ATSFS_ASSERT(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
    socket_ = Descriptor(ends[0]);
    ATSFS_ASSERT(ftruncate(memory_.number(), memory_bytes + 2 * margin_bytes) == 0);
    if (input.ConsumeBool()) fcntl(memory_.number(), F_ADD_SEALS, F_SEAL_SHRINK);
    disk_.read_only = input.ConsumeBool();
    fd_store_.stop_awaiting_keeper();
    Descriptor served(ends[1]);
    auto kept = KeptConnection::begin(fd_store_, 0, served).value();
    serving_.spawn(session_.emplace(loop_, disk_, std::move(served), std::move(kept)).run());
  }

  void play() {
    if (input_.ConsumeBool()) set_up();
    for (int steps = 0; steps < 64 && input_.remaining_bytes() > 0; ++steps) {
      step();
      settle();
    }
    socket_ = {};
    disk_.release();
    loop_.run(serving_.wait_until_fewer_than(1));
    for (uint64_t offset : {uint64_t(0), margin_bytes + memory_bytes}) {
      Bytes margin(margin_bytes);
      ATSFS_ASSERT(pread(memory_.number(), margin.data(), margin.size(), offset) >= 0);
      ATSFS_ASSERT(is_all_zeros(margin) || margins_shared_);
    }
  }

 private:
  void set_up() {
    MemoryTable table{.count = 1};
    table.regions[0] = {.bytes = memory_bytes, .file_offset = margin_bytes};
    send(Message::of(Verb::set_features, input_.ConsumeIntegral<uint64_t>()));
    send(Message::of(Verb::set_memory_table, table), &memory_);
    send(Message::of(Verb::set_inflight, FileWindow{InflightTable::bytes_for(1)}), &inflight_);
    send(Message::of(Verb::set_log_base, FileWindow{.bytes = 1}), &log_);
    send(Message::of(Verb::set_ring_size, RingNumber{0, ring_size}));
    send(Message::of(Verb::set_ring_address, layout));
    send(Message::of(Verb::set_ring_call, uint64_t(0)), &call_);
    send(Message::of(Verb::set_ring_kick, uint64_t(0)), &kick_);
    send(Message::of(Verb::set_ring_enable, RingNumber{0, 1}));
  }

  void step() {
    switch (below(8)) {
      case 0:
        return send_anything();
      case 1: {
        Bytes noise = input_.ConsumeBytes<uint8_t>(below(32));
        ::send(socket_.number(), noise.data(), noise.size(), MSG_NOSIGNAL);
        return;
      }
      case 2:
        return poke(memory_, margin_bytes + below(1024), input_.ConsumeIntegral<uint16_t>());
      case 3:
        return poke(inflight_, below(96), input_.ConsumeIntegral<uint8_t>());
      case 4:
        return disk_.hold_from(input_.ConsumeBool() ? 0 : UINT64_MAX);
      case 5:
        std::ignore = ftruncate(memory_.number(), below(4) * 4 * KiB);
        return;
      default:
        return submit();
    }
  }

  void send_anything() {
    Message message{{.verb = Verb(below(34)), .flags = flag_version | below(2) << 3}};
    message.header.payload_bytes = input_.ConsumeData(message.payload.data(), below(80));
    const Descriptor* file = input_.PickValueInArray<const Descriptor*>(
        {nullptr, &memory_, &inflight_, &log_, &kick_, &call_});
    margins_shared_ |= file == &memory_;
    send(std::move(message), file);
  }

  // A request that is well formed, unless the input says otherwise.
  void submit() {
    uint16_t head = below(ring_size - 2);
    uint64_t header = headers_address + 32 * head;
    auto type = input_.PickValueInArray<uint32_t>({0, 1, 4, 8, 11, 13, 99});
    auto sector = input_.ConsumeBool() ? input_.ConsumeIntegral<uint64_t>() : below(40);
    poke(memory_, margin_bytes + header, virtio_blk_outhdr{.type = type, .sector = sector});
    poke(memory_, margin_bytes + buffers_address,
         virtio_blk_discard_write_zeroes{sector, below(40), below(3)});
    uint16_t data_flags = VRING_DESC_F_NEXT | below(2) * VRING_DESC_F_WRITE;
    std::array<vring_desc, 3> chain = {{
        {header, 16, VRING_DESC_F_NEXT, uint16_t(head + 1)},
        {buffers_address, input_.PickValueInArray({16u, 512u, 4096u, 4097u}), data_flags,
         uint16_t(head + 2)},
        {header + 16, 1, VRING_DESC_F_WRITE},
    }};
    if (input_.ConsumeBool()) input_.ConsumeData(&chain[below(3)], sizeof(vring_desc));
    poke(memory_, margin_bytes + head * sizeof(vring_desc), chain);
    poke(memory_, margin_bytes + layout.available + 4 + 2 * (published_ % ring_size), head);
    poke(memory_, margin_bytes + layout.available + 2, ++published_);
    eventfd_write(kick_.number(), 1);
  }

  void send(Message message, const Descriptor* file = nullptr) {
    if (file) message.descriptors.emplace_back(dup(file->number()));
    std::ignore = send_message(socket_.number(), message);
    settle();
  }
  template <typename T>
  static void poke(const Descriptor& file, uint64_t offset, const T& value) {
    ATSFS_ASSERT(pwrite(file.number(), &value, sizeof value, offset) == sizeof value);
  }
  uint32_t below(uint32_t limit) { return input_.ConsumeIntegralInRange<uint32_t>(0, limit - 1); }
  // A guest may keep its queue busy for ever, so this does not wait for quiet.
  void settle() {
    constexpr int quiet_turns = 3;  // a Watcher's work does not show
    for (int turns = 0, quiet = 0; turns < 24 && quiet < quiet_turns; ++turns)
      quiet = loop_.poll_once() ? 0 : quiet + 1;
  }

  EventLoop& loop_;
  FuzzedDataProvider& input_;
  Descriptor socket_, memory_{memfd_create("guest", MFD_ALLOW_SEALING)};
  Descriptor inflight_ = *make_memory_file("inflight", InflightTable::bytes_for(1));
  Descriptor log_ = *make_memory_file("log", 1);
  Descriptor kick_{eventfd(0, EFD_NONBLOCK)}, call_{eventfd(0, EFD_NONBLOCK)};
  uint16_t published_ = 0;
  bool margins_shared_ = false;
  WorkerPool workers_{loop_, 0, WorkerPool::Use::when_busy, [](ThreadId) { return false; }};
  MemoryDisk disk_{workers_, 16 * KiB};
  FdStore fd_store_{loop_, {}};
  std::optional<Connection> session_;
  TaskGroup serving_{loop_};
};

}  // namespace
}  // namespace atsfs::vhost

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static atsfs::EventLoop loop;
  spdlog::set_level(spdlog::level::off);
  // A thread for each descriptor that is closed would take most of the time, under the sanitizer.
  atsfs::remove_guard("strangers_things_go_on_a_thread");
  FuzzedDataProvider input(data, size);
  atsfs::vhost::Attack(loop, input).play();
  return 0;
}
