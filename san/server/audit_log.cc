#include "san/server/audit_log.h"

#include <fmt/compile.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "san/model/reservation_table.h"
#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san {
namespace {

constexpr size_t max_pending_bytes = 256 * MiB;
constexpr Duration flush_interval = 20ms;

using Text = fmt::memory_buffer;

std::string_view name_of(EventKind kind) {
  static constexpr std::array names{"executed", "refused",    "aborted",  "drained",
                                    "login",    "disconnect", "power_cut"};
  return names[size_t(kind)];
}

std::string_view name_of(const Reply& reply) {
  if (reply.target_failed || reply.unmoved_bytes > 0) return "error";
  if (reply.status == ScsiStatus::good) return "good";
  if (reply.status == ScsiStatus::reservation_conflict) return "conflict";
  if (reply.status != ScsiStatus::check_condition) return "busy";
  if (reply.sense == sense::miscompare) return "miscompare";
  if (reply.sense == sense::space_allocation_failed) return "no_space";
  return reply.sense.key == sense::unit_attention ? "attention" : "error";
}

bool is_routine(const AuditEvent& event) {
  if (event.kind != EventKind::executed || !event.reply->good()) return false;
  Operation operation = event.command->operation;
  return operation == Operation::read || operation == Operation::flush ||
         operation == Operation::reserve_in || operation == Operation::other;
}

void add_time(Text& text, std::string_view name, WallTime time) {
  auto microseconds = time.time_since_epoch() / 1us;
  fmt::format_to(fmt::appender(text), FMT_COMPILE(R"(,"{}":{}.{:06})"), name,
                 microseconds / 1'000'000, microseconds % 1'000'000);
}

void add_reservation_fields(Text& text, const Request& request) {
  static constexpr std::array actions{
      "register",           "reserve", "release", "clear", "preempt", "preempt_and_abort",
      "register_and_ignore"};
  uint8_t action = service_action_of(request.cdb);
  if (action >= actions.size() || request.data.size() < 16) return;
  fmt::format_to(fmt::appender(text), R"(,"action":"{}","action_key":"{:016x}")", actions[action],
                 get(request.data, 8, 8));
}

void add_command_fields(Text& text, const AuditEvent& event) {
  const CommandView& command = *event.command;
  fmt::appender out(text);
  fmt::format_to(out, FMT_COMPILE(R"(,"command":{},"op":"{}","ranges":[)"), command.id.value,
                 name_of(command.operation));
  for (const SectorRange& range : command.ranges) {
    if (&range != command.ranges.data()) text.push_back(',');
    fmt::format_to(out, FMT_COMPILE("[{},{}]"), range.first, range.count);
  }
  fmt::format_to(out, FMT_COMPILE(R"(],"key":"{:016x}","sent_key":"{:016x}","changed":{})"),
                 command.key_when_accepted, command.key_when_sent, event.changed_medium);
  if (event.reply) fmt::format_to(out, FMT_COMPILE(R"(,"status":"{}")"), name_of(*event.reply));
  if (event.reply && event.reply->status == ScsiStatus::check_condition) {
    fmt::format_to(out, R"(,"sense":"{:02x}/{:04x}")", event.reply->sense.key,
                   event.reply->sense.code);
  }
  if (event.torn) fmt::format_to(out, R"(,"torn":true)");
  if (command.force_unit_access) fmt::format_to(out, R"(,"fua":true)");
  if (command.operation == Operation::reserve_out) add_reservation_fields(text, command.request);
  if (event.victims.empty()) return;
  std::vector<std::string_view> hosts;
  for (const Nexus& victim : event.victims) hosts.push_back(victim.host());
  fmt::format_to(out, R"(,"victims":["{}"])", fmt::join(hosts, R"(",")"));
}

}  // namespace

AuditLog::AuditLog(FileDescriptor file, AuditOptions options, Runtime& runtime)
    : file_(std::move(file)), options_(options), runtime_(runtime) {
  remove_half_line();
  Text text;
  add_time(text, "time", runtime_.wall_time());
  add(fmt::to_string(text) + R"(,"event":"start")");
  writer_ = std::jthread([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); flush()) std::this_thread::sleep_for(flush_interval);
  });
}

void AuditLog::record(const AuditEvent& event) {
  if (options_.level != AuditLevel::all && is_routine(event)) return;
  Text text;
  WallTime now = runtime_.wall_time();
  add_time(text, "time", now);
  fmt::format_to(fmt::appender(text), FMT_COMPILE(R"(,"event":"{}")"), name_of(event.kind));
  if (const Nexus* nexus = event.nexus) {
    fmt::format_to(fmt::appender(text),
                   FMT_COMPILE(R"(,"host":"{}","initiator":"{}","session":{},"portal":{})"),
                   nexus->host(), nexus->initiator, event.session.value, nexus->portal);
  }
  if (event.kind == EventKind::login) {
    fmt::format_to(fmt::appender(text), R"(,"isid":"{:012x}")", event.nexus->isid);
  }
  if (event.command) {
    add_time(text, "sent_time", now - (runtime_.now() - event.command->sent_at));
    add_command_fields(text, event);
  }
  add({text.data(), text.size()});
  if (options_.at_once) flush();
}

void AuditLog::add(std::string_view fields) {
  std::lock_guard lock(mutex_);
  fmt::format_int sequence(++sequence_);
  if (pending_.size() > max_pending_bytes) {
    ++lost_lines_;
    return;
  }
  pending_.append(R"({"seq":)").append(sequence.data(), sequence.size());
  pending_.append(fields).append("}\n");
}

bool AuditLog::has_room() const {
  struct stat status{};
  return fstat(file_.number(), &status) == 0 &&
         uint64_t(status.st_blocks) * 512 < options_.limit_bytes;
}

// A kill can cut a write short, and the next start's first line must not run on from it.
void AuditLog::remove_half_line() {
  off_t end = lseek(file_.number(), 0, SEEK_END);
  char last = 0;
  while (end > 0 && pread(file_.number(), &last, 1, end - 1) == 1 && last != '\n') --end;
  std::ignore = ftruncate(file_.number(), end);
}

void AuditLog::flush() {
  std::lock_guard file_lock(file_mutex_);
  writing_.clear();
  {
    std::lock_guard lock(mutex_);
    writing_.swap(pending_);
  }
  if (writing_.empty()) return;
  ssize_t written = has_room() ? write(file_.number(), writing_.data(), writing_.size()) : 0;
  if (written == std::ssize(writing_)) return;
  if (written > 0) {  // leave no half line
    std::ignore = ftruncate(file_.number(), lseek(file_.number(), 0, SEEK_END) - written);
  }
  std::lock_guard lock(mutex_);
  if (lost_lines_ == 0) spdlog::warn("the audit log is losing lines: it or its disk is full");
  lost_lines_ += std::ranges::count(writing_, '\n');
}

uint64_t AuditLog::lost_lines() {
  std::lock_guard lock(mutex_);
  return lost_lines_;
}

}  // namespace atsfs::san
