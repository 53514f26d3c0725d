#include "check/reading/gathered_reads.h"

#include <algorithm>

#include "check/reading/reader.h"

namespace atsfs::check {
namespace {

constexpr uint64_t widest_gap = 32 * KiB / sector_bytes, reach = 128 * KiB / sector_bytes;

}  // namespace

struct GatheredReads::Wanted {
  Sector first;
  std::span<uint8_t> into;
  Signal ended;
  std::optional<std::multimap<Sector, Wanted*>::iterator> place{};  // while it waits
  std::optional<Status> outcome{};

  Sector end() const { return first + into.size() / sector_bytes; }
};

Task<Status> GatheredReads::read(Sector first, std::span<uint8_t> into) {
  Wanted wanted{first, into, Signal(runtime_)};
  wanted.place = waiting_.emplace(first, &wanted);
  co_await runtime_.yield();  // those that one command has answered ask again together
  {
    const Semaphore::Permit turn = co_await turns_.acquire();
    if (wanted.place) co_await read_together(take_around(wanted));
  }
  while (!wanted.outcome) co_await wanted.ended.wait();
  co_return *wanted.outcome;
}

std::vector<GatheredReads::Wanted*> GatheredReads::take_around(const Wanted& leader) {
  auto follows_closely = [](auto place) {
    return place->first <= std::prev(place)->second->end() + widest_gap;
  };
  auto low = *leader.place, high = std::next(low);
  while (low != waiting_.begin() && follows_closely(low) && leader.first - low->first < reach)
    --low;
  while (high != waiting_.end() && follows_closely(high) && high->first - leader.first < reach)
    ++high;
  std::vector<Wanted*> batch;
  for (; low != high; low = waiting_.erase(low)) batch.emplace_back(low->second)->place.reset();
  return batch;
}

Task<> GatheredReads::read_together(std::vector<Wanted*> batch) {
  const Sector first = batch.front()->first;
  const Sector end = std::ranges::max(batch, {}, &Wanted::end)->end();
  Bytes bytes((end - first) * sector_bytes);
  const Status status = co_await read_sectors(device_, first, bytes);
  for (Wanted* wanted : batch) {
    std::copy_n(&bytes[(wanted->first - first) * sector_bytes], wanted->into.size(),
                wanted->into.begin());
    wanted->outcome = status;
    wanted->ended.notify_all();
  }
}

}  // namespace atsfs::check
