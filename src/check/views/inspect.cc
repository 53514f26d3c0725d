#include "check/views/inspect.h"

#include <charconv>
#include "check/reading/journals.h"

#include "check/reading/catalog.h"
#include "check/reading/maps.h"
#include "layout/bucket.h"
#include "layout/locks.h"
#include "layout/status_page.h"

namespace atsfs::check {

const std::string_view inspect_usage = R"(superblock      it and its copy
slot HOST       a host's slot
events HOST     the last takeovers of that slot
page HOST       its page of status
journal HOST    its journal, from the tail
region NUMBER   a region's owner and bitmap
block NUMBER    the same, for the region that holds a block
lease FILE      likewise inode, locks, xattrs, and root (of the map)
leaf FILE MIB   the map page that covers that MiB of the file
snapshots FILE  its table of snapshots
plane FILE N    the header of its wide plane N; add a MiB for that plane's map page
bucket FILE     a directory's own name bucket
sector NUMBER   whatever is there
HOST is a name or a slot number. FILE is a path from the volume's root, or a file number.)";

namespace {

struct Place {
  Magic magic{};
  Sector sector;
  Sector address = sector;  // what its envelope should say
};
using Places = std::vector<Place>;

Result<uint64_t> parse_number(const std::string& word, uint64_t limit) {
  uint64_t number = 0;
  auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), number);
  if (error != std::errc() || end != word.data() + word.size() || number >= limit) {
    return fail(Code::invalid, "'{}' is not a number below {}", word, limit);
  }
  return number;
}

Places run_of(Magic magic, Sector first, uint64_t count) {
  Places places;
  for (uint64_t index = 0; index < count; ++index) places.push_back({magic, first + index});
  return places;
}

Places both_copies(Magic magic, PageAddress page) {
  return {{magic, page.copies[0]}, {magic, page.copies[1], page.copies[0]}};
}

Result<SlotIndex> find_slot(const Registry& registry, const std::string& word) {
  std::optional<SlotIndex> best;
  for (SlotIndex index; index.value < registry.slots.size(); ++index) {
    const SlotRecord* slot = registry.slot(index);
    if (slot && slot->name == word && (!best || !slot->is_reusable())) best = index;
  }
  if (best) return *best;
  if (auto number = parse_number(word, registry.slots.size())) return SlotIndex{uint16_t(*number)};
  return fail(Code::not_found, "there is no host or slot '{}'; 'atsfs hosts' lists them", word);
}

Task<Result<Places>> journal_places(const Reader& reader, Incarnation host, Sequence tail) {
  const Geometry& geometry = reader.geometry();
  Places places;
  for (uint32_t step = 0; step < geometry.journal_capacity; ++step) {
    const Sequence sequence = tail + step;
    CO_ASSIGN(const auto run, co_await JournalRun::read(reader, host.slot, sequence, 1));
    const JournalLookup found = look_up_journal_page(run.copies(0), geometry, host, sequence);
    if (found.page && !*found.page) break;  // one that makes no sense is shown too
    places.push_back({JournalPage::magic, geometry.journal(host.slot, sequence, found.copy),
                      geometry.journal(host.slot, sequence)});
  }
  co_return places;
}

Task<Result<Places>> places_of_host(const Reader& reader, const std::vector<std::string>& words) {
  const Geometry& geometry = reader.geometry();
  CO_ASSIGN(const Registry registry, co_await Registry::read(reader));
  CO_ASSIGN(const SlotIndex index, find_slot(registry, words[1]));
  if (words[0] == "slot") co_return run_of(SlotRecord::magic, geometry.slot(index), 1);
  if (words[0] == "page") co_return run_of(StatusPage::magic, status_page_table + index.value, 1);
  if (words[0] == "events") {
    co_return run_of(EventRecord::magic, geometry.event({index}), events_per_slot);
  }
  const SlotRecord* slot = registry.slot(index);
  if (!slot) co_return fail(registry.slots[index.value].error());
  if (index.value >= geometry.host_slots) co_return Places();
  co_return co_await journal_places(reader, {index, slot->number}, slot->bulletin.journal_tail);
}

