#include "daemon/resume.h"

#include <spdlog/spdlog.h>

namespace atsfs {
namespace {

constexpr Duration longest_wait_for_rejoin = 30s;

struct Guest {
  std::vector<StoppedDisk> disks;
  std::optional<Refusal> refusal;
  bool has_let_go = false;  // of any disk, as a migration's source does

  bool has_lost_a_disk_to_a_rival() const {
    return refusal && refusal->is_taken && !has_let_go &&
           std::ranges::any_of(disks, [&](const StoppedDisk& disk) {
             return disk.file == refusal->file && disk.is_guests;
           });
  }
};

// What a trial ends with if it finds nothing wrong.
Task<Status> end_trial() {
  co_return fail({Code::not_ready, "it was only tried", Cause::only_tried});
}

// Each of the `rows` names a guest, as describe() does.
std::map<Process, Json> by_process(const Result<std::vector<Json>>& rows) {
  std::map<Process, Json> found;
  for (const Json& row : rows.value_or(std::vector<Json>())) {
    found[{field<int32_t>(row, "process").value_or(0), field<uint64_t>(row, "birth").value_or(0)}] =
        row;
  }
  return found;
}

// From what another volume's trial has said of it.
Refusal hindrance(const Guest& guest, const Json& row) {
  const bool is_final = field<std::string>(row, "state") == "refused";
  return {guest.disks.front().file,
          {is_final ? Code::superseded : Code::not_ready,
           field<std::string>(row, "problem").value_or("")}};
}

// A host that has just come back from a stall may not yet know that it was fenced.
Task<Result<std::shared_ptr<Volume>>> joined_volume(Host& host) {
  const Instant deadline = host.loop().now() + longest_wait_for_rejoin;
  for (;; co_await host.loop().sleep(20ms)) {
    const std::shared_ptr<Volume> volume = host.volume();
    (void)co_await volume->attributes(root_directory);
    if (!volume->is_fenced()) co_return volume;
    if (host.loop().now() > deadline) {
      co_return fail(Code::not_ready, "this host has not rejoined yet; see its log, and try again");
    }
  }
}

// The guest may have closed any of its disks during a wait, so nothing waits after that check.
Task<Status> check_last(Host& host, Volume& volume, Handle& handle, const StoppedDisk& disk,
                        Guest& guest) {
  CO_TRY(co_await check_welcome(volume, handle, host.locks(handle.id())));
  if (disk.lock_again) CO_TRY(co_await disk.lock_again());
  for (const StoppedDisk& other : guest.disks) {
    const Status kept = other.check_kept ? other.check_kept() : ok();
    if (kept) continue;
    guest.refusal = {other.file, kept.error()};
    co_return kept;
  }
  co_return ok();
}

// Nothing waits before Volume::resume() has the handles, so none can have been closed.
Task<> resume(Host& host, std::shared_ptr<Volume> volume, Guest& guest, bool is_a_trial) {
  std::vector<Handle*> handles;
  std::map<Handle*, const StoppedDisk*> disk_of;
  for (StoppedDisk& disk : guest.disks) {
    const Result<Handle*> handle = disk.attach(volume);
    if (handle) {
      handles.push_back(*handle);
      disk_of[*handle] = &disk;
      guest.has_let_go |= disk.is_guests && (*handle)->token().has_given_it_up();
    } else {
      guest.refusal = {disk.file, handle.error()};
    }
  }
  const LastCheck is_welcome = [&](Handle& handle) {
    if (is_a_trial) return end_trial();
    return check_last(host, *volume, handle, *disk_of.at(&handle), guest);
  };
  const auto refusal = co_await volume->resume(std::move(handles), is_welcome, guest.refusal);
  if (!guest.refusal) guest.refusal = refusal;
  for (StoppedDisk& disk : guest.disks) {
    if (disk.settle && !guest.refusal) co_await disk.settle();
  }
  for (StoppedDisk& disk : guest.disks) {
    if (disk.conclude) disk.conclude(guest.refusal);
  }
  if (guest.refusal && guest.refusal->error.cause == Cause::only_tried) guest.refusal.reset();
}

Task<Json> describe(Volume& volume, Process process, const Guest& guest, bool was_tried) {
  std::map<FileId, std::string> paths;
  for (const StoppedDisk& disk : guest.disks) {
    const Result<std::string> path = co_await volume.path_of(disk.file);
    paths[disk.file] = path.value_or(fmt::format("inode {}", disk.file.inode_number()));
  }
  Json files = Json::array();
  for (const auto& [file, path] : paths) {
    files.push_back({{"inode", file.inode_number()}, {"path", path}});
  }
  std::string state = was_tried ? "resumed" : "suspended", problem;
  if (guest.refusal) {
    state = guest.refusal->is_final() ? "refused" : "suspended";
    problem = fmt::format("{}: {}", paths[guest.refusal->file], guest.refusal->error.message);
    spdlog::warn("process {} is not resumed. {}", process.id, problem);
  } else if (was_tried) {
    spdlog::info("process {} is resumed", process.id);
  }
  co_return Json{{"process", process.id}, {"birth", process.birth},
                 {"files", files},        {"state", state},
                 {"problem", problem},    {"taken", guest.has_lost_a_disk_to_a_rival()}};
}

class ResumeCommand {
 public:
  ResumeCommand(Host& host, std::function<std::vector<StoppedDisk>()> list)
      : host_(host), list_(std::move(list)) {}

  Task<Result<Json>> run(Json request) {
    CO_ASSIGN(const bool only_list, field<bool>(request, "list"));
    const Result<uint64_t> inode = field<uint64_t>(request, "inode");
    const auto on_trial = by_process(field<std::vector<Json>>(request, "trial"));
    const auto hindered = by_process(field<std::vector<Json>>(request, "hindered"));
    const bool is_a_trial = !on_trial.empty();
    auto permit = co_await running_.acquire();
    std::shared_ptr<Volume> volume = host_.volume();
    if (!only_list) {
      CO_ASSIGN(volume, co_await joined_volume(host_));
    }

    std::map<Process, Guest> guests;
    for (StoppedDisk& disk : list_()) guests[disk.process].disks.push_back(std::move(disk));
    std::erase_if(guests, [&](const auto& entry) {
      if (is_a_trial) return !on_trial.contains(entry.first);
      return std::ranges::none_of(entry.second.disks, [&](const StoppedDisk& disk) {
        return disk.is_suspended && (!inode || disk.file.inode_number() == *inode);
      });
    });
    if (!only_list) {
      TaskGroup resuming(host_.loop());
      for (auto& [process, guest] : guests) {
        if (const auto row = hindered.find(process); row != hindered.end())
          guest.refusal = hindrance(guest, row->second);
        resuming.spawn(resume(host_, volume, guest, is_a_trial));
      }
      (void)co_await resuming.join();
    }
    Json all = Json::array();
    for (const auto& [process, guest] : guests) {
      all.push_back(co_await describe(*volume, process, guest, !only_list && !is_a_trial));
    }
    co_return all;
  }

 private:
  Host& host_;
  std::function<std::vector<StoppedDisk>()> list_;
  Semaphore running_{host_.loop()};
};

}  // namespace

ControlCommand make_resume_command(Host& host, std::function<std::vector<StoppedDisk>()> list) {
  return std::bind_front(&ResumeCommand::run,
                         std::make_shared<ResumeCommand>(host, std::move(list)));
}

}  // namespace atsfs
