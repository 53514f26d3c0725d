#include "fuse/snapshot_files.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/hooks.h"
#include "fuse/arriving_readers.h"
#include "fuse/data_request.h"
#include "fuse/request.h"
#include "guest/plugged_disks.h"
#include "image/snapshot_reader.h"
#include "share/scheduler.h"
#include "volume/snapshots.h"

namespace atsfs::fuse {

struct SnapshotNodes::Reader {
  std::shared_ptr<Volume> volume;
  std::shared_ptr<SnapshotReader> snapshot;
};

namespace {

// Those of nodes.h have the first bit too, and the second only in theory.
constexpr uint64_t snapshot_node = uint64_t(1) << 63 | uint64_t(1) << 52;
constexpr uint64_t next_attempt = uint64_t(1) << 48;
// The daemon that made this node saved its guests' openings, and so has each since.
constexpr uint64_t with_saved_openings = uint64_t(1) << 51;

fuse_attr to_kernel(const Attributes& attributes, SnapshotId snapshot) {
  fuse_attr result = fuse::to_kernel(attributes);
  result.ino = snapshot.inode_number();
  return result;
}

struct Found {
  SnapshotId snapshot;
  Attributes attributes;
};

Task<Result<Found>> find_snapshot(Volume& volume, FileId directory, std::string name) {
  const auto absent = fail(Code::not_found, "no such file or snapshot");
  const size_t at = name.rfind('@');
  if (at == 0 || at == name.npos || !check_snapshot_name(name.substr(at + 1))) co_return absent;
  CO_ASSIGN(const Attributes image, co_await volume.lookup(directory, name.substr(0, at)));
  if (image.kind != FileKind::regular) co_return absent;
  const auto view = co_await SnapshotView::load(volume.snapshots().context(), image.id);
  if (failed_with(view, Code::stale)) co_return absent;
  CO_TRY(view);
  const SnapshotRow* const row = (*view)->table().find(name.substr(at + 1));
  if (!row) co_return absent;
  co_return Found{SnapshotId::of(image.id, *row), attributes_of(**view, *row)};
}

Task<Result<uint64_t>> read_as_a_chore(SnapshotNodes::Reader& reader, uint64_t offset, iovec into) {
  ChorePace& pace = reader.volume->scheduler().chores();
  uint64_t done = 0;
  for (bool has_ended = false; !has_ended && done < into.iov_len;) {
    const iovec piece{static_cast<uint8_t*>(into.iov_base) + done,
                      std::min(pace.piece_bytes(), into.iov_len - done)};
    CO_ASSIGN(const ChorePace::Step step, co_await pace.begin_step(piece.iov_len));
    CO_ASSIGN(const uint64_t length, co_await reader.snapshot->read(offset + done, {&piece, 1}));
    done += length;
    has_ended = length < piece.iov_len;
  }
  co_return done;
}

// One request. Each of its operations answers, or fails.
class SnapshotRequest {
 public:
  SnapshotRequest(Connection& connection, KeptRequests::Kept& kept)
      : request_(connection, *kept), party_(kept.get_deleter().entry.party) {}

  Task<> serve() {
    Status status = co_await serve_once();
    if (failed_with(status, Code::fenced)) status = co_await serve_once();  // after the rejoin
    if (status) co_return;
    co_await filesystem_.snapshot_holds.drop(
        request_.id);  // of an open that an earlier daemon began
    filesystem_.failures.report(status.error(), snapshot_.file);
    (void)co_await answer(to_errno(status.error().code));
  }

