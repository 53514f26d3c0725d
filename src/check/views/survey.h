// A quick, read-only look at who is on a volume and what is in it, for operators. It proves
// nothing and nothing is decided by it, so unlike the protocol it may compare hosts' clocks.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "check/reading/registry.h"
#include "layout/caps.h"
#include "layout/snapshot_table.h"
#include "layout/status_page.h"

namespace atsfs::check {

struct HostView {
  Incarnation incarnation;
  SlotRecord slot;
  std::optional<Duration> heartbeat_age;  // while it is live or being taken over
  bool is_silent = false;                 // live, and not seen to beat
  bool is_drained = false;
  std::string recoverer;
  // While it is silent, the time left of each deadline. Peers that saw less of the silence are
  // later.
  std::optional<Deadlines> time_left;
  StatusPage page;  // blank unless it is live and has published one
};

struct HostSurvey {
  std::vector<HostView> hosts;  // by name; an ended life only if it is the last of that name
  uint32_t free_slots = 0;
  uint32_t damaged_slots = 0;
  uint64_t used_blocks = 0, held_blocks = 0, pending_frees = 0;
  bool is_use_known = true;  // if not, `used_blocks` lacks the damaged slots' share
};

// If some heartbeat looks old, this watches for a few seconds: it may be only a clock that is off.
Task<Result<HostSurvey>> survey_hosts(const Reader& reader);

struct OriginView {
  CloneOrigin id;
  std::string path, snapshot;  // each is empty if that has been deleted
};

struct FileView {
  FileId id;
  std::string path;  // empty for an orphan
  FileKind kind = FileKind::regular;
  Ownership ownership;
  uint64_t size = 0;
  // Of its snapshots too. Only an examination counts the map blocks of those.
  uint64_t live_blocks = 0, discarded_blocks = 0, map_blocks = 0;
  std::vector<SnapshotRow> snapshots;
  std::optional<OriginView> origin;
  bool is_flattening = false;
  bool is_kept_for_clones = false;  // though it has been deleted; only a survey of all files tells
  Block first_block;                // in plane 0; none if that begins with a hole
  bool has_versions = false;
  std::string writer, successor;  // host names, or empty
  std::vector<std::string> readers;
  bool is_damaged = false, is_protected = false;
  // These come with the small records.
  Caps caps;
  std::string domain;  // the last that libvirt's hook has started with it
};

struct FileQuery {
  std::string scope = "/";          // orphans are only in the root's
  bool reads_small_records = true;  // each file's attributes, and its bucket or its locks
  bool reads_snapshots = true;      // each file's table, and the name of its origin
  // Of other maps only the root is read, unless a host's page says that it has met damage there.
  std::set<FileIndex> suspects;
};

// Every file in use, by path. The root is among them only if it is damaged.
Task<Result<std::vector<FileView>>> survey_files(const Reader& reader, FileQuery query = {});
// Reads all records and the whole maps of those that are in use, and nothing of other files.
Task<Result<std::vector<FileView>>> examine_files(const Reader& reader,
                                                  std::set<FileIndex> indexes);
// By their roots alone, with no holders, and with each one's name for its path.
Task<Result<std::vector<FileView>>> survey_part(const Reader& reader, FileIndex first,
                                                uint32_t count);

// Those that can be read, by name.
using Xattrs = std::map<std::string, std::string, std::less<>>;
Task<Result<Xattrs>> read_xattrs(const Reader& reader, FileId file, bool* is_damaged = nullptr);
// Its own, and those that it inherits from the directories in its `path`.
Task<Result<Caps>> caps_of(const Reader& reader, FileId file, std::string path);
// Like Catalog::path_of(), for a few files.
Task<Result<std::string>> path_of(const Reader& reader, FileIndex index);
// Those in which, by its page, a host has met damage.
std::set<FileIndex> suspects_of(const std::vector<HostView>& hosts);

// The last few takeovers of each slot, oldest first.
Task<Result<std::vector<EventRecord>>> survey_events(const Reader& reader);

}  // namespace atsfs::check
