#include "daemon/rejoiner.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "daemon/key_owners.h"
#include "daemon/lives_seen.h"
#include "daemon/namesakes.h"
#include "device/last_boots_keys.h"

namespace atsfs {
namespace {

// Short, because a failing array may be back for only a few seconds before it stalls again.
constexpr Duration first_rejoin_delay = 100ms, longest_rejoin_delay = 1s;
constexpr Duration first_login_pause = 4s, last_login_pause = 32s;
constexpr Duration longest_wait_for_a_new_path = 20s;

// The kernel still knows files by their ids on the old volume.
bool may_go_on_with(const Volume& next, const Volume& last) {
  return next.lineage().history == last.lineage().history ||
         !guard("rejoin_needs_the_same_history");
}

}  // namespace

Rejoiner::Rejoiner(EventLoop& loop, OpenOptions device, MountOptions mount, KeyKind role)
    : loop_(loop),
      device_options_(std::move(device)),
      mount_options_(std::move(mount)),
      stop_requested_(loop) {
  device_options_.role = role;
  device_options_.host_name = mount_options_.host_name;
  device_options_.machine_id = mount_options_.machine_id;
  if (role == KeyKind::host) {
    device_options_.device.key_owners = key_owners_for(mount_options_.host_name);
    device_options_.find_namesakes =
        std::bind_front(find_namesakes, &loop, mount_options_.host_name, mount_options_.machine_id);
  }
}

// When a site comes up, all its hosts queue for their logins. One that is given up keeps its place
// there, so the pauses grow, and differ between hosts.
Task<Result<std::unique_ptr<Device>>> Rejoiner::open_patiently(OpenOptions& options,
                                                               Duration patience) {
  const Instant deadline = loop_.now() + patience;
  for (Duration longest = first_login_pause;; longest = std::min(2 * longest, last_login_pause)) {
    Result<std::unique_ptr<Device>> device = co_await open_device(loop_, options);
    if (!failed_with(device, Code::not_ready) || loop_.now() >= deadline || stopping_)
      co_return device;
    spdlog::warn("waiting for the array: {}", device.error().message);
    const Duration pause = longest * int64_t(loop_.random() % 1024) / 1024;
    co_await stop_requested_.wait_for(std::min(pause, deadline - loop_.now()));
    if (stopping_) co_return device;
  }
}

Task<Result<std::shared_ptr<Rejoiner::Life>>> Rejoiner::begin_life(Duration patience) {
  ATSFS_ASSERT(!joining_ && (!life_ || life_->ended));
  auto life = std::make_shared<Life>();
  life->opened_with = device_options_;
  CO_ASSIGN(life->device, co_await open_patiently(life->opened_with, patience));
  joining_ = life->device.get();
  if (stopping_) stop_rejoining();
  auto volume = co_await Volume::mount(loop_, *life->device, mount_options_);
  joining_ = nullptr;
  if (!volume) {
    co_await life->device->close();
    co_return fail(volume.error());
  }
  life->volume = std::move(*volume);
  if (device_options_.role == KeyKind::host) {
    life->watch = std::make_shared<LifeWatch>(loop_);
    life->watch->start(*life->volume, life->device->initiator().name);
  }
  Incarnation incarnation = life->volume->incarnation();
  spdlog::info("{} joined in slot {} as incarnation {}", mount_options_.host_name, incarnation.slot,
               incarnation.number);
  co_return life;
}

Task<Status> Rejoiner::end_life(std::shared_ptr<Life> life, bool give_back) {
  ATSFS_ASSERT(!life->ended);
  life->ended = true;
  Status status;
  if (give_back) {
    status = co_await life->volume->unmount();
  } else {
    co_await life->volume->stop("this host was fenced");
  }
  if (life->watch) co_await life->watch->stop();
  co_await life->device->close();
  co_return status;
}

Task<Status> Rejoiner::join(std::vector<InheritedFile> inherited_files, Duration patience) {
  ATSFS_ASSERT(!life_);
  mount_options_.inherited_files = std::move(inherited_files);
  auto life = co_await begin_life(patience);
  if (failed_with(life, Cause::no_room_for_a_key) && !stopping_) {
    const bool has_made_room = co_await remove_a_key_of_the_last_boot(loop_, device_options_);
    if (has_made_room) life = co_await begin_life();
  }
  mount_options_.inherited_files.clear();
  mount_options_.last_outline = {};
  // Its life in a rescue slot leaves no event, and would pass for a fenced host's. Another look
  // while the operator's word holds notes it as seen.
  if (failed_with(life, Code::no_space) && device_options_.has_no_old_writes && !stopping_) {
    const auto device = co_await open_device(loop_, device_options_);
    if (device) co_await (*device)->close();
  }
  CO_ASSIGN(life_, std::move(life));
  // The operator vouched for the outage that is over, not for the next.
  mount_options_.restore_reservation = false;
  device_options_.has_no_old_writes = false;
  co_return ok();
}

Task<Status> Rejoiner::stay_joined(std::function<void(Incarnation)> on_fence,
                                   std::function<void()> on_rejoin) {
  while (!stopping_) {
    Error reason = co_await life_->volume->wait_until_fenced();
    if (stopping_) break;
    ++fences_;
    last_fence_ = reason.message;
    spdlog::error(
        "fenced: {}. Files that are open here now fail with EIO. Once this host has "
        "rejoined, 'atsfs resume' gives guests back the images that nobody took",
        reason.message);
    on_fence(life_->volume->incarnation());
    (void)co_await end_life(life_, false);
    CO_TRY(co_await rejoin());
    on_rejoin();
  }
  co_return ok();
}

Task<Status> Rejoiner::rejoin() {
  for (Duration delay = first_rejoin_delay; !stopping_;
       delay = std::min(2 * delay, longest_rejoin_delay)) {
    auto life = co_await begin_life();
    if (!life) {
      if (stopping_) break;
      spdlog::warn("cannot rejoin yet: {}", life.error().message);
      co_await stop_requested_.wait_for(delay);
      continue;
    }
    const bool same_volume = may_go_on_with(*(*life)->volume, *life_->volume);
    if (same_volume && !stopping_) {
      life_ = *life;
      ++rejoins_;
      break;
    }
    (void)co_await end_life(*life, true);
    if (!same_volume) {
      co_return fail(Code::invalid,
                     "the LUN now holds another volume, or an older copy of this one. Mount anew");
    }
  }
  co_return ok();
}

Task<Status> Rejoiner::add_path(std::string url) {
  if (is_kernel_device(device_options_.url)) {
    co_return fail(Code::invalid, "add the path to the multipath map, and it is used by itself");
  }
  if (is_kernel_device(url) || count_paths(url) != 1) {
    co_return fail(Code::invalid, "give one iscsi:// URL");
  }
  OpenOptions probe = device_options_;
  probe.url = url;
  CO_ASSIGN(const std::string lun, co_await identify_lun(loop_, probe));
  if (lun != identity_of_lun(device())) {
    co_return fail(Code::invalid, "that is not a path to {}", device().info().description);
  }
  if (has_url(url)) co_return ok();
  if (life_->ended) co_return fail(Code::not_ready, "this host is rejoining; try again");
  CO_ASSIGN(auto path,
            make_further_path(loop_, life_->opened_with, device(), url, life_->added_paths));
  const std::string name = path->name();
  const std::shared_ptr<Life> life = life_;
  CO_TRY(life->device->add_path(std::move(path)));
  ++life->added_paths;

  // A clone has the LUN's identity, and only its use shows what it is. No rejoin must meet it.
  auto is_up = [&](const PathState& each) { return each.name == name && each.state != "down"; };
  for (const Instant deadline = loop_.now() + longest_wait_for_a_new_path;
       loop_.now() < deadline && !stopping_;) {
    if (life->ended) {
      co_return fail(Code::fenced, "this host was fenced, and has not kept the path: {}",
                     last_fence_);
    }
    const std::vector<PathState> paths = life->device->paths();
    if (std::ranges::any_of(paths, is_up)) break;
    if (std::ranges::count(paths, name, &PathState::name) == 0) {
      co_return fail(Code::invalid, "that leads to a copy of the LUN, it seems; check the URL");
    }
    co_await stop_requested_.wait_for(20ms);
  }
  if (!has_url(url)) device_options_.url += "," + url;
  co_return ok();
}

bool Rejoiner::has_url(const std::string& url) const {
  return fmt::format(",{},", device_options_.url).contains(fmt::format(",{},", url));
}

void Rejoiner::stop_rejoining() {
  stopping_ = true;
  stop_requested_.notify_all();
  if (joining_) joining_->abandon("the daemon was told to stop");
}

Task<Status> Rejoiner::leave() {
  ATSFS_ASSERT(stopping_);
  if (life_->ended) co_return ok();  // fenced, so there is nothing to give back
  co_return co_await end_life(life_, true);
}

void Rejoiner::abandon(const std::string& reason) {
  if (life_) life_->device->abandon(reason);
}

}  // namespace atsfs
