// The control socket's commands that concern the volume as a whole.
#include <functional>

#include "daemon/aims.h"
#include "daemon/backup_commands.h"
#include "daemon/clone_command.h"
#include "daemon/daemon.h"
#include "daemon/guest_commands.h"
#include "daemon/record_commands.h"
#include "daemon/snapshot_commands.h"
#include "lease/file_records.h"

namespace atsfs {
namespace {

Task<Result<Json>> state(Daemon* daemon, Json) { co_return daemon->state(); }

Task<Result<Json>> activity(Daemon* daemon, Json) {
  Json images = Json::array();
  for (const auto& [file, meter] : daemon->activity().meters()) {
    Json image = {
        {"inode", file.inode_number()},
        {"caps", encode_caps(meter.lock()->limiter.caps())},
        {"nanoseconds_at_limit", meter.lock()->limiter.time_in_debt(daemon->loop().now()).count()},
        {"nanoseconds_held", meter.lock()->limiter.time_held.count()},
        {"waited_seconds", meter.lock()->long_wait(daemon->loop().now()) / 1s}};
    for (size_t operation = 0; operation < operation_names.size(); ++operation) {
      const Tally tally = meter.lock()->tallies()[operation];
      image[std::string(operation_names[operation])] = {{"requests", tally.requests},
                                                        {"bytes", tally.bytes},
                                                        {"nanoseconds", tally.time.count()}};
    }
    images.push_back(std::move(image));
  }
  co_return Json{{"nanoseconds", daemon->loop().now().time_since_epoch().count()},
                 {"requests_on_workers", daemon->activity().totals().requests_on_workers},
                 {"images", images}};
}

Task<Result<Json>> evict(Daemon* daemon, Json request) {
  CO_ASSIGN(std::string host, field<std::string>(request, "host"));
  std::shared_ptr<Volume> volume = daemon->volume();
  CO_TRY(co_await volume->evict(host));
  co_return Json::object();
}

Task<Result<Json>> forget(Daemon* daemon, Json request) {
  CO_ASSIGN(std::string host, field<std::string>(request, "host"));
  std::shared_ptr<Volume> volume = daemon->volume();
  CO_TRY(co_await volume->forget(host));
  co_return Json::object();
}

Task<Result<Json>> protect(Daemon* daemon, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const bool on, field<bool>(request, "on"));
  std::shared_ptr<Volume> volume = daemon->volume();
  const FileId file = FileId::from_inode_number(inode);
  if (is_repeated(request)) {  // nothing tells whether somebody has undone the first attempt
    CO_ASSIGN(const FileRecords records,
              co_await read_file(volume->snapshots().context().session, file));
    if (records.lease.is_protected != on) {
      co_return fail(
          Code::io,
          "the command was cut off, and the file is {}protected now; run it again if need be",
          on ? "not " : "");
    }
  }
  CO_TRY(co_await volume->set_protected(file, on));
  co_return Json::object();
}

Task<Result<Json>> grow(Daemon* daemon, Json) {
  std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(uint64_t gained, co_await volume->grow());
  co_return Json{{"gained_bytes", gained}};
}

Task<Result<Json>> mend(Daemon* daemon, Json) {
  std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(const auto done, co_await volume->mend());
  co_return Json{{"done", done}};
}

Task<Result<Json>> add_path(Daemon* daemon, Json request) {
  CO_ASSIGN(std::string url, field<std::string>(request, "url"));
  CO_TRY(co_await daemon->rejoiner().add_path(url));
  co_return Json{{"url", daemon->rejoiner().url()}};
}

Task<Result<Json>> upgrade(Daemon* daemon, Json request) {
  CO_ASSIGN(uint64_t wanted, field<uint64_t>(request, "features"));
  std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(Features switched_on, co_await volume->switch_on({uint32_t(wanted)}));
  co_return Json{{"switched_on", switched_on.bits}};
}

Task<Result<Json>> deadlines(Daemon* daemon, Json request) {
  CO_ASSIGN(uint64_t grace, field<uint64_t>(request, "grace"));
  CO_ASSIGN(uint64_t window, field<uint64_t>(request, "stale_window"));
  std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(Deadlines now, co_await volume->change_deadlines({Duration(grace), Duration(window)}));
  co_return Json{{"grace", now.grace.count()}, {"stale_window", now.stale_window.count()}};
}

}  // namespace

void add_volume_commands(Daemon& daemon) {
  daemon.add_command("state", std::bind_front(state, &daemon));
  daemon.add_command("activity", std::bind_front(activity, &daemon));
  add_guest_commands(daemon);
  add_record_commands(daemon);
  add_clone_command(daemon);
  add_snapshot_commands(daemon);
  add_backup_commands(daemon);
  daemon.add_command("limit", std::bind_front(&CapWatch::limit, &daemon.cap_watch()));
  daemon.add_command("total-limit", std::bind_front(&CapWatch::total_limit, &daemon.cap_watch()));
  daemon.add_command("weight", std::bind_front(&CapWatch::weight, &daemon.cap_watch()));
  daemon.add_command("quota", std::bind_front(&CapWatch::quota, &daemon.cap_watch()));
  daemon.add_command("protect", std::bind_front(protect, &daemon));
  daemon.add_command("forget", std::bind_front(forget, &daemon));
  daemon.add_command("evict", std::bind_front(evict, &daemon));
  daemon.add_command("grow", std::bind_front(grow, &daemon));
  daemon.add_command("mend", std::bind_front(mend, &daemon));
  daemon.add_command("add-path", std::bind_front(add_path, &daemon));
  daemon.add_command("upgrade", std::bind_front(upgrade, &daemon));
  daemon.add_command("deadlines", std::bind_front(deadlines, &daemon));
}

}  // namespace atsfs
