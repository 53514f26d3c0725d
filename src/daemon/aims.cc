#include "daemon/aims.h"

namespace atsfs {

void to_json(Json& json, const Aim& aim) {
  json = Json::array({aim.snapshot.file.inode_number(), aim.snapshot.epoch.value,
                      aim.snapshot.identity.value, aim.name, aim.size, aim.images_size,
                      aim.images_epoch.value, aim.write_count});
}

void from_json(const Json& json, Aim& aim) {
  aim.snapshot.file = FileId::from_inode_number(json.at(0).get<uint64_t>());
  json.at(1).get_to(aim.snapshot.epoch.value);
  json.at(2).get_to(aim.snapshot.identity.value);
  json.at(3).get_to(aim.name);
  json.at(4).get_to(aim.size);
  json.at(5).get_to(aim.images_size);
  json.at(6).get_to(aim.images_epoch.value);
  json.at(7).get_to(aim.write_count);
}

Task<Result<Aim>> aim_of(const Json& request, Snapshots& snapshots, FileId file, std::string name) {
  if (request.contains("aim")) co_return field<Aim>(request, "aim");
  if (is_repeated(request) && !wants_aim(request)) co_return fail(cut_off_in_doubt());
  co_return co_await snapshots.aim_at(file, std::move(name));
}

}  // namespace atsfs
