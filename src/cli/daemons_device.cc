#include "cli/daemons_device.h"

#include <set>

#include "base/budget.h"
#include "daemon/lun_commands.h"
#include "device/logins.h"
#include "device/scsi/path.h"
#include "machine/daemon_call.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

constexpr Duration patience = 5s;
// A healthy daemon has had a heartbeat lately, and answers its first question and each read in
// time.
constexpr Duration oldest_heartbeat = 3s, longest_first_answer = 1s, longest_read = 10s;
constexpr uint64_t reads_at_once = 16, longest_line = 4 * KiB;

std::unexpected<Error> only_reads() {
  return fail(Code::denied, "a command can only read through the daemon");
}

class DaemonsDevice final : public Device {
 public:
  DaemonsDevice(EventLoop& loop, MountEntry mount, std::optional<Duration> limit)
      : loop_(loop), mount_(std::move(mount)), limit_(limit) {}

  Status ask_info(const Json& request = {{"command", "lun"}}, Duration limit = patience) {
    ASSIGN(const Json answer, call_daemon(mount_.mountpoint, request, limit));
    ASSIGN(info_, decode_device_info(answer));
    return ok();
  }

  const DeviceInfo& info() const override { return info_; }
  std::vector<PathState> paths() const override { return {}; }
  Task<Status> refresh_info() override { co_return ask_info(); }

  Task<Status> read(Sector first, Buffers into, Route) override {
    const uint64_t wanted = total_bytes(into);
    for (uint64_t done = 0; done < wanted; done += longest_read_for_a_command) {
      const uint64_t bytes = std::min(wanted - done, longest_read_for_a_command);
      const std::vector<iovec> piece = slice(into, done, bytes);
      if (!reads_.try_take(0)) co_await reads_.take(0);
      const Status status = co_await read_piece(first + done / sector_bytes, piece);
      reads_.give_back(0);
      CO_TRY(status);
    }
    co_return ok();
  }

  Task<Result<std::vector<Key>>> registered_keys() override {
    CO_ASSIGN(const Json answer, ask({{"command", "lun-keys"}}));
    CO_ASSIGN(const auto values, field<std::vector<uint64_t>>(answer, "keys"));
    std::vector<Key> keys;
    for (const uint64_t value : values) keys.push_back({value});
    co_return keys;
  }

  Task<Result<bool>> is_reserved() override {
    CO_ASSIGN(const Json answer, ask({{"command", "lun-keys"}}));
    co_return field<bool>(answer, "reserved");
  }

  Task<Status> register_key(Key) override { co_return ok(); }
  Task<Status> unregister_key() override { co_return ok(); }

  Status add_path(std::unique_ptr<Path>) override { return only_reads(); }
  Task<Status> write(Sector, Buffers, Route) override { co_return only_reads(); }
  Task<Status> zero(std::span<const Extent>, Lane) override { co_return only_reads(); }
  Task<Status> unmap(std::span<const Extent>, Lane) override { co_return only_reads(); }
  Task<Status> flush(Lane) override { co_return only_reads(); }
  Task<Result<bool>> compare_and_write(Sector, const SectorBytes&, const SectorBytes&,
                                       Lane) override {
    co_return only_reads();
  }
  Task<Status> reserve() override { co_return only_reads(); }
  Task<Status> release() override { co_return only_reads(); }
  Task<Result<Preemption>> preempt(Key, PathBits, IsWanted) override { co_return only_reads(); }
  Task<Status> reset(IsWanted) override { co_return only_reads(); }

  void trust_preemption_on(uint64_t) override {}
  PathBits propose_paths() override { return 0; }
  void note_announced(Sector, PathBits) override {}
  void forget_slot() override {}
  void set_rollback_mark(RollbackMark) override {}
  void recall(Duration) override {}
  void hold_changes_after(Instant) override {}
  void abandon(std::string) override {}
  Task<> close() override { co_return; }

 private:
  Result<Json> ask(const Json& request) {
    return note_failure(call_daemon(mount_.mountpoint, request, limit_));
  }

  // Code::io would pass for a sector that cannot be read, and so for damage.
  Result<Json> note_failure(Result<Json> answer) {
    if (!answer && health_) health_ = fail(Code::not_ready, "{}", answer.error().message);
    TRY(health_);
    return answer;
  }

