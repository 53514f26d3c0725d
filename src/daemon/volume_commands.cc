// The control socket's commands that concern the volume as a whole.
#include <functional>

#include "daemon/daemon.h"

namespace atsfs {
namespace {

Task<Result<Json>> state(Daemon* daemon, Json) { co_return daemon->state(); }

Task<Result<Json>> activity(Daemon* daemon, Json) {
  Json images = Json::array();
  for (const auto& [file, meter] : daemon->activity().meters()) {
    Json image = {{"inode", file.inode_number()},
                  {"caps", encode_caps(meter.lock()->limiter.caps())}};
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

// A command of its own, for an older daemon would ignore a new field, and name that host.
Task<Result<Json>> cancel_handoff(Daemon* daemon, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const std::string host, field<std::string>(request, "to"));
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_TRY(co_await volume->cancel_handoff(FileId::from_inode_number(inode), host));
  co_return Json::object();
}

Task<Result<Json>> handoff(Daemon* daemon, Json request) {
  // As an older program asks for it.
  if (field<bool>(request, "cancel").value_or(false)) {
    CO_ASSIGN(const std::string named, field<std::string>(request, "to"));
    if (!named.empty()) co_return co_await cancel_handoff(daemon, std::move(request));
  }
  CO_ASSIGN(uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(std::string host, field<std::string>(request, "to"));
  CO_ASSIGN(bool name_only, field<bool>(request, "name_only"));
  std::shared_ptr<Volume> volume = daemon->volume();
  const FileId file = FileId::from_inode_number(inode);
  CO_TRY(co_await volume->handoff(file, host,
                                  name_only ? HandoffMode::name_only : HandoffMode::release));
  co_return Json::object();
}

Task<Result<Json>> forget_lost_guests(Daemon* daemon, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_TRY(co_await volume->forget_stranded_guests(FileId::from_inode_number(inode)));
  co_return Json::object();
}

// `source` is the guest's host, or empty for any other. Only there can its guest be asked about,
// but a takeover also ends its lease, and only a resume brings that back.
Task<Status> check_source(Daemon* daemon, FileId file, std::string source) {
  if (source == daemon->host_name()) {
    for (const StoppedDisk& disk : daemon->stopped_disks()) {
      if (disk.file != file || !disk.is_guests) continue;
      co_return fail(Code::fenced, "its guest, process {}, is stopped; try 'atsfs resume'",
                     disk.process.id);
    }
    co_return ok();
  }
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(const std::string writer, co_await volume->writer_of(file));
  if (!writer.empty() && (source.empty() || writer == source)) co_return ok();
  if (source.empty()) source = "its host";
  co_return fail(Code::fenced,
                 "{} holds it, so its guest may remember an older disk. If {} was fenced, try "
                 "'atsfs resume' there",
                 writer.empty() ? "no host" : writer, source);
}

Task<Result<Json>> can_migrate(Daemon* daemon, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const std::string source = field<std::string>(request, "from").value_or(daemon->host_name());
  CO_TRY(co_await check_source(daemon, FileId::from_inode_number(inode), source));
  co_return Json::object();
}

Task<Result<Json>> evict(Daemon* daemon, Json request) {
  CO_ASSIGN(std::string host, field<std::string>(request, "host"));
  std::shared_ptr<Volume> volume = daemon->volume();
  CO_TRY(co_await volume->evict(host));
  co_return Json::object();
}

Task<Result<Json>> grow(Daemon* daemon, Json) {
  std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(uint64_t gained, co_await volume->grow());
  co_return Json{{"gained_bytes", gained}};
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
  daemon.add_command("handoff", std::bind_front(handoff, &daemon));
  daemon.add_command("cancel_handoff", std::bind_front(cancel_handoff, &daemon));
  daemon.add_command("forget_lost_guests", std::bind_front(forget_lost_guests, &daemon));
  daemon.add_command("can-migrate", std::bind_front(can_migrate, &daemon));
  daemon.add_command("limit", std::bind_front(&CapWatch::limit, &daemon.cap_watch()));
  daemon.add_command("evict", std::bind_front(evict, &daemon));
  daemon.add_command("grow", std::bind_front(grow, &daemon));
  daemon.add_command("add-path", std::bind_front(add_path, &daemon));
  daemon.add_command("upgrade", std::bind_front(upgrade, &daemon));
  daemon.add_command("deadlines", std::bind_front(deadlines, &daemon));
}

}  // namespace atsfs
