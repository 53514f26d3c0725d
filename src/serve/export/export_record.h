// What an export leaves in the run directory for the next daemon, and what that daemon concludes.
//
// A guest that has run here may go on only if its disk is exactly as it believes: the Lineage is
// the same, so no write that it was told of is lost, and nobody else has written.
#pragma once

#include <filesystem>

#include "serve/control.h"
#include "serve/export/image_notes.h"
#include "serve/vhost/listener.h"
#include "volume/volume.h"

namespace atsfs::vhost {

struct ExportOptions {
  FileId file;
  std::string image;  // its path when it was exported, for people
  std::string socket;
  bool read_only = false;
  Duration wait{};  // for another holder to let go
  std::optional<SocketOwner> owner;

  bool operator==(const ExportOptions&) const = default;
};

// A guest is known by its QEMU, since a reconnection looks just like a new guest.
struct Process {
  pid_t id = 0;
  uint64_t started = 0;  // ids are reused

  bool operator==(const Process&) const = default;
  static Process peer_of(const Descriptor& socket);
  bool is_alive() const;
};

// One guest's latest hold on the image.
struct Tenure {
  Incarnation host;
  Lineage lineage;
  WriteMark mark;  // when the hold began or, once it has, when it ended
  bool ended = false;

  // Whether `now` shows no write but this guest's own.
  bool explains(WriteMark now) const;
};

struct ExportRecord {
  ExportOptions options;
  uint64_t history = 0;  // in which its file id means this image; see Lineage
  uint64_t size = 0;
  Process guest;
  bool connected = false;
  Arrival arrival;
  std::optional<Tenure> tenure;
  std::string refusal;  // why every request of this guest fails
  bool dead = false;    // and of any other, until the image is exported anew

  bool is_holding() const { return tenure && !tenure->ended; }
};

Json to_json(const ExportOptions& options);
Result<ExportOptions> parse_options(const Json& json);

// The file of one export. It is never synced: it need only outlast a process.
class RecordFile {
 public:
  static std::vector<std::filesystem::path> list(const std::filesystem::path& directory);
  static std::filesystem::path path_for(const std::filesystem::path& directory,
                                        const std::string& socket);
  static void remove(const std::filesystem::path& path);

  explicit RecordFile(std::filesystem::path path) : path_(std::move(path)) {}

  Result<ExportRecord> load() const;
  Status save(const ExportRecord& record) const;

 private:
  std::filesystem::path path_;
};

}  // namespace atsfs::vhost
