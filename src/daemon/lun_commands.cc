#include "daemon/lun_commands.h"

#include "daemon/daemon.h"

namespace atsfs {
namespace {

Task<Result<Json>> describe(Daemon* daemon, Json request) {
  const std::shared_ptr<Device> device = daemon->rejoiner().share_device();
  if (request.contains("ask_the_array")) CO_TRY(co_await device->refresh_info());
  const DeviceInfo& info = device->info();
  co_return Json{{"sectors", info.sectors},         {"volatile_cache", info.volatile_cache},
                 {"zeroing", info.zeroing},         {"takes_unmap", info.takes_unmap},
                 {"is_thin", info.is_thin},         {"description", info.description},
                 {"designators", info.designators}, {"model", info.model},
                 {"fingerprint", info.fingerprint}, {"lios_own", info.has_lios_own_backstore}};
}

Task<Result<Json>> read_sectors(Daemon* daemon, Json request) {
  CO_ASSIGN(const std::string lun, field<std::string>(request, "lun"));
  CO_ASSIGN(const uint64_t first, field<uint64_t>(request, "first"));
  CO_ASSIGN(const uint64_t sectors, field<uint64_t>(request, "sectors"));
  const std::shared_ptr<Device> device = daemon->rejoiner().share_device();
  const DeviceInfo& info = device->info();
  if (lun != info.description || sectors == 0 ||
      sectors > longest_read_for_a_command / sector_bytes || first > info.sectors ||
      sectors > info.sectors - first) {
    co_return fail(Code::invalid, "{} has no such sectors", info.description);
  }
  Bytes bytes(sectors * sector_bytes);
  const iovec into = as_iovec(bytes);
  const Status read = co_await device->read({first}, {&into, 1}, Lane::background);
  if (failed_with(read, Code::io)) co_return Json{{"unreadable", read.error().message}};
  CO_TRY(read);
  co_return Json::binary(std::move(bytes));
}

Task<Result<Json>> read_keys(Daemon* daemon, Json) {
  const std::shared_ptr<Device> device = daemon->rejoiner().share_device();
  CO_ASSIGN(const std::vector<Key> keys, co_await device->registered_keys());
  CO_ASSIGN(const bool reserved, co_await device->is_reserved());
  Json values = Json::array();
  for (const Key key : keys) values.push_back(key.value);
  co_return Json{{"keys", values}, {"reserved", reserved}};
}

}  // namespace

void add_lun_commands(Daemon& daemon) {
  daemon.add_command("lun", std::bind_front(describe, &daemon));
  daemon.add_command("lun-sectors", std::bind_front(read_sectors, &daemon));
  daemon.add_command("lun-keys", std::bind_front(read_keys, &daemon));
}

Result<DeviceInfo> decode_device_info(const Json& answer) {
  DeviceInfo info;
  ASSIGN(info.sectors, field<uint64_t>(answer, "sectors"));
  ASSIGN(info.volatile_cache, field<bool>(answer, "volatile_cache"));
  ASSIGN(info.zeroing, field<Zeroing>(answer, "zeroing"));
  ASSIGN(info.takes_unmap, field<bool>(answer, "takes_unmap"));
  ASSIGN(info.is_thin, field<bool>(answer, "is_thin"));
  ASSIGN(info.description, field<std::string>(answer, "description"));
  ASSIGN(info.designators, field<Bytes>(answer, "designators"));
  ASSIGN(info.model, field<std::string>(answer, "model"));
  ASSIGN(info.fingerprint, field<uint64_t>(answer, "fingerprint"));
  info.has_lios_own_backstore = field<bool>(answer, "lios_own").value_or(false);
  return info;
}

}  // namespace atsfs
