// Where a destination keeps the content of backups. Whoever changes a disk has its claim.
#pragma once

#include <memory>
#include <set>

#include "cli/backup/record.h"
#include "cli/backup/streams.h"

namespace atsfs::cli::backup {

class Store {
 public:
  virtual ~Store() = default;

  // The identities of the snapshots whose content is there, with all that it needs.
  virtual Result<std::set<uint64_t>> contents(const std::string& disk) = 0;
  // All or nothing. The base of a clone's stream is the content of the record's origin.
  virtual Status add(const DiskRecord& record, Stream& stream) = 0;
  // A full stream, or what differs from the record's origin. It never gives other content, whatever
  // is pruned meanwhile.
  virtual Result<Stream> read(const DiskRecord& record, uint64_t identity, bool from_origin) = 0;
  // Gives up what no backup of the record needs.
  virtual Status prune(const DiskRecord& record) = 0;
  // Clones of it stay whole.
  virtual Status remove(const std::string& disk) = 0;
};

// Each disk is a directory of streams, which never change. A clone has hard links to its origin's.
std::unique_ptr<Store> make_plain_store(const fs::path& directory);
// Each disk is an image, and each backup a snapshot of it.
std::unique_ptr<Store> make_volume_store(const fs::path& directory);

}  // namespace atsfs::cli::backup
