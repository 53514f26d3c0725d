#include "check/reading/registry.h"

namespace atsfs::check {

Task<Result<Registry>> Registry::read(const Reader& reader) {
  const Extent table{reader.geometry().slot_table, reader.geometry().slot_count()};
  CO_ASSIGN(auto slots, co_await reader.table<SlotRecord>(table));
  co_return Registry{std::move(slots)};
}

bool Registry::is_active(Incarnation incarnation) const {
  const SlotRecord* record = slot(incarnation.slot);
  return record && record->number == incarnation.number && !record->is_reusable();
}

bool Registry::has_yet_to_exist(Incarnation incarnation) const {
  const SlotRecord* record = slot(incarnation.slot);
  return record && incarnation.number > record->number;
}

std::vector<Incarnation> Registry::active() const {
  std::vector<Incarnation> incarnations;
  for (SlotIndex index; index.value < slots.size(); ++index) {
    const SlotRecord* record = slot(index);
    if (record && !record->is_reusable()) incarnations.push_back({index, record->number});
  }
  return incarnations;
}

std::vector<Incarnation> Registry::readers_of(const LeaseRecord& lease) const {
  if (is_all_zeros(lease.readers)) return {};
  std::vector<Incarnation> readers = active();
  std::erase_if(readers, [&](Incarnation host) {
    return host.slot.value >= lease.readers.size() ||
           lease.readers[host.slot.value] != reader_mark(host.number);
  });
  return readers;
}

std::string Registry::name_of(Incarnation incarnation) const {
  const SlotRecord* record = slot(incarnation.slot);
  if (record && record->number == incarnation.number) return record->name;
  return fmt::format("incarnation {} of slot {}", incarnation.number, incarnation.slot);
}

}  // namespace atsfs::check
