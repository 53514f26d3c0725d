// One request from the kernel, and how it reaches the coroutine that serves it.
//
// Every request is answered exactly once. An operation answers when it succeeds; if it returns an
// error instead, that is the answer. No answer lets the kernel cache anything: another host may
// change any name, size or byte the next moment.
//
// A daemon may die at any point of an operation, and its successor then starts that again. So each
// must be safe to repeat, if need be by what it has written in its note. One rule holds for every
// change: if it was made it is not made again, and if it was not, a takeover has ended it (P3).
#pragma once

#include <fuse_lowlevel.h>

#include <string>

#include "fuse/admitted_writes.h"
#include "fuse/buffer_pool.h"
#include "fuse/connection.h"
#include "fuse/failure_log.h"
#include "fuse/kept_requests.h"
#include "fuse/listings.h"
#include "fuse/nodes.h"
#include "fuse/open_files.h"
#include "fuse/read_answers.h"
#include "fuse/size_refresher.h"
#include "fuse/snapshot_files.h"
#include "fuse/snapshot_holds.h"
#include "fuse/walks.h"
#include "machine/programs.h"
#include "restart/page_expiry.h"

namespace atsfs::fuse {

// What all requests share, on whichever connection they come. It is the core's, but for what says
// otherwise.
struct Filesystem {
  static constexpr uint64_t read_buffer_bytes = 12 * MiB;  // for each thread

  Filesystem(Host& daemon, KeptRecords& records)
      : host(daemon),
        kept(records),
        read_buffers(daemon.loop(), read_buffer_bytes),
        copy_buffers(daemon.loop(), 4 * MiB),
        files(daemon, records),
        nodes(records),
        failures(daemon.loop()),
        listings(daemon.loop()) {}

  Host& host;
  KeptRecords& kept;
  Connections connections;
  BufferPool read_buffers;
  BufferPool copy_buffers;  // apart, because a copy may hold one while it waits for space or a peer
  OpenFiles files;
  Nodes nodes;
  SnapshotNodes snapshot_nodes{kept};
  SnapshotHolds snapshot_holds{host, kept};
  AdmittedWrites admitted_writes{nodes};
  Notices notices{host.loop()};
  PageExpiry* page_expiry = nullptr;  // the KeptMount's
  SizeRefresher size_refresher{host, files, nodes, notices, connections};
  FailureLog failures;
  Listings listings;
  Walks walks{host.loop(), listings};
  Programs programs{host.loop()};
  ReadAnswers answers{host.workers().loops_that_may_change_threads()};  // for any thread
};

class Request {
 public:
  explicit Request(fuse_req_t request)
      : connection(*static_cast<Connection*>(fuse_req_userdata(request))),
        raw(request),
        inode(connection.incoming->header.nodeid),
        id(id_on(connection.number, connection.incoming->header.unique)),
        party(connection.incoming.get_deleter().entry.party),
        buffer(*connection.incoming) {}
  // Of a DataRequest, which is not answered through this.
  Request(Connection& its_connection, KeptRequests::Buffer& kept)
      : connection(its_connection),
        inode(kept.header.nodeid),
        id(id_on(connection.number, kept.header.unique)),
        buffer(kept) {}

  FileId file() const { return filesystem.nodes.file_of(inode); }
  SeenSize seen_size(const Attributes& found) const;  // unless a lease knows better
  Opening& opening(uint64_t file_handle) const { return filesystem.files.at({file_handle}); }
  // This request's own opening of its file, which an earlier daemon may have made. What is done
  // through it keeps its lease across a restart and fails after a takeover, so it can be repeated.
  Task<Result<Opening*>> open(Marks marks, uint32_t rights) const;
  // For an open with those flags. One that cannot read is no disk's, and its caller stays unknown.
  Task<Program> identify_caller(int flags) const;
  // For an opening that the kernel is to have. If that fails, the opening has been closed.
  Task<Status> assign_to_caller(Opening& opening, Program program, int flags) const;
  // At a lock of QEMU's first byte, which may be the first sign of a guest.
  Task<Status> assign_to_locker(Opening& opening, Process locker) const;
  // At a seek to the end, the only sign of a guest that was given a descriptor and takes no locks.
  Task<Status> assign_to_seeker(Opening& opening) const;
  uint32_t user() const { return fuse_req_ctx(raw)->uid; }
  Caller caller() const;  // only until the answer
  // Whether an earlier daemon has made the change that this asks for. If not, it may be made now.
  Task<Result<bool>> is_done(Volume& volume) const;
  // Fails if a peer has taken this host over since the first daemon to serve this request asked.
  Status require_same_lineage(const Volume& volume) const;

  // The present incarnation. While the daemon is rejoining, this waits a little for the next.
  Task<std::shared_ptr<Volume>> volume() const;

  Status reply_errno(int number) const;
  Status reply_done() const { return reply_errno(0); }
  void reply_error(const Error& error, std::string_view name = "") const;
  Status reply_entry(const Attributes& found) const;
  Status reply_node(uint64_t node, const Attributes& found) const;  // even if it is old
  Status reply_attributes(const Attributes& found) const;
  // With the attributes of a file that was created. Closes the opening if the caller has gone, or
  // is a guest that is refused.
  Task<Status> reply_opened(Opening& opening, const Attributes* created = nullptr) const;

  // `name` is for the log, if the request is about one.
  void serve(Task<Status> operation, std::string name = "") const;

  Connection& connection;
  Filesystem& filesystem = connection.filesystem;
  fuse_req_t raw = nullptr;
  fuse_ino_t inode;
  uint64_t id;  // never used twice on one mount, so it serves as the handle of what it opens
  Party party{};
  KeptRequests::Buffer& buffer;
  const fuse_in_header& header = buffer.header;
  RequestNote& note = buffer.note;
  Instant arrived = filesystem.host.loop().now();  // or when the reads for its answer were sent
};

fuse_attr to_kernel(const Attributes& attributes);

// Of a directory.
inline FileId file_id(fuse_ino_t inode) { return FileId::from_inode_number(inode); }

// What libfuse points to is gone after an operation's first wait, so operations get copies.
inline std::string owned(const char* text) { return text; }
template <typename T>
T owned(T* pointer) {
  return pointer ? *pointer : T{};
}
template <std::integral T>
T owned(T number) {
  return number;
}

inline void note_name(const char*& name, const char* argument) { name = argument; }
void note_name(const char*&, auto) {}

// operations.lookup = route<lookup>;
template <auto operation, typename... Arguments>
void route(fuse_req_t raw, Arguments... arguments) {
  Request request(raw);
  const char* name = "";
  (note_name(name, arguments), ...);
  request.serve(operation(request, owned(arguments)...), name);
}

void add_attribute_operations(fuse_lowlevel_ops& operations);
void add_file_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);
void add_name_operations(fuse_lowlevel_ops& operations);

// For close(2), which drops all of a process's POSIX locks on the file.
Task<Status> drop_locks(Opening& opening, LockOwner owner, bool is_inherited);

}  // namespace atsfs::fuse
