#include "guest/cap_watch.h"

#include <spdlog/spdlog.h>

#include "guest/host.h"
#include "layout/policy.h"
#include "volume/slot_commons.h"

namespace atsfs {
namespace {

constexpr Duration watch_interval = 500ms, idle_after = 2s, poll_interval = 2s;
// For what nobody announces, such as a mended page.
constexpr Duration oldest_reading = 120s;

uint64_t count_requests(const Activity::Meter& meter) {
  uint64_t requests = 0;
  for (const Tally& tally : meter.tallies()) requests += tally.requests;
  return requests;
}

// What the request leaves out stays as it is.
Caps with_request(Caps caps, const Json& request) {
  return {field<uint64_t>(request, "iops").value_or(caps.requests),
          field<uint64_t>(request, "bandwidth").value_or(caps.bytes)};
}

Task<Status> store(Volume& volume, FileId file, const char* xattr, const Json& request,
                   Caps& caps) {
  auto edit = [&](const std::string& text) {
    caps = with_request(decode_caps(text), request);
    return caps ? std::optional(encode_caps(caps)) : std::nullopt;
  };
  const Status stored = co_await volume.edit_xattr(file, xattr, edit);
  if (!failed_with(stored, Code::no_space)) co_return stored;
  co_return fail(Code::no_space,
                 "the image's extended attributes leave no room for its limit; see them with "
                 "`getfattr -d`, and remove the largest");
}

Status require_advice(const Volume& volume) {
  if (volume.features().has(Feature::advice)) return ok();
  return fail(Code::unsupported, "this needs a newer format; run 'atsfs upgrade' first");
}

// Zero removes it.
Task<Status> store_number(Volume& volume, FileId directory, const char* xattr, uint64_t number) {
  return volume.edit_xattr(directory, xattr, [number](const std::string&) {
    return number != 0 ? std::optional(std::to_string(number)) : std::nullopt;
  });
}

}  // namespace

CapWatch::CapWatch(Host& host, Runtime& runtime)
    : host_(host),
      policies_(runtime),
      quotas_(
          runtime, [&host] { return host.volume(); },
          [this](FileId file) { return learn_quotas(file); }),
      learners_(runtime),
      stop_requested_(runtime) {}

Task<> CapWatch::run() {
  while (!stopping_) {
    co_await look_around();
    if (!stopping_) co_await stop_requested_.wait_for(watch_interval);
  }
  (void)co_await learners_.join();
  lately_capped_.clear();
  co_await quotas_.stop();
}

void CapWatch::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
}

void CapWatch::listen_for_changes() {
  const std::shared_ptr<Volume> volume = host_.volume();
  const std::optional<uint64_t> stamp = policy_stamp(volume->registry(), volume->features());
  if (std::exchange(stamp_, stamp) == stamp) return;
  stamped_at_ = host_.loop().now();
  policies_.forget_all();
}

// A directory that was being read as the news came may be remembered as it was, for a while.
bool CapWatch::needs_reading(FileId file, Instant now) const {
  const auto found = readings_.find(file);
  if (found == readings_.end()) return true;
  const auto [began, is_whole] = found->second;
  if (began < stamped_at_ && now >= began + poll_interval / 2) return true;
  const bool is_settled = stamp_ && is_whole && !made_in_.contains(file) &&
                          began >= stamped_at_ + DirectoryPolicies::freshness;
  return now >= began + (is_settled ? oldest_reading : poll_interval);
}