Result<FileIndex> find_file(const Catalog& catalog, const Geometry& geometry, std::string word) {
  if (auto number = parse_number(word, geometry.files)) return FileIndex{uint32_t(*number)};
  if (!word.starts_with('/')) word.insert(0, "/");
  for (const auto& [index, entry] : catalog.files()) {
    if (catalog.path_of(index) == word) return index;
  }
  return fail(Code::not_found, "there is no file {}; 'atsfs ls' lists them", word);
}

Task<Result<Places>> places_behind_index(const Reader& reader, FileId file,
                                         const std::vector<std::string>& words) {
  CO_ASSIGN(const auto root, co_await read_root(reader, file, false, {}));
  if (words[0] == "snapshots") {
    if (!root.page.has_table) co_return fail(Code::not_found, "it has no table of snapshots");
    co_return both_copies(SnapshotTable::magic, root.page.table_address());
  }
  CO_ASSIGN(const uint64_t plane, parse_number(words[2], max_planes + 1));
  if (plane == 0 || plane > root.page.planes) {
    co_return fail(Code::not_found, "the root page names no wide plane {}", plane);
  }
  CO_ASSIGN(const auto headers, co_await read_headers(reader, root, {}));
  const Header& header = headers[plane - 1];
  if (words.size() == 3) co_return both_copies(PlaneHeader::magic, header.address);
  CO_ASSIGN(const uint64_t offset, parse_number(words[3], wide_end.value));
  const LeafIndex leaf = wide_leaf_of({uint32_t(offset)});
  if (!header.page.has_leaf(leaf)) {
    co_return fail(Code::not_found, "plane {} has no leaf for MiB {}", plane, offset);
  }
  co_return both_copies(WideLeaf::magic, header.page.leaf_address(leaf));
}

Task<Result<Places>> places_of_file(const Reader& reader, const std::vector<std::string>& words) {
  const Geometry& geometry = reader.geometry();
  const std::string& kind = words[0];
  CO_ASSIGN(const Catalog catalog, co_await Catalog::read(reader));
  CO_ASSIGN(const FileIndex file, find_file(catalog, geometry, words[1]));
  if (kind == "lease") co_return run_of(LeaseRecord::magic, geometry.lease(file), 1);
  if (kind == "inode") co_return run_of(InodeRecord::magic, geometry.inode(file), 1);
  if (kind == "bucket") co_return run_of(BucketRecord::magic, geometry.directory(file), 1);
  if (kind == "locks") co_return run_of(LockRecord::magic, geometry.directory(file), 1);
  if (kind == "xattrs") {
    co_return run_of(XattrRecord::magic, geometry.xattrs(file), xattr_sectors_per_file);
  }
  if (kind == "snapshots" || kind == "plane") {
    co_return co_await places_behind_index(reader, catalog.id_of(file), words);
  }
  CO_ASSIGN(const uint64_t offset,
            parse_number(kind == "leaf" ? words[2] : "0", logical_end.value));
  const LogicalBlock logical{uint32_t(offset)};
  if (is_direct(logical)) co_return both_copies(RootPage::magic, root_address(geometry, file));

  CO_ASSIGN(const auto root, co_await read_root(reader, catalog.id_of(file), false, {}));
  if (!root.page.has_leaf(leaf_of(logical))) {
    co_return fail(Code::not_found, "the root page names no leaf for MiB {}", offset);
  }
  co_return both_copies(LeafPage::magic, root.page.leaf_address(leaf_of(logical)));
}

