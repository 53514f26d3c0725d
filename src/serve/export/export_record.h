// What an export leaves in the run directory for the next daemon, and what that daemon concludes.
//
// A guest may go on after a restart only if its disk is exactly as it believes: nobody took this
// host over, nobody else wrote, and no write that it was told of can have been lost.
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
  WriteMark mark;  // when the hold began or, once it has, when it ended
  bool ended = false;
  // Its daemon flushed and let go before it stopped, so what became of the slot does not matter.
  bool set_down = false;

  // Whether `now` shows no write but this guest's own.
  bool explains(WriteMark now) const;
};

struct ExportRecord {
  ExportOptions options;
  uint64_t size = 0;
  Process guest;
  bool connected = false;
  Arrival arrival;
  std::optional<Tenure> tenure;
  std::string refusal;  // why every request of this guest fails
  bool dead = false;    // and of any other, until the image is exported anew

  bool is_holding() const { return tenure && !tenure->ended; }
};

struct Restart {
  bool inherited_cache_doubt = false;
};

Json to_json(const ExportOptions& options);
Result<ExportOptions> parse_options(const Json& json);

// The files of one export. They are never synced: they need only outlast a process.
class RecordFile {
 public:
  static std::vector<std::filesystem::path> list(const std::filesystem::path& directory);
  static std::filesystem::path path_for(const std::filesystem::path& directory,
                                        const std::string& socket);
  static Result<RecordFile> open(std::filesystem::path path);
  static void remove(const std::filesystem::path& path);

  Result<ExportRecord> load() const;
  Status save(const ExportRecord& record) const;

  // It changes with every write and flush, so it is a mapped byte and costs no system call.
  bool has_unflushed_writes() const { return *unflushed_; }
  void set_unflushed_writes(bool value) { *unflushed_ = value; }

 private:
  struct Unmap {
    void operator()(volatile uint8_t* byte) const;
  };

  std::filesystem::path path_;
  std::unique_ptr<volatile uint8_t, Unmap> unflushed_;
};

}  // namespace atsfs::vhost