Task<> CapWatch::look_around() {
  listen_for_changes();
  const Instant now = host_.loop().now();
  std::vector<FileId> due;
  const std::set<FileId> waiters = quotas_.take_waiters();  // they may have been moved since
  for (const auto& [file, listed] : host_.activity().meters()) {
    const std::shared_ptr<Activity::Meter> meter = listed.lock();
    const Limiter& limiter = meter->limiter;
    const uint64_t requests = count_requests(*meter);
    const auto [use, is_new] = uses_.try_emplace(file);
    if (is_new || use->second.requests != requests || waiters.contains(file) ||
        limiter.next_wait(limiter.whole_debt(), now) > 0s)
      use->second = {requests, now};
    if (now < use->second.seen_at + idle_after && needs_reading(file, now)) due.push_back(file);
  }
  std::erase_if(lately_capped_,
                [&](const auto& each) { return now >= uses_.at(each.first).seen_at + idle_after; });
  auto is_open = [this](FileId file) { return host_.activity().meters().contains(file); };
  auto is_closed = [&](const auto& each) { return !is_open(each.first); };
  quotas_.keep_only(is_open);
  std::erase_if(made_in_, is_closed);
  std::erase_if(uses_, is_closed);
  std::erase_if(readings_, is_closed);
  policies_.forget_old();
  for (FileId file : due) {
    if (!stopping_) co_await learn(file);
  }
}

Task<> CapWatch::inherit(FileId file, std::optional<Inherited>& found) {
  const std::shared_ptr<Volume> volume = host_.volume();
  const auto made = made_in_.find(file);
  const FileId made_in = made == made_in_.end() ? root_directory : made->second;
  const Result<Inherited> inherited = co_await policies_.of(*volume, file, made_in);
  if (!inherited) co_return quotas_.note_failure(file, inherited.error());
  quotas_.assign(file, *inherited);
  found = *inherited;
}

Task<> CapWatch::learn_quotas(FileId file) {
  std::optional<Inherited> inherited;
  co_await inherit(file, inherited);
}

// A directory that cannot be read lifts no limit.
void CapWatch::join_tenant(Limiter& limiter, const Inherited& inherited) {
  limiter.tenant = inherited.tenant;
  if (inherited.is_whole || inherited.total.caps)
    limiter.set_total(total_limits_.limiter_of(inherited.total));
}

Task<> CapWatch::learn(FileId file) {
  const std::shared_ptr<Activity::Meter> meter = host_.activity().meter(file);
  Limiter& limiter = meter->limiter;
  const uint64_t changes = limiter.changes();
  const std::shared_ptr<Volume> volume = host_.volume();
  const Instant began = host_.loop().now();
  std::optional<Inherited> inherited;
  TaskGroup inheriting(host_.loop());
  inheriting.spawn(inherit(file, inherited));
  const Result<Caps> own = co_await read_caps(*volume, file);
  (void)co_await inheriting.join();
  // Else a command or a later reading has overtaken this one.
  const bool is_latest = limiter.changes() == changes;
  if (own && is_latest && (inherited || *own))
    limiter.set(with_inherited(*own, inherited ? inherited->caps : limiter.caps()));
  if (inherited && is_latest) join_tenant(limiter, *inherited);
  readings_[file] = {began, own && is_latest && inherited && inherited->is_whole};
  if (limiter.has_limits() && !stopping_) lately_capped_[file] = meter;
}

void CapWatch::begin_learning(FileId file) {
  if (!stopping_ && !being_learnt_.contains(file)) learners_.spawn(learn_and_tell(file));
}

Task<> CapWatch::learn_and_tell(FileId file) {
  const auto ended = being_learnt_[file] = std::make_shared<Signal>(host_.loop());
  co_await learn(file);
  being_learnt_.erase(file);
  ended->notify_all();
}

Task<> CapWatch::finish_learning(FileId file) {
  const auto found = being_learnt_.find(file);
  if (found == being_learnt_.end()) co_return;
  const std::shared_ptr<Signal> ended = found->second;
  co_await ended->wait();
}

Task<> CapWatch::learn_of_new(FileId file, FileId directory, bool has_a_name) {
  const std::shared_ptr<Activity::Meter> meter = host_.activity().meter(file);
  if (!has_a_name) made_in_[file] = directory;
  std::optional<Inherited> inherited;
  co_await inherit(file, inherited);
  if (inherited && inherited->caps) meter->limiter.set(inherited->caps);
  if (inherited) join_tenant(meter->limiter, *inherited);
}

