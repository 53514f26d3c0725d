// What an export leaves for the next daemon.
#pragma once

#include "export/arrival.h"
#include "export/disk_state.h"
#include "fuse/connection_number.h"
#include "machine/control.h"
#include "machine/process.h"
#include "restart/saved_state.h"
#include "vhost/listener.h"
#include "volume/volume.h"

namespace atsfs::vhost {

struct ExportOptions {
  FileId file;
  std::string image;  // its path when it was exported, for people
  std::string path;   // of its socket, or of its file
  bool is_file = false;
  bool read_only = false;
  bool holds = false;  // its guest's requests wait for a resume, in place of failing at a fence
  Duration wait{};     // for another holder to let go
  std::optional<Owner> owner;
  std::string serial;  // that a socket's guest sees; if empty, one is made of the file's id

  bool operator==(const ExportOptions&) const = default;
};

struct ExportRecord {
  ExportOptions options;
  uint64_t history = 0;               // in which its file id means this image; see Lineage
  fuse::ConnectionNumber connection;  // of a file, to which none of the rest applies
  uint64_t size = 0;
  DiskState state = DiskState::idle;
  Process guest;  // the present one, or else the last; and the rest is about it
  Arrival arrival;
  std::optional<Token> token;      // once it has run
  std::string refusal;             // why its requests fail
  bool writes_through = false;     // it may believe that the disk has no cache
  Ticket stopped_with;             // which its rings came with or were last given, and must show
  bool has_settled_rings = false;  // they surely have that, and have not started since
  // The numbers of its present connection, and of the last over which it has changed the image.
  uint64_t connections = 0, last_writing_connection = 0;

  bool is_connected() const {
    return state != DiskState::idle && state != DiskState::dead_and_idle;
  }
  bool is_interrupted() const {
    return state == DiskState::interrupted || state == DiskState::resume_refused;
  }
  bool is_holding() const { return state == DiskState::serving || is_interrupted(); }
  bool is_dead() const {
    return is_interrupted() || state == DiskState::dead || state == DiskState::dead_and_idle;
  }
  bool fails_requests() const { return state == DiskState::refused || is_dead(); }
  // The token and the refusal are as the state says.
  bool is_consistent() const;
  // Asserts that it may follow, and that the rest has been changed to match.
  void enter(DiskState next);
};

uint64_t hash_of_path(const std::string& path);
Json to_json(const ExportOptions& options);
Result<ExportOptions> parse_options(const Json& json);

// Any that cannot be read is reported and erased.
std::vector<ExportRecord> load_records(SavedState& saved);
Status save_record(SavedState& saved, const ExportRecord& record);
void erase_record(SavedState& saved, const std::string& path);

}  // namespace atsfs::vhost
