#include "burn_in/burn_in.h"

#include <asio/signal_set.hpp>

#include "burn_in/pulse.h"
#include "burn_in/trials.h"
#include "check/views/survey.h"
#include "cluster/registry.h"

namespace atsfs::burn_in {
namespace {

static_assert(max_hosts <= Race::max_hosts && host_prefix.size() + longest_host_name <= 63);

constexpr Duration gap_between_ticks = 100ms, gap_between_tendings = 1s, gap_between_lines = 10s;
constexpr Duration wait_after_a_halt = 20s, wait_to_leave = 10s;
constexpr uint64_t most_extra_rounds = 3;  // for checks that outages have spoilt
constexpr int stale_windows_between_deaths = 10;

bool is_a_burn_ins(const check::FileView& file) {
  const std::string directory = fmt::format("/{}", directory_name);
  if (file.kind == FileKind::directory) return file.path == directory;
  if (!file.path.starts_with(directory + "/") || !file.snapshots.empty()) return false;
  return is_a_boards_file(file.path.substr(directory.size() + 1));
}

bool is_a_stranger(const SlotRecord& slot) {
  return !slot.is_reusable() && !slot.name.starts_with(host_prefix);
}

struct Plan {
  bool is_over = false, contests_space = false;
};

class Run {
 public:
  Run(EventLoop& loop, Options options)
      : loop_(loop),
        options_(std::move(options)),
        log_(loop, options_.tell),
        member_(loop, log_, options_.device, mount_options()),
        board_(loop, log_, member_, options_.hosts),
        rig_{loop, log_, member_, board_} {}

  Task<Result<Report>> run() {
    CO_TRY(co_await member_.join());
    describe();
    for (const int signal : {SIGINT, SIGTERM}) interrupts_.add(signal);
    listen_for_interrupts();
    TaskGroup watching(loop_), tending(loop_);
    watching.spawn(keep_watch());
    tending.spawn(tend_the_board());
    const Status ended = co_await run_rounds();
    ATSFS_ASSERT(ended || log_.is_halted());
    if (pulse_) (void)co_await pulse_->stop();  // a failure has halted the run
    if (report_.rounds < options_.hosts)
      log_.halt("it was interrupted before each host had been evicted");
    log_.tally.is_complete = !log_.is_halted();
    report_.seconds = log_.seconds();
    report_.why_halted = log_.why_halted();

    activity_ = "collecting the results";
    give_up_at_ = loop_.now() + (log_.is_halted() ? wait_after_a_halt : options_.patience);
    is_pooling_ = true;
    const std::vector<Tally> tallies = co_await board_.pool_tallies(give_up_at_);
    report_.tally = sum_of(tallies, options_.hosts);
    report_.hosts_heard = tallies.size();
    give_up_at_ = loop_.now() + wait_to_leave;
    (void)co_await tending.join();  // it cannot fail
    co_await member_.leave();
    is_over_ = true;
    interrupts_.cancel();
    (void)co_await watching.join();  // nor can this
    co_return report_;
  }

 private:
  MountOptions mount_options() {
    return {.host_name = std::string(host_prefix) + options_.host_name,
            .machine_id = loop_.random() | 1,
            .mends = true,
            .version = options_.version};
  }

  void describe() {
    const Life life = member_.life();
    const DeviceInfo& lun = life.device->info();
    const uint64_t bytes = life.volume->space_usage().total_bytes;
    report_ = {.model = lun.model,
               .volume_bytes = bytes,
               .hosts = options_.hosts,
               .paths = life.device->paths().size(),
               .has_a_volatile_cache = lun.volatile_cache,
               .has_timed_fencing = life.volume->superblock().timed_fencing,
               .takeovers_reset_the_lun = !lun.preemption_drains,
               .is_too_large_to_fill = bytes > most_bytes_to_fill,
               .length = options_.length,
               .grace = life.volume->deadlines().grace,
               .stale_window = life.volume->deadlines().stale_window};
    if (report_.is_too_large_to_fill) {
      log_.tell(fmt::format("this run cannot show P5, which takes a volume of at most {}",
                            format_size(most_bytes_to_fill)));
    }
    if (report_.has_timed_fencing) log_.tell("this run cannot show P3, which takes reservations");
  }

