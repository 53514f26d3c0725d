#include "guest/cap_watch.h"

#include <spdlog/spdlog.h>

#include "guest/host.h"
#include "layout/policy.h"

namespace atsfs {
namespace {

constexpr Duration look_interval = 2s;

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

Task<Status> store(Volume& volume, FileId file, const Json& request, Caps& caps) {
  auto edit = [&](const std::string& text) {
    caps = with_request(decode_caps(text), request);
    return caps ? std::optional(encode_caps(caps)) : std::nullopt;
  };
  const Status stored = co_await volume.edit_xattr(file, caps_xattr, edit);
  if (!failed_with(stored, Code::no_space)) co_return stored;
  co_return fail(Code::no_space,
                 "the image's extended attributes leave no room for its limit; see them with "
                 "`getfattr -d`, and remove the largest");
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
    if (!stopping_) co_await stop_requested_.wait_for(look_interval);
  }
  (void)co_await learners_.join();
  lately_capped_.clear();
  co_await quotas_.stop();
}

void CapWatch::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
}

Task<> CapWatch::look_around() {
  std::map<FileId, uint64_t> seen = std::exchange(requests_seen_, {});
  std::vector<FileId> in_use, idle;
  const std::set<FileId> waiters = quotas_.take_waiters();  // they may have been moved since
  for (const auto& [file, listed] : host_.activity().meters()) {
    const std::shared_ptr<Activity::Meter> meter = listed.lock();
    const uint64_t requests = requests_seen_[file] = count_requests(*meter);
    const Limiter& limiter = meter->limiter;
    const bool is_in_debt = limiter.next_wait(limiter.whole_debt(), host_.loop().now()) > 0s;
    const bool is_idle =
        seen.contains(file) && seen[file] == requests && !is_in_debt && !waiters.contains(file);
    (is_idle ? idle : in_use).push_back(file);
  }
  for (FileId file : idle) lately_capped_.erase(file);
  auto is_open = [this](FileId file) { return host_.activity().meters().contains(file); };
  quotas_.keep_only(is_open);
  std::erase_if(made_in_, [&](const auto& each) { return !is_open(each.first); });
  policies_.forget_old();
  for (FileId file : in_use) {
    if (!stopping_) co_await learn(file);
  }
}

Task<> CapWatch::inherit(FileId file, std::optional<Caps>& caps) {
  const std::shared_ptr<Volume> volume = host_.volume();
  const auto made = made_in_.find(file);
  const FileId made_in = made == made_in_.end() ? root_directory : made->second;
  const Result<Inherited> inherited = co_await policies_.of(*volume, file, made_in);
  if (!inherited) co_return quotas_.note_failure(file, inherited.error());
  quotas_.assign(file, *inherited);
  caps = inherited->caps;
}

Task<> CapWatch::learn_quotas(FileId file) {
  std::optional<Caps> caps;
  co_await inherit(file, caps);
}

Task<> CapWatch::learn(FileId file) {
  const std::shared_ptr<Activity::Meter> meter = host_.activity().meter(file);
  const uint64_t changes = meter->limiter.changes();
  const std::shared_ptr<Volume> volume = host_.volume();
  std::optional<Caps> inherited;
  TaskGroup inheriting(host_.loop());
  inheriting.spawn(inherit(file, inherited));
  const Result<Caps> own = co_await read_caps(*volume, file);
  (void)co_await inheriting.join();
  // Else a command or a later reading has overtaken this one.
  if (own && meter->limiter.changes() == changes && (inherited || *own))
    meter->limiter.set(with_inherited(*own, inherited.value_or(meter->limiter.caps())));
  if (meter->limiter.is_capped() && !stopping_) lately_capped_[file] = meter;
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
  std::optional<Caps> inherited;
  co_await inherit(file, inherited);
  if (inherited && *inherited) meter->limiter.set(*inherited);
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
    CO_TRY(co_await store(*volume, file, request, caps));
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

Task<Result<Json>> CapWatch::quota(Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const FileId directory = FileId::from_inode_number(inode);
  const std::shared_ptr<Volume> volume = host_.volume();
  if (const Result<uint64_t> wanted = field<uint64_t>(request, "bytes")) {
    auto edit = [&](const std::string&) {
      return *wanted != 0 ? std::optional(std::to_string(*wanted)) : std::nullopt;
    };
    CO_TRY(co_await volume->edit_xattr(directory, quota_xattr, edit));
    co_await learn_of_a_directorys_change();
  }
  CO_ASSIGN(const uint64_t bytes, co_await read_quota(*volume, directory));
  CO_ASSIGN(const uint64_t used, co_await quotas_.usage(directory));
  co_return Json{{"bytes", bytes}, {"used_bytes", used}};
}

}  // namespace atsfs
