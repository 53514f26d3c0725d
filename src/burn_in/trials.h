// The steps of a round, which all hosts take together. Each fails only once the run is halted.
#pragma once

#include <deque>

#include "burn_in/board.h"
#include "burn_in/stamped_image.h"

namespace atsfs::burn_in {

// What every trial has.
struct Rig {
  StampedImage image_of(FileId file, Shape shape) const {
    return {loop, log, board.run(), file, shape};
  }
  StampedImage image_of(const Json& inode, Shape shape) const {
    return image_of(FileId::from_inode_number(inode.get<uint64_t>()), shape);
  }
  Task<Result<StampedImage>> create(Shape shape) const;
  Task<Status> write_all(StampedImage& image, Generation generation) const;
  Task<Status> verify_all(StampedImage& image, Check check) const;
  size_t host_after(size_t steps) const { return (board.own() + steps) % board.size(); }
  Generation fresh_generation() const { return (board.step() + 1) << 32; }

  // One block of a file is used by sectors, with no lease: its first for the race of
  // compare-and-writes, and a page for each host to write once it is fenced.
  Task<Status> share_a_block();
  Sector canary() const { return shared_block + (board.own() + 1) * (page_bytes / sector_bytes); }

  EventLoop& loop;
  Logbook& log;
  Member& member;
  Board& board;
  Sector shared_block;
};

// One sector has a count of each host's wins, and each host knows its own.
class Race {
 public:
  static constexpr size_t max_hosts = sector_bytes / sizeof(uint64_t);

  explicit Race(Rig& rig) : rig_(rig) {}
  Task<Status> run();

 private:
  Task<Status> read(SectorBytes* into, Life life);
  Task<Status> contend(Instant until, Life life);

  Rig& rig_;
  uint64_t won_ = 0, tried_ = 0;
};

// Each host writes an image, keeps a peer out of it, and hands it to that peer.
class Relay {
 public:
  explicit Relay(Rig& rig) : rig_(rig) {}
  Task<Status> run();

 private:
  Task<Status> intrude(Json* outcome, Handle& handle);
  Task<Status> take(Handle& handle);

  Rig& rig_;
  std::optional<StampedImage> image_;
};

// A host is evicted as it writes, and its peer watches the image for minutes.
class Eviction {
 public:
  explicit Eviction(Rig& rig) : rig_(rig) {}
  Task<Status> run(size_t victim);
  // Looks at those images that have been watched for so long, a last time.
  Task<Status> end_watches(Duration age);

 private:
  struct Watched {
    StampedImage image;
    Instant since;
  };

  Task<Status> suffer();
  Task<Status> inflict(size_t victim);
  Task<Status> write_until_fenced(StampedImage* image, Handle& handle);
  Task<Status> evict(std::string host, Life life);

  Rig& rig_;
  std::deque<Watched> watched_;
};

// All grow new files at once, in blocks that earlier ones have had.
Task<Status> grow_together(Rig& rig, uint64_t round);

// Nobody needs the victim, so only the stale window ends it.
Task<Status> play_dead(Rig& rig, size_t victim);

// A larger volume would take too long.
inline constexpr uint64_t most_bytes_to_fill = 256 * GiB;
// All write until the volume is full, unless it is too large. Then its metadata is checked.
Task<Status> fill_and_check(Rig& rig);
// Only the first host does anything.
Task<Status> check_the_volume(Rig& rig);

// The host's canary must still be zeros, whatever the array has answered.
Task<Status> await_own_return(Rig& rig);

}  // namespace atsfs::burn_in
