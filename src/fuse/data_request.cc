#include "fuse/data_request.h"

#include <fcntl.h>

#include "base/hooks.h"
#include "fuse/capped.h"
#include "fuse/changes.h"
#include "image/image.h"

namespace atsfs::fuse {
namespace {

// A smaller answer costs the core less to give than to pass to a worker.
constexpr uint64_t least_bytes_for_a_worker = 32 * KiB;
constexpr int most_reads = 8;  // for one answer, of a file that keeps growing

template <typename Body>
const Body& body_of(const KeptRequests::Buffer& buffer) {
  return *reinterpret_cast<const Body*>(buffer.body);
}

// It fails only if the mount has been aborted, and then nobody waits for it.
void send(int device, uint64_t request, int error, std::span<const uint8_t> body) {
  fuse_out_header header{uint32_t(sizeof header + body.size()), -error, request};
  const iovec parts[] = {{&header, sizeof header},
                         {const_cast<uint8_t*>(body.data()), body.size()}};
  std::ignore = writev(device, parts, std::size(parts));
}

// The core's time with one request, after which its reader may serve the next ones itself.
class Visit {
 public:
  Visit(Filesystem& filesystem, const DataRequest& request, ThreadId reader)
      : opening(filesystem.files.at(request.opening)),
        filesystem_(filesystem),
        request_(request),
        reader_(reader),
        started_(filesystem.host.loop().now()) {
    opening.handle->set_thread(reader);
  }

  void end(uint64_t bytes, const Status& outcome) {
    const Duration took = filesystem_.host.loop().now() - started_;
    opening.file.meter->record(request_.operation, bytes, took, outcome.has_value());
    if (!outcome) return filesystem_.failures.report(outcome.error(), opening.handle->id());
    filesystem_.host.workers().note_mount_request(the_core, bytes, took);
    if (reader_ == the_core) return;
    filesystem_.files.share(opening, filesystem_.nodes.find(opening.node())->least_size);
  }

  Opening& opening;

