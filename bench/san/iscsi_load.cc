// Loads any iSCSI LUN through plain libiscsi, one thread for each session, and prints JSON.
// It uses nothing of atsfs, so that it measures the target alone. It overwrites the LUN.
#include <iscsi/iscsi.h>
#include <iscsi/scsi-lowlevel.h>
#include <poll.h>
#undef static_assert  // libiscsi 1.20 defines its own

#include <CLI/CLI.hpp>
#include <barrier>
#include <chrono>
#include <cstring>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;
constexpr int sector_bytes = 512;

struct Settings {
  std::string url, workload = "read";
  unsigned sessions = 1, depth = 32, bytes = 4096, increments = 100;
  uint64_t span_mib = 64;  // of each session
  double seconds = 3;
};

class Session {
 public:
  Session(const Settings& settings, unsigned index)
      : settings_(settings), index_(index), random_(index), data_(settings.bytes, 0xA5) {
    std::string name = "iqn.2027-01.dev.atsfs:load" + std::to_string(index);
    iscsi_ = iscsi_create_context(name.c_str());
    iscsi_url* url = iscsi_parse_full_url(iscsi_, settings.url.c_str());
    require(url);
    lun_ = url->lun;
    iscsi_set_session_type(iscsi_, ISCSI_SESSION_NORMAL);
    iscsi_set_noautoreconnect(iscsi_, 1);
    require(iscsi_full_connect_sync(iscsi_, url->portal, lun_) == 0);
    iscsi_destroy_url(url);
  }
  Session(const Session&) = delete;
  ~Session() { iscsi_destroy_context(iscsi_); }

  // Writes the session's whole span, so that reads meet data and not holes.
  void fill() {
    std::vector<uint8_t> piece(1 << 20, 0xA5);
    for (uint64_t offset = 0; offset < span_bytes(); offset += piece.size()) {
      finish(iscsi_write16_sync(iscsi_, lun_, sector_at(offset), piece.data(), piece.size(),
                                sector_bytes, 0, 0, 0, 0, 0));
    }
  }

