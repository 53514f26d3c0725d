// Changes the planes of one file by calling its JournalledMap directly, after a script, and checks
// what any host then finds against what the script must have left.
#pragma once

#include "image/image.h"
#include "tests/simulation/cluster/simulated_cluster.h"

namespace atsfs::sim {

struct PlaneStep {
  enum class Kind {
    open_with_a_block,  // and no pages; at epoch 0 it maps a zeroed block in plane 0
    open_as_zeros,
    own,  // after writing those pages, if the version has a block
    discard,
    give_a_block,  // to a version that has no live one
    drop,
    checkpoint,
  };

  Kind kind;
  uint32_t mebibyte = 0, epoch = 0;
  PageRun pages{};
};
using PlaneScript = std::vector<PlaneStep>;

// Every kind of step, new planes, groups and stretches, and entries that are used again.
PlaneScript script_with_every_step();
PlaneScript random_script(uint64_t seed, size_t steps);

class PlaneDriver {
 public:
  static constexpr const char* file_name = "planes.raw";

  // Creates the file, of which `host` is then the holder.
  PlaneDriver(SimulatedCluster& cluster, size_t host, PlaneScript script);

  FileId file() const { return file_; }
  JournalledMap& map() { return *holder_->image().content()->map(); }
  // Makes the steps up to `end`, or all that are left. Each waits until its records are written.
  Task<Status> play(size_t end = SIZE_MAX);
  void close();
  // Makes `host` the holder, and requires that it finds every step that has been answered, and
  // nothing but whole steps. The script goes on from what it finds.
  void move_to(size_t host);
  // The same for a reader with no lease, in one MiB after the other, while steps may be under way.
  Task<Status> verify_without_a_lease(Handle& reader);
  size_t views_verified() const { return views_verified_; }

 private:
  struct Expected {
    bool has_block = false;
    PageMask mask;
    PageMask written;  // the other pages of the mask are zeros
    bool has_foreign_data = false;

    bool operator==(const Expected&) const = default;
  };
  using Mebibyte = std::map<Epoch, Expected>;
  using State = std::map<LogicalBlock, Mebibyte>;

  static Task<Status> make(PlaneStep step, Handle& holder);
  // These begin within a step. False means that it must be tried again.
  static Task<Result<bool>> try_to_make(PlaneStep step, Image& image);
  static Task<Result<bool>> try_to_drop(LogicalBlock logical, Version version, Image& image);
  static Task<Status> write_and_own(LogicalBlock logical, Version version, PageRun pages,
                                    Image& image);
  Mebibyte after(size_t steps, LogicalBlock logical) const;
  Mebibyte look_at(LogicalBlock logical, JournalledMap& map);

  SimulatedCluster& cluster_;
  const PlaneScript script_;
  std::vector<State> states_;  // before each step, and after the last
  size_t answered_ = 0, views_verified_ = 0;
  FileId file_;
  std::vector<std::unique_ptr<Handle>> handles_;  // a dead host's requests may still use its own
  Handle* holder_ = nullptr;
};

}  // namespace atsfs::sim
