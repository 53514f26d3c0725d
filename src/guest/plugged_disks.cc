#include "guest/plugged_disks.h"

#include <fstream>

#include "base/hooks.h"
#include "machine/control.h"
#include "machine/daemon_call.h"
#include "machine/mount_table.h"
#include "machine/outputs.h"

namespace atsfs {
namespace {

constexpr Duration patience_with_a_daemon = 30s, gap_between_calls = 100ms;
constexpr uint64_t room_for_an_answer = 4 * KiB;

std::filesystem::path path_of_list(Process process, std::string_view ending) {
  const std::filesystem::path directory = runtime_root(0) / "domains";
  const std::string birth = std::to_string(process.birth);
  std::error_code ignored;
  const bool is_unique = exists(directory / birth, ignored) ||
                         exists(directory / fmt::format("{}{}", birth, ending), ignored);
  return directory / (is_unique ? fmt::format("{}{}", birth, ending)
                                : fmt::format("{}-{}{}", birth, process.id, ending));
}

std::ifstream open_list(Process process, std::string_view ending = "") {
  return std::ifstream(path_of_list(process, ending));
}

std::optional<std::vector<std::string>> listed_paths(Process process, uint64_t volume_id) {
  std::ifstream file = open_list(process);
  const Json list = Json::parse(file, nullptr, /*allow_exceptions=*/false);
  if (!list.is_object()) return std::nullopt;
  const std::string volume = fmt::format("{:016x}", volume_id);
  if (!list.contains(volume)) return std::vector<std::string>();
  const auto paths = field<std::vector<std::string>>(list, volume.c_str());
  return paths ? std::optional(*paths) : std::nullopt;
}

// That daemon may be restarting.
Task<Result<Json>> note_given(EventLoop& loop, Json request) {
  CO_ASSIGN(const std::string socket, field<std::string>(request, "control_socket"));
  request["command"] = "note_given";
  for (const Instant deadline = loop.now() + patience_with_a_daemon; loop.now() < deadline;) {
    const std::optional<std::string> answer = co_await exchange_with_daemon(
        loop, socket, to_line(request), room_for_an_answer, deadline - loop.now());
    if (answer && answer->ends_with('\n')) co_return parse_answer(*answer);
    co_await loop.sleep(gap_between_calls);
  }
  co_return fail(Code::not_ready, "its daemon does not answer");
}

}  // namespace

Task<> note_save(Runtime& runtime, Process process) {
  if (!is_libvirts(process)) co_return;
  const std::filesystem::path note = path_of_list(process, ".save");
  const std::string outputs = co_await find_outputs(runtime, process);
  // A snapshot gives up a disk again after its memory is saved, perhaps before the hook has looked.
  if (!outputs.empty()) std::ofstream(note, std::ios::app) << outputs;
}

Task<Status> announce_disk(Host& host, Process process) {
  std::ifstream file = open_list(process, ".records");
  if (!file || !guard("foreign_disk_is_announced")) co_return ok();
  const Json records = Json::parse(file, nullptr, /*allow_exceptions=*/false);
  if (!records.is_array()) co_return fail(Code::io, "cannot read where its VM's XML is kept");
  const std::string own = host.control_socket();
  auto is_here = [&](const Json& any) { return field<std::string>(any, "control_socket") == own; };
  if (std::ranges::any_of(records, is_here)) co_return ok();
  for (const Json& record : records) {
    const Result<Json> noted = co_await note_given(host.loop(), record);
    if (noted) continue;
    co_return fail(Code::io, "process {} gets no new disk, since {} cannot record that: {}",
                   process.id, field<std::string>(record, "mountpoint").value_or("a volume"),
                   noted.error().message);
  }
  co_return ok();
}

bool is_libvirts(Process process) { return open_list(process).is_open(); }

Task<bool> is_plugged_in(Volume& volume, Process process, FileId file) {
  const auto listed = listed_paths(process, volume.volume_id());
  if (!listed) co_return false;
  const Result<std::string> path = co_await volume.path_of(file);
  co_return path&& std::ranges::find(*listed, *path) == listed->end();
}

}  // namespace atsfs
