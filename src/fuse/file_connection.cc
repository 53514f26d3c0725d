#include "fuse/file_connection.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <cstring>

#include "base/footprint.h"
#include "base/hooks.h"
#include "fuse/request.h"

namespace atsfs::fuse {
namespace {

constexpr int batch_requests = 8;  // then the array and the thread's other guests get their turn
// A request takes three times a ring's CPU time. Counted as one of those, guests that saturate the
// core would seem too quiet to be moved off it.
constexpr uint64_t kernels_part_in_bytes = 40 * KiB;
constexpr uint64_t max_lock_waits = 64;
// Beyond so many, what is left of a thread's table is for the connections that have no request.
constexpr uint64_t shared_buffers = KeptRequests::of_a_thread.buffers - 2 * max_connections;
constexpr Duration patience_with_a_notice = 1s;
constexpr Duration look_at_guests_interval = 500ms, look_without_epoll = 1ms;

constinit thread_local Footprint footprint;  // of all its files, whose requests use much the same

// flock and lockf ask to wait even when they unlock.
bool waits_for_a_lock(const KeptRequests::Buffer& request) {
  return request.header.opcode == FUSE_SETLKW &&
         reinterpret_cast<const fuse_lk_in*>(request.body)->lk.type != F_UNLCK;
}

}  // namespace

Desk::Desk(EventLoop& its_loop, KeptRequests& its_requests)
    : loop(its_loop), requests(its_requests), read_buffers(loop, 8 * MiB) {
  requests.set_bound(KeptRequests::of_a_thread.bytes());  // the lanes have their own
}

FileConnection::FileConnection(Filesystem& shared, std::deque<Desk>& desks, Setup setup)
    : Connection(shared, setup.number, setup.terms),
      desks_(desks),
      file_(setup.file),
      on_unmounted_(std::move(setup.on_unmounted)),
      queue_(shared.host.workers(), shared.host.activity().meter(setup.file)),
      stop_requested_(shared.host.loop()),
      tasks_(shared.host.loop()),
      notices_(shared.host.loop()) {
  ATSFS_ASSERT(!is_the_mount());
  path = std::move(setup.path);
  ATSFS_ASSERT(open(fmt::format("/dev/fd/{}", setup.device.release())));
}

void FileConnection::start(std::vector<KeptRequests::Kept> inherited) {
  filesystem.nodes.add_root(number, file_);
  recall_greeting();
  tasks_.spawn(read_requests(std::move(inherited)));
  if (terms.holds) tasks_.spawn(watch_held_guests());
}

Task<> FileConnection::stop() {
  stopping = true;
  stop_requested_.notify_all();
  filesystem.files.wake_waiters();
  (void)co_await notices_.join();  // which may need requests to be read
  must_end_ = true;
  co_await wake_reader();
  (void)co_await tasks_.join();
  while (running_ > 0) co_await filesystem.host.loop().sleep(1ms);
  filesystem.host.workers().remove(*this);
}

// The notice waits for the file's last page, whose read may stand behind the very writes that wait
// for the notice.
Task<> FileConnection::raise_size(uint64_t, uint64_t size, Answers answers) {
  if (stopping) co_return;
  EventLoop& core = filesystem.host.loop();
  const TimerId patience = core.schedule(patience_with_a_notice, [this] {
    must_read_on_ = guard("late_notice_has_its_connection_read");
    tasks_.spawn(wake_reader());
  });
  notices_.spawn(Connection::raise_size(FUSE_ROOT_ID, size, answers));
  (void)co_await notices_.join();
  core.cancel(patience);
  must_read_on_ = false;
}

void FileConnection::move_to(ThreadId thread) {
  if (destination_ == thread || !is_read_) return;
  destination_ = thread;
  tasks_.spawn(wake_reader());
}

// If it has left that thread meanwhile, it is awake, and looks round before it rests.
Task<> FileConnection::wake_reader() {
  const ThreadId there = thread_;
  if (there != the_core) co_await desks_[there.value].loop.enter();
  if (thread_ == there && sleeper_) desk().loop.post(std::exchange(sleeper_, {}));
  queue_.lane(there).wake();
  if (there != the_core) co_await filesystem.host.loop().enter();
}

Task<> FileConnection::travel_to(ThreadId thread) {
  if (std::exchange(is_watched_, false)) desk().loop.unwatch(device(), *this);
  if (Desk& last = desk(); --last.connections == 0 && thread_ != the_core) {
    last.requests.drop_landing(thread_);
    last.requests.drop_idle();
    last.read_buffers.drop_idle();
  }
  thread_ = thread;
  co_await desks_[thread.value].loop.enter();
  ++desk().connections;
}

Task<> FileConnection::read_requests(std::vector<KeptRequests::Kept> inherited) {
  is_read_ = true;
  ++desk().connections;
  for (KeptRequests::Kept& request : inherited) {
    const auto turn = co_await queue_.lane(the_core).take_turn();
    if (may_inherit(request)) {
      begin(std::move(request), queue_.lane(the_core));
    } else {
      refuse(std::move(request), EIO);
    }
  }
  int error = 0;
  while (!must_end_ && (error == 0 || error == EAGAIN)) {
    if (const ThreadId destination = destination_; destination != thread_) {
      co_await travel_to(destination);
      continue;
    }
    Lane& lane = queue_.lane(thread_);
    if (std::exchange(error, 0) == EAGAIN) {
      co_await wait_for_a_request();
    } else if (!has_room()) {
      // Their lanes bound them, whatever they wait for.
      desk().requests.set_aside([](uint64_t) { return true; });
      if (!has_room()) co_await lane.woken().wait_for(10ms);
    } else if (!may_read(lane)) {
      co_await lane.wait(debt_);
    } else {
      const auto turn = co_await lane.take_turn();
      error = read_batch(lane);
      if (lane.is_turn_over()) {
        co_await lane.renew_turn();
      } else if (error == 0) {
        co_await desk().loop.yield();
      }
    }
  }
  co_await travel_to(the_core);
  --desk().connections;
  is_read_ = false;
  destination_ = the_core;
  if (stopping) co_return;
  if (error != ENODEV) spdlog::error("cannot read /dev/fuse: {}", std::strerror(error));
  on_unmounted_();
}

// The last read has found none, so the next request is an edge.
Task<> FileConnection::wait_for_a_request() {
  if (!is_watched_) is_watched_ = desk().loop.watch(device(), EPOLLIN | EPOLLET, *this).has_value();
  if (!is_watched_) co_return co_await desk().loop.sleep(look_without_epoll);
  co_await started_by([this](std::coroutine_handle<> self) { sleeper_ = self; });
}

void FileConnection::on_ready(uint32_t) {
  if (running_ == 0) {
    footprint.prefetch();
    footprint.record();
    note_use(&filesystem, &filesystem.files, &desk(), &desk().requests);
  }
  if (sleeper_) std::exchange(sleeper_, {}).resume();
}

bool FileConnection::has_room() const {
  const KeptRequests& requests = desk().requests;
  return requests.has_room() &&
         (requests.count() < shared_buffers || running_ == lock_waits_ || must_read_on_);
}

bool FileConnection::may_read(const Lane& lane) const {
  return has_room() && (lane.may_start(debt_) || must_read_on_);
}

// Returns an errno, or 0 if there may be more.
int FileConnection::read_batch(Lane& lane) {
  const ThreadId here = thread_;
  KeptRequests& requests = desk().requests;
  // A lone request goes to the array before the read that finds no second.
  const int most = running_ == 0 ? 1 : batch_requests;
  for (int left = most; left > 0 && !lane.is_turn_over() && may_read(lane); --left) {
    const KernelWindow::Look look = window.begin_read([&] { return running_.load(); });
    KeptRequests::Buffer* const landed = requests.read(device(), here, number);
    if (!landed) {
      if (errno == EAGAIN) window.note_empty(look);
      // ENOENT is a request that was interrupted before we had it.
      return errno == EINTR || errno == ENOENT ? 0 : errno;
    }
    window.note_request(look, landed->header.unique);
    const bool is_beyond_its_room = !lane.may_start({}) && DataRequest::parse(*landed);
    KeptRequests::Kept kept = requests.keep(here, {Party::Kind::file, number.value});
    if (is_beyond_its_room) {
      refuse(std::move(kept), EINTR);
    } else {
      begin(std::move(kept), lane);
    }
  }
  return 0;
}

void FileConnection::begin(KeptRequests::Kept kept, Lane& lane) {
  fuse_in_header& header = kept->header;
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET) return;
  header.nodeid = Nodes::root_of(number);
  const std::optional<DataRequest> data = DataRequest::parse(*kept);
  if (data && data->fills_cache && !filesystem.files.shared().find(data->opening).is_a_tpms)
    return refuse(std::move(kept), EOPNOTSUPP);
  if (waits_for_a_lock(*kept) && lock_waits_ >= max_lock_waits)
    return refuse(std::move(kept), ENOLCK);