  void listen_for_interrupts() {
    interrupts_.async_wait([this](std::error_code cancelled, int) {
      if (cancelled) return;
      if (std::exchange(wants_to_end_, true) || log_.host() == 0) {
        interrupts_.clear();
        return log_.halt("it was interrupted");
      }
      log_.tell("all hosts will end after this round; interrupt again to stop now");
      listen_for_interrupts();
    });
  }

  Task<> keep_watch() {
    uint64_t step = 0;
    Instant stepped = loop_.now(), told = loop_.now() - gap_between_lines + 2s;
    for (; !is_over_; co_await loop_.sleep(gap_between_ticks)) {
      const Instant now = loop_.now();
      if (std::exchange(step, board_.step()) != board_.step()) stepped = now;
      if (now > stepped + options_.patience + report_.stale_window)
        log_.halt(fmt::format("it came to a standstill while {}", activity_));
      if (log_.is_halted()) give_up_at_ = std::min(give_up_at_, now + wait_after_a_halt);
      if (now > give_up_at_) member_.abandon();
      if (now < told + gap_between_lines) continue;
      told = now;
      tell_progress(now > stepped + gap_between_lines || log_.host() == 0);
    }
  }

  void tell_progress(bool is_waiting) {
    const std::string& awaited = board_.awaited();
    const std::string wait = is_waiting && !awaited.empty() ? "; waiting for " + awaited : "";
    if (log_.host() == 0) return log_.tell(activity_ + wait);
    log_.tell(fmt::format("{:.0f} of {:.0f} s, round {}: {}; {} writes read back, {} outages{}",
                          log_.seconds(), in_seconds(options_.length), report_.rounds + 1,
                          activity_, log_.tally.exercised[size_t(Check::read_back)],
                          log_.tally.outage_count, wait));
  }

  Task<> tend_the_board() {
    for (Instant due = loop_.now(); !is_pooling_; co_await loop_.sleep(gap_between_ticks)) {
      if (loop_.now() < due) continue;
      co_await board_.tend();
      due = loop_.now() + gap_between_tendings;
    }
  }

  // All hosts come to the same, since it follows from their notes. The first keeps the time.
  Task<Result<Plan>> agree_on_a_round() {
    const Duration between_deaths = stale_windows_between_deaths * report_.stale_window;
    const Json note{{"wants_to_end", wants_to_end_},
                    {"is_time_up", log_.seconds() >= in_seconds(options_.length)},
                    {"is_death_due", loop_.now() >= last_death_ + between_deaths},
                    {"exercised", log_.tally.exercised}};
    CO_ASSIGN(const std::vector<Json> notes, co_await board_.exchange(note));
    auto lacks = [&](Check check) {
      if (check == Check::full_volume && report_.is_too_large_to_fill) return false;
      if (check == Check::fenced_write && report_.has_timed_fencing) return false;
      return std::ranges::all_of(
          notes, [&](const Json& each) { return each.at("exercised").at(size_t(check)) == 0; });
    };
    bool lacks_any = false;
    for (size_t check = 0; check < check_count; ++check) lacks_any |= lacks(Check(check));
    const bool is_time_up = notes[0].at("is_time_up") == true;
    Plan plan;
    if (is_time_up && report_.rounds >= board_.size())
      plan.is_over = !lacks_any || extra_rounds_++ >= most_extra_rounds;
    plan.is_over |= std::ranges::any_of(
        notes, [](const Json& each) { return each.at("wants_to_end") == true; });
    plan.contests_space =
        report_.rounds == 0 || (notes[0].at("is_death_due") == true && !is_time_up) ||
        (extra_rounds_ > 0 && (lacks(Check::full_volume) || lacks(Check::dead_host)));
    co_return plan;
  }

