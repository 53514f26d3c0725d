#include "burn_in/member.h"

#include "cluster/registry.h"
#include "daemon/key_owners.h"

namespace atsfs::burn_in {
namespace {

constexpr Duration gap_between_attempts = 100ms, longest_damage = 30s;
constexpr int stubborn_writes = 16;  // at once, so that each path in use carries some

Task<Status> write_stubbornly(Device& device, Sector canary, int* landed, int* refused) {
  const Bytes page(4 * KiB, 0xFF);
  const iovec from = as_iovec(page);
  const Status status = co_await device.write(canary, {&from, 1}, Lane::data);
  *landed += status.has_value();
  *refused += failed_with(status, Code::denied);
  co_return ok();
}

bool says_data_is_lost(const Status& status) {
  return failed_with(status, Code::damaged) || failed_with(status, Code::stale) ||
         failed_with(status, Code::not_found);
}

}  // namespace

Task<Status> with_file(FileId file, FileWork work, Life life) {
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await life.volume->open(file));
  const Status status = co_await work(*handle);
  const Status closed = co_await handle->close();
  co_return status ? closed : status;
}

Member::Member(EventLoop& loop, Logbook& log, OpenOptions device, MountOptions mount)
    : loop_(loop), log_(log), device_(std::move(device)), mount_(std::move(mount)) {
  mount_.memory = &memory_;
}

Task<Status> Member::join() {
  next_ = std::make_shared<Rejoiner>(loop_, device_, mount_);
  const Status joined = co_await next_->join();
  const std::shared_ptr<Rejoiner> made = std::exchange(next_, nullptr);
  CO_TRY(joined);
  const bool is_the_first = !rejoiner_;
  if (rejoiner_ && made->volume()->lineage().history != rejoiner_->volume()->lineage().history)
    log_.violate(Check::after_a_takeover, "the LUN has gone back in time, or was formatted");
  rejoiner_ = made;
  has_left_ = false;
  if (is_the_first) keeper_.spawn(stay_joined());
  co_return ok();
}

Task<Status> Member::rejoin() {
  for (std::string last_trouble; !is_ending_;) {
    const Status joined = co_await join();
    if (joined) co_return ok();
    if (std::exchange(last_trouble, joined.error().message) != joined.error().message)
      log_.tell("cannot rejoin yet: " + last_trouble);
    co_await loop_.sleep(5 * gap_between_attempts);
  }
  co_return fail(Code::interrupted, "the run is over");
}

Task<> Member::stay_joined() {
  while (!is_ending_) {
    const std::shared_ptr<Volume> volume = rejoiner_->volume();
    const Key key{volume->registry().peer(volume->incarnation().slot).record.key};
    const Error why = co_await volume->wait_until_fenced();
    if (is_ending_) break;
    has_left_ = true;
    rejoiner_->abandon(why.message);
    rejoiner_->stop_rejoining();
    (void)co_await rejoiner_->leave();  // it can give nothing back
    if (why.cause == Cause::lun_has_gone_back)
      log_.violate(Check::read_back, "the array has lost a change that it had called durable");
    if (absence_) {
      co_await stay_away(*absence_, key, !volume->superblock().timed_fencing);
    } else {
      ++log_.tally.unplanned_fences;
      log_.tell("this host was fenced, and rejoins: " + why.message);
    }
    (void)co_await rejoin();  // it fails only at the end
    absence_.reset();
  }
}

// Its sessions have the names and ISIDs of the fenced life's.
Task<> Member::stay_away(Absence absence, Key key, bool has_keys) {
  const Instant began = loop_.now();
  auto is_before = [&](Duration time) {
    return loop_.now() < began + time && !log_.is_halted() && !is_ending_;
  };
  while (is_before(absence.least)) co_await loop_.sleep(gap_between_attempts);
  OpenOptions options = device_;
  options.role = KeyKind::host;
  options.host_name = mount_.host_name;
  options.machine_id = mount_.machine_id;
  options.device.key_owners = key_owners_for(mount_.host_name);
  for (bool is_done = !has_keys; !is_done && is_before(absence.most);) {
    const Result<std::unique_ptr<Device>> device = co_await open_device(loop_, options);
    if (device && !is_ending_) {
      keyless_ = device->get();
      const Status written = co_await write_once_fenced(**device, key, began + absence.most);
      keyless_ = nullptr;
      is_done = written.has_value();
    }
    if (device) co_await (*device)->close();
    if (!is_done) co_await loop_.sleep(5 * gap_between_attempts);
  }
}

Task<Status> Member::write_once_fenced(Device& device, Key key, Instant deadline) {
  for (;; co_await loop_.sleep(gap_between_attempts)) {
    CO_TRY(log_.check_goes_on());
    CO_ASSIGN(const std::vector<Key> keys, co_await device.registered_keys());
    if (std::ranges::count(keys, key) == 0) break;
    if (loop_.now() >= deadline) co_return fail(Code::not_ready, "its key is still there");
  }
  int landed = 0, refused = 0;
  TaskGroup writes(loop_);
  for (int count = 0; count < stubborn_writes; ++count)
    writes.spawn(write_stubbornly(device, absence_->canary, &landed, &refused));
  (void)co_await writes.join();  // each has counted its outcome
  log_.tally.count(Check::fenced_write, landed + refused);
  if (landed > 0) {
    log_.violate(Check::fenced_write,
                 fmt::format("the array took {} of {} writes from a host whose key it had removed",
                             landed, stubborn_writes));
  }
  // A write that lands may still fail, if its flush is refused. The canary shows that.
  if (landed + refused > 0 || --absence_->attempts == 0) co_return ok();
  co_return fail(Code::io, "the array failed them for another cause");
}

Task<Status> Member::persist(Work work) {
  std::string last_trouble;
  for (Instant was_sound = loop_.now();; co_await loop_.sleep(gap_between_attempts)) {
    CO_TRY(log_.check_goes_on());
    Status status = fail(Code::fenced, "this host is rejoining");
    if (!life().volume->is_fenced()) status = co_await work(life());
    if (status) co_return ok();
    const Error& error = status.error();
    if (!says_data_is_lost(status)) was_sound = loop_.now();
    if (loop_.now() > was_sound + longest_damage)
      log_.violate(Check::metadata, "a file of the burn-in has vanished, or its record is damaged");
    log_.tally.failed_requests += error.code == Code::io;
    const bool is_routine = error.code == Code::fenced || error.code == Code::interrupted;
    if (!is_routine && std::exchange(last_trouble, error.message) != error.message)
      log_.tell("trying again: " + error.message);
  }
}

Task<Status> Member::persist(FileId file, FileWork work) {
  co_return co_await persist(std::bind_front(with_file, file, work));
}

void Member::abandon() {
  is_ending_ = true;
  if (next_) next_->stop_rejoining();
  if (keyless_) keyless_->abandon("the run is over");
  if (rejoiner_) rejoiner_->abandon("the run is over");
}

Task<> Member::leave() {
  is_ending_ = true;
  if (has_left_) {
    abandon();
    (void)co_await keeper_.join();  // which may have just rejoined
  }
  if (rejoiner_ && !std::exchange(has_left_, true)) {
    rejoiner_->stop_rejoining();
    (void)co_await rejoiner_->leave();  // otherwise the next host takes it over
  }
  (void)co_await keeper_.join();
}

}  // namespace atsfs::burn_in
