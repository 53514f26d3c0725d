#include "export/export_service.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "base/hooks.h"
#include "base/semaphore.h"
#include "export/export.h"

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
  explicit ExportService(Host& host) : host_(host), inherited_(load_records(host.saved_state())) {}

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
  // A failure erases its record: one that sat out an incarnation could never be trusted again.
  Task<Status> launch(ExportRecord record, Export::Origin origin) {
    const std::string socket = record.options.socket;
    auto served = std::make_unique<Export>(host_, std::move(record));
    const Status started = co_await served->start(origin);
    if (started) {
      exports_[socket] = std::move(served);
    } else {
      erase_record(host_.saved_state(), socket);
    }
    co_return started;
  }

  Task<> restore(ExportRecord record) {
    const Status status = co_await launch(std::move(record), Export::Origin::earlier_daemon);
    if (!status) spdlog::error("an export could not be restored: {}", status.error().message);
  }

  Task<> erase(std::string socket) {
    co_await exports_.at(socket)->stop();
    exports_.erase(socket);
    erase_record(host_.saved_state(), socket);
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
    CO_TRY(co_await launch({.options = options}, Export::Origin::command));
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
  std::vector<ExportRecord> inherited_;  // until start()
  Semaphore changing_{host_.loop()};
  std::map<std::string, std::unique_ptr<Export>> exports_;  // by socket
};

}  // namespace

std::unique_ptr<Service> make_export_service(Host& host) {
  return std::make_unique<ExportService>(host);
}

}  // namespace atsfs::vhost