  std::optional<Lane::Running> room;
  const uint64_t bytes = data ? data->bytes : 0;
  if (waits_for_a_lock(*kept)) {
    ++lock_waits_;
  } else {
    room = lane.note_taken(bytes, header.len);
  }
  if (data && data->operation != Operation::sync) lane.charge(debt_, bytes);
  filesystem.host.workers().note_request(*this, thread_, bytes + kernels_part_in_bytes);
  ++running_;
  desk().serving.spawn(run(std::move(kept), room));
}

void FileConnection::refuse(KeptRequests::Kept kept, int error) {
  ++running_;
  desk().serving.spawn(run_refusal(std::move(kept), error));
}

Task<> FileConnection::run_refusal(KeptRequests::Kept kept, int error) {
  co_await fail_unserved(desk().loop, std::move(kept), error);
  --running_;
}

Task<> FileConnection::run(KeptRequests::Kept kept, std::optional<Lane::Running> room) {
  const ThreadId here = thread_;
  Desk& origin = desk();
  const std::optional<DataRequest> data = DataRequest::parse(*kept);
  SharedOpening opening;
  if (data && here != the_core) opening = filesystem.files.shared().find(data->opening);
  if (data) origin.loop.lookout().note_request(origin.loop.now());
  if (data && here != the_core && data->needs_no_order(opening)) {
    co_await serve_on_worker(*this, std::move(kept), *data, here, opening, origin.read_buffers);
  } else {
    co_await run_on(filesystem.host.loop(), origin.loop,
                    [&] { return serve(std::move(kept), here); });
  }
  if (data) origin.loop.lookout().note_answer(origin.loop.now());
  if (room) {
    queue_.lane(here).note_end(*room);
  } else {
    --lock_waits_;
  }
  --running_;  // last, for this may then be destroyed
}

// A process that has been killed does not end while we hold a request of its.
Task<> FileConnection::watch_held_guests() {
  EventLoop& core = filesystem.host.loop();
  while (!stopping) {
    // On a tick that all exports share, so that an idle host wakes once for them all.
    const Duration into_tick = core.now().time_since_epoch() % look_at_guests_interval;
    co_await stop_requested_.wait_for(look_at_guests_interval - into_tick);
    if (running_ == 0) continue;
    std::map<OpeningId, Process> held;
    for (const Opening* opening : filesystem.files.openings_on(Nodes::root_of(number), file_)) {
      if (is_holding(*opening)) held[opening->id()] = opening->handle->token().process;
    }
    for (const auto& [id, guest] : held) {
      const bool has_been_killed = co_await is_ending(core, guest);
      Opening* const opening = filesystem.files.find_opening(id);
      if (has_been_killed && opening) filesystem.files.give_up_on(*opening);
    }
  }
}

}  // namespace atsfs::fuse
