#include "export/export_record.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

namespace atsfs::vhost {
namespace {

std::string name_of_record(const std::string& path) {
  return fmt::format("{:016x}.json", hash_of_path(path));
}

Result<ExportRecord> parse_record(const std::string& text) try {
  const Json json = Json::parse(text);
  ExportRecord record{
      .history = json.at("history"),
      .connection = {json.value("connection", uint16_t(0))},
      .size = json.at("size"),
      .state = json.at("state"),
      .guest = {json.at("guest").at(0), json.at("guest").at(1)},
      .arrival = {parse_credential(json.at("credential")).value_or(Credential::missing()),
                  json.at("unchecked")},
      .refusal = json.at("refusal"),
      .writes_through = json.at("writes_through"),
      .stopped_with = {json.value("stopped_with", uint64_t(0))},
      .has_settled_rings = json.value("settled", false),
      .connections = json.value("connections", uint64_t(0)),
      .last_writing_connection = json.value("last_writing_connection", uint64_t(0))};
  ASSIGN(record.options, parse_options(json));
  const uint16_t connection = record.connection.value;
  if (record.options.is_file && (connection == 0 || connection >= fuse::max_connections)) {
    return fail(Code::damaged, "its record is damaged");
  }
  if (const auto rings = json.find("refused_with"); rings != json.end())
    record.arrival.refused_with = {rings->at(0), {rings->at(1).get<uint64_t>()}};
  if (json.contains("token")) record.token = load_token(json["token"]);
  if (record.token.has_value() != json.contains("token") || !record.is_consistent()) {
    record.state = record.is_connected() ? DiskState::dead : DiskState::dead_and_idle;
    record.refusal = "the record of its guest is damaged";
  }
  return record;
} catch (const Json::exception& error) {
  return fail(Code::damaged, "its record is damaged: {}", error.what());
}

}  // namespace

bool ExportRecord::is_consistent() const {
  const bool has_handed_over = token && token->has_handed_over;
  switch (state) {
    case DiskState::idle:
      return !token || has_handed_over;
    case DiskState::connected:
      return !token && refusal.empty();
    case DiskState::serving:
      return token && !has_handed_over && refusal.empty();
    case DiskState::released:
      return has_handed_over && refusal.empty();
    case DiskState::interrupted:
    case DiskState::resume_refused:
      return token && !has_handed_over && !refusal.empty();
    case DiskState::refused:
    case DiskState::dead:
    case DiskState::dead_and_idle:
      return !refusal.empty();
  }
  return false;
}

void ExportRecord::enter(DiskState next) {
  ATSFS_ASSERT(may_follow(state, next));
  state = next;
  ATSFS_ASSERT(is_consistent());
}

uint64_t hash_of_path(const std::string& path) { return XXH3_64bits(path.data(), path.size()); }

Json to_json(const ExportOptions& options) {
  Json json = {{"inode", options.file.inode_number()},
               {"image", options.image},
               {"socket", options.is_file ? Json() : Json(options.path)},
               {"file", options.is_file ? Json(options.path) : Json()},
               {"read_only", options.read_only},
               {"hold", options.holds},
               {"wait_nanoseconds", options.wait.count()}};
  if (options.owner) json["owner"] = {options.owner->user, options.owner->group};
  if (!options.serial.empty()) json["serial"] = options.serial;
  return json;
}

Result<ExportOptions> parse_options(const Json& json) try {
  const bool is_file = json.value("file", Json()).is_string();
  ExportOptions options{.file = FileId::from_inode_number(json.at("inode")),
                        .image = json.at("image"),
                        .path = json.at(is_file ? "file" : "socket"),
                        .is_file = is_file,
                        .read_only = json.at("read_only"),
                        .holds = json.value("hold", false),
                        .wait = Duration(json.at("wait_nanoseconds").get<int64_t>()),
                        .serial = json.value("serial", "")};
  if (json.contains("owner")) options.owner = {json["owner"].at(0), json["owner"].at(1)};
  return options;
} catch (const Json::exception& error) {
  return fail(Code::invalid, "an export is not fully described: {}", error.what());
}

std::vector<ExportRecord> load_records(SavedState& saved) {
  const RecordFiles files = saved.records(RecordKind::exports);
  std::vector<ExportRecord> records;
  for (const std::string& name : files.names()) {
    if (Result<ExportRecord> record = parse_record(files.load(name))) {
      records.push_back(std::move(*record));
    } else {
      spdlog::error("an export could not be restored: {}: {}", name, record.error().message);
      files.erase(name);
    }
  }
  return records;
}

Status save_record(SavedState& saved, const ExportRecord& record) {
  Json json = to_json(record.options);
  json.update({{"history", record.history},
               {"connection", record.connection.value},
               {"size", record.size},
               {"guest", {record.guest.id, record.guest.birth}},
               {"state", record.state},
               {"credential", to_string(record.arrival.credential)},
               {"unchecked", record.arrival.is_unchecked},
               {"refusal", record.refusal},
               {"stopped_with", record.stopped_with.value},
               {"settled", record.has_settled_rings},
               {"connections", record.connections},
               {"last_writing_connection", record.last_writing_connection},
               {"writes_through", record.writes_through}});
  if (const auto& rings = record.arrival.refused_with)
    json["refused_with"] = {rings->state, rings->ticket.value};
  if (record.token) json["token"] = atsfs::save(*record.token);
  const std::string text = json.dump(-1, ' ', false, Json::error_handler_t::replace);
  return saved.records(RecordKind::exports).save(name_of_record(record.options.path), text);
}

void erase_record(SavedState& saved, const std::string& path) {
  saved.records(RecordKind::exports).erase(name_of_record(path));
}

}  // namespace atsfs::vhost
