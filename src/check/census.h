// One reading of every region and every map: which blocks are marked used, and which are mapped.
// It judges nothing; space_check.h does.
#pragma once

#include <map>
#include <vector>

#include "check/block_set.h"
#include "check/check.h"
#include "check/reading/catalog.h"
#include "check/reading/maps.h"

namespace atsfs::check {

struct Claimant {
  FileIndex file;
  std::optional<LogicalBlock> logical;  // none for a map block

  auto operator<=>(const Claimant&) const = default;
};

struct FileCensus {
  struct BadPage {
    Sector address;
    Mirror mirror;
    uint64_t version = 0;
    const char* title;
    std::optional<LogicalBlock> first;  // of a leaf
    std::array<Block, 2> map_blocks;    // that hold it; none for the root
  };

  uint64_t root_version = 0;
  EntryCounts recorded, counted;
  uint32_t map_blocks = 0;  // of all planes, and the index blocks
  bool journal_is_ahead = false;
  std::vector<BadPage> bad_pages;  // at most a few of each kind
  std::optional<Block> block_past_the_end;
  std::optional<LogicalBlock> epoch_twice_at;     // a MiB with two versions of one epoch
  std::optional<LogicalBlock> wrongly_unused_at;  // a leaf that the list of those in use lacks
  std::set<Block> packs;
  std::map<Block, LogicalBlock> packs_in_use;  // each with a MiB that has a version there
  uint64_t use_version = 0;
  std::optional<Sector> lost_use_page;
  CloneOrigin origin;
  bool is_flattening = false;
  std::set<Epoch> origin_epochs;  // of its clonable and closing snapshots

  bool has(Mirror mirror) const;
};

struct RegionCensus {
  Incarnation owner;
  uint64_t version = 0;  // 0 if the record is damaged
};

class Census {
 public:
  // It notes who maps each of the `watched` blocks, up to a bound.
  Census(const Reader& reader, const Journals& journals, const BlockSet& watched)
      : used(reader.geometry()),
        mapped(reader.geometry()),
        mapped_twice(reader.geometry()),
        reader_(reader),
        journals_(journals),
        watched_(watched) {}

  Task<Status> read_regions();
  Task<Status> read_maps(const Catalog& catalog, const Progress& progress);

  BlockSet used, mapped, mapped_twice;
  std::vector<RegionCensus> regions;
  std::map<RegionIndex, Error> damaged_regions;
  std::map<FileIndex, FileCensus> files;
  std::multimap<Block, Claimant> claimants;

 private:
  Task<Status> read_map(FileId file, bool has_root, Records records, FileCensus& result);
  Task<Status> read_planes(const Root& root, Records records, FileCensus& result);
  Task<Status> read_wide_stretch(std::span<const Header> headers, const Uses& uses,
                                 uint32_t stretch, Records records, FileCensus& result);
  // Counts a pair of map or index blocks, and returns whether their pages can be read.
  bool count_pair(FileIndex file, std::array<Block, 2> blocks, FileCensus& result);
  void count(FileIndex file, std::span<const MapEntry> entries, LogicalBlock first,
             FileCensus& result);
  void count(Block block, Claimant claimant, FileCensus& result);

  const Reader& reader_;
  const Journals& journals_;
  const BlockSet& watched_;
};

}  // namespace atsfs::check
