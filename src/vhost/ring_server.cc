#include "vhost/ring_server.h"

#include <sys/epoll.h>

#include <thread>

#include "machine/cgroups.h"

namespace atsfs::vhost {
namespace {

// The names of events. A kick has the index of its ring.
constexpr uint32_t the_bell = max_queues, a_call = max_queues + 1;

// A full counter has been signalled already, and a write to it would block.
void interrupt_unasked(const Port& port) {
  if (port.call && !port.call.is_full()) port.call.signal();
}

bool has_repeats(const Port& port) {
  return !port.is_broken && (port.ring->has_repeats() || port.running_repeats > 0);
}

}  // namespace

Result<std::unique_ptr<RingServer>> RingServer::create(Hatch& hatch) {
  FileDescriptor events(epoll_create1(EPOLL_CLOEXEC));
  if (!events) return fail_with_errno(Code::io, "cannot watch a guest's rings");
  return std::make_unique<RingServer>(hatch, std::move(events));
}

Result<RingReply> RingServer::serve(const RingCall& call, std::span<const Descriptor> files) {
  using Kind = RingCall::Kind;
  pump_.obey_orders();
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
      look_at_every_ring();
      break;
    case Kind::set_logging:
      memory_.set_logging(call.is_logging);
      look_at_every_ring();
      break;
    case Kind::set_inflight_area: {
      ASSIGN(inflight_area_, Mapping::map(files.front(), call.window));
      break;
    }
    case Kind::open_channel:
      TRY(open_channel(*call.thread, files));
      break;
    case Kind::set_kick:
      TRY(set_kick(port(call.ring), files.front()));
      break;
    case Kind::set_call: {
      ASSIGN(port(call.ring).call, files.empty() ? Descriptor() : files.front().duplicate());
      if (port(call.ring).ring) interrupt_unasked(port(call.ring));
      break;
    }
    case Kind::set_addresses:
      port(call.ring).setup.addresses = call.setup.addresses;
      port(call.ring).ring->set_logged_address(call.setup.addresses);
      break;
    case Kind::attach:
      return attach(port(call.ring), call.setup);
    case Kind::route:
      port(call.ring).route = call.thread;
      port(call.ring).has_offered_here = false;
      pump_.look_at(port(call.ring));
      break;
    case Kind::find_repeats:
      reply.has_repeats = has_repeats(port(call.ring));
      break;
    case Kind::detach:
      reply.next_available = detach(port(call.ring));
      break;
    case Kind::find_unanswered:
      reply.has_unanswered = has_unanswered_request(memory_, call.setup);
      break;
    case Kind::mark_settled:
      mark_settled(memory_, call.setup, call.mark.ticket, call.mark.writes_through);
      break;
  }
  return reply;
}

Port& RingServer::port(uint32_t index) {
  ATSFS_ASSERT(index < max_queues);
  Port& port = ports_[index];
  port.index = uint8_t(index);
  return port;
}

void RingServer::look_at_every_ring() {
  for (auto& [index, port] : ports_) pump_.look_at(port);
}

Status RingServer::watch(int descriptor, uint32_t name, uint32_t mode) {
  epoll_event event{EPOLLIN | mode, {.u32 = name}};
  if (epoll_ctl(events(), EPOLL_CTL_ADD, descriptor, &event) == 0) return ok();
  return fail_with_errno(Code::io, "cannot watch a descriptor");
}

Status RingServer::watch_for_calls(int socket) { return watch(socket, a_call, 0); }

// Each write to an eventfd is an edge, so no counter needs to be read.
Status RingServer::open_channel(ThreadId thread, std::span<const Descriptor> bells) {
  ATSFS_ASSERT(bells.size() == 2);
  if (!bell_) {
    ASSIGN(Descriptor ours, bells[1].duplicate());
    TRY(watch(ours.number(), the_bell, EPOLLET));
    bell_ = std::move(ours);
  }
  ASSIGN(Descriptor its, bells[0].duplicate());
  pump_.open_channel(thread, std::move(its));
  return ok();
}

Status RingServer::set_kick(Port& port, const Descriptor& kick) {
  if (port.kick) epoll_ctl(events(), EPOLL_CTL_DEL, port.kick.number(), nullptr);
  ASSIGN(port.kick, kick.duplicate());
  return watch(port.kick.number(), port.index, EPOLLET);
}

Result<RingReply> RingServer::attach(Port& port, RingSetup setup) {
  ATSFS_ASSERT(!port.ring && !port.route);
  const bool has_table =
      inflight_area_ && InflightTable::bytes_for(port.index + 1) <= inflight_area_->bytes().size();
  setup.inflight = has_table ? &InflightTable::within(*inflight_area_, port.index) : nullptr;
  RingMark mark = read_mark(memory_, setup);
  mark.was_loaded = mark.state == RingState::running && setup.inflight &&
                    setup.inflight->is_younger_than_its_ring();
  ASSIGN(port.ring, Ring::attach(memory_, setup));
  port.setup = setup;
  port.is_broken = port.is_marked_running = false;
  // An earlier daemon may have died between an answer and its interrupt.
  interrupt_unasked(port);
  return RingReply{.mark = mark, .has_repeats = has_repeats(port)};
}

uint16_t RingServer::detach(Port& port) {
  ATSFS_ASSERT(port.ring && !port.route);
  pump_.forget(port);
  clear_event(port.kick.number());  // or QEMU would take our old kicks for new ones
  return std::exchange(port.ring, std::nullopt)->next_available();
}

// Returns whether a call has come.
bool RingServer::take_events(int timeout_ms) {
  std::array<epoll_event, 32> events;
  const int count = epoll_wait(this->events(), events.data(), events.size(), timeout_ms);
  pump_.note_waking();
  bool is_called = false;
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    is_called |= event.data.u32 == a_call;
    if (event.data.u32 >= max_queues) continue;
    Port& kicked = port(event.data.u32);
    if (timeout_ms != 0) pump_.announce_an_offer(kicked);
    pump_.look_at(kicked);
  }
  return is_called;
}

void RingServer::pump_until_called() {
  for (bool is_called = false; !is_called;) {
    const bool has_worked = pump_.work();
    pump_.await_an_announced_order();
    bool polls = false;
    if (pump_.running() >= ProxyPolling::least_depth) {
      const Instant now(std::chrono::steady_clock::now().time_since_epoch());
      polls = polling_.goes_on(now, has_worked, pump_.ended());
    } else {
      polling_.note_stop();
    }
    if (polls && !has_worked) std::this_thread::yield();  // the guest may need this core
    is_called = take_events(polls || !pump_.prepare_to_sleep() ? 0 : -1);
  }
}

bool RingServer::pump_a_batch() {
  take_events(0);
  pump_.work();
  return pump_.prepare_to_sleep();
}

}  // namespace atsfs::vhost
