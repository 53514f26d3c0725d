#include "fuse/reader.h"

#include "base/completion.h"
#include "fuse/held_up.h"
#include "fuse/request.h"

namespace atsfs::fuse {
namespace {

// A turn ends when the kernel has no more and it has the first weight, and at the second anyway.
// Then the device and the heartbeat get theirs.
constexpr uint64_t least_batch = 8, most_batch = 32;
// Those that wait in line weigh nothing, so their number ends it.
constexpr uint64_t most_requests_in_a_turn = 64;

// A read of a hole is served at once, and whoever is behind it in the kernel's queue would wait
// for that. It costs nothing to hold, so large ones are taken out first.
bool waits_in_line(const DataRequest& request) {
  return request.operation == Operation::read && depth_of(request.bytes) > 1;
}

// One user may run every guest, so a guest's disk counts by itself. So do root's files. And one
// guest's flood of reads must not fail another's opens and discards.
Party party_of(const fuse_in_header& header, const std::optional<DataRequest>& data,
               const SharedOpening& opening) {
  const Party user{Party::Kind::user, header.uid}, file{Party::Kind::file, header.nodeid};
  if (data && opening.is_guests_disk) return file;
  if (!data || data->operation == Operation::sync) return {Party::Kind::users_calls, header.uid};
  if (header.uid != 0) return user;
  if (data->operation == Operation::write) return file;
  return {Party::Kind::opening, data->opening.value};
}

std::optional<uint64_t> place_in_queue(const fuse_in_header& header) {
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET) return std::nullopt;
  return header.unique;
}

Task<> dispatch_ready(Intake& intake) {
  for (Arrival& arrival : intake.arrivals.take_ready()) intake.dispatch(std::move(arrival));
  co_return;
}

Task<> wait_for_room(Intake& intake) {
  const Filesystem& filesystem = intake.filesystem;
  intake.requests.set_aside(
      [&](uint64_t node) { return is_held_up(filesystem.files, filesystem.nodes.file_of(node)); });
  co_await intake.filesystem.host.loop().sleep(intake.requests.has_room() ? 0ms : 1ms);
}

}  // namespace

Party party_of(KeptRequests::Buffer& request, const SharedOpenings& openings) {
  const std::optional<DataRequest> data = DataRequest::parse(request);
  return party_of(request.header, data, data ? openings.find(data->opening) : SharedOpening{});
}

Reader::Reader(Intake& intake, ThreadId thread)
    : intake_(intake),
      thread_(thread),
      device_(intake.connection.device()),
      loop_(intake.filesystem.host.workers().loop(thread)),
      core_(intake.filesystem.host.loop()),
      read_buffers_(loop_, Filesystem::read_buffer_bytes),
      descriptor_(loop_.context()) {}

Task<> Reader::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  if (is_enabled) co_return;
  leave();
  if (thread_ == the_core) co_return;  // which is needed again as soon as guests are quiet
  intake_.requests.drop_landing(thread_);
  read_buffers_.drop_idle();
}

void Reader::leave() {
  if (descriptor_.is_open()) descriptor_.release();
}

Task<> Reader::finish_delivering() { (void)co_await delivering_.join(); }
Task<> Reader::finish_serving() { (void)co_await serving_.join(); }

Task<int> Reader::take_turn() {
  bool has_lined_up = false;  // a large read, and the next is better off on another thread
  for (uint64_t taken = 0, reads = 0;
       is_enabled_ && taken < most_batch && reads < most_requests_in_a_turn; ++reads) {
    if (!intake_.requests.has_room()) {
      intake_.connection.window.follow(intake_.requests.count());
      co_await run_on(core_, loop_, [&] { return wait_for_room(intake_); });
      break;
    }
    const std::expected<uint64_t, int> weight = read_one();
    taken += weight.value_or(0);
    has_lined_up |= weight == 0;
    // ENOENT is a request that was interrupted before we had it.
    if (weight || weight.error() == EINTR || weight.error() == ENOENT) continue;
    if (weight.error() != EAGAIN) co_return weight.error();
    if (taken >= least_batch || has_lined_up) break;
    intake_.connection.window.follow(intake_.requests.count());
    if (!descriptor_.is_open()) descriptor_.assign(device_);
    co_await completion([&](auto done) { descriptor_.async_wait(descriptor_.wait_read, done); });
  }
  intake_.connection.window.follow(intake_.requests.count());
  co_return 0;
}

std::expected<uint64_t, int> Reader::read_one() {
  auto end_read = [this] {
    if (intake_.arrivals.end_read(thread_)) delivering_.spawn(deliver());
  };
  intake_.arrivals.begin_read(thread_);
  KernelWindow& window = intake_.connection.window;
  const KernelWindow::Look look = window.begin_read([&] { return intake_.requests.count(); });
  KeptRequests::Buffer* const landed = intake_.requests.read(device_, thread_);
  if (!landed) {
    const int error = errno;
    if (error == EAGAIN) window.note_empty(look);
    end_read();
    return std::unexpected(error);
  }
  window.note_request(look, landed->header.unique);
  const std::optional<DataRequest> data = DataRequest::parse(*landed);
  SharedOpening opening;
  if (data) opening = intake_.filesystem.files.shared().find(data->opening);
  const std::optional<uint64_t> place = place_in_queue(landed->header);
  KeptRequests::Kept kept = intake_.requests.keep(thread_, party_of(landed->header, data, opening));
  // Before the read ends, or a later piece of the same append could have raised the least size.
  const bool needs_order = !data || !data->needs_no_order(opening);
  if (needs_order || kept.get_deleter().is_over_its_share) {
    intake_.arrivals.add(place, {std::move(kept), thread_});
    end_read();
  } else {
    end_read();
    const DataRequest request = *DataRequest::parse(*kept);
    serving_.spawn(serve(std::move(kept), request, std::move(opening)));
  }
  if (data && waits_in_line(*data)) return 0;
  return depth_of(data ? data->bytes : 0);
}

Task<> Reader::deliver() {
  co_await run_on(core_, loop_, [&] { return dispatch_ready(intake_); });
}

Task<> Reader::serve(KeptRequests::Kept kept, DataRequest request, SharedOpening opening) {
  const uint64_t weight = depth_of(request.bytes);
  load_.store(load() + weight, std::memory_order_relaxed);
  if (waits_in_line(request)) {
    const uint64_t party = kept.get_deleter().entry.party.key();
    const FairRoom::Place place = co_await large_reads_.enter(party, request.bytes);
    co_await loop_.yield();
  }
  if (thread_ == the_core) {
    co_await serve_on_core(intake_.connection, std::move(kept), request, the_core);
  } else {
    co_await loop_.yield();  // so that the next thread can read meanwhile
    co_await serve_on_worker(intake_.connection, std::move(kept), request, thread_, opening,
                             read_buffers_);
  }
  load_.store(load() - weight, std::memory_order_relaxed);
}

}  // namespace atsfs::fuse
