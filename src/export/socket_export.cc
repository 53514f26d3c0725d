#include "export/socket_export.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

constexpr Duration watch_interval = 250ms;
constexpr Duration pause_after_turning_away = 100ms;
constexpr Duration longest_wait_for_a_peer = 2s;

}  // namespace

SocketExport::SocketExport(Host& host, ExportRecord record, const fuse::GuestFiles& unexported,
                           fuse::GuestFiles& forced_off, IsIncoming is_incoming)
    : pins_(host.mount_pins()),
      loop_(host.loop()),
      workers_(host.workers()),
      fd_store_(host.saved_state().descriptors()),
      owner_(hash_of_path(record.options.path)),
      is_incoming_(std::move(is_incoming)),
      disk_(host, std::move(record), unexported, forced_off) {}

Task<Status> SocketExport::start(Origin origin) {
  // QEMU 7.2 hangs for good if a daemon dies with its call unanswered. So a guest that must
  // reconnect finds nobody listening while its image is claimed, which can take any time.
  const bool was_connected = disk_.record().is_connected();
  if (!was_connected) CO_TRY(listen());
  if (origin == Origin::earlier_daemon) {
    co_await disk_.restore();
    if (const Status listening = was_connected ? listen() : ok(); !listening) {
      spdlog::warn("{}: only a guest that is still connected can use it: {}. Export it anew later",
                   disk_.name(), listening.error().message);
    }
    co_await inherit_session(was_connected);
  } else {
    CO_TRY(co_await disk_.create());
  }
  fd_store_.put({owner_, KeptConnection::listener},
                FileDescriptor(listener_.copy_of_socket().release()), listener_.closer());
  tasks_.spawn(accept_guests());
  tasks_.spawn(watch());
  co_return ok();
}

Status SocketExport::listen() {
  Descriptor inherited(
      fd_store_.claim({owner_, KeptConnection::listener}, listener_.closer()).release(),
      listener_.closer());
  if (listener_.inherit(options().path, std::move(inherited))) return ok();
  fd_store_.withdraw({owner_, KeptConnection::listener});
  return listener_.listen(options().path, options().owner);
}

// Nothing if this peer, or an earlier one that still does, keeps us waiting.
Task<std::optional<Process>> SocketExport::peer_of(const Descriptor& socket) {
  auto is_owed = [this] {
    return peer_.valid() && peer_.wait_for(0s) != std::future_status::ready;
  };
  if (is_owed()) co_return std::nullopt;
  peer_ = ask_about(peer_credentials(socket.number()).pid);
  const Instant deadline = loop_.now() + longest_wait_for_a_peer;
  while (is_owed() && loop_.now() < deadline) co_await loop_.sleep(200us);
  if (is_owed()) co_return std::nullopt;
  const Process peer = peer_.get();
  co_return has_peer_ended(socket.number()) ? Process() : peer;
}

// If that fails, QEMU is disconnected and comes back by itself, as when the keeper has died too.
Task<> SocketExport::inherit_session(bool was_connected) {
  Descriptor socket;
  auto kept = KeptConnection::inherit(fd_store_, owner_, listener_.closer(), socket);
  if (kept) {
    // The record knows better than the socket, whose process may have ended and left its id.
    std::optional<Process> guest;
    if (disk_.record().is_connected()) guest = disk_.record().guest;
    if (!was_connected) guest = co_await peer_of(socket);
    // Its end may have come after another guest's turn, of which that keeper never heard.
    if (guest && socket.is_open_to_peer())
      co_return visit_.spawn(serve(std::move(socket), std::move(*kept), *guest));
  } else if (!failed_with(kept, Code::not_found)) {
    spdlog::warn("{}: its guest must reconnect: {}", disk_.name(), kept.error().message);
  }
  if (socket) hang_up(std::move(socket));
}

Task<> SocketExport::stop() {
  disk_.begin_leaving();
  stop_requested_.notify_all();
  listener_.close();
  fd_store_.withdraw({owner_, KeptConnection::listener});
  if (session_) session_->leave();
  co_await tasks_.wait_until_fewer_than(1);
  co_await visit_.wait_until_fewer_than(1);
  co_await disk_.leave();
}

// The last daemon's guest has yet to reconnect.
bool SocketExport::is_awaiting_guest() const {
  return visit_.running() == 0 && disk_.record().is_connected();
}