  void load() {
    stop_at_ = Clock::now() + std::chrono::milliseconds(int(settings_.seconds * 1000));
    std::vector<Slot> slots(settings_.depth, Slot{this});
    for (Slot& slot : slots) start(slot);
    while (in_flight_ > 0) {
      pollfd socket{iscsi_get_fd(iscsi_), short(iscsi_which_events(iscsi_))};
      require(poll(&socket, 1, 60'000) == 1 && iscsi_service(iscsi_, socket.revents) == 0);
    }
  }

  // Adds to the counter in sector 0 by read and compare-and-write, until enough have won.
  void race() {
    for (unsigned won = 0; won < settings_.increments;) {
      std::array<uint64_t, 2 * sector_bytes / 8> images{};
      scsi_task* task =
          iscsi_read16_sync(iscsi_, lun_, 0, sector_bytes, sector_bytes, 0, 0, 0, 0, 0);
      require(task && task->datain.size == sector_bytes);
      std::memcpy(images.data(), task->datain.data, sector_bytes);
      finish(task);
      std::fill(images.begin() + images.size() / 2, images.end(), images[0] + 1);
      task = iscsi_compareandwrite_sync(iscsi_, lun_, 0, reinterpret_cast<uint8_t*>(images.data()),
                                        sizeof images, sector_bytes, 0, 0, 0, 0, 0);
      require(task);
      bool lost = task->status != SCSI_STATUS_GOOD && task->sense.key == SCSI_SENSE_MISCOMPARE;
      ++(lost ? miscompares : won);
      lost ? scsi_free_scsi_task(task) : finish(task);
    }
  }

  std::vector<float> latencies_us;
  unsigned miscompares = 0;

 private:
  struct Slot {
    Session* session;
    Clock::time_point started;
    bool flushing = false;
  };

  uint64_t span_bytes() const { return settings_.span_mib << 20; }
  uint64_t sector_at(uint64_t offset) const {
    return (index_ * span_bytes() + offset) / sector_bytes;
  }

  void require(bool condition) const {
    if (condition) return;
    std::fprintf(stderr, "iscsi-load: session %u: %s\n", index_, iscsi_get_error(iscsi_));
    std::_Exit(1);
  }

  void finish(scsi_task* task) const {
    require(task && task->status == SCSI_STATUS_GOOD);
    scsi_free_scsi_task(task);
  }

  void start(Slot& slot) {
    uint64_t sector = sector_at(random_() % (span_bytes() / data_.size()) * data_.size());
    slot = {this, Clock::now()};
    ++in_flight_;
    require(settings_.workload == "read"
                ? iscsi_read16_task(iscsi_, lun_, sector, data_.size(), sector_bytes, 0, 0, 0, 0, 0,
                                    completed, &slot)
                : iscsi_write16_task(iscsi_, lun_, sector, data_.data(), data_.size(), sector_bytes,
                                     0, 0, 0, 0, 0, completed, &slot));
  }

  static void completed(iscsi_context* iscsi, int status, void* task, void* argument) {
    Slot& slot = *static_cast<Slot*>(argument);
    Session& self = *slot.session;
    self.require(status == SCSI_STATUS_GOOD);
    self.finish(static_cast<scsi_task*>(task));
    if (self.settings_.workload == "write-flush" && !std::exchange(slot.flushing, true)) {
      return self.require(
          iscsi_synchronizecache16_task(iscsi, self.lun_, 0, 0, 0, 0, completed, &slot));
    }
    Clock::time_point now = Clock::now();
    self.latencies_us.push_back(
        std::chrono::duration<float, std::micro>(now - slot.started).count());
    --self.in_flight_;
    if (now < self.stop_at_) self.start(slot);
  }

  const Settings& settings_;
  const unsigned index_;
  std::mt19937_64 random_;
  std::vector<uint8_t> data_;
  iscsi_context* iscsi_;
  int lun_ = 0;
  unsigned in_flight_ = 0;
  Clock::time_point stop_at_;
};

nlohmann::json run(const Settings& settings) {
  std::vector<std::unique_ptr<Session>> sessions;
  for (unsigned i = 0; i < settings.sessions; ++i) {
    sessions.push_back(std::make_unique<Session>(settings, i));
  }
  bool racing = settings.workload == "counter";
  Clock::time_point started;
  std::barrier ready(settings.sessions, [&]() noexcept { started = Clock::now(); });
  std::vector<std::jthread> threads;
  for (const auto& session : sessions) {
    threads.emplace_back([&] {
      if (settings.workload == "read") session->fill();
      ready.arrive_and_wait();
      racing ? session->race() : session->load();
    });
  }
  threads.clear();
  std::chrono::duration<double> elapsed = Clock::now() - started;

  std::vector<float> all;
  uint64_t miscompares = 0;
  for (const auto& session : sessions) {
    all.insert(all.end(), session->latencies_us.begin(), session->latencies_us.end());
    miscompares += session->miscompares;
  }
  if (racing) return {{"miscompares", miscompares}};
  std::ranges::sort(all);
  return {{"requests", all.size()},
          {"per_second", double(all.size()) / elapsed.count()},
          {"median_us", all[all.size() / 2]},
          {"p99_us", all[all.size() * 99 / 100]}};
}

}  // namespace

int main(int count, char** arguments) {
  Settings settings;
  CLI::App app("Load an iSCSI LUN, destroying its contents");
  app.option_defaults()->always_capture_default();
  app.add_option("URL", settings.url)->required();
  app.add_option("--workload", settings.workload)
      ->check(CLI::IsMember({"read", "write", "write-flush", "counter"}));
  app.add_option("--sessions", settings.sessions)->check(CLI::Range(1, 1024));
  app.add_option("--depth", settings.depth)->check(CLI::Range(1, 4096));
  app.add_option("--bytes", settings.bytes)->check(CLI::Range(sector_bytes, 1 << 20));
  app.add_option("--span-mib", settings.span_mib, "Of each session")->check(CLI::PositiveNumber);
  app.add_option("--seconds", settings.seconds);
  app.add_option("--increments", settings.increments, "counter: for each session");
  CLI11_PARSE(app, count, arguments);
  std::puts(run(settings).dump().c_str());
}
