#include "guest/left_vouchers.h"

#include <sstream>

#include "machine/process.h"
#include "volume/volume.h"

namespace atsfs {
namespace {

constexpr Duration ageing_step = 5s, left_together = 30s;

}  // namespace

LeftVouchers::LeftVouchers(RecordFiles records) : records_(std::move(records)) {
  for (const std::string& name : records_.names()) {
    std::istringstream text(records_.load(name));
    uint64_t inode = 0;
    bool is_taken = false;
    Process process;
    int64_t seconds = 0;
    std::string rest;
    std::getline(text >> inode >> is_taken >> process.id >> process.birth >> seconds, rest);
    const Key key{FileId::from_inode_number(inode),
                  is_taken ? std::optional(process) : std::nullopt};
    if (const std::optional<Credential> credential = parse_credential(rest)) {
      left_[key] = {*credential, std::chrono::seconds(seconds)};
    } else {
      records_.erase(name);
    }
  }
}

std::string LeftVouchers::name_of(const Key& key) {
  const auto& [file, process] = key;
  if (!process) return std::to_string(file.inode_number());
  return fmt::format("{}-{}-{}", file.inode_number(), process->id, process->birth);
}

Status LeftVouchers::keep(const Key& key, Left left) {
  const Process process = key.second.value_or(Process{});
  left_[key] = left;
  return records_.save(name_of(key), fmt::format("{} {:d} {} {} {} {}", key.first.inode_number(),
                                                 key.second.has_value(), process.id, process.birth,
                                                 left.time_left / 1s, to_string(left.credential)));
}

void LeftVouchers::erase(const Key& key) {
  if (left_.erase(key) > 0) records_.erase(name_of(key));
}

Status LeftVouchers::leave(FileId file, Credential credential) {
  const Status kept = keep({file, std::nullopt}, {credential});
  if (!kept) cancel(file);
  return kept;
}

void LeftVouchers::cancel(FileId file) { erase({file, std::nullopt}); }

bool LeftVouchers::has(FileId file) const {
  const auto found = left_.find({file, std::nullopt});
  return found != left_.end() && found->second.time_left > 0s;
}

std::optional<Credential> LeftVouchers::take(FileId file, Process process) {
  return has(file) || left_.contains({file, process}) ? take_late(file, process) : std::nullopt;
}

std::optional<Credential> LeftVouchers::take_late(FileId file, Process process) {
  if (const auto own = left_.find({file, process}); own != left_.end())
    return own->second.credential;
  const auto found = left_.find({file, std::nullopt});
  if (found == left_.end()) return std::nullopt;
  const Left left = found->second;
  cancel(file);  // first, so that no kill lets two processes have it
  std::ignore = keep({file, process}, left);
  return left.credential;
}

void LeftVouchers::age(const Volume& volume) {
  const Duration now = volume.healthy_time();
  const bool is_a_new_life = std::exchange(life_, volume.incarnation()) != volume.incarnation();
  const Duration passed = is_a_new_life ? 0s : now - aged_at_;
  if (!is_a_new_life && passed >= 0s && passed < ageing_step) return;
  aged_at_ = now;
  const std::map<Key, Left> before = left_;
  auto belongs_to_an_arrival = [&](const Left& left) {
    return left.credential.names_a_hold() && std::ranges::any_of(before, [&](const auto& other) {
             const std::optional<Process>& taker = other.first.second;
             return taker && abs(other.second.time_left - left.time_left) <= left_together &&
                    is_alive(*taker);
           });
  };
  for (auto [key, left] : before) {
    const bool is_awaited = belongs_to_an_arrival(left);
    left.time_left -= std::max<Duration>(passed, 0s);
    // In another history, its file's id may be that of any other.
    if ((left.time_left <= 0s && !is_awaited) ||
        left.credential.history != volume.lineage().history) {
      erase(key);
    } else {
      std::ignore = keep(key, left);
    }
  }
}

}  // namespace atsfs
