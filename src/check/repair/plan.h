// The writes of a repair, in stages with a flush after each, and what to tell the operator.
#pragma once

#include <array>
#include <map>
#include <set>

#include "check/reading/catalog.h"
#include "check/reading/maps.h"
#include "check/repair/verdicts.h"

namespace atsfs::check {

// In this order, a repair that stops anywhere loses nothing that the next one needs. A file is
// moved to lost+found before its lost page is healed, a page is written before another names it,
// and a journal is given up last.
enum class Stage { outranked, names, new_leaves, spare_copies, other_copies, claims, slots };

class Plan {
 public:
  using Writes = std::map<Sector, Bytes>;

  explicit Plan(const Geometry& geometry) : geometry_(geometry) {}

  template <typename... Arguments>
  void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    steps_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // `old` gives the version to follow.
  template <typename R>
  void put(Stage stage, const R& record, Sector address, const Found<R>& old) {
    Bytes& bytes = stages_[size_t(stage)][address] = Bytes(sector_bytes);
    encode(record, geometry_, address, {old ? old->stamp.version + 1 : 1}, bytes);
  }

  template <typename Page>
  void put(const MapPage<Page>& page) {
    Bytes bytes(page_bytes);
    encode(page.page, geometry_, page.address.copies[0], {page.version + 1}, bytes);
    stages_[size_t(Stage::spare_copies)][page.address.copies[page.spare_copy]] = bytes;
    stages_[size_t(Stage::other_copies)][page.address.copies[1 - page.spare_copy]] = bytes;
  }

  template <typename Page>
  void put_leaf_or_header(const MapPage<Page>& page) {
    if (!page.is_new) return put(page);
    put_new(Stage::new_leaves, page.page, page.address, Page::first_version);
  }

  // Both copies at once, for a page that nothing names before a later stage.
  template <typename Page>
  void put_new(Stage stage, const Page& page, PageAddress address, uint64_t version) {
    Bytes bytes(page_bytes);
    encode(page, geometry_, address.copies[0], {version}, bytes);
    for (Sector copy : address.copies) stages_[size_t(stage)][copy] = bytes;
  }

  // False if that copy of a page is to be written anyway.
  bool blank(Sector copy) {
    return !stages_[size_t(Stage::spare_copies)].contains(copy) &&
           stages_[size_t(Stage::other_copies)].try_emplace(copy, page_bytes).second;
  }

  std::vector<std::string> steps() const {
    std::vector<std::string> sorted = steps_;  // they are found in no fixed order
    std::ranges::sort(sorted);
    return sorted;
  }
  const std::array<Writes, size_t(Stage::slots) + 1>& stages() const { return stages_; }
  // Fencing changes those. A host that has joined meanwhile shows in the steps.
  bool is_same_but_for_slots(const Plan& other) const {
    return steps() == other.steps() &&
           std::equal(stages_.begin(), stages_.begin() + size_t(Stage::slots),
                      other.stages_.begin());
  }

 private:
  const Geometry& geometry_;
  std::vector<std::string> steps_;
  std::array<Writes, size_t(Stage::slots) + 1> stages_;
};

// What a repair knows of one file, and has decided about it.
struct FileFate {
  FileId id;
  std::string path;
  std::optional<InodeRecord> inode;  // none if it is lost
  bool is_deleted = false;           // its blocks and its number are freed
  bool has_root = false;             // once the plan is carried out
  bool has_content = false;
  bool gives_up = false;
  bool lost_data = false;
  Tenure tenure;  // the highest that it is known to have had
  bool needs_tidying = false;
  uint64_t protected_since = 0;  // a version of its lease, if it has ever been protected

  // See plan_origins(). Until that has decided, a walk over the maps notes here what it finds.
  bool is_kept_for_clones = false;  // it is not `is_deleted`, but has no name
  CloneOrigin origin;
  FileState::Origin state_of_origin = FileState::Origin::none;
  uint64_t size = 0, origins_size = 0;
  std::optional<SnapshotTable> table;
  bool has_lost_its_table = false;

  bool needs_a_name() const { return !is_deleted && !is_kept_for_clones; }
};
using Fates = std::map<FileIndex, FileFate>;

}  // namespace atsfs::check