bool SocketExport::has_guest() {
  return session_ ? session_->is_connected()
                  : is_awaiting_guest() && is_alive(disk_.record().guest);
}

Task<std::optional<Process>> SocketExport::find_guest() {
  co_return has_guest() ? std::optional(disk_.record().guest) : std::nullopt;
}

// A LinkReader borrows the guest's sockets for a moment, and a close shows only after that.
Task<> SocketExport::wait_for_close_before(Process newcomer) {
  auto may_have_closed = [&] {
    const Process guest = disk_.record().guest;
    return session_ && session_->is_connected() && (guest == newcomer || !is_alive(guest));
  };
  const Instant deadline = loop_.now() + longest_wait_for_a_peer;
  while (may_have_closed() && !disk_.is_leaving() && loop_.now() < deadline)
    co_await loop_.sleep(1ms);
}

Task<> SocketExport::accept_guests() {
  while (Descriptor socket = co_await listener_.accept()) {
    const std::optional<Process> guest = co_await peer_of(socket);
    if (guest) co_await wait_for_close_before(*guest);
    bool returning = is_awaiting_guest() && guest == disk_.record().guest;
    if (!guest || disk_.is_leaving() || (has_guest() && !returning)) {
      spdlog::debug("{}: turned process {} away", disk_.name(), guest.value_or(Process()).id);
      hang_up(std::move(socket));
      co_await loop_.sleep(pause_after_turning_away);
      continue;
    }
    if (is_awaiting_guest() && !returning) visit_.spawn(disk_.disconnect());
    co_await admit(std::move(socket), *guest);
  }
}

Task<> SocketExport::admit(Descriptor socket, Process guest) {
  // The fd proxy or the keeper has a copy at every moment. Otherwise a crash would make the last
  // close, of whatever the socket has been sent.
  const StoredFdId newcomer{owner_, KeptConnection::newcomer};
  fd_store_.put(newcomer, FileDescriptor(socket.duplicate().value_or(Descriptor()).release()),
                socket.closer());
  co_await fd_store_.catch_up();
  listener_.release_escort();
  co_await visit_.wait_until_fewer_than(1);
  if (disk_.is_leaving()) {
    hang_up(std::move(socket));
    co_return fd_store_.withdraw(newcomer);
  }
  auto kept = KeptConnection::begin(fd_store_, owner_, socket);
  if (!kept) hang_up(std::move(socket));
  fd_store_.withdraw(newcomer);
  if (kept) disk_.note_new_connection();
  if (kept) co_return visit_.spawn(serve(std::move(socket), std::move(*kept), guest));
  spdlog::error("{}: turned process {} away: {}", disk_.name(), guest.id, kept.error().message);
  co_await loop_.sleep(pause_after_turning_away);
}

Task<> SocketExport::serve(Descriptor socket, std::unique_ptr<KeptConnection> kept, Process guest) {
  ATSFS_ASSERT(!session_);
  const uid_t user = peer_credentials(socket.number()).uid;
  session_.emplace(loop_, disk_, std::move(socket), std::move(kept), &workers_);
  pin_mount_for_guest();
  bool is_incoming = true;
  if (guest != disk_.record().guest)
    is_incoming = co_await is_incoming_(guest, user, options().file);
  co_await disk_.connect(guest, is_incoming);
  co_await session_->run();
  while (std::optional<Connection::Remains> remains = session_->take_remains()) {
    session_.emplace(loop_, disk_, std::move(remains->socket), std::move(remains->kept), &workers_);
    co_await session_->run();
  }
  session_.reset();
  if (!disk_.is_leaving()) co_await disk_.disconnect();
  pin_mount_for_guest();
}

void SocketExport::pin_mount_for_guest() {
  const bool is_needed = session_ || disk_.record().is_connected();
  if (guard("guest_pins_the_mount")) pin_ = is_needed ? pins_.take() : nullptr;
}

Task<> SocketExport::watch() {
  while (!disk_.is_leaving()) {
    disk_.look_around();
    pin_mount_for_guest();
    if (session_) session_->announce_size();
    if (session_) session_->look_after_proxy();
    if (is_awaiting_guest() && !has_guest()) visit_.spawn(disk_.disconnect());
    // On a tick that all exports share, so that an idle host wakes once for them all.
    Duration into_tick = loop_.now().time_since_epoch() % watch_interval;
    co_await stop_requested_.wait_for(watch_interval - into_tick);
  }
}

}  // namespace atsfs::vhost
