#include "export/export_service.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "base/hooks.h"
#include "base/semaphore.h"
#include "export/file_export.h"
#include "export/socket_export.h"
#include "guest/plugged_disks.h"
#include "machine/programs.h"

namespace atsfs::vhost {
namespace {

constexpr size_t max_exports = 4096;

// A guest that holds nothing may be a migration's target, and named as the successor.
bool is_to_be_adopted(const ExportRecord& record) {
  return record.is_connected() && !record.fails_requests() && is_alive(record.guest) &&
         guard("exports_are_adopted");
}

class ExportService final : public Service {
 public:
  ExportService(Host& host, fuse::ExportedFiles& files)
      : host_(host), files_(files), inherited_(load_records(host.saved_state())) {}

  void list_inherited_files(std::vector<InheritedFile>& inherited_files) override {
    for (const ExportRecord& record : inherited_) {
      if (!is_to_be_adopted(record)) continue;
      inherited_files.push_back(
          {record.options.file, record.token ? record.token->lineage : Lineage{}});
    }
  }

  Task<Status> start() override {
    TaskGroup restoring(host_.loop());
    for (ExportRecord& record : std::exchange(inherited_, {}))
      restoring.spawn(restore(std::move(record)));
    co_await restoring.wait_until_fewer_than(1);

    host_.add_command("export", std::bind_front(&ExportService::add, this));
    host_.add_command("unexport", std::bind_front(&ExportService::remove, this));
    host_.add_command("exports", std::bind_front(&ExportService::list, this));
    co_return ok();
  }

  Task<> stop() override {
    (void)co_await erasing_.join();
    auto permit = co_await changing_.acquire();
    TaskGroup stopping(host_.loop());
    for (auto& [path, served] : exports_) stopping.spawn(served->stop());
    co_await stopping.wait_until_fewer_than(1);
    exports_.clear();
  }

  void note_fence() override {
    for (ImageDisk* disk : disks()) disk->look_around();
  }
  bool is_exported_to(Process process) override {
    return std::ranges::any_of(disks(), [&](const ImageDisk* disk) {
      return disk->record().is_connected() && disk->record().guest == process;
    });
  }
  bool awaits_its_writer(FileId file) override {
    return std::ranges::any_of(disks(), [&](const ImageDisk* disk) {
      return disk->record().options.file == file && disk->may_resume_writing();
    });
  }
  bool has_writer_on_a_socket(FileId file) override {
    return std::ranges::any_of(disks(), [&](const ImageDisk* disk) {
      return disk->record().options.file == file && disk->is_open_for_writing();
    });
  }
  void list_stopped_disks(std::vector<StoppedDisk>& stopped) override {
    for (ImageDisk* disk : disks()) disk->list_if_stopped(stopped);
    auto refuse = [](const std::shared_ptr<Volume>&) -> Result<Handle*> {
      return fail(Code::superseded, "this guest's export was ended under it");
    };
    for (const auto& [guest, files] : forced_off_.of_living_guests()) {
      for (FileId file : files) {
        if (guard("forced_off_guest_is_stopped")) {
          stopped.push_back(
              {.process = guest, .file = file, .is_suspended = false, .attach = refuse});
        }
      }
    }
  }
  void list_guests_handles(FileId file, std::vector<Handle*>& handles) override {
    for (const ImageDisk* disk : disks()) {
      if (disk->record().options.file == file && disk->guests_handle())
        handles.push_back(disk->guests_handle());
    }
  }

 private:
  std::vector<ImageDisk*> disks() const {
    std::vector<ImageDisk*> disks;
    for (const auto& [path, served] : exports_) {
      if (served->disk()) disks.push_back(served->disk());
    }
    return disks;
  }

  // A guest that has arrived already needs no ticket for a disk that is plugged in, or in again.
  Task<bool> is_incoming(Process guest, uid_t user, FileId file) {
    if (host_.link_watch().has_arrived(guest)) co_return false;
    if (co_await programs_.as_a_guest(guest, guest.id, user) == Program::guest) {
      const bool brings_memory = co_await programs_.starts_from_a_snapshot(guest, user);
      if (!brings_memory || !guard("loaded_snapshot_is_no_boot")) co_return false;
    }
    const std::shared_ptr<Volume> volume = host_.volume();
    co_return !co_await is_plugged_in(*volume, guest, file);
  }

  std::unique_ptr<Export> make(ExportRecord record) {
    if (!record.options.is_file)
      return std::make_unique<SocketExport>(host_, std::move(record), unexported_, forced_off_,
                                            std::bind_front(&ExportService::is_incoming, this));
    return std::make_unique<FileExport>(host_, files_, std::move(record),
                                        [this] { erasing_.spawn(erase_unmounted()); });
  }

  Task<> erase_unmounted() {
    auto permit = co_await changing_.acquire();
    std::vector<std::string> unmounted;
    for (const auto& [path, served] : exports_) {
      if (served->was_unmounted()) unmounted.push_back(path);
    }
    for (const std::string& path : unmounted) {
      spdlog::info("{} was unmounted, so its export ends", path);
      co_await erase(path);
    }
  }

