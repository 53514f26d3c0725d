#include "fuse/exported_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "fuse/request.h"
#include "machine/background_closer.h"

namespace atsfs::fuse {

Result<ConnectionNumber> ExportedFiles::free_number() {
  for (size_t tried = 1; tried < max_connections; ++tried) {
    last_given_.value = last_given_.value % (max_connections - 1) + 1;
    if (!served_.contains(last_given_) && !waiting_.contains(last_given_)) return last_given_;
  }
  return fail(Code::no_space, "a volume can have {} file exports on a host; unexport some",
              max_connections - 1);
}

void ExportedFiles::add(FileConnection::Setup setup) {
  const ConnectionNumber number = setup.number;
  if (filesystem_) return connect(std::move(setup)).start({});
  ATSFS_ASSERT(waiting_.emplace(number, std::move(setup)).second);
}

FileConnection& ExportedFiles::connect(FileConnection::Setup setup) {
  Served& served = served_[setup.number];
  ATSFS_ASSERT(!served.connection);
  served.file = setup.file;
  served.connection = std::make_unique<FileConnection>(*filesystem_, desks_, std::move(setup));
  return *served.connection;
}

Task<> ExportedFiles::remove(ConnectionNumber number) {
  waiting_.erase(number);
  if (!removing_) co_return;
  auto permit = co_await removing_->acquire();
  if (!served_.contains(number)) co_return;
  co_await served_.at(number).connection->stop();
  co_await forget(number);
  // The last close fails the reads that we have not taken, which can wait as any answer can.
  const int last = fcntl(served_.at(number).connection->device(), F_DUPFD_CLOEXEC, 0);
  served_.erase(number);
  if (last >= 0) std::make_shared<BackgroundCloser>()->close(last);
}

// The node goes last, since it is how the next daemon would find the rest.
Task<> ExportedFiles::forget(ConnectionNumber number) {
  const uint64_t root = Nodes::root_of(number);
  for (Opening* opening : filesystem_->files.openings_on(root, filesystem_->nodes.file_of(root))) {
    if (filesystem_->files.is_guests(*opening)) opening->handle->strand();
    (void)co_await filesystem_->files.drop(*opening);  // nobody is left to tell
  }
  filesystem_->kept.erase(Shelf::greeting, number.value);
  filesystem_->nodes.forget(root, 1);
}

auto ExportedFiles::use_of(ConnectionNumber number) const -> Use {
  using enum Use::State;
  const auto found = served_.find(number);
  if (found == served_.end()) return {};
  const auto& [file, connection] = found->second;
  Use use{.may_be_closing = true};
  for (const Opening* opening : filesystem_->files.openings_on(Nodes::root_of(number), file)) {
    const Handle& handle = *opening->handle;
    const Use::State state = connection->is_holding(*opening) ? held
                             : opening->may_be_resumed()      ? suspended
                             : handle.is_suspended()          ? refused
                             : handle.is_leased()             ? leased
                                                              : open;
    if (state > use.state) use.state = state, use.process = handle.token().process;
    use.may_be_closing &= opening->marks.flushed;
  }
  return use;
}

Task<> ExportedFiles::start(Filesystem& filesystem, KeptMount& mount) {
  filesystem_ = &filesystem;
  removing_.emplace(filesystem.host.loop());
  WorkerPool& workers = filesystem.host.workers();
  for (ThreadId thread; thread.value <= workers.count(); ++thread) {
    desks_.emplace_back(workers.loop(thread), mount.exports_requests(thread));
  }
  auto inherited_device = [this](ConnectionNumber number) {
    const auto found = waiting_.find(number);
    const bool is_inherited = found != waiting_.end() && found->second.is_inherited;
    return is_inherited ? found->second.device.number() : -1;
  };
  for (ConnectionNumber number{1}; number.value < max_connections; ++number) {
    const bool has_ended =
        filesystem.nodes.find(Nodes::root_of(number)) && inherited_device(number) < 0;
    if (has_ended) co_await forget(number);
  }

  // The last daemon may have had more workers.
  std::map<ConnectionNumber, std::vector<KeptRequests::Kept>> inherited;
  size_t count = 0;
  for (ThreadId thread; thread.value < max_threads; ++thread) {
    for (KeptRequests::Kept& request :
         mount.exports_requests(thread).inherit(inherited_device, [](KeptRequests::Buffer& kept) {
           return Party{Party::Kind::file, kept.note.connection.value};
         })) {
      filesystem.admitted_writes.add(*request);
      inherited[request->note.connection].push_back(std::move(request));
      ++count;
    }
  }
  if (count > 0) spdlog::info("going on with {} requests of file exports", count);
  for (auto& [number, setup] : std::exchange(waiting_, {})) {
    std::ranges::sort(inherited[number], {}, [](const auto& kept) { return kept->header.unique; });
    connect(std::move(setup)).start(std::move(inherited[number]));
  }
}

// Their openings are closed with the mount's, once no keeper could pass the connections on.
Task<> ExportedFiles::stop() {
  EventLoop& core = filesystem_->host.loop();
  auto permit = co_await removing_->acquire();
  TaskGroup stopping(core);
  for (auto& [number, served] : served_) stopping.spawn(served.connection->stop());
  (void)co_await stopping.join();
  served_.clear();
  for (Desk& desk : desks_) {
    (void)co_await run_on(desk.loop, core, [&] { return desk.serving.join(); });
  }
  desks_.clear();
  filesystem_ = nullptr;
}

}  // namespace atsfs::fuse
