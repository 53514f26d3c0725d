#include "guest/directory_policies.h"

#include <charconv>

#include "base/task_group.h"
#include "layout/policy.h"
#include "layout/policy_marks.h"

namespace atsfs {
namespace {

constexpr size_t max_depth = 2048;  // renames that overtake a walk can lead it in a circle

Task<Result<std::string>> xattr_or_nothing(Volume& volume, FileId file, const char* name) {
  const Result<std::string> text = co_await volume.get_xattr(file, name);
  co_return failed_with(text, Code::no_attribute) ? std::string() : text;
}

Task<Result<uint64_t>> number_or_zero(Volume& volume, FileId file, const char* name) {
  CO_ASSIGN(const std::string text, co_await xattr_or_nothing(volume, file, name));
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  co_return end == text.data() + text.size() ? number : 0;
}

template <typename T>
bool is_unreadable(const Result<T>& result) {
  return failed_with(result, Code::io) || failed_with(result, Code::damaged);
}

// One bad record must neither lift the policies of the others nor stop every file beneath it.
template <typename T>
Task<Status> read_into(T& value, bool& is_whole, Task<Result<T>> reading) {
  const Result<T> found = co_await std::move(reading);
  if (found) value = *found;
  is_whole &= found.has_value();
  co_return found || is_unreadable(found) ? ok() : fail(found.error());
}

// As at a quota, so that a guest pauses or waits, and gets no I/O error.
Task<Error> unreadable_quota(Volume& volume, FileId directory) {
  const Result<std::string> path = co_await volume.path_of(directory);
  co_return Error{Code::no_space,
                  fmt::format("the quota of {}/ cannot be read, so nothing there may grow; run "
                              "'atsfs check', and set the quota again",
                              path.value_or("?"))};
}

}  // namespace

Task<Result<Caps>> read_caps(Volume& volume, FileId file, const char* xattr) {
  CO_ASSIGN(const std::string text, co_await xattr_or_nothing(volume, file, xattr));
  co_return decode_caps(text);
}

Task<Result<uint64_t>> read_quota(Volume& volume, FileId directory) {
  return number_or_zero(volume, directory, quota_xattr);
}

Task<Result<uint32_t>> read_weight(Volume& volume, FileId directory) {
  CO_ASSIGN(const uint64_t weight, co_await number_or_zero(volume, directory, weight_xattr));
  co_return weight <= max_weight ? uint32_t(weight) : 0;
}

bool DirectoryPolicies::is_fresh(Instant read_at) const {
  return runtime_.now() < read_at + freshness;
}

void DirectoryPolicies::forget_all() {
  had_none_at_.reset();
  directories_.clear();
}

void DirectoryPolicies::forget_old() {
  std::erase_if(directories_, [this](const auto& each) { return !is_fresh(each.second.read_at); });
}

// An older version sets no marks, and a mended lease has lost them.
Task<> DirectoryPolicies::exchange_marks(Volume& volume, uint8_t seen) {
  marks_ |= seen;
  const Result<uint8_t> all = co_await volume.add_policy_marks(marks_);
  marks_ |= all.value_or(0);
}

Task<Result<bool>> DirectoryPolicies::has_any(Volume& volume) {
  if (has_any_ || (had_none_at_ && is_fresh(*had_none_at_))) co_return has_any_;
  const Instant asked_at = runtime_.now();
  const Result<std::string> mark =
      co_await xattr_or_nothing(volume, root_directory, policies_xattr);
  if (is_unreadable(mark)) {
    co_await exchange_marks(volume, 0);
    has_any_ |= marks_ != 0;
    co_return true;
  }
  CO_TRY(mark);
  if (!mark->empty()) co_await exchange_marks(volume, mark_of_any_policy);
  has_any_ |= !mark->empty();
  had_none_at_ = asked_at;
  co_return has_any_;
}

Task<Result<DirectoryPolicies::Directory>> DirectoryPolicies::read(Volume& volume,
                                                                   FileId directory) {
  const auto known = directories_.find(directory);
  if (known != directories_.end() && is_fresh(known->second.read_at)) co_return known->second;
  Directory found{.read_at = runtime_.now()};
  TaskGroup reads(runtime_);
  if (directory != root_directory)
    reads.spawn(read_into(found.parent, found.is_whole, volume.parent(directory)));
  reads.spawn(read_into(found.caps, found.is_whole, read_caps(volume, directory)));
  reads.spawn(read_into(found.quota, found.is_whole, read_quota(volume, directory)));
  reads.spawn(read_into(found.weight, found.is_whole, read_weight(volume, directory)));
  reads.spawn(
      read_into(found.total, found.is_whole, read_caps(volume, directory, total_limit_xattr)));
  CO_TRY(co_await reads.join());
  const bool is_news = found.quota != 0 && (marks_ & mark_of_the_roots_quota) == 0;
  if (directory == root_directory && (is_news || !found.is_whole))
    co_await exchange_marks(volume, is_news ? mark_of_the_roots_quota : 0);
  directories_[directory] = found;
  co_return found;
}

Task<Result<Inherited>> DirectoryPolicies::of(Volume& volume, FileId file, FileId made_in) {
  CO_ASSIGN(const bool is_worth_a_walk, co_await has_any(volume));
  if (!is_worth_a_walk || file == root_directory) co_return Inherited{};
  CO_ASSIGN(const FileId parent, co_await volume.parent(file));
  co_return co_await within(volume, parent == root_directory ? made_in : parent);
}

Task<Result<Inherited>> DirectoryPolicies::within(Volume& volume, FileId next) {
  Inherited inherited;
  CO_ASSIGN(const bool is_worth_a_walk, co_await has_any(volume));
  for (size_t depth = 0; is_worth_a_walk && depth < max_depth; ++depth) {
    CO_ASSIGN(const Directory directory, co_await read(volume, next));
    inherited.is_whole &= directory.is_whole;
    // One bad sector must not stop what has never had a quota.
    const bool may_have_one =
        next == root_directory ? (marks_ & mark_of_the_roots_quota) != 0 : has_any_;
    if (!directory.is_whole && may_have_one)
      inherited.doubt = co_await unreadable_quota(volume, next);
    inherited.caps = with_inherited(inherited.caps, directory.caps);
    if (inherited.tenant.weight == 0)
      inherited.tenant = {uint16_t(next.index.value), directory.weight};
    if (!inherited.total.caps) inherited.total = {next, directory.total};
    if (directory.quota != 0) inherited.quotas.push_back({next, directory.quota});
    if (next == root_directory) break;
    next = directory.parent;
  }
  co_return inherited;
}

}  // namespace atsfs