  Status require_no_stranger() {
    const Life life = member_.life();
    if (std::ranges::any_of(life.volume->registry().peers(), is_a_stranger, &Peer::record))
      log_.halt("another host has mounted the volume");
    return log_.check_goes_on();
  }

  Task<Status> run_round(Plan plan) {
    const uint64_t round = report_.rounds;
    CO_TRY(require_no_stranger());
    activity_ = "racing compare-and-writes";
    CO_TRY(co_await race_.run());
    activity_ = "passing images on";
    CO_TRY(co_await relay_.run());
    activity_ = "growing images";
    CO_TRY(co_await grow_together(rig_, round));
    activity_ = fmt::format("evicting host {}", round % board_.size() + 1);
    CO_TRY(co_await eviction_.run(round % board_.size()));
    if (!plan.contests_space) co_return ok();
    activity_ = fmt::format("host {} plays dead", (round + 1) % board_.size() + 1);
    CO_TRY(co_await play_dead(rig_, (round + 1) % board_.size()));
    activity_ = "filling the volume";
    CO_TRY(require_no_stranger());
    CO_TRY(co_await fill_and_check(rig_));
    last_death_ = loop_.now();
    co_return ok();
  }

  Task<Status> run_rounds() {
    CO_TRY(co_await board_.meet());
    activity_ = "making its files";
    CO_TRY(co_await rig_.share_a_block());
    CO_ASSIGN(const StampedImage image, co_await rig_.create(Pulse::shape));
    pulse_.emplace(loop_, log_, member_, image);
    CO_TRY(co_await pulse_->start());
    log_.tell(
        fmt::format("this is host {} of {}. Pull cables and fail controllers over from now on",
                    log_.host(), board_.size()));
    for (;; ++report_.rounds) {
      CO_ASSIGN(const Plan plan, co_await agree_on_a_round());
      if (plan.is_over) break;
      CO_TRY(co_await run_round(plan));
    }
    activity_ = "checking all once more";
    CO_TRY(co_await eviction_.end_watches(0s));
    CO_TRY(co_await check_the_volume(rig_));
    CO_TRY(co_await board_.exchange());
    co_return ok();
  }

  EventLoop& loop_;
  const Options options_;
  Logbook log_;
  Member member_;
  Board board_;
  Rig rig_;
  Race race_{rig_};
  Relay relay_{rig_};
  Eviction eviction_{rig_};
  std::optional<Pulse> pulse_;
  asio::signal_set interrupts_{loop_.context()};

  Report report_;
  std::string activity_ = "meeting the other hosts";
  Instant last_death_, give_up_at_ = Instant::max();
  uint64_t extra_rounds_ = 0;
  bool wants_to_end_ = false, is_pooling_ = false, is_over_ = false;
};

}  // namespace

Task<Status> require_a_scratch_volume(const check::Reader& reader) {
  constexpr std::string_view advice =
      "A burn-in fills its volume and evicts its hosts, so give it a new one on a scratch LUN";
  const check::FileQuery query{.reads_small_records = false, .reads_snapshots = false};
  CO_ASSIGN(const std::vector<check::FileView> files, co_await survey_files(reader, query));
  for (const check::FileView& file : files) {
    if (file.is_damaged)
      co_return fail(Code::damaged, "this volume has a damaged file. {}", advice);
    if (!is_a_burn_ins(file) && (!file.path.empty() || file.is_kept_for_clones))
      co_return fail(Code::not_empty, "this volume has the file {:?}. {}", file.path, advice);
  }
  CO_ASSIGN(const check::HostSurvey survey, co_await survey_hosts(reader));
  for (const check::HostView& host : survey.hosts) {
    const std::string& name = host.slot.name;
    if (is_a_stranger(host.slot))
      co_return fail(Code::busy, "the host {:?} has this volume mounted. {}", name, advice);
  }
  co_return ok();
}

Task<Result<Report>> run(EventLoop& loop, Options options) {
  ATSFS_ASSERT(options.hosts >= 2 && options.hosts <= max_hosts);
  Run run(loop, std::move(options));
  co_return co_await run.run();
}

}  // namespace atsfs::burn_in
