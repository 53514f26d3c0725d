#include "cli/daemons_device.h"

#include <set>

#include "daemon/lun_commands.h"
#include "device/logins.h"
#include "device/scsi/path.h"

namespace atsfs::cli {
namespace {

constexpr Duration patience = 5s;

std::unexpected<Error> only_reads() {
  return fail(Code::denied, "a command can only read through the daemon");
}

class DaemonsDevice final : public Device {
 public:
  explicit DaemonsDevice(std::string mountpoint) : mountpoint_(std::move(mountpoint)) {}

  Status ask_info() {
    ASSIGN(const Json answer, call_daemon(mountpoint_, {{"command", "lun"}}, patience));
    ASSIGN(info_, decode_device_info(answer));
    return ok();
  }

  const DeviceInfo& info() const override { return info_; }
  std::vector<PathState> paths() const override { return {}; }
  Task<Status> refresh_info() override { co_return ask_info(); }

  Task<Status> read(Sector first, Buffers into, Route) override {
    Bytes bytes;
    for (const uint64_t wanted = total_bytes(into); bytes.size() < wanted;) {
      const uint64_t step = std::min(wanted - bytes.size(), longest_read_for_a_command);
      CO_ASSIGN(const Json answer, ask({{"command", "lun-read"},
                                        {"lun", info_.description},
                                        {"first", first.value + bytes.size() / sector_bytes},
                                        {"sectors", step / sector_bytes}}));
      CO_ASSIGN(const Bytes piece, decode_sectors(answer, step));
      bytes.insert(bytes.end(), piece.begin(), piece.end());
    }
    scatter(bytes, into);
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
  // Code::io would pass for a sector that cannot be read, and so for damage.
  Result<Json> ask(const Json& request) const {
    Result<Json> answer = call_daemon(mountpoint_, request);
    if (!failed_with(answer, Code::io)) return answer;
    return fail(Code::not_ready, "{}", answer.error().message);
  }

  const std::string mountpoint_;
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

Result<std::unique_ptr<Device>> open_through_daemon(const std::string& url,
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
  auto device = std::make_unique<DaemonsDevice>(mountpoint);
  TRY(device->ask_info());
  return device;
}

}  // namespace atsfs::cli
