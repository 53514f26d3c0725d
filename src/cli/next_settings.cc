#include "cli/next_settings.h"

#include <ranges>

#include "cli/config.h"
#include "cli/digest_rule.h"
#include "cli/target.h"
#include "daemon/lun_commands.h"
#include "daemon/metrics.h"
#include "device/iscsi/iscsi_connection.h"
#include "device/logins.h"

namespace atsfs::cli {
namespace {

constexpr Duration longest_answer = 10s;
// The rules of all other settings are applied as the files are read.
constexpr std::array checked_settings{"config",           "url",     "initiator-name",
                                      "chap-secret-file", "metrics", "run-directory",
                                      "allow-no-digests"};

using Settings = std::map<std::string, std::string>;

Task<Result<Json>> answer_with(Json answer, Json /*request*/) { co_return answer; }

Task<Status> ask_nothing(Path& /*path*/) { co_return ok(); }

Result<Settings> read_settings_anew(CLI::App& app, Settings on_command_line) {
  for (const char* key : checked_settings) {
    CLI::Option* const option = find_option(app, key);
    option->clear();
    if (on_command_line.contains(key)) option->add_result(on_command_line[key]);
  }
  TRY(apply_config(app, on_command_line["config"]));
  return settings_on_command_line(app).get<Settings>();
}

std::vector<std::string> paths_in(const std::string& url) {
  std::vector<std::string> paths;
  for (const auto path : std::views::split(url, ',')) paths.emplace_back(path.begin(), path.end());
  return paths;
}

// A path that the daemon has already may be down, as long as one works. Each new one must work.
Status try_login(OpenOptions login, const std::string& present_url, const DeviceInfo& lun) {
  const std::string identity =
      lun.description + std::string(lun.designators.begin(), lun.designators.end());
  EventLoop loop;
  const std::string whole = login.url;
  std::vector<std::pair<std::string, KeyKind>> logins{{whole, KeyKind::host}};
  // A daemon with a new name first looks at the volume as a command would.
  if (!login.initiator_name.empty() || is_kernel_device(whole)) {
    logins.emplace_back(whole, KeyKind::observer);
  }
  for (const std::string& path : paths_in(whole)) {
    const bool is_new = std::ranges::count(paths_in(present_url), path) == 0;
    if (is_new && path != whole) logins.emplace_back(path, KeyKind::host);
  }
  for (const auto& each : logins) {
    std::tie(login.url, login.role) = each;
    ASSIGN(const std::string found, loop.run(ask_identity(loop, login)));
    if (found != identity) {
      return fail(Code::invalid, "{} does not lead to {}", login.url, lun.description);
    }
  }
  return ok();
}

// The present sessions outlast a change of the array's secrets, initiators or digests. An array
// that is away is no obstacle, since the next daemon waits for it.
Status check_login_is_still_allowed(OpenOptions login) {
  if (uses_kernel_paths(login.url)) return ok();
  EventLoop loop;
  login.role = KeyKind::host;
  ASSIGN(login, with_portals(login));
  const Status tried = loop.run(ask_any_path(loop, login, ask_nothing, login_limit));
  const bool is_denied = failed_with(tried, Cause::login_denied);
  return is_denied || failed_with(tried, Code::invalid) ? tried : ok();
}

// What a daemon saves for the next lies there. The default is named for the host and the LUN.
Status check_run_directory(const std::filesystem::path& present, const std::string& next,
                           const std::string& host) {
  constexpr size_t digits_of_the_lun = 16;
  const std::string name = present.filename(), prefix = host + "-";
  const bool is_the_default =
      name.starts_with(prefix) && name.size() == prefix.size() + digits_of_the_lun;
  std::error_code ignored;
  if (next.empty() ? is_the_default : equivalent(present, full_path(next), ignored)) return ok();
  return fail(Code::invalid, "its run directory must stay {} until the volume is unmounted",
              present.string());
}

}  // namespace

Json settings_on_command_line(CLI::App& app) {
  Json settings = Json::object();
  for (const char* key : checked_settings) {
    const CLI::Option* const option = find_option(app, key);
    if (option->count() > 0) settings[key] = option->results().back();
  }
  return settings;
}

void add_settings_command(Daemon& daemon, const Json& on_command_line, const OpenOptions& login) {
  const Json answer{
      {"command_line", on_command_line},      {"started_in", starting_directory()},
      {"host", daemon.host_name()},           {"url", login.url},
      {"run_directory", login.run_directory}, {"login", digest_of_login(login).value_or(0)}};
  daemon.add_command("settings", std::bind_front(answer_with, answer));
}

Status check_next_settings(CLI::App& app, const std::string& mountpoint, bool tries_login) {
  ASSIGN(const Json present, call_daemon(mountpoint, {{"command", "settings"}}, longest_answer));
  ASSIGN(const Settings on_command_line, field<Settings>(present, "command_line"));
  ASSIGN(starting_directory(), field<std::string>(present, "started_in"));
  ASSIGN(Settings next, read_settings_anew(app, on_command_line));
  if (next.contains("metrics") && next["metrics"] != "off") {
    TRY(check_metrics_address(next["metrics"]));
  }
  if (next["url"].empty()) return fail(Code::invalid, "the settings have no url");

  OpenOptions login{.url = next["url"], .initiator_name = next["initiator-name"]};
  ASSIGN(login.host_name, field<std::string>(present, "host"));
  if (const Result<std::string> directory = field<std::string>(present, "run_directory")) {
    TRY(check_run_directory(*directory, next["run-directory"], login.host_name));
    const bool is_waived =
        next.contains("allow-no-digests") && find_option(app, "allow-no-digests")->as<bool>();
    if (has_served_with_digests(*directory) && !is_waived)
      login.without_digests = WithoutDigests::refuse;
  }
  if (const std::string& file = next["chap-secret-file"]; !file.empty()) {
    login.chap_secret_file = full_path(file);
  }
  ASSIGN(const uint64_t digest, digest_of_login(login));
  if (!tries_login) return ok();
  if (field<uint64_t>(present, "login") == digest) return check_login_is_still_allowed(login);

  ASSIGN(const std::string present_url, field<std::string>(present, "url"));
  ASSIGN(const Json answer, call_daemon(mountpoint, {{"command", "lun"}}, longest_answer));
  ASSIGN(const DeviceInfo lun, decode_device_info(answer));
  const Status tried = try_login(login, present_url, lun);
  if (tried) return ok();
  return fail(
      Code::invalid,
      "its URL, initiator name or secret is new, and {}. Mend the settings, or give --force "
      "if they are right",
      tried.error().message);
}

}  // namespace atsfs::cli
