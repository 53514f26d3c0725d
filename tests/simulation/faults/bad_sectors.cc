#include "tests/simulation/faults/bad_sectors.h"

#include "mend/table_page.h"
#include "san/model/medium.h"

namespace atsfs::sim {
namespace {

constexpr Duration tending_interval = 100ms;

void excuse(Referee& referee, Sector page, Duration duration) {
  if (mend::kind_at(referee.cluster().geometry(), page) == mend::Kind::slots) {
    referee.note_outage(duration);
  } else {
    referee.note_all_stalled(duration);
  }
}

}  // namespace

void destroy(Referee& referee, san::SectorRange sectors, Harm harm) {
  SimulatedCluster& cluster = referee.cluster();
  trace("{} sectors from {} are destroyed, with harm {}", sectors.count, sectors.first, int(harm));
  excuse(referee, {sectors.first}, 6 * cluster.options().format.deadlines().grace);
  cluster.note_damage({sectors.first});
  if (harm == Harm::unreadable) {
    ATSFS_ASSERT(cluster.array().spoil(sectors).has_value());
  } else {
    cluster.array().poke({sectors.first}, harm == Harm::noise
                                              ? san::noise_for(sectors, cluster.world())
                                              : Bytes(sectors.count * sector_bytes));
  }
}

bool is_mended(SimulatedCluster& cluster, Sector page) {
  if (cluster.array().is_spoilt({page.value, page_sectors})) return false;
  for (Sector address = page; address < page + page_sectors; ++address) {
    SectorBytes bytes;
    cluster.array().peek(address, bytes);
    if (mend::is_damaged(bytes, cluster.geometry(), address)) return false;
  }
  return true;
}

BadSectors::BadSectors(Referee& referee, uint64_t seed, Duration mean_gap)
    : referee_(referee), cluster_(referee.cluster()), dice_(seed * 17 + 7), mean_gap_(mean_gap) {
  tend();
}

// One that begins beside destroyed slots has nothing to compare its memory with.
void BadSectors::excuse_new_lives() {
  const bool are_slots_hit = page_ == cluster_.geometry().slot_table;
  serving_.resize(cluster_.hosts());
  for (size_t host = 0; host < cluster_.hosts(); ++host) {
    if (!cluster_.has_started(host)) continue;
    Life& life = cluster_.life(host);
    const Life* before = std::exchange(serving_[host], life.is_serving() ? &life : nullptr);
    if (are_slots_hit && (before != &life || !life.is_serving()))
      cluster_.machine(host).has_damaged_memory = true;
  }
}

void BadSectors::tend() {
  timer_ = cluster_.world().schedule(tending_interval, [this] { tend(); });
  if (page_) excuse(referee_, *page_, cluster_.options().format.deadlines().grace);
  if (page_) cluster_.note_still_damaged(struck_);
  excuse_new_lives();
  if (page_ && is_mended(cluster_, *page_)) page_.reset();
  if (!page_) {
    if (!is_finishing_ && dice_.one_in(std::max<uint64_t>(mean_gap_ / tending_interval, 1)))
      strike();
    return;
  }
  // The patrol would find it too, but only after minutes.
  Life& life = cluster_.life(dice_.below(cluster_.hosts()));
  if (dice_.one_in(30) && life.is_serving() && !life.runtime().is_paused())
    operators_.spawn(ask_to_mend(life));
}

Task<> BadSectors::ask_to_mend(Life& life) {
  co_await life.runtime().yield();
  if (life.is_serving()) (void)co_await life.volume().mend();
}

void BadSectors::strike() {
  const Geometry& geometry = cluster_.geometry();
  const FileIndex file{dice_.one_in(2) ? 0 : uint32_t(dice_.below(geometry.files))};
  const Sector sector = dice_.pick<Sector>(
      {superblock_address, superblock_copy_address, geometry.slot_table, geometry.slot_table,
       geometry.event_table, geometry.region({uint32_t(dice_.below(geometry.regions))}),
       geometry.region({uint32_t(dice_.below(geometry.regions))}), geometry.directory(file),
       geometry.directory(file), geometry.name_table + dice_.below(geometry.name_buckets()),
       geometry.file_table, geometry.file_table});
  is_count_in_doubt_ |= sector == geometry.slot_table;
  if (sector != geometry.file_table) {
    page_ = struck_ = mend::page_of(sector);
    return destroy(referee_, {page_->value, page_sectors}, all_harms[dice_.below(3)]);
  }
  // Most leases are unused, so it looks for one that is held.
  for (uint32_t step = 0; step < geometry.files; ++step) {
    const Sector address = geometry.lease({(file.value + step) % geometry.files});
    SectorBytes bytes;
    cluster_.array().peek(address, bytes);
    const auto lease = decode<LeaseRecord>(bytes, geometry, address);
    if (!lease || (!lease->record.writer && !dice_.one_in(geometry.files))) continue;
    struck_ = address;
    page_ = mend::page_of(address);
    return destroy(referee_, {address.value, 1}, dice_.pick({Harm::noise, Harm::zeros}));
  }
}

void BadSectors::finish() {
  is_finishing_ = true;
  for (const Duration deadline = cluster_.world().elapsed() + 10min;
       page_ || operators_.running() > 0; cluster_.run_for(tending_interval)) {
    // A host can be left with no path that its slot names, and then needs another.
    const bool is_slow = cluster_.world().elapsed() > deadline - 8min;
    for (size_t host = 0; host < cluster_.hosts(); ++host) {
      const bool is_wanted = is_slow || std::ranges::all_of(cluster_.lives(), &Life::is_over);
      if (is_wanted && cluster_.life(host).is_over()) cluster_.start(host);
    }
    require(cluster_.world().elapsed() < deadline, "progress", "sector {} was not mended",
            page_.value_or(Sector{}));
  }
}

bool BadSectors::has_recounted() {
  for (Life& life : cluster_.lives()) {
    if (life.is_serving() && std::exchange(is_count_in_doubt_, false))
      operators_.spawn(ask_to_mend(life));
  }
  return operators_.running() == 0;
}

}  // namespace atsfs::sim
