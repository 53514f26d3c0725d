#include "fuse/fuse_service.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/posix/stream_descriptor.hpp>
#include <cstring>

#include "base/completion.h"
#include "base/hooks.h"
#include "fuse/adopted_openings.h"
#include "fuse/held_up.h"
#include "fuse/leaseless_locks.h"
#include "fuse/reader_rotation.h"
#include "fuse/request.h"

namespace atsfs::fuse {
namespace {

constexpr Duration gap_between_keepers = 200ms, gap_between_tendings = 1s;

std::string mount_options(const FuseOptions& options) {
  char* source = nullptr;
  ATSFS_ASSERT(fuse_opt_add_opt_escaped(&source, options.source.c_str()) == 0);
  std::unique_ptr<char, decltype(&free)> owner(source, free);
  // We judge too, but access(2), chdir and capabilities that concern no file are left to it.
  const char* const judging = guard("kernel_judges_rights") ? "default_permissions," : "";
  return fmt::format("-o{}allow_other,noatime,noexec,fsname={},subtype={}", judging, source,
                     options.subtype);
}

class FuseService final : public Service {
 public:
  FuseService(Host& host, KeptMount& mount, ExportedFiles& exported, FuseOptions options)
      : host_(host),
        mount_(mount),
        exported_(exported),
        options_(std::move(options)),
        filesystem_(std::in_place, host, mount.records()),
        keeper_(host.loop().context()),
        tasks_(host.loop()) {
    host.add_command("check-answers", std::bind_front(&FuseService::check_answers, this));
  }

  ~FuseService() override {
    if (!connection_) return;
    mount_.let_go();
    connection_.reset();
    mount_.end();
  }

  void list_inherited_files(std::vector<InheritedFile>& inherited_files) override {
    filesystem_->files.list_inherited_files(inherited_files);
    filesystem_->snapshot_holds.list_inherited_files(inherited_files);
  }

  Task<Status> start() override {
    const uint64_t history = host_.volume()->lineage().history;
    if (mount_.is_mounted() &&
        mount_.records().all<uint64_t>(Shelf::history).at(0).second != history) {
      CO_TRY(give_up_inherited_mount());
    }
    mount_.records().put(Shelf::history, 0, history);
    CO_TRY(begin_session());
    co_await filesystem_->files.carry_on();
    inherit_cached_pages();
    filesystem_->notices.start(connection_->device());
    filesystem_->size_refresher.start();
    if (const Status controlled = connection_->window.take_control(mount_.device_number());
        !controlled) {
      spdlog::warn("a flood of requests can delay other files for longer: {}; mount as root",
                   controlled.error().message);
    }
    mount_.requests().set_bound(options_.waiting_bytes);
    // First, since the exports may change a file at once.
    std::vector<KeptRequests::Kept> inherited = inherit_requests();
    co_await exported_.start(*filesystem_, mount_);
    serve_inherited_requests(std::move(inherited));
    intake_.emplace(*connection_, mount_.requests(), std::bind_front(&FuseService::take, this));
    readers_.emplace(host_, *intake_, std::bind_front(&FuseService::note_end, this));
    co_await readers_->start();
    // Only now, or the keeper's patience would never run out with daemons that die before this.
    tasks_.spawn(keep_a_keeper());
    requests_.spawn(tend_locks());
    if (guard("unsaved_openings_are_found")) requests_.spawn(adopt_openings());
    co_return ok();
  }

  Task<> stop() override {
    filesystem_->answers.begin_unmount();
    co_await exported_.stop();
    co_await mount_.page_expiry().finish(host_.loop());
    co_await filesystem_->size_refresher.stop();
    co_await filesystem_->notices.stop();
    connection_->stopping = true;
    stop_requested_.notify_all();
    if (keeper_.is_open()) keeper_.cancel();
    co_await readers_->stop();
    (void)co_await tasks_.join();
    mount_.dismiss_keeper();
    filesystem_->files.wake_waiters();
    co_await readers_->join();
    (void)co_await requests_.join();
    filesystem_->snapshot_nodes.drop_readers();
    filesystem_->snapshot_holds.leave_the_volume();
    co_await filesystem_->files.close_all();
  }

  void note_fence() override {
    filesystem_->files.note_fence();
    filesystem_->snapshot_nodes.drop_readers();
    filesystem_->snapshot_holds.leave_the_volume();
  }
  void list_guests_handles(FileId file, std::vector<Handle*>& handles) override {
    filesystem_->files.list_guests_handles(file, handles);
  }
  void list_stopped_disks(std::vector<StoppedDisk>& disks) override {
    filesystem_->files.list_stopped_disks(
        disks, std::bind_front(&SizeRefresher::take_back_false_size, &filesystem_->size_refresher));
    for (StoppedDisk& disk : disks) {
      disk.lock_again = std::bind_front(&lock_with_snapshots, std::ref(filesystem_->snapshot_holds),
                                        disk.process, disk.lock_again);
    }
  }

 private:
  static Task<Status> lock_with_snapshots(SnapshotHolds& holds, Process guest,
                                          std::function<Task<Status>()> lock_again) {
    CO_TRY(co_await holds.require_snapshots_of(guest));
    if (lock_again) CO_TRY(co_await lock_again());
    co_return ok();
  }

  Task<Result<Json>> check_answers(Json) {
    const std::optional<uint32_t> user = filesystem_->answers.find_stuck_user();
    if (!user) co_return Json::object();
    co_return fail(Code::busy,
                   "a read of user {} waits for a locked page; end that user's FUSE mounts with "
                   "umount -f",
                   *user);
  }