// The magic says what it is. A second copy is known by where its envelope says the first is.
Task<Result<Places>> place_of_sector(const Reader& reader, const std::string& word) {
  CO_ASSIGN(const uint64_t number, parse_number(word, reader.device().info().sectors));
  const Sector sector{number};
  SectorBytes bytes;
  CO_TRY(co_await read_sectors(reader.device(), sector, bytes));
  Envelope envelope;
  Decoder{bytes}(envelope);
  const uint64_t distance = sector - envelope.address;
  const bool is_copy =
      (envelope.magic == JournalPage::magic &&
       distance == reader.geometry().between_journal_copies()) ||
      (lies_in_data_blocks(envelope.magic) && distance % block_sectors == 0) ||
      (envelope.magic == RootPage::magic && distance == reader.geometry().files * page_sectors);
  co_return Places{{envelope.magic, sector, is_copy ? envelope.address : sector}};
}

Result<Places> place_of_region(const Geometry& geometry, const std::vector<std::string>& words) {
  if (words[0] == "region") {
    ASSIGN(const uint64_t index, parse_number(words[1], geometry.regions));
    return run_of(RegionRecord::magic, geometry.region({uint32_t(index)}), 1);
  }
  ASSIGN(const uint64_t number, parse_number(words[1], geometry.end().value / block_sectors));
  const Block block{uint32_t(number)};
  if (!geometry.is_data_block(block)) return fail(Code::invalid, "block {} is metadata", block);
  return run_of(RegionRecord::magic, geometry.region(geometry.region_of(block)), 1);
}

Task<Result<Places>> find_places(const Reader& reader, const std::vector<std::string>& words) {
  auto is = [&](size_t arguments, std::initializer_list<std::string_view> kinds) {
    return words.size() == arguments + 1 && std::ranges::count(kinds, words[0]) > 0;
  };
  if (is(0, {"superblock"})) {
    co_return Places{{Superblock::magic, superblock_address},
                     {Superblock::magic, superblock_copy_address}};
  }
  if (is(1, {"slot", "events", "page", "journal"}))
    co_return co_await places_of_host(reader, words);
  if (is(1, {"region", "block"})) co_return place_of_region(reader.geometry(), words);
  if (is(1, {"lease", "inode", "xattrs", "root", "bucket", "locks", "snapshots"}) ||
      is(2, {"leaf", "plane"}) || is(3, {"plane"})) {
    co_return co_await places_of_file(reader, words);
  }
  if (is(1, {"sector"})) co_return co_await place_of_sector(reader, words[1]);
  co_return fail(Code::invalid, "name one of these to inspect:\n{}", inspect_usage);
}

OrderedJson describe(const Place& place, std::span<const uint8_t> bytes, const Geometry& geometry) {
  OrderedJson json{{"sector", place.sector.value}};
  if (is_all_zeros(bytes) && verify_record(place.magic, bytes, geometry, place.address)) {
    json["state"] = "blank";
  } else if (!record_bytes(place.magic)) {
    json["state"] = "not a record";
  } else {
    const Status status = verify_record(place.magic, bytes, geometry, place.address);
    Envelope envelope;
    Decoder{bytes}(envelope);
    // A journal page's version is its sequence, which begins at 0.
    const bool is_unused = envelope.stamp.version == 0 && place.magic != JournalPage::magic;
    json["state"] = !status ? "damaged" : is_unused ? "unused" : "intact";
    if (!status) json["flaw"] = flaw_in(status.error());
    json["envelope"] = envelope_json(envelope);
    json["fields"] = fields_json(status ? envelope.magic : place.magic, bytes);
  }
  return json;
}

}  // namespace

Task<Result<OrderedJson>> inspect(const Reader& reader, std::vector<std::string> words) {
  CO_ASSIGN(const Places places, co_await find_places(reader, words));
  OrderedJson records = OrderedJson::array();
  for (const Place& place : places) {
    Bytes bytes(record_bytes(place.magic).value_or(sector_bytes));
    CO_TRY(co_await read_sectors(reader.device(), place.sector, bytes));
    records.push_back(describe(place, bytes, reader.geometry()));
  }
  co_return records;
}

}  // namespace atsfs::check
