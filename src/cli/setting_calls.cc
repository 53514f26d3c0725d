#include "cli/setting_calls.h"

namespace atsfs::cli {

Result<Json> call_to_set(const std::filesystem::path& path, const Json& question,
                         const Json& settings) {
  if (settings.empty()) return call_through_restarts(path, question);
  TRY(call_through_restarts(path, {{"command", "state"}}));  // waits out a restart that has begun
  Json request = question;
  request.update(settings);
  const Result<Json> answer = call_daemon(path, request);
  if (!failed_with(answer, Code::io)) return answer;
  ASSIGN(const Json now, call_through_restarts(path, question));
  Json wanted = now;
  wanted.update(settings);
  if (now == wanted) return call_through_restarts(path, request);  // it may have been half done
  return fail(Code::io, "{}. The setting is not in force now; look, and run this again if need be",
              answer.error().message);
}

}  // namespace atsfs::cli