  // The kernel knows files by their ids on the old volume.
  Status give_up_inherited_mount() {
    spdlog::error(
        "the files that are open in {} now fail: the LUN holds another volume or an older copy, or "
        "this daemon has another run directory than the last",
        mount_.mountpoint().string());
    filesystem_.reset();
    mount_.end();
    TRY(mount_.prepare(mount_.host_name()));
    filesystem_.emplace(host_, mount_.records());
    return ok();
  }

  Status begin_session() {
    connection_.emplace(*filesystem_, the_mount);
    const std::string where =
        mount_.is_mounted() ? fmt::format("/dev/fd/{}", fcntl(mount_.device(), F_DUPFD_CLOEXEC, 0))
                            : mount_.mountpoint().string();
    TRY(connection_->open(where, mount_options(options_)));
    if (!mount_.is_mounted()) TRY(mount_.begin(connection_->device()));
    connection_->path = mount_.mountpoint();
    TRY(mount_.page_expiry().open());
    filesystem_->page_expiry = &mount_.page_expiry();
    return ok();
  }

  void inherit_cached_pages() {
    for (FileId id : filesystem_->files.ids()) {
      const OpenFile& file = *filesystem_->files.find(id);
      for (const Opening& opening : file.openings) {
        const Node* node = filesystem_->nodes.find(opening.node());
        if (node && node->saved.was_cached)
          file.pages->note_cached(opening.node(), every_byte, true);
      }
    }
  }

  std::vector<KeptRequests::Kept> inherit_requests() {
    std::vector<KeptRequests::Kept> requests = mount_.requests().inherit(
        [this](ConnectionNumber) { return mount_.device(); },
        [this](KeptRequests::Buffer& kept) { return party_of(kept, filesystem_->files.shared()); });
    for (const KeptRequests::Kept& request : requests) filesystem_->admitted_writes.add(*request);
    return requests;
  }

  void serve_inherited_requests(std::vector<KeptRequests::Kept> requests) {
    if (connection_->recall_greeting())
      spdlog::info("going on with {} open files and {} requests", filesystem_->files.ids().size(),
                   requests.size());
    for (KeptRequests::Kept& request : requests) {
      if (connection_->may_inherit(request)) {
        dispatch(std::move(request), the_core);
      } else {
        requests_.spawn(connection_->fail_unserved(host_.loop(), std::move(request), EIO));
      }
    }
  }

  Task<> keep_a_keeper() {
    while (!connection_->stopping) {
      const Result<int> connection = mount_.start_keeper(host_.saved_state().descriptors());
      if (connection) {
        keeper_.assign(*connection);
        co_await completion([&](auto done) { keeper_.async_wait(keeper_.wait_read, done); });
        keeper_.release();
      }
      host_.saved_state().descriptors().detach();
      if (connection_->stopping) break;
      spdlog::warn("{}; trying again",
                   connection ? "the mount's keeper has died" : connection.error().message);
      co_await host_.loop().sleep(gap_between_keepers);
    }
  }

  Task<> tend_locks() {
    while (!connection_->stopping) {
      co_await stop_requested_.wait_for(gap_between_tendings);
      if (!connection_->stopping) co_await tend_leaseless_locks(filesystem_->files);
      if (!connection_->stopping) co_await filesystem_->snapshot_holds.tend();
    }
  }

  Task<> adopt_openings() {
    AdoptedOpenings adopted(host_.loop(), mount_.records(), filesystem_->snapshot_nodes,
                            filesystem_->snapshot_holds, mount_.device_number());
    for (bool is_due = true; is_due && !connection_->stopping;) {
      is_due = co_await adopted.tend();
      if (is_due && !connection_->stopping) co_await stop_requested_.wait_for(gap_between_tendings);
    }
  }

  void note_end(int error) {
    if (error != ENODEV) spdlog::error("cannot read /dev/fuse: {}", std::strerror(error));
    options_.on_unmounted();
  }

  void take(Arrival arrival) {
    KeptRequests::Kept& request = arrival.request;
    if (request.get_deleter().is_over_its_share &&
        may_refuse(filesystem_->files, request->header)) {
      return refuse(std::move(request));
    }
    dispatch(std::move(request), arrival.reader);
  }

  void refuse(KeptRequests::Kept request) {
    const Error excess{
        Code::not_ready,
        fmt::format(
            "user {} has too many requests waiting, so more are refused; raise --waiting-memory",
            request->header.uid)};
    filesystem_->failures.report(excess, filesystem_->nodes.file_of(request->header.nodeid));
    if (request->header.opcode == FUSE_WRITE && filesystem_->nodes.find(request->header.nodeid))
      filesystem_->nodes.note_failed_write(request->header.nodeid);
    requests_.spawn(
        connection_->fail_unserved(host_.loop(), std::move(request), to_errno(excess.code)));
  }

  void dispatch(KeptRequests::Kept request, ThreadId reader) {
    requests_.spawn(connection_->serve(std::move(request), reader));
  }

  Host& host_;
  KeptMount& mount_;
  ExportedFiles& exported_;
  FuseOptions options_;
  std::optional<Filesystem> filesystem_;
  std::optional<Connection> connection_;
  std::optional<Intake> intake_;
  std::optional<ReaderRotation> readers_;
  asio::posix::stream_descriptor keeper_;  // the KeptMount's
  Signal stop_requested_{host_.loop()};
  TaskGroup tasks_, requests_{host_.loop()};
};

}  // namespace

std::unique_ptr<Service> make_fuse_service(Host& host, KeptMount& mount, ExportedFiles& exported,
                                           FuseOptions options) {
  return std::make_unique<FuseService>(host, mount, exported, std::move(options));
}

}  // namespace atsfs::fuse
