// The files that this host has open or holds a lease on. There is at most one Image for a file.
#pragma once

#include "image/image.h"

namespace atsfs {

class Images {
 public:
  explicit Images(ImageContext& context) : context_(context) {}

  void start();

  // The index must be in range.
  std::shared_ptr<Image> get(FileId file);
  std::shared_ptr<Image> find(FileId file) const;
  const std::map<FileId, std::shared_ptr<Image>>& all() const { return images_; }
  size_t open_count() const;
  std::vector<std::shared_ptr<Content>> with_unrecorded_times() const;

  // Where a file stood on this host as a round was sent for it: see EarlierRound.
  struct Mark {
    FileId file;
    std::weak_ptr<Image> image;
    uint64_t stamp = 0;
  };
  Mark mark(FileId file) const;

  Task<Result<std::unique_ptr<Handle>>> open(FileId file, const EarlierRound* earlier = nullptr);
  Task<Result<std::unique_ptr<Handle>>> open(const Mark& mark, const Look& look);
  // Like create(), but it only tries what the last one left, and gives null if that is taken.
  // Before its first wait it says which file it is trying for.
  Task<Result<std::unique_ptr<Handle>>> create_quickly(std::optional<FileId>* likely = nullptr);
  // An orphan with no inode yet, held by the handle.
  Task<Result<std::unique_ptr<Handle>>> create();

  // Checkpoints every changed map, and retries any release that failed.
  Task<Status> checkpoint();
  // Releases every lease, for good.
  Task<Status> close();

 private:
  Task<> heed_notices();
  Task<Status> record_roots();
  Task<Result<std::unique_ptr<Handle>>> create_among(FileIndex first, Bytes table,
                                                     std::optional<FileId>* likely = nullptr);

  ImageContext& context_;
  std::map<FileId, std::shared_ptr<Image>> images_;
  // What the last create left of its piece of the file table. A compare-and-write checks it.
  FileIndex first_spare_;
  Bytes spare_records_;
};

}  // namespace atsfs
