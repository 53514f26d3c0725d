#include "san/in_process/in_process_path.h"

#include <set>

#include <algorithm>
#include <map>

#include "base/signal.h"
#include "device/scsi/ending.h"
#include "device/scsi/shared_session.h"

namespace atsfs::san {
namespace {

atsfs::Reply translate(const Reply& reply, const Command* command) {
  if (!command) return {};  // a reset
  const uint64_t room = total_bytes(command->data_in);
  const auto data = std::span(reply.data).first(std::min<uint64_t>(reply.data.size(), room));
  if (data.size() == room) {
    scatter(data, command->data_in);
  } else {
    scatter(data, slice(command->data_in, 0, data.size()));
  }
  const Bytes sense = reply.status == ScsiStatus::check_condition ? reply.sense_bytes() : Bytes();
  return scsi::to_reply(*command,
                        {.target_failed = reply.target_failed,
                         .status = uint8_t(reply.status),
                         .sense = sense,
                         .missing_bytes = room > 0 ? room - data.size() : reply.unmoved_bytes});
}

}  // namespace

struct InProcessPath::Call : std::suspend_always {
  const Command* command = nullptr;
  std::coroutine_handle<> waiter;
  std::optional<atsfs::Reply> reply;

  // An answer from inside submit() still goes through the run queue.
  Runtime& runtime;
  void await_suspend(std::coroutine_handle<> self) {
    waiter = self;
    if (reply) runtime.post(self);
  }
  void finish(atsfs::Reply result) {
    reply = result;
    if (waiter) runtime.post(waiter);
  }
};

// The array's callbacks share it, because they may come after the path is gone.
struct InProcessPath::Connection final : SharedSession, std::enable_shared_from_this<Connection> {
  Connection(Runtime& runtime, Array& its_array)
      : core(runtime), array(its_array), login_ended(runtime) {}

  bool is_open() const { return session && !closed; }

  Task<atsfs::Reply> execute_on_worker(Runtime& caller, const Command& command) override {
    ATSFS_ASSERT((workers.contains(&caller) || &caller == &core) && is_running(caller));
    return execute(shared_from_this(), caller, &command);
  }

  static Task<atsfs::Reply> execute(std::shared_ptr<Connection> self, Runtime& caller,
                                    const Command* command) {
    if (!self || !self->is_open()) co_return atsfs::Reply{Outcome::lost};
    Request request{.cdb = command->cdb, .data = Bytes(total_bytes(command->data_out))};
    gather(command->data_out, request.data);
    Call call{.command = command, .runtime = caller};
    self->array.submit(self->session, std::move(request), expect(self, call));
    co_await call;
    if (call.reply->outcome == Outcome::lost) self->hang_up();
    co_return *call.reply;
  }

  static Completion expect(const std::shared_ptr<Connection>& self, Call& call) {
    uint64_t number = ++self->last_call;
    self->calls[number] = &call;
    return [self, number](Reply reply) {
      // A command that was ended in silence goes on waiting, as it would on a wire.
      if (!reply.delivered) return;
      if (auto entry = self->calls.extract(number)) {
        const atsfs::Reply result = translate(reply, entry.mapped()->command);
        self->note_arrival(result);
        entry.mapped()->finish(result);
      }
    };
  }

  void close() {
    closed = true;
    for (auto [number, call] : std::exchange(calls, {})) call->finish({Outcome::lost});
    login_ended.notify_all();
  }

  void hang_up() {
    const bool was_open = is_open();
    close();
    const SessionHandle ended = std::move(session);
    if (was_open) array.disconnect(ended);
  }

  Runtime& core;
  Array& array;
  std::set<Runtime*> workers;
  IsRunning is_running;
  SessionHandle session;
  bool closed = false;
  Signal login_ended;
  std::map<uint64_t, Call*> calls;
  uint64_t last_call = 0;
};

InProcessPath::InProcessPath(Runtime& runtime, Array& array, Nexus nexus, Naming naming)
    : runtime_(runtime), array_(array), nexus_(std::move(nexus)), naming_(naming) {}

std::string InProcessPath::name() const {
  return fmt::format("{}/{}", nexus_.host(), nexus_.portal);
}

void InProcessPath::crash() {
  crashed_ = true;
  disconnect();
}

void InProcessPath::remove() {
  is_removed_ = true;
  disconnect();
}

Task<Status> InProcessPath::connect_within(Duration limit) {
  disconnect();
  is_gone_ = is_removed_;
  if (is_gone_) co_return fail(Code::not_ready, "the path has been removed");
  if (is_banned_) co_return fail(Code::denied, "this initiator is not allowed in");
  if (crashed_) co_return fail(Code::not_ready, "the host has crashed");
  auto connection = connection_ = std::make_shared<Connection>(runtime_, array_);
  std::weak_ptr<Connection> weak = connection;
  auto logged_in = [weak](SessionHandle session) {
    auto self = weak.lock();
    if (!self || self->closed) return;
    self->session = std::move(session);
    self->closed = !self->session;
    self->login_ended.notify_all();
  };
  auto dropped = [weak] {
    if (auto self = weak.lock()) self->close();
  };
  if (!hangs_in_login_) array_.login(nexus_, logged_in, dropped);
  if (!connection->session && !connection->closed) co_await connection->login_ended.wait_for(limit);
  if (is_connected()) co_return ok();
  disconnect();
  if (array_.is_out_of_sessions(nexus_))
    co_return fail(Code::busy, "the target is out of resources");
  co_return fail(Code::not_ready, "cannot log in");
}

void InProcessPath::disconnect() {
  assert_own_thread();
  if (auto connection = std::exchange(connection_, nullptr)) connection->hang_up();
}

bool InProcessPath::is_connected() const {
  assert_own_thread();
  return connection_ && connection_->is_open();
}

Task<atsfs::Reply> InProcessPath::execute(const Command& command) {
  assert_own_thread();
  return Connection::execute(connection_, runtime_, &command);
}

std::shared_ptr<SharedSession> InProcessPath::share_with(Runtime& worker) {
  assert_own_thread();
  if (!connection_) return nullptr;
  connection_->workers.insert(&worker);
  connection_->is_running = is_running_;
  return connection_;
}

bool InProcessPath::ping() { return is_connected() && array_.answers_pings(connection_->session); }

Task<atsfs::Reply> InProcessPath::reset_unit() {
  if (!is_connected()) co_return atsfs::Reply{Outcome::lost};
  auto connection = connection_;
  Call call{.runtime = runtime_};
  array_.manage(connection->session, Management::reset, 0, Connection::expect(connection, call));
  co_await call;
  // As on iSCSI: the commands that the reset ended get no reply on this session.
  if (connection == connection_ && !connection->calls.empty()) disconnect();
  co_return *call.reply;
}

std::vector<std::unique_ptr<Path>> in_process_paths(Runtime& runtime, Array& array,
                                                    const std::string& host, uint16_t count) {
  std::vector<std::unique_ptr<Path>> paths;
  for (uint16_t portal = 1; portal <= count; ++portal) {
    Nexus nexus{fmt::format("iqn.2027-01.dev.atsfs:{}:{}", host, portal), 1, portal};
    paths.push_back(std::make_unique<InProcessPath>(runtime, array, std::move(nexus)));
  }
  return paths;
}

}  // namespace atsfs::san