Task<Status> CapWatch::check_room_in(FileId directory, uint64_t blocks) {
  const std::shared_ptr<Volume> volume = host_.volume();
  CO_ASSIGN(const Inherited inherited, co_await policies_.within(*volume, directory));
  for (const Quota& quota : inherited.quotas) {
    CO_ASSIGN(const uint64_t used, co_await quotas_.usage(quota.directory));
    if (used + blocks * block_bytes > quota.bytes)
      co_return fail(co_await leaves_no_room(*volume, quota));
  }
  co_return ok();
}

Task<> CapWatch::learn_of_a_directorys_change() {
  policies_.forget_all();
  std::vector<FileId> open;
  for (const auto& [file, meter] : host_.activity().meters()) open.push_back(file);
  for (const FileId file : open) co_await learn(file);
}

Task<Result<Json>> CapWatch::limit(Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const FileId file = FileId::from_inode_number(inode);
  const std::shared_ptr<Volume> volume = host_.volume();
  CO_ASSIGN(const Caps before, co_await read_caps(*volume, file));
  Caps caps = with_request(before, request);
  if (caps != before) {
    CO_TRY(co_await store(*volume, file, caps_xattr, request, caps));
    const Result<std::string> path = co_await volume->path_of(file);
    spdlog::info("the limit of {} (inode {}) is now: {}", path.value_or("a file"), inode,
                 describe_caps(caps));
  }
  policies_.forget_all();
  CO_ASSIGN(const Inherited inherited, co_await policies_.of(*volume, file));
  caps = with_inherited(caps, inherited.caps);
  if (field<bool>(request, "is_directory").value_or(false)) {
    co_await learn_of_a_directorys_change();
  } else {
    host_.activity().meter(file)->limiter.set(caps);
  }
  co_return Json{{"iops", caps.requests}, {"bandwidth", caps.bytes}};
}

Task<Result<Json>> CapWatch::total_limit(Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const FileId directory = FileId::from_inode_number(inode);
  const std::shared_ptr<Volume> volume = host_.volume();
  CO_ASSIGN(const Caps before, co_await read_caps(*volume, directory, total_limit_xattr));
  Caps caps = with_request(before, request);
  if (caps != before) {
    if (caps) CO_TRY(require_advice(*volume));
    CO_TRY(co_await store(*volume, directory, total_limit_xattr, request, caps));
    co_await learn_of_a_directorys_change();
  }
  co_return Json{{"iops", caps.requests}, {"bandwidth", caps.bytes}};
}

Task<Result<Json>> CapWatch::weight(Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const FileId directory = FileId::from_inode_number(inode);
  const std::shared_ptr<Volume> volume = host_.volume();
  if (request.contains("weight")) {
    CO_ASSIGN(const uint64_t wanted, field<uint64_t>(request, "weight"));
    if (wanted > max_weight) co_return fail(Code::invalid, "a weight is at most {}", max_weight);
    if (wanted != 0) CO_TRY(require_advice(*volume));
    CO_TRY(co_await store_number(*volume, directory, weight_xattr, wanted));
    co_await learn_of_a_directorys_change();
  }
  CO_ASSIGN(const uint32_t weight, co_await read_weight(*volume, directory));
  co_return Json{{"weight", weight}};
}

Task<Result<Json>> CapWatch::quota(Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const FileId directory = FileId::from_inode_number(inode);
  const std::shared_ptr<Volume> volume = host_.volume();
  if (const Result<uint64_t> wanted = field<uint64_t>(request, "bytes")) {
    CO_TRY(co_await store_number(*volume, directory, quota_xattr, *wanted));
    co_await learn_of_a_directorys_change();
  }
  CO_ASSIGN(const uint64_t bytes, co_await read_quota(*volume, directory));
  CO_ASSIGN(const uint64_t used, co_await quotas_.usage(directory));
  co_return Json{{"bytes", bytes}, {"used_bytes", used}};
}

}  // namespace atsfs