  // Its QEMU connects again by itself, and would then pass for a new guest. One that had not
  // given its disk up counts as stopped.
  void remember_guest(Export& ended) {
    if (!ended.disk()) return;
    const ExportRecord& record = ended.disk()->record();
    if (!(record.is_connected() || record.token) || !is_alive(record.guest)) return;
    (void)unexported_.add(record.guest, record.options.file, 0, {});  // only root unexports
    const bool is_served_anew = std::ranges::any_of(disks(), [&](const ImageDisk* other) {
      return other != ended.disk() && other->record().state == DiskState::serving &&
             other->record().guest == record.guest &&
             other->record().options.file == record.options.file;
    });
    if (is_served_anew) return;
    if (record.state == DiskState::serving || (record.is_connected() && record.fails_requests())) {
      (void)forced_off_.add(record.guest, record.options.file, 0, {});
    }
  }

  // A failure erases its record: one that sat out an incarnation could never be trusted again.
  Task<Status> launch(ExportRecord record, Export::Origin origin) {
    const std::string path = record.options.path;
    std::unique_ptr<Export> served = make(std::move(record));
    const Status started = co_await served->start(origin);
    if (started) {
      exports_[path] = std::move(served);
    } else {
      remember_guest(*served);
      erase_record(host_.saved_state(), path);
    }
    co_return started;
  }

  Task<> restore(ExportRecord record) {
    const Status status = co_await launch(std::move(record), Export::Origin::earlier_daemon);
    if (!status) spdlog::error("an export could not be restored: {}", status.error().message);
  }

  Task<> erase(std::string path) {
    remember_guest(*exports_.at(path));  // before the release, which says that it is stranded
    co_await exports_.at(path)->stop();
    remember_guest(*exports_.at(path));  // a claim may have been under way
    exports_.erase(path);
    erase_record(host_.saved_state(), path);
  }

  Task<Result<Json>> add(Json request) {
    CO_ASSIGN(ExportOptions options, parse_options(request));
    auto permit = co_await changing_.acquire();
    if (auto found = exports_.find(options.path); found != exports_.end()) {
      Export& earlier = *found->second;
      if (earlier.options().file != options.file || earlier.options().is_file != options.is_file) {
        co_return fail(Code::exists, "{} already serves {}. Unexport that, or choose another {}",
                       options.path, earlier.options().image, options.is_file ? "path" : "socket");
      }
      const bool is_as_wanted =
          earlier.options() == options && !earlier.fails_requests() && !earlier.was_unmounted();
      if (is_as_wanted && options.is_file) co_return Json::object();
      if (const std::optional<Process> guest = co_await earlier.find_guest()) {
        if (is_as_wanted) co_return Json::object();
        co_return still_in_use(*guest, options.path);
      }
      co_await erase(options.path);
    }
    if (exports_.size() >= max_exports) {
      co_return fail(Code::no_space, "a host can have {} exports; unexport some", max_exports);
    }
    CO_TRY(co_await launch({.options = options}, Export::Origin::command));
    co_return Json::object();
  }

  // By path, by inode, or by both.
  Task<Result<Json>> remove(Json request) {
    Result<uint64_t> inode = field<uint64_t>(request, "inode");
    Result<std::string> wanted =
        field<std::string>(request, request.contains("file") ? "file" : "socket");
    CO_ASSIGN(bool force, field<bool>(request, "force"));
    auto permit = co_await changing_.acquire();
    std::vector<std::string> chosen;
    for (auto& [path, served] : exports_) {
      if (wanted && *wanted != path) continue;
      if (inode ? *inode != served->options().file.inode_number() : !wanted) continue;
      const std::optional<Process> guest = force ? std::nullopt : co_await served->find_guest();
      if (guest) co_return still_in_use(*guest, path);
      chosen.push_back(path);
    }
    if (chosen.empty()) {
      co_return fail(Code::not_found, "this host has no such export; see `atsfs exports`");
    }
    for (const std::string& path : chosen) co_await erase(path);
    co_return Json(chosen);
  }

  Task<Result<Json>> list(Json) {
    Json all = Json::array();
    for (const auto& [path, served] : exports_) {
      Json row = served->describe();
      const auto meter = host_.activity().meter(served->options().file);
      if (row["problem"] == "")
        row["problem"] = describe_wait(meter->long_wait(host_.loop().now()));
      all.push_back(std::move(row));
    }
    co_return all;
  }

  static std::unexpected<Error> still_in_use(Process guest, const std::string& path) {
    return fail(Code::busy, "the guest in process {} is using {}. Stop it first", guest.id, path);
  }

  Host& host_;
  fuse::ExportedFiles& files_;
  std::vector<ExportRecord> inherited_;  // until start()
  fuse::GuestFiles unexported_{host_.saved_state().records(RecordKind::unexported_guests)};
  fuse::GuestFiles forced_off_{host_.saved_state().records(RecordKind::forced_off_guests)};
  Programs programs_{host_.loop()};
  Semaphore changing_{host_.loop()};
  std::map<std::string, std::unique_ptr<Export>> exports_;  // by path
  TaskGroup erasing_{host_.loop()};
};

}  // namespace

std::unique_ptr<Service> make_export_service(Host& host, fuse::ExportedFiles& files) {
  return std::make_unique<ExportService>(host, files);
}

}  // namespace atsfs::vhost
