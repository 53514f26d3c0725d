// A small site whose hosts mend, and on which one page of metadata can be destroyed.
#pragma once

#include "image/image.h"
#include "layout/bucket.h"
#include "locks/file_locks.h"
#include "mend/table_page.h"
#include "tests/simulation/faults/bad_sectors.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim::mending {

inline constexpr LockedRange alone{every_byte, true};

inline ClusterOptions with_menders(uint64_t seed) {
  ClusterOptions options = small_cluster(seed, 3);
  options.format.max_hosts = 20;
  options.format.max_files = 128;
  options.mount.mends = options.mount.fills_its_journal = true;
  options.mount.reserve_bytes = options.format.region_bytes;
  fit_array(options, 32);
  return options;
}

// Hosts 0 and 1 run a guest each, hosts 1 and 2 share a base image, and host 2 has a lock. The root
// directory has overflowed.
class Site : public Stage {
 public:
  explicit Site(uint64_t seed) : Stage(with_menders(seed)) {
    for (size_t number = 0; number < bucket_capacity; ++number)
      close(create(0, fmt::format("spare{}", number)));
    for (const char* name : {"ours", "theirs", "base", "locked"}) {
      CheckedFile& file = create(0, name);
      populate(file, 0, 2);
      close(file);
    }
    ours = &open(0, "ours");
    theirs = &open(1, "theirs");
    for (CheckedFile* image : {ours, theirs}) {
      must(image->set_access(Access::exclusive));
      populate(*image, direct_entries, 1);
    }
    for (size_t host : {1, 2}) must((base = &open(host, "base"))->set_access(Access::shared));
    locked = &open(2, "locked");
    require(must(lock(2, locked->handle(), table)), "progress", "the lock was refused");
    cluster.run_for(3s);
  }

  Task<Result<bool>> lock(size_t host, Handle& file, std::shared_ptr<ByteLocks> locks) {
    const auto kept = cluster.volume(host).locks(file, std::move(locks));
    co_return co_await kept->try_lock(file, {alone.range, true, {1}, {1}});
  }

  void strike(Sector sector, Harm harm) {
    page = mend::page_of(sector);
    destroy(referee, {page.value, page_sectors}, harm);
  }

  // With no operator. What no request has met is left to the patrol.
  void await_mending() {
    if (mend::kind_at(geometry, page) == mend::Kind::none) return;
    for (int looks = 0; !is_mended(cluster, page); ++looks) {
      require(looks < 900, "progress", "sector {} was not mended", page);
      cluster.run_for(1s);
    }
  }

  void use_names(size_t host) {
    const std::string name = fmt::format("new{}", ++made);
    CheckedFile& file = create(host, name);
    populate(file, 0, 1);
    close(file);
    const size_t listed = must(client(host).list(root_directory)).size();
    require(listed == bucket_capacity + 5, "P10", "the root lists {} files", listed);
    must(client(host).rename(in_root(name), in_root("moved"), RenameMode::no_replace));
    must(client(host).unlink(in_root("moved")));
  }

  void require_refusal(size_t host, const char* name) {
    CheckedFile& rival = open(host, name);
    const Status taken = cluster.run(rival.set_access(Access::exclusive));
    require(failed_with(taken, Code::busy), "P4", "'{}' was not kept for its holders", name);
    close(rival);
  }

  void require_its_lock() {
    CheckedFile& rival = open(0, "locked");
    require(!must(lock(0, rival.handle(), std::make_shared<ByteLocks>())), "P4", "a lock was lost");
    close(rival);
  }

  RootPage root_of(CheckedFile& file) { return file.handle().image().content()->root(); }
  Sector shared_bucket_of(const char* name) const {
    return overflow_window(geometry, root_directory)
        .bucket_of(hash_name(geometry, root_directory, name));
  }
  Sector region_of(CheckedFile& file) {
    return geometry.region(geometry.region_of(root_of(file).map_blocks[0]));
  }

  const Geometry& geometry = cluster.geometry();
  CheckedFile *ours, *theirs, *base, *locked;
  std::shared_ptr<ByteLocks> table = std::make_shared<ByteLocks>();
  Sector page;
  int made = 0;
};

}  // namespace atsfs::sim::mending
