#include "check/files_check.h"

#include <algorithm>

namespace atsfs::check {
namespace {

void judge_page(const FileCensus::BadPage& page, const std::string& path, Findings& findings) {
  std::string what = fmt::format("the {} of {}", page.title, path);
  if (page.first) what += fmt::format(" from MiB {}", *page.first);
  const uint64_t sector = page.address.value;
  if (page.mirror == Mirror::lost) {
    findings.add({Problem::damaged_map, sector}, "{} is damaged in both copies (sector {})", what,
                 sector);
  } else if (page.mirror == Mirror::disagrees) {
    findings.add({Problem::mirrors_disagree, sector, page.version},
                 "the two copies of {} differ (sector {})", what, sector);
  } else {
    findings.add({Problem::degraded_mirror, sector, page.version},
                 "{} has only one {} copy; the one at sector {} is rewritten at its next "
                 "change, or by --repair",
                 what, page.mirror == Mirror::lags ? "current" : "intact", sector);
  }
}

void judge_counters(FileIndex index, const FileCensus& file, const std::string& path,
                    Findings& findings) {
  const auto& [recorded, counted] = std::tie(file.recorded, file.counted);
  const Suspicion suspicion{Problem::wrong_counter, index.value,
                            file.root_version << 32 ^ counted.live ^ counted.discarded << 16};
  if (recorded.live != counted.live || recorded.discarded != counted.discarded) {
    findings.add(suspicion, "{} counts {} live and {} discarded blocks, but maps {} and {}", path,
                 recorded.live, recorded.discarded, counted.live, counted.discarded);
  } else if (counted.live_end > recorded.live_end) {
    findings.add(suspicion, "{} maps a block at MiB {}, past the end that its root page records",
                 path, counted.live_end.value - 1);
  } else if (counted.newest_epoch > recorded.newest_epoch) {
    findings.add(suspicion, "{} has a version of epoch {}, later than its root page records", path,
                 counted.newest_epoch);
  }
  if (file.epoch_twice_at) {
    findings.add({Problem::damaged_map, index.value, file.root_version},
                 "{} has two versions of one epoch at MiB {}", path, *file.epoch_twice_at);
  }
}

void judge_packs(FileIndex index, const FileCensus& file, const std::string& path,
                 Findings& findings) {
  for (const auto& [pack, logical] : file.packs_in_use) {
    if (file.packs.contains(pack)) continue;
    findings.add({Problem::damaged_map, index.value, file.root_version << 32 ^ pack.value},
                 "{} has a version of MiB {} in block {}, which is not one of its packs", path,
                 logical, pack);
    break;
  }
}

void judge_use_of_leaves(FileIndex index, const FileCensus& file, const std::string& path,
                         Findings& findings) {
  if (file.wrongly_unused_at) {
    findings.add({Problem::damaged_map, index.value, file.use_version},
                 "the {} of {} lacks the one from MiB {}, so reads there can give older data",
                 LeafUse::title, path, *file.wrongly_unused_at);
  }
  if (file.lost_use_page) {
    findings.add({Problem::degraded_mirror, file.lost_use_page->value},
                 "the {} of {} is damaged in both copies (sector {}), which costs only time; it is "
                 "made again at its next change, or by --repair",
                 LeafUse::title, path, *file.lost_use_page);
  }
}

bool someone_will_tidy(const Journals& journals) {
  return journals.has_gaps() ||
         std::ranges::any_of(journals.registry().slots, [](const Found<SlotRecord>& slot) {
           return !slot || !slot->record.is_reusable() || slot->record.sweep_due;
         });
}

}  // namespace

void judge_files(const Catalog& catalog, const Census& census, const Journals& journals,
                 const BlockSet& unjudged, SpaceLook& look) {
  const bool will_tidy = someone_will_tidy(journals);
  for (const auto& [index, file] : census.files) {
    const CatalogEntry& entry = catalog.at(index);
    const bool is_orphan =
        !entry.is_linked() && !entry.is_damaged() && !catalog.is_a_kept_origin(index);
    look.blocks.being_freed += file.counted.discarded;
    (is_orphan ? look.blocks.being_freed : look.blocks.in_files) += file.counted.live;
    (is_orphan ? look.blocks.being_freed : look.blocks.in_maps) += file.map_blocks;

    const std::string path = catalog.path_of(index);
    for (const FileCensus::BadPage& page : file.bad_pages) {
      if (unjudged.contains(page.map_blocks[0]) || unjudged.contains(page.map_blocks[1])) continue;
      if (page.mirror == Mirror::lags && entry.lease && entry.lease->record.writer) continue;
      judge_page(page, path, look.findings);
    }
    judge_use_of_leaves(index, file, path, look.findings);
    if (file.block_past_the_end) {
      look.findings.add({Problem::out_of_range, index.value, file.block_past_the_end->value},
                        "{} maps block {}, which is past the end of the volume", path,
                        *file.block_past_the_end);
    }
    if (!journals.has_changed(index) && !file.has(Mirror::lost)) {
      judge_counters(index, file, path, look.findings);
      if (!is_orphan) judge_packs(index, file, path, look.findings);
    }
    if (!will_tidy && (is_orphan || file.counted.discarded > 0)) {
      look.findings.add({Problem::stranded, index.value, entry.evidence()},
                        "{} {}, and no host has been left word to free it", path,
                        is_orphan ? "has no name" : "holds discarded space");
    }
  }
}

}  // namespace atsfs::check
