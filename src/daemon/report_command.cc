#include "daemon/report_command.h"

#include "daemon/daemon.h"
#include "device/paths/incidents.h"

namespace atsfs {
namespace {

Json incidents_json() {
  Json list = Json::array();
  for (const Incident& each : recent_incidents()) {
    list.push_back({{"first", in_seconds(each.first.time_since_epoch())},
                    {"last", in_seconds(each.last.time_since_epoch())},
                    {"count", each.count},
                    {"kind", name_of(each.kind)},
                    {"path", each.path},
                    {"command", each.command},
                    {"detail", each.detail},
                    {"seconds", in_seconds(each.took)}});
  }
  return list;
}

Task<Result<Json>> report(Daemon* daemon, Json) {
  const DeviceInfo& lun = daemon->rejoiner().device().info();
  const std::shared_ptr<Volume> volume = daemon->volume();
  constexpr std::array zeroings{"WRITE SAME with UNMAP", "WRITE SAME", "WRITE"};
  co_return Json{{"array",
                  {{"model", lun.model},
                   {"lun", lun.description},
                   {"bytes", lun.sectors * sector_bytes},
                   {"thin", lun.is_thin},
                   {"volatile_cache", lun.volatile_cache},
                   {"zeroing", zeroings.at(size_t(lun.zeroing))},
                   {"preemption_drains", lun.preemption_drains},
                   {"resets_noticed", lun.resets_noticed}}},
                 {"volume",
                  {{"fencing", volume->superblock().timed_fencing ? "timed" : "reservations"},
                   {"grace_seconds", in_seconds(volume->deadlines().grace)},
                   {"stale_window_seconds", in_seconds(volume->deadlines().stale_window)},
                   {"features", to_string(volume->features())}}},
                 {"incidents", incidents_json()}};
}

}  // namespace

void add_report_command(Daemon& daemon) {
  daemon.add_command("report", std::bind_front(report, &daemon));
}

}  // namespace atsfs
