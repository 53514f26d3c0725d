#include "daemon/status_service.h"

#include "check/views/file_count.h"
#include "daemon/diagnoser.h"
#include "daemon/page_maker.h"
#include "daemon/questions.h"
#include "map/context.h"
#include "volume/snapshots.h"
#include "volume/status_board.h"

namespace atsfs {
namespace {

constexpr Duration passing_trouble = 5s;  // is not published
constexpr int beats_after_a_failure = 30;
constexpr Duration time_between_counts = 30min, time_between_looks_at_the_count = 60s;
constexpr uint32_t indexes_in_a_step = 256;  // two steps a beat

// A number that shows only once it has been above zero for a while.
class Lasting {
 public:
  uint16_t of(size_t count, Instant now) {
    if (count == 0) since_.reset();
    if (count > 0 && !since_) since_ = now;
    if (!since_ || now - *since_ < passing_trouble) return 0;
    return uint16_t(std::min<size_t>(count, UINT16_MAX));
  }
  bool has_begun() const { return since_.has_value(); }

 private:
  std::optional<Instant> since_;
};

bool is_down(const PathState& path) {
  return path.is_gone || (!path.usable && path.state != "standby" && path.state != "spare");
}

// What must be told at once. Rates, and how long a wait has lasted, go by the period.
auto trouble_on(const StatusPage& page) {
  std::set<FileId> damaged;
  for (const ImageStatus& image : page.images) {
    if (image.has_met_damage) damaged.insert(image.file);
  }
  return std::tuple(page.paths_down, page.stopped_guests, page.waiting_images, damaged,
                    page.diagnoses);
}

Task<Result<Json>> list_damage(Daemon* daemon, Json) {
  Json numbers = Json::array();
  for (const FileId file : daemon->activity().damaged_files(daemon->loop().now()))
    numbers.push_back(file.index.value);
  co_return Json{{"files", numbers}};
}

class StatusService final : public Service {
 public:
  explicit StatusService(Daemon& daemon) : daemon_(daemon) {
    daemon.add_command("damage", std::bind_front(list_damage, &daemon));
    daemon.add_command("ask-about", std::bind_front(&Questions::ask, &questions_));
  }

  Task<Status> start() override {
    tasks_.spawn(keep_publishing());
    tasks_.spawn(keep_counting());
    co_return ok();
  }

  Task<> stop() override {
    stopping_ = true;
    stop_requested_.notify_all();
    (void)co_await tasks_.join();
  }

 private:
  Duration beat() { return daemon_.volume()->deadlines().beat_interval(); }

  // False once it is to stop.
  Task<bool> rest(Duration time) {
    if (!stopping_) co_await stop_requested_.wait_for(time);
    co_return !stopping_;
  }

  size_t count_stopped_guests() {
    std::set<Process> guests;
    for (const StoppedDisk& disk : daemon_.stopped_disks()) {
      if (disk.is_guests) guests.insert(disk.process);
    }
    return guests.size();
  }

  // Several questions are answered in turn.
  void add_diagnoses(StatusPage& page, const Diagnoser& diagnoser, uint64_t beats) {
    page.slow_array_milliseconds =
        uint16_t(std::min<int64_t>(diagnoser.slow_array() / 1ms, UINT16_MAX));
    const std::vector<FileId> asked = questions_.review();
    if (asked.empty()) return;
    page.diagnoses = {diagnoser.diagnose(asked[beats % asked.size()], daemon_.loop().now())};
    page.images.resize(std::min(page.images.size(), images_beside_a_diagnosis));
  }

