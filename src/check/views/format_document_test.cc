// Holds docs/format.md and src/layout/README.md against the code: changing a byte where a document
// puts a field must change that field and no other.
#include <gmock/gmock.h>
#include <xxhash.h>

#include <fstream>
#include <regex>

#include "check/views/record_json.h"
#include "layout/bucket.h"
#include "layout/file.h"
#include "layout/journal.h"
#include "layout/leaf_use.h"
#include "layout/locks.h"
#include "layout/region.h"
#include "layout/snapshot_table.h"
#include "layout/status_page.h"
#include "layout/superblock.h"

namespace atsfs::check {
namespace {

struct Row {
  size_t offset = 0, size = 0;
  std::string pointer;  // into the JSON
};

std::vector<std::smatch> matches_in_section(const std::string& heading, const std::regex& pattern) {
  static const std::vector<std::string> lines = [] {
    std::vector<std::string> all;
    for (const char* document : {ATSFS_SOURCE_DIRECTORY "/docs/format.md",
                                 ATSFS_SOURCE_DIRECTORY "/src/layout/README.md"}) {
      std::ifstream file(document);
      for (std::string line; std::getline(file, line);) all.push_back(line);
    }
    return all;
  }();
  std::vector<std::smatch> matches;
  bool inside = false;
  for (const std::string& line : lines) {
    if (line.starts_with("## ")) inside = line.contains(heading);
    if (std::smatch match; inside && std::regex_search(line, match, pattern)) {
      matches.push_back(match);
    }
  }
  return matches;
}

std::vector<Row> rows_of(const std::string& heading) {
  std::vector<Row> rows;
  for (auto& match : matches_in_section(heading, std::regex(R"(^\| (\d+) \| (\d+) \| `(.*?)` )"))) {
    std::string pointer = std::regex_replace(match.str(3), std::regex(R"(\[0\])"), ".0");
    std::ranges::replace(pointer, '.', '/');
    rows.push_back({std::stoul(match[1]), std::stoul(match[2]), "/" + pointer});
  }
  return rows;
}

void expect_rows_to_match(const std::vector<Row>& rows, size_t offset, Bytes base, auto to_json) {
  ASSERT_FALSE(rows.empty());
  for (const Row& row : rows) {
    SCOPED_TRACE(row.pointer);
    EXPECT_EQ(row.offset, std::exchange(offset, offset + row.size));
    if (row.pointer.contains("/0/") && is_all_zeros(base)) base[row.offset - 2] = 1;  // the count
    for (size_t position : {row.offset, row.offset + row.size - 1}) {
      Bytes changed = base;
      changed[position] = 1;
      const OrderedJson differences = OrderedJson::diff(to_json(base), to_json(changed));
      EXPECT_FALSE(differences.empty());
      for (const OrderedJson& difference : differences) {
        EXPECT_THAT(difference["path"].get<std::string>() + "/",
                    testing::StartsWith(row.pointer + "/"));
      }
    }
  }
}

template <typename R>
class FormatDocument : public testing::Test {};
using Kinds =
    testing::Types<Superblock, SlotRecord, EventRecord, JournalPage, RegionRecord, LeaseRecord,
                   InodeRecord, XattrRecord, BucketRecord, LockRecord, RootPage, LeafPage,
                   PlaneHeader, WideLeaf, LeafUse, SnapshotTable, StatusPage, FileCount>;
TYPED_TEST_SUITE(FormatDocument, Kinds);

TYPED_TEST(FormatDocument, GivesEveryFieldItsBytes) {
  constexpr Magic magic = TypeParam::magic;
  const auto rows = rows_of(fmt::format("(`{}`)", fmt::join(magic, "")));
  ASSERT_NO_FATAL_FAILURE(
      expect_rows_to_match(rows, envelope_bytes, Bytes(*record_bytes(magic)),
                           [&](const Bytes& bytes) { return fields_json(magic, bytes); }));

  Bytes body(rows.back().offset + rows.back().size - envelope_bytes);
  auto element =
      std::ranges::find_if(rows, [](const Row& row) { return row.pointer.contains("/0/"); });
  if (element != rows.end()) body[element->offset - 2 - envelope_bytes] = 1;
  TypeParam record;
  Decoder decoder(body);
  decoder(record);
  EXPECT_TRUE(decoder.fits()) << "the code has a field after the document's last";
}

TEST(FormatDocumentText, GivesTheEnvelope) {
  expect_rows_to_match(rows_of("Envelope"), 0, Bytes(sector_bytes), [](const Bytes& bytes) {
    Envelope envelope;
    Decoder{bytes}(envelope);
    return envelope_json(envelope);
  });
  SectorBytes bytes{0, 0, 0, 0, 0, 0, 0, 0, 'x'};
  seal(bytes);
  EXPECT_EQ(open_envelope(bytes)->checksum, XXH3_64bits(bytes.data() + 8, bytes.size() - 8));
}

TEST(FormatDocumentText, GivesTheRequest) {
  expect_rows_to_match(rows_of("Request"), 0, Bytes(sector_bytes), request_json);
}

const Geometry example(77, {.host_slots = 256,
                            .journal_capacity = 256,
                            .journal_sectors = 1048576,
                            .files = 65536,
                            .region_blocks = 1024,
                            .max_regions = 1048576,
                            .regions = 1});

TEST(FormatDocumentText, PlacesTheTables) {
  std::vector<Sector> documented;
  for (auto& match : matches_in_section("Where things are", std::regex(R"(\| (\d+) \|$)"))) {
    documented.push_back({std::stoul(match[1])});
  }
  EXPECT_THAT(documented,
              testing::ElementsAre(example.slot_table, example.event_table, example.journal_area,
                                   example.region_table, example.file_table, example.root_table,
                                   example.directory_table, example.name_table, example.xattr_table,
                                   first_sector(example.first_data_block)));
}

TEST(FormatDocumentText, NumbersTheChanges) {
  const auto changes = matches_in_section("Journal page", std::regex(R"(^\| (\d+) `(\w+)` )"));
  ASSERT_EQ(changes.size(), size_t(last_change) + 1);
  for (const std::smatch& change : changes) {
    SectorBytes bytes{};
    const JournalPage page{.records = {{Change(std::stoi(change[1]))}}};
    Encoder{std::span(bytes).subspan(envelope_bytes)}(page);
    EXPECT_EQ(fields_json(JournalPage::magic, bytes)["records"][0]["change"], change.str(2));
  }
}

// The formulas of the document, written out again.
TEST(FormatDocumentText, FindsNamesAndLeaves) {
  const uint64_t inode = (uint64_t(3) << 32 | 9) + 1, seed = XXH3_64bits_withSeed(&inode, 8, 77);
  const uint64_t shared = 65536 / 4 + 16, window = 8192;
  const uint64_t bucket = XXH3_64bits_withSeed("", 0, seed) % (shared - window + 1) +
                          XXH3_64bits_withSeed("disk", 4, seed) % window;
  const FileId directory{{9}, 3};
  EXPECT_EQ(overflow_window(example, directory).bucket_of(hash_name(example, directory, "disk")),
            example.name_table + bucket);

  const uint32_t mebibyte = 300'000, leaf = (mebibyte - 256) / 1000;
  RootPage root;
  root.map_blocks[2 * (leaf / 256)] = {5};
  root.map_blocks[2 * (leaf / 256) + 1] = {9};
  EXPECT_FALSE(root.has_leaf(leaf_of({mebibyte})));
  root.leaf_groups[leaf / 256] = 1 << leaf % 256 / 16;
  EXPECT_TRUE(root.has_leaf(leaf_of({mebibyte})));
  EXPECT_THAT(
      root.leaf_address(leaf_of({mebibyte})).copies,
      testing::ElementsAre(Sector{5 * 2048 + leaf % 256 * 8}, Sector{9 * 2048 + leaf % 256 * 8}));
}

}  // namespace
}  // namespace atsfs::check