 private:
  Task<Status> serve_once() {
    switch (request_.header.opcode) {
      case FUSE_GETATTR:
        return get_attributes();
      case FUSE_OPEN:
        return open();
      case FUSE_READ:
        return read();
      case FUSE_LSEEK:
        return seek();
      case FUSE_RELEASE:
        return release();
      case FUSE_FLUSH:
      case FUSE_FSYNC:
        return answer(0);
      // Any number may share it, and nobody can have it alone.
      case FUSE_GETLK:
        return answer_with(fuse_lk_out{{.type = F_UNLCK}});
      case FUSE_SETLK:
      case FUSE_SETLKW:
        return lock();
      case FUSE_GETXATTR:
        return get_xattr();
      case FUSE_LISTXATTR:
        return body<fuse_getxattr_in>().size == 0 ? answer_with(fuse_getxattr_out{}) : answer(0);
      case FUSE_IOCTL:
        return answer(ENOTTY);
      case FUSE_COPY_FILE_RANGE:  // the kernel then copies by itself
        return answer(EOPNOTSUPP);
      default:
        return answer(EROFS);
    }
  }

  Task<Result<Attributes>> find_attributes() {
    const std::shared_ptr<Volume> volume = co_await request_.volume();
    const auto reader = nodes_.new_reader(request_.inode, volume);
    co_return co_await reader->snapshot->attributes();
  }

  Task<Status> admit_guest(SnapshotCall call) {
    const Process guest = process_of(pid_t(request_.header.pid));
    co_return co_await admit_to_a_snapshot(filesystem_, guest, request_.header.uid, snapshot_,
                                           call);
  }

  Task<Status> get_attributes() {
    const auto& asked = body<fuse_getattr_in>();
    if (asked.getattr_flags & FUSE_GETATTR_FH && filesystem_.snapshot_holds.has(asked.fh)) {
      const Program program = co_await request_.identify_caller(O_RDONLY);
      if (program == Program::incoming_guest) CO_TRY(co_await admit_guest(SnapshotCall::seek));
    }
    CO_ASSIGN(const Attributes found, co_await find_attributes());
    co_return co_await answer_with(fuse_attr_out{.attr = to_kernel(found, snapshot_)});
  }