  Task<> keep_publishing() {
    Diagnoser diagnoser(daemon_.activity(), daemon_.loop().now());
    PageMaker maker(daemon_.activity(), daemon_.loop().now());
    Lasting paths_down, stopped_guests;
    StatusPage published;
    Incarnation published_by;
    for (uint64_t beats = 1; co_await rest(beat()); ++beats) {
      const std::shared_ptr<Volume> volume = daemon_.volume();
      const Instant now = daemon_.loop().now();
      const bool is_due = beats % beats_between_pages == 0;
      const std::vector<PathState> paths = daemon_.rejoiner().device().paths();
      if (is_due) {
        maker.sample(now);
        diagnoser.sample(now, paths, std::exchange(volume->snapshots().context().command_times, {}),
                         run_queue_counts());
      }
      if (volume->is_fenced()) continue;
      if (std::exchange(published_by, volume->incarnation()) != volume->incarnation())
        published = {};

      StatusPage page = maker.page(now);
      if (volume->features().has(Feature::diagnoses)) add_diagnoses(page, diagnoser, beats);
      page.paths_down = paths_down.of(std::ranges::count_if(paths, is_down), now);
      if (is_due || stopped_guests.has_begun())
        page.stopped_guests = stopped_guests.of(count_stopped_guests(), now);
      const bool has_rates = page.traffic.requests() > 0;
      if (trouble_on(page) == trouble_on(published) &&
          !(is_due && (has_rates || page != published)))
        continue;
      const Status status = co_await volume->status_board().publish(page);
      if (status) published = std::move(page);
      if (!status && !volume->is_fenced()) co_await rest(beats_after_a_failure * beat());
    }
  }

  // It also looks at once when the volume's use has doubled, as it has for a host that has just
  // mounted.
  Task<> keep_counting() {
    Instant looked_at = daemon_.loop().now();
    uint64_t used_then = check::few_files;
    while (co_await rest(beat())) {
      const std::shared_ptr<Volume> volume = daemon_.volume();
      if (volume->is_fenced() || !volume->status_board().is_to_count_files()) continue;
      const SpaceUsage usage = volume->space_usage();
      const bool is_time = usage.used_bytes / block_bytes > 2 * used_then ||
                           daemon_.loop().now() >= looked_at + time_between_looks_at_the_count;
      if (!is_time || usage.max_files <= check::small_file_table) continue;
      (void)co_await count_if_due(*volume);  // the next look tries again
      used_then = std::max<uint64_t>(usage.used_bytes / block_bytes, check::few_files);
      looked_at = daemon_.loop().now();
    }
  }

  Task<Status> count_if_due(Volume& volume) {
    const std::shared_ptr<Device> device = daemon_.rejoiner().share_device();
    CO_ASSIGN(const auto reader, co_await check::Reader::open(daemon_.loop(), *device));
    CO_ASSIGN(const auto last, co_await check::read_file_count(reader, check::life_of_a_count));
    CO_ASSIGN(const uint64_t estimate, co_await check::estimate_files(reader));
    if (estimate <= check::few_files) co_return ok();
    // Until there is a count each `status` reads as much, so to rest would spare the array nothing.
    const bool is_urgent =
        !last || estimate > 2 * (uint64_t(last->files) + last->directories + last->orphans) +
                                check::few_files;
    if (!is_urgent && last->time > daemon_.loop().wall_time() - time_between_counts) co_return ok();
    FileCount count;
    for (FileIndex first; first.value < reader.geometry().files;
         first = first + indexes_in_a_step) {
      CO_ASSIGN(const auto files, co_await check::survey_part(reader, first, indexes_in_a_step));
      CO_TRY(co_await check::add_to_count(reader, files, count));
      const bool goes_on = co_await rest(is_urgent ? 0s : beat() / 2);
      if (!goes_on || volume.is_fenced()) co_return ok();
    }
    co_return co_await volume.status_board().publish(std::move(count));
  }

  Daemon& daemon_;
  Questions questions_{daemon_};
  bool stopping_ = false;
  Signal stop_requested_{daemon_.loop()};
  TaskGroup tasks_{daemon_.loop()};
};

}  // namespace

std::unique_ptr<Service> make_status_service(Daemon& daemon) {
  return std::make_unique<StatusService>(daemon);
}

}  // namespace atsfs