  Task<Status> read_piece(Sector first, Buffers into) {
    CO_TRY(health_);
    const uint64_t bytes = total_bytes(into);
    const std::string request = to_line({{"command", "lun-sectors"},
                                         {"lun", info_.description},
                                         {"first", first.value},
                                         {"sectors", bytes / sector_bytes}});
    const Result<std::string> text = co_await exchange(request, bytes + longest_line);
    const size_t line_bytes = text ? text->find('\n') + 1 : 0;
    CO_ASSIGN(const Json answer,
              note_failure(text ? parse_answer(text->substr(0, line_bytes)) : fail(text.error())));
    if (const auto why = field<std::string>(answer, "unreadable")) {
      co_return fail(Code::io, "{}", *why);
    }
    if (text->size() != line_bytes + bytes) CO_TRY(note_failure(no_answer()));
    scatter({reinterpret_cast<const uint8_t*>(text->data()) + line_bytes, bytes}, into);
    co_return ok();
  }

  // Returns all that the daemon sends before it hangs up, which must be less than `room`.
  Task<Result<std::string>> exchange(const std::string& request, uint64_t room) {
    std::optional<std::string> text = co_await exchange_with_daemon(
        loop_, mount_.control_socket(), request, room, limit_.value_or(24h));
    if (!text) co_return no_answer();
    co_return *std::move(text);
  }

  std::unexpected<Error> no_answer() const {
    return fail(Code::not_ready, "the daemon of {} has stopped answering; try again",
                mount_.mountpoint.string());
  }

  EventLoop& loop_;
  const MountEntry mount_;
  const std::optional<Duration> limit_;
  Budget reads_{loop_, {reads_at_once, UINT64_MAX}};
  Status health_;
  DeviceInfo info_;
};

Result<std::set<std::pair<uint64_t, int>>> places_of(const std::string& urls) {
  std::set<std::pair<uint64_t, int>> places;
  ASSIGN(const OpenOptions options, with_portals({.url = urls}));
  ASSIGN(const std::vector<IscsiLogin> logins, plan_sessions(options, 0));
  for (const IscsiLogin& login : logins) places.emplace(portal_id(login), login.lun);
  return places;
}

}  // namespace

Result<std::unique_ptr<Device>> open_through_healthy_daemon(EventLoop& loop,
                                                            const std::string& mountpoint) {
  ASSIGN(const Json state, call_daemon(mountpoint, {{"command", "state"}}, longest_first_answer));
  ASSIGN(const Json counters, field<Json>(state, "counters"));
  ASSIGN(const double heartbeat_age, field<double>(counters, "heartbeat_age_seconds"));
  // Each question for the array would keep one of the daemon's connections until the stall ends.
  if (field<std::string>(state, "state") != "mounted" || heartbeat_age * 1s > oldest_heartbeat) {
    return fail(Code::not_ready, "the daemon of {} is not reaching the array", mountpoint);
  }
  ASSIGN(MountEntry mount, find_mount(mountpoint));
  auto device = std::make_unique<DaemonsDevice>(loop, std::move(mount), longest_read);
  TRY(device->ask_info({{"command", "lun"}, {"ask_the_array", true}}, longest_first_answer));
  return device;
}

Result<std::unique_ptr<Device>> open_through_daemon(EventLoop& loop, const std::string& url,
                                                    const std::string& mountpoint) {
  ASSIGN(const Json state, call_daemon(mountpoint, {{"command", "state"}}, patience));
  ASSIGN(const std::string daemons_url, field<std::string>(state, "url"));
  ASSIGN(const auto daemons, places_of(daemons_url));
  ASSIGN(const auto wanted, places_of(url));
  if (!std::ranges::includes(daemons, wanted)) {
    return fail(Code::busy,
                "no initiator name is free, and the daemon of {} has other URLs, so this may be a "
                "copy of its LUN; give that mountpoint, or use a machine with no mount",
                mountpoint);
  }
  ASSIGN(MountEntry mount, find_mount(mountpoint));
  auto device = std::make_unique<DaemonsDevice>(loop, std::move(mount), std::nullopt);
  TRY(device->ask_info());
  return device;
}

}  // namespace atsfs::cli