 private:
  Filesystem& filesystem_;
  const DataRequest& request_;
  const ThreadId reader_;
  const Instant started_;
};

Task<> answer_read(int device, const DataRequest& request, std::span<const uint8_t> bytes) {
  co_return request.answer(device, bytes);
}

// The kernel takes a short answer for the end of the file, and fills the page with zeros. So such
// an answer must not come from a view that is older than the size that the kernel has heard of.
Task<Result<uint64_t>> read_into_cache(Filesystem& filesystem, const DataRequest& request,
                                       Opening& opening, LateBuffer& memory) {
  const uint64_t id = opening.node();
  const Node& node = filesystem.nodes.at(id);
  const CachedPages::Reading reading = opening.file.pages->begin_read(id, request.range());
  Result<uint64_t> length = co_await opening.handle->read(request.offset, memory);
  auto ends_early = [&] {
    return length && *length < request.bytes && request.offset + *length < node.saved.size &&
           guard("cached_page_is_as_new_as_the_size");
  };
  std::optional<uint64_t> size_when_read;
  for (int reads = 1; ends_early() && size_when_read != node.saved.size && reads < most_reads;
       ++reads) {
    size_when_read = node.saved.size;
    opening.handle->image().views().expire();
    memory.drop();
    length = co_await opening.handle->read(request.offset, memory);
  }
  CO_TRY(length);
  const bool is_short = *length < request.bytes;
  if (is_short)
    filesystem.nodes.note_short_page(id, request.offset + *length, leased_size(&opening.file));
  filesystem.nodes.note_cached(id);
  opening.file.pages->note_cached(id, request.range(), is_short);
  filesystem.page_expiry->announce(id, request.range());
  co_return length;
}

Task<> read(Filesystem& filesystem, const DataRequest& request, Party party, ThreadId reader) {
  Opening& opening = filesystem.files.at(request.opening);
  Visit visit(filesystem, request, reader);
  BufferPool::Buffer memory(filesystem.read_buffers, party.key(), request.bytes);
  Task<Result<uint64_t>> reading = request.fills_cache
                                       ? read_into_cache(filesystem, request, opening, memory)
                                       : opening.handle->read(request.offset, memory);
  const Result<uint64_t> length = co_await reading;
  visit.end(length.value_or(0), length ? ok() : fail(length.error()));
  if (!length) co_return request.answer_error(filesystem.device, length.error().code);
  const std::span<const uint8_t> bytes(memory.data(), *length);
  if (bytes.size() < least_bytes_for_a_worker) co_return request.answer(filesystem.device, bytes);
  co_await run_on(filesystem.host.workers().loop(reader), filesystem.host.loop(),
                  [&] { return answer_read(filesystem.device, request, bytes); });
}

// The kernel gives us a write's data whether we want it or not. So the write is made at once, and
// only its answer waits.
Task<> answer_under_a_cap(Filesystem& filesystem, KeptRequests::Kept kept) {
  KeptRequests& requests = *kept.get_deleter().owner;
  kept = requests.drop_data(std::move(kept));
  requests.hold_back(kept);
  const DataRequest request = *DataRequest::parse(*kept);
  Opening& opening = filesystem.files.at(request.opening);
  co_await wait_for_cap(filesystem, opening, request.bytes);
  if (opening.handle->is_suspended())
    co_return request.answer_error(filesystem.device, Code::fenced);
  request.answer(filesystem.device);
}

}  // namespace

std::optional<DataRequest> DataRequest::parse(KeptRequests::Buffer& buffer) {
  switch (buffer.header.opcode) {
    case FUSE_READ: {
      const auto& in = body_of<fuse_read_in>(buffer);
      // The kernel names the reading process, except when it reads into its page cache: for a
      // mapping, for readahead, and on some kernels for splice and sendfile.
      const bool fills_cache = in.lock_owner == 0;
      return DataRequest{buffer, Operation::read, {in.fh}, in.offset, in.size, 0, fills_cache};
    }
    case FUSE_WRITE: {
      const auto& in = body_of<fuse_write_in>(buffer);
      return DataRequest{buffer, Operation::write, {in.fh}, in.offset, in.size, int(in.flags)};
    }
    case FUSE_FSYNC:
      return DataRequest{buffer, Operation::sync, {body_of<fuse_fsync_in>(buffer).fh}};
    default:
      return std::nullopt;
  }
}

bool DataRequest::needs_no_order(const SharedOpening& shared) const {
  if (operation != Operation::write || !may_append(shared.is_qemus)) return true;
  return shared.least_size && (offset + bytes <= shared.least_size->load() ||
                               !guard("worker_leaves_appends_to_the_core"));
}

// RWF_APPEND leaves no trace in a request, but QEMU never uses it.
bool DataRequest::may_append(bool is_qemus) const { return !is_qemus || (flags & O_APPEND); }

// With direct_io, the kernel leaves O_DSYNC to us. It sets it for O_SYNC and RWF_DSYNC too.
bool DataRequest::is_synchronous() const { return flags & O_DSYNC; }

iovec DataRequest::data() const { return {buffer.body + sizeof(fuse_write_in), bytes}; }

void DataRequest::answer(int device, std::span<const uint8_t> bytes_read) const {
  const fuse_write_out written{.size = bytes};
  const std::span count(reinterpret_cast<const uint8_t*>(&written), sizeof written);
  send(device, buffer.header.unique, 0, operation == Operation::write ? count : bytes_read);
}

void DataRequest::answer_error(int device, Code code) const {
  send(device, buffer.header.unique, to_errno(code), {});
}

Task<Status> write_or_sync(Filesystem& filesystem, const DataRequest& request, ThreadId reader) {
  Opening& opening = filesystem.files.at(request.opening);
  const bool is_write = request.operation == Operation::write;
  Visit visit(filesystem, request, reader);
  Status status;
  const iovec data = request.data();
  const bool may_append = request.may_append(filesystem.files.is_qemus(opening));
  ByteRange changed = request.range();
  if (is_write && is_overwrite(filesystem, opening, request.offset + request.bytes, may_append)) {
    status = co_await opening.handle->write(request.offset, {&data, 1});
    ++opening.changes;
  } else if (is_write) {
    const Request checked(filesystem, request.buffer);
    status = co_await write_checked(checked, opening, request.offset, {&data, 1}, may_append);
    changed.first = 0;  // the page with the kernel's old end may be anywhere
  }
  if (is_write && !opening.file.pages->is_empty())
    co_await drop_changed_pages(filesystem, opening, changed);
  if (status && (!is_write || request.is_synchronous())) status = co_await opening.handle->sync();
  visit.end(request.bytes, status);
  co_return status;
}

Task<> serve_on_core(Filesystem& filesystem, KeptRequests::Kept kept, DataRequest request,
                     ThreadId reader) {
  Opening& opening = filesystem.files.at(request.opening);
  if (request.operation == Operation::read) {
    if (is_capped(opening)) {
      kept.get_deleter().owner->hold_back(kept);
      co_await wait_for_cap(filesystem, opening, request.bytes);
    }
    co_return co_await read(filesystem, request, kept.get_deleter().entry.party, reader);
  }
  if (KeptRequests::has_dropped_data(*kept)) {  // under an earlier daemon
    co_return co_await answer_under_a_cap(filesystem, std::move(kept));
  }
  const Status status = co_await write_or_sync(filesystem, request, reader);
  if (!status) co_return request.answer_error(filesystem.device, status.error().code);
  if (request.operation == Operation::write && is_capped(opening)) {
    co_return co_await answer_under_a_cap(filesystem, std::move(kept));
  }
  request.answer(filesystem.device);
}

Task<> note_failed_write(Filesystem& filesystem, const DataRequest& request, ThreadId reader,
                         Error error) {
  Visit visit(filesystem, request, reader);
  ++visit.opening.changes;
  co_await drop_written_pages(filesystem, request);
  co_return visit.end(request.bytes, fail(std::move(error)));
}

Task<> drop_written_pages(Filesystem& filesystem, const DataRequest& request) {
  return drop_changed_pages(filesystem, filesystem.files.at(request.opening), request.range());
}

}  // namespace atsfs::fuse