  Task<Status> open() {
    if (body<fuse_open_in>().flags & (O_ACCMODE | O_TRUNC)) co_return co_await answer(EROFS);
    CO_ASSIGN(const Attributes found, co_await find_attributes());
    CO_TRY(request_.caller().check_access(found.ownership, found.kind, right_to_read));
    if (!guard("snapshots_opening_has_a_handle"))  // as in 3b9bbe59
      co_return co_await answer_with(fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
    const Program program = co_await request_.identify_caller(O_RDONLY);
    if (program == Program::qemu_img) nodes_.copiers.insert(request_.id);
    if (program == Program::incoming_guest) CO_TRY(co_await admit_guest(SnapshotCall::open));
    if (runs_a_guest(program)) {
      CO_TRY(co_await hold(request_.id));
      filesystem_.snapshot_holds.note_guest(request_.id, process_of(pid_t(request_.header.pid)));
    }
    // So that it keeps the leaves which a list of its changes loads.
    const std::shared_ptr<Volume> volume = co_await request_.volume();
    nodes_.shared_reader(request_.inode, volume);
    co_return co_await answer_with(fuse_open_out{.fh = request_.id, .open_flags = FOPEN_DIRECT_IO});
  }

  // A backup must be able to read from a full or damaged array, so then the hold is entered later.
  Task<Status> hold(uint64_t opening) {
    Status held = co_await filesystem_.snapshot_holds.add(opening, snapshot_, request_.header.uid);
    if (!failed_with(held, Code::busy) && !failed_with(held, Code::too_large)) {
      const Result<Attributes> found = co_await find_attributes();
      held = found ? ok() : fail(found.error());
    }
    if (!held) co_await filesystem_.snapshot_holds.drop(opening);
    co_return held;
  }

  Task<Status> lock() {
    const auto& wanted = body<fuse_lk_in>();
    const ByteRange range{wanted.lk.start, wanted.lk.end};
    const bool is_qemus =
        wanted.lk.type == F_RDLCK && (range == qemu_reads || range == qemu_forbids_writers);
    // An older daemon gave every opening the handle 0.
    if (is_qemus && wanted.fh != 0 && !filesystem_.snapshot_holds.has(wanted.fh))
      CO_TRY(co_await hold(wanted.fh));
    // This is all that shows of the save of a guest that has no file here.
    if (wanted.lk.type == F_UNLCK && range == qemu_forbids_writers) {
      const Process guest = process_of(pid_t(request_.header.pid));
      if (filesystem_.files.files_of(guest).empty())
        co_await note_save(filesystem_.host.loop(), guest);
    }
    co_return co_await answer(wanted.lk.type == F_WRLCK ? ENOLCK : 0);
  }

  Task<Status> release() {
    nodes_.drop_reader(request_.inode);
    nodes_.copiers.erase(body<fuse_release_in>().fh);
    co_await filesystem_.snapshot_holds.drop(body<fuse_release_in>().fh);
    co_return co_await answer(0);
  }

  Task<Status> read() {
    const DataRequest wanted = *DataRequest::parse(request_.buffer);
    const std::shared_ptr<Volume> volume = co_await request_.volume();
    const auto reader = nodes_.shared_reader(request_.inode, volume);
    const uint64_t opening = body<fuse_read_in>().fh;
    const bool is_a_guests =
        filesystem_.snapshot_holds.has(opening) && !nodes_.copiers.contains(opening);
    // Chores keep their buffers while they wait, so all of one user's share a part of the pool.
    const Party party = is_a_guests ? party_ : Party{Party::Kind::user, request_.header.uid};
    BufferPool::Buffer memory(filesystem_.read_buffers, party.key(), wanted.bytes);
    const iovec into = co_await memory.take();
    CO_ASSIGN(const uint64_t length,
              co_await (is_a_guests ? reader->snapshot->read(wanted.offset, {&into, 1})
                                    : read_as_a_chore(*reader, wanted.offset, into)));
    if (wanted.fills_cache) filesystem_.page_expiry->announce(request_.inode, wanted.range());
    co_await wanted.answer(request_.connection, core_, &memory, length);
    co_return ok();
  }

  Task<Status> seek() {
    const auto& wanted = body<fuse_lseek_in>();
    const std::shared_ptr<Volume> volume = co_await request_.volume();
    const auto reader = nodes_.shared_reader(request_.inode, volume);
    CO_ASSIGN(const uint64_t found,
              co_await reader->snapshot->seek(wanted.offset, wanted.whence == SEEK_DATA));
    co_return co_await answer_with(fuse_lseek_out{found});
  }

  Task<Status> get_xattr() {
    const auto& wanted = body<fuse_getxattr_in>();
    const std::string_view name = reinterpret_cast<const char*>(&wanted + 1);
    if (name != local_writers_xattr) return answer(ENODATA);
    return wanted.size == 0 ? answer_with(fuse_getxattr_out{1}) : answer_with(LocalWriters::nobody);
  }

  template <typename Body>
  const Body& body() const {
    return *reinterpret_cast<const Body*>(request_.buffer.body);
  }

  Task<Status> answer(int error, std::span<const uint8_t> bytes = {}) {
    co_await filesystem_.answers.send(core_, request_.connection.device(), request_.header, error,
                                      bytes);
    co_return ok();
  }

  template <typename Body>
  Task<Status> answer_with(Body body) {
    co_return co_await answer(0, {reinterpret_cast<const uint8_t*>(&body), sizeof body});
  }

  const Request request_;
  const Party party_;
  Filesystem& filesystem_ = request_.filesystem;
  EventLoop& core_ = filesystem_.host.loop();
  SnapshotNodes& nodes_ = filesystem_.snapshot_nodes;
  const SnapshotId snapshot_ = nodes_.snapshot_of(request_.inode);
};

}  // namespace

SnapshotNodes::SnapshotNodes(KeptRecords& kept) : kept_(kept) {
  for (const auto& [id, saved] : kept.all<SnapshotNodes::Saved>(Shelf::snapshots)) {
    nodes_[id].saved = saved;
    by_snapshot_[saved.snapshot] = id;
  }
}

std::map<uint64_t, SnapshotId> SnapshotNodes::of_older_daemons() const {
  std::map<uint64_t, SnapshotId> older;
  for (const auto& [id, node] : nodes_) {
    if (!(id & with_saved_openings)) older[id] = node.saved.snapshot;
  }
  return older;
}

uint64_t SnapshotNodes::look_up(uint64_t request, SnapshotId snapshot) {
  uint64_t unused = snapshot_node | request;
  if (guard("snapshots_opening_has_a_handle")) unused |= with_saved_openings;
  while (has(unused)) unused += next_attempt;  // an earlier daemon may have served this request
  const uint64_t id = by_snapshot_.try_emplace(snapshot, unused).first->second;
  Saved& saved = nodes_[id].saved;
  saved = {snapshot, saved.lookups + 1};
  kept_.put(Shelf::snapshots, id, saved);
  return id;
}

void SnapshotNodes::forget(uint64_t id, uint64_t lookups) {
  if (!has(id)) return;
  Saved& saved = nodes_.at(id).saved;
  saved.lookups -= std::min(lookups, saved.lookups);
  if (saved.lookups > 0) return kept_.put(Shelf::snapshots, id, saved);
  by_snapshot_.erase(saved.snapshot);
  nodes_.erase(id);
  kept_.erase(Shelf::snapshots, id);
}

std::shared_ptr<SnapshotNodes::Reader> SnapshotNodes::new_reader(
    uint64_t id, std::shared_ptr<Volume> volume) const {
  auto own = std::make_shared<SnapshotReader>(volume->snapshots().context(), snapshot_of(id));
  return std::make_shared<Reader>(std::move(volume), std::move(own));
}

std::shared_ptr<SnapshotNodes::Reader> SnapshotNodes::shared_reader(
    uint64_t id, std::shared_ptr<Volume> volume) {
  std::shared_ptr<Reader>& reader = nodes_.at(id).reader;
  if (!reader || reader->volume != volume)
    reader = std::make_shared<Reader>(volume, volume->snapshots().reader_of(snapshot_of(id)));
  return reader;
}

void SnapshotNodes::drop_readers() {
  for (auto& [id, node] : nodes_) node.reader.reset();
}

Task<Status> look_up_snapshot(Request request, Volume& volume, FileId directory, std::string name) {
  CO_ASSIGN(const Found found, co_await find_snapshot(volume, directory, std::move(name)));
  SnapshotNodes& nodes = request.filesystem.snapshot_nodes;
  const fuse_entry_out entry{.nodeid = nodes.look_up(request.id, found.snapshot),
                             .attr = to_kernel(found.attributes, found.snapshot)};
  if (fuse_reply_buf(request.raw, reinterpret_cast<const char*>(&entry), sizeof entry) != 0)
    nodes.forget(entry.nodeid, 1);
  co_return ok();
}

Task<Status> refuse_to_unlink(Request request, Volume& volume, FileId directory, std::string name) {
  CO_TRY(co_await find_snapshot(volume, directory, std::move(name)));
  co_return request.reply_errno(EROFS);
}

bool is_for_a_snapshot(const Connection& connection, const fuse_in_header& request) {
  // The rest need no node, or libfuse tells the kernel that we have no such operation.
  constexpr std::array ours{FUSE_GETATTR,        FUSE_SETATTR,     FUSE_OPEN,     FUSE_READ,
                            FUSE_LSEEK,          FUSE_FSYNC,       FUSE_FLUSH,    FUSE_RELEASE,
                            FUSE_GETLK,          FUSE_SETLK,       FUSE_SETLKW,   FUSE_GETXATTR,
                            FUSE_LISTXATTR,      FUSE_REMOVEXATTR, FUSE_SETXATTR, FUSE_IOCTL,
                            FUSE_COPY_FILE_RANGE};
  return connection.filesystem.snapshot_nodes.has(request.nodeid) &&
         std::ranges::count(ours, request.opcode) > 0;
}

Task<> serve_snapshot(Connection& connection, KeptRequests::Kept kept) {
  SnapshotRequest request(connection, kept);
  co_await request.serve();
}

}  // namespace atsfs::fuse
