#include "guest/cap_watch.h"

#include <spdlog/spdlog.h>

#include "guest/host.h"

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

Task<> CapWatch::run() {
  while (!stopping_) {
    co_await look_around();
    if (!stopping_) co_await stop_requested_.wait_for(look_interval);
  }
  lately_capped_.clear();
}

void CapWatch::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
}

Task<> CapWatch::look_around() {
  std::map<FileId, uint64_t> seen = std::exchange(requests_seen_, {});
  std::vector<FileId> in_use, idle;
  for (const auto& [file, listed] : host_.activity().meters()) {
    const std::shared_ptr<Activity::Meter> meter = listed.lock();
    const uint64_t requests = requests_seen_[file] = count_requests(*meter);
    const Limiter& limiter = meter->limiter;
    const bool is_in_debt = limiter.next_wait(limiter.whole_debt(), host_.loop().now()) > 0s;
    const bool is_idle = seen.contains(file) && seen[file] == requests && !is_in_debt;
    (is_idle ? idle : in_use).push_back(file);
  }
  for (FileId file : idle) lately_capped_.erase(file);
  for (FileId file : in_use) {
    if (!stopping_) co_await learn(file);
  }
}

Task<Result<Caps>> CapWatch::read(FileId file) {
  const std::shared_ptr<Volume> volume = host_.volume();
  const Result<std::string> text = co_await volume->get_xattr(file, caps_xattr);
  if (failed_with(text, Code::no_attribute)) co_return Caps{};
  if (!text) co_return fail(text.error());
  co_return decode_caps(*text);
}

Task<> CapWatch::learn(FileId file) {
  const std::shared_ptr<Activity::Meter> meter = host_.activity().meter(file);
  const uint64_t changes = meter->limiter.changes();
  const Result<Caps> caps = co_await read(file);
  // Else a command or a later reading has overtaken this one.
  if (caps && meter->limiter.changes() == changes) meter->limiter.set(*caps);
  if (meter->limiter.is_capped() && !stopping_) lately_capped_[file] = meter;
}

Task<Result<Json>> CapWatch::limit(Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const FileId file = FileId::from_inode_number(inode);
  CO_ASSIGN(const Caps before, co_await read(file));
  Caps caps = with_request(before, request);
  if (caps != before) {
    const std::shared_ptr<Volume> volume = host_.volume();
    CO_TRY(co_await store(*volume, file, request, caps));
    spdlog::info("the limit of inode {} is now: {}", inode, describe_caps(caps));
  }
  host_.activity().meter(file)->limiter.set(caps);
  co_return Json{{"iops", caps.requests}, {"bandwidth", caps.bytes}};
}

}  // namespace atsfs
