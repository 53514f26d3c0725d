#include "export/export_service.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "base/hooks.h"
#include "base/semaphore.h"
#include "export/export.h"
#include "restart/saved_state.h"

namespace atsfs::vhost {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_exports = 4096;

// A guest that holds nothing may be a migration's target, and named as the successor.
bool is_to_be_adopted(const ExportRecord& record) {
  return record.is_connected() && !record.fails_requests() && is_alive(record.guest) &&
         guard("exports_are_adopted");
}

class ExportService final : public Service {
 public:
  explicit ExportService(Host& host) : host_(host) {}

  void list_inherited_files(std::vector<InheritedFile>& inherited_files) override {
    for (const fs::path& path : RecordFile::list(directory())) {
      const Result<ExportRecord> record = RecordFile(path).load();
      if (!record || !is_to_be_adopted(*record)) continue;
      inherited_files.push_back(
          {record->options.file, record->token ? record->token->lineage : Lineage{}});
    }
  }

  Task<Status> start() override {
    TaskGroup restoring(host_.loop());
    for (const fs::path& path : RecordFile::list(directory())) {
      restoring.spawn(restore_or_drop(path));
    }
    co_await restoring.wait_until_fewer_than(1);
    host_.fd_store().withdraw_unclaimed(FdProxy::of_this_process());

    host_.add_command("export", std::bind_front(&ExportService::add, this));
    host_.add_command("unexport", std::bind_front(&ExportService::remove, this));
    host_.add_command("exports", std::bind_front(&ExportService::list, this));
    co_return ok();
  }

  Task<> stop() override {
    auto permit = co_await changing_.acquire();
    TaskGroup stopping(host_.loop());
    for (auto& [socket, served] : exports_) stopping.spawn(served->stop());
    co_await stopping.wait_until_fewer_than(1);
    exports_.clear();
  }

  void note_fence() override {
    for (auto& [socket, served] : exports_) served->disk().look_around();
  }
  bool is_exported_to(Process process) override {
    return std::ranges::any_of(exports_, [&](const auto& entry) {
      const ExportRecord& record = entry.second->disk().record();
      return record.is_connected() && record.guest == process;
    });
  }
  bool awaits_its_writer(FileId file) override {
    return std::ranges::any_of(exports_, [&](const auto& entry) {
      const ImageDisk& disk = entry.second->disk();
      return disk.record().options.file == file && disk.may_resume_writing();
    });
  }
  void list_stopped_disks(std::vector<StoppedDisk>& disks) override {
    for (auto& [socket, served] : exports_) served->disk().list_if_stopped(disks);
  }

 private:
  fs::path directory() const { return SavedFiles(host_.run_directory()).exports; }

  Task<Status> launch(RecordFile file, ExportRecord record, Export::Origin origin) {
    std::string socket = record.options.socket;
    auto served = std::make_unique<Export>(host_, std::move(file), std::move(record));
    CO_TRY(co_await served->start(origin));
    exports_[socket] = std::move(served);
    co_return ok();
  }

  Task<Status> restore(fs::path path) {
    RecordFile file(path);
    CO_ASSIGN(ExportRecord record, file.load());
    co_return co_await launch(std::move(file), std::move(record), Export::Origin::earlier_daemon);
  }

  // A record that sat out one incarnation could never be trusted again.
  Task<> restore_or_drop(fs::path path) {
    Status status = co_await restore(path);
    if (status) co_return;
    spdlog::error("an export could not be restored: {}", status.error().message);
    RecordFile::remove(path);
  }

  Task<> erase(std::string socket) {
    co_await exports_.at(socket)->stop();
    exports_.erase(socket);
    RecordFile::remove(RecordFile::path_for(directory(), socket));
  }

  Task<Result<Json>> add(Json request) {
    CO_ASSIGN(ExportOptions options, parse_options(request));
    auto permit = co_await changing_.acquire();
    if (auto found = exports_.find(options.socket); found != exports_.end()) {
      const ExportRecord& record = found->second->disk().record();
      if (record.options.file != options.file) {
        co_return fail(Code::exists,
                       "{} already serves {}. Unexport that, or choose another socket",
                       options.socket, record.options.image);
      }
      if (found->second->has_guest()) {
        if (record.options == options && !record.fails_requests()) co_return Json::object();
        co_return still_in_use(record);
      }
      co_await erase(options.socket);
    }
    if (exports_.size() >= max_exports) {
      co_return fail(Code::no_space, "a host can have {} exports; unexport some", max_exports);
    }
    fs::path path = RecordFile::path_for(directory(), options.socket);
    Status status =
        co_await launch(RecordFile(path), {.options = options}, Export::Origin::command);
    if (!status) RecordFile::remove(path);
    CO_TRY(status);
    co_return Json::object();
  }

  // By socket, by inode, or by both.
  Task<Result<Json>> remove(Json request) {
    Result<uint64_t> inode = field<uint64_t>(request, "inode");
    Result<std::string> socket = field<std::string>(request, "socket");
    CO_ASSIGN(bool force, field<bool>(request, "force"));
    auto permit = co_await changing_.acquire();
    std::vector<std::string> chosen;
    for (auto& [path, served] : exports_) {
      const ExportRecord& record = served->disk().record();
      if (socket && *socket != path) continue;
      if (inode ? *inode != record.options.file.inode_number() : !socket) continue;
      if (served->has_guest() && !force) co_return still_in_use(record);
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
    for (const auto& [socket, served] : exports_) all.push_back(served->disk().describe());
    co_return all;
  }

  static std::unexpected<Error> still_in_use(const ExportRecord& record) {
    return fail(Code::busy, "the guest in process {} is using {}. Stop it first", record.guest.id,
                record.options.socket);
  }

  Host& host_;
  Semaphore changing_{host_.loop()};
  std::map<std::string, std::unique_ptr<Export>> exports_;  // by socket
};

}  // namespace

std::unique_ptr<Service> make_export_service(Host& host) {
  return std::make_unique<ExportService>(host);
}

}  // namespace atsfs::vhost
