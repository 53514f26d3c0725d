#include "tests/simulation/faults/bad_sectors.h"

#include "mend/table_page.h"
#include "san/model/medium.h"

namespace atsfs::sim {
namespace {

constexpr Duration tending_interval = 100ms;

// A host must read the slots as it joins, and after each scheduled heartbeat.
bool must_have_read(SimulatedCluster& cluster, const Fate& fate, const std::string& name) {
  Duration joined{};
  for (Life& life : cluster.lives()) {
    if (life.machine().mount.host_name == name) joined = std::max(joined, life.fate.mounted_at);
  }
  const Duration beat = cluster.options().format.deadlines().beat_interval();
  return fate.mounted_at > joined + beat || fate.last_beat > joined + 2 * beat;
}

// The answer has arrived if a heartbeat has followed, or if no fault can have lost it.
std::vector<bool> who_knows(Referee& referee, Incarnation owner, const std::string& name) {
  SimulatedCluster& cluster = referee.cluster();
  std::vector<bool> knows(cluster.hosts());
  for (size_t host = 0; host < cluster.hosts(); ++host) {
    if (!cluster.has_started(host)) continue;
    Life& life = cluster.life(host);
    const auto read = life.lives_read.find(owner);
    const bool has_read =
        read != life.lives_read.end() && (life.fate.last_beat > read->second ||
                                          !referee.may_have_lost_an_answer(life, read->second));
    knows[host] = has_read || must_have_read(cluster, life.fate, name) ||
                  (life.has_mounted() && life.volume().incarnation() == owner);
  }
  return knows;
}

}  // namespace

void destroy(Referee& referee, san::SectorRange sectors, Harm harm) {
  SimulatedCluster& cluster = referee.cluster();
  trace("{} sectors from {} are destroyed, with harm {}", sectors.count, sectors.first, int(harm));
  referee.note_damage(sectors, harm == Harm::unreadable);
  cluster.note_damage({sectors.first});
  if (harm == Harm::unreadable) {
    ATSFS_ASSERT(cluster.array().spoil(sectors).has_value());
  } else {
    cluster.array().poke({sectors.first}, harm == Harm::noise
                                              ? san::noise_for(sectors, cluster.world())
                                              : Bytes(sectors.count * sector_bytes));
  }
}

BadSectors::BadSectors(Referee& referee, uint64_t seed, Duration mean_gap)
    : referee_(referee), cluster_(referee.cluster()), dice_(seed * 17 + 7), mean_gap_(mean_gap) {
  tend();
}

// One that begins beside destroyed slots has nothing to compare its memory with, unless their
// owner, or a peer that has read them, lives until they are mended.
void BadSectors::excuse_new_lives() {
  const bool are_slots_hit = page_ == cluster_.geometry().slot_table;
  serving_.resize(cluster_.hosts());
  is_a_witness_.resize(cluster_.hosts());
  for (size_t host = 0; host < cluster_.hosts(); ++host) {
    if (!cluster_.has_started(host)) continue;
    Life& life = cluster_.life(host);
    const Life* before = std::exchange(serving_[host], life.is_serving() ? &life : nullptr);
    const bool has_served = before == &life && life.is_serving() && !life.fate.shut_out.has_come();
    is_a_witness_[host] = has_served && (is_a_witness_[host] || !are_slots_hit);
  }
  if (!are_slots_hit) return;
  for (size_t index = 0; index < owners_.size(); ++index) {
    SectorBytes bytes;
    cluster_.array().peek(*page_ + index, bytes);
    if (slot_in(bytes).state == SlotState::live) owners_[index].clear();  // it has written it again
    bool is_known = false;
    for (size_t host = 0; host < cluster_.hosts(); ++host)
      is_known |= is_a_witness_[host] && has_read_[index][host];
    for (size_t host = 0; host < cluster_.hosts() && !is_known; ++host) {
      Machine& machine = cluster_.machine(host);
      if (machine.mount.host_name == owners_[index])
        machine.slot_lost_until = cluster_.world().elapsed();
    }
  }
}

void BadSectors::tend() {
  timer_ = cluster_.world().schedule(tending_interval, [this] { tend(); });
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
  owners_.clear();
  has_read_.clear();
  for (uint64_t index = 0; sector == geometry.slot_table && index < page_sectors; ++index) {
    SectorBytes bytes;
    cluster_.array().peek(sector + index, bytes);
    owners_.push_back(slot_in(bytes).name);
    has_read_.push_back(
        who_knows(referee_, {{uint16_t(index)}, slot_in(bytes).number}, owners_.back()));
  }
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
