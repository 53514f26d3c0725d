// The compare-and-write records of one file. The lease decides which generation of the index is
// current; any other record that carries an older generation counts as blank.
//
// A file that is in use and not linked is an orphan. Whoever holds or can take its lease frees it.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "layout/envelope.h"

namespace atsfs {

// A reader is recorded as one byte of its incarnation number, so that a slot's next incarnation
// inherits nothing. A match by chance, 255 lives later, only delays a writer until a sweep.
constexpr uint8_t reader_mark(uint32_t number) { return uint8_t(number % 255 + 1); }

// A hash of a host's name, which outlasts its incarnations and their slots.
using HostTag = Number<struct HostTagTag, uint32_t>;

// The latest tenure in which one host had a writer lease, other than for tidying.
struct Hold {
  HostTag host;
  Tenure tenure;

  bool operator==(const Hold&) const = default;
};

// The latest reader lease of a host other than the last to have had the writer lease.
struct Sharing {
  HostTag host;
  uint32_t count = 0;  // rises with each

  bool operator==(const Sharing&) const = default;
};

// Random bits that stand for one hold of a file, and so for the memory of the guest that had it. 0
// is none.
using Ticket = Number<struct TicketTag, uint64_t>;
// A hash of both ends of a connection, which is the same at either end. 0 is none.
using LinkHash = Number<struct LinkHashTag, uint64_t>;

// Counts the snapshots and rollbacks of one file. A snapshot is a name for an epoch.
using Epoch = Number<struct EpochTag, uint32_t>;

// The snapshot of which a file is a clone. All zeros is none, since that id is the root directory.
struct CloneOrigin {
  FileId file;
  Epoch epoch;

  bool operator==(const CloneOrigin&) const = default;
};

struct LeaseRecord {
  static constexpr Magic magic{'L', 'E', 'A', 'S'};
  static constexpr const char* title = "lease";
  static constexpr bool may_be_blank = false;

  uint32_t generation = 0;
  bool in_use = false;
  Incarnation writer;
  Tenure tenure;
  // The writer is only giving back discarded blocks. It changes no content, so readers may stay,
  // and it is brief, so others wait for it.
  bool background = false;
  // Raised before a block that a published map once showed is freed, and before a truncate zeroes
  // anything. See image/views.h.
  uint32_t reuse_count = 0;
  bool tidy_due = false;  // it was released with blocks still to be given back
  bool damaged = false;   // an older version's replay could not read its map

  // While `awaits_release`, and until the successor's slot shows `successor_deadline` beats, only
  // the successor may take the lease, or `last_holder` if it asks outright.
  Incarnation successor;
  uint64_t successor_deadline = 0;
  HostTag last_holder;          // in the foreground
  bool awaits_release = false;  // by the writer that held the lease when the successor was named
  bool taken_back = false;      // by `last_holder`, which may then do as it likes

  std::array<uint8_t, max_host_slots> readers{};  // by slot: 0, or reader_mark

  // Both copies of this generation's root page have been durable, so a blank one is damage. It is
  // set before any journal record of the file is given up, and until then a replay needs no root.
  bool has_root = false;

  Tenure last_held_in;  // by `last_holder`
  Hold earlier_hold;    // by the host before it

  // The writer asked for it outright, as a guest does by QEMU's lock, and has
  // not merely changed the file.
  bool is_locked = false;

  // For a migration with no locks. See image/successor_watch.h.
  uint32_t handoffs = 0;  // rises with each name, and whenever a holder goes on in the same tenure
  bool is_name_only = false;         // the last handoff released nothing
  bool was_free_when_named = false;  // and nobody has written since
  bool is_asked_for = false;         // by the successor's first change

  Sharing last_sharing;
  bool is_abandoned = false;  // a tidier has replaced a writer whose guest may yet be resumed

  // Only c9a541fd used these. They may hold anything, and are carried along.
  std::array<uint8_t, 8> padding{};
  std::array<uint8_t, 48> more_padding{};

  // See lease/ticket_rule.h.
  Ticket ticket;                    // of the latest hold
  std::array<Ticket, 4> good{};     // of guests' holds that ended in order; the oldest drops out
  Tenure good_since;                // `good` counts only while no later tenure has written
  std::array<LinkHash, 2> links{};  // connections over which the holder may be migrating

  // It keeps the origin alive; reads go by the root page's.
  CloneOrigin origin;

  uint8_t shared = 0;  // a bit for each of `good` whose hold overlapped another guest's
  // For a later life of the successor: its host, and the name's end in seconds of that host's
  // clock.
  HostTag successor_host;
  uint32_t successor_until = 0;

  bool is_protected = false;  // it can have no writer in the foreground

  bool operator==(const LeaseRecord&) const = default;
  // No host's own use of the lease changes what this says to it.
  Hold last_hold_by_other_than(HostTag host) const {
    return last_holder == host ? earlier_hold : Hold{last_holder, last_held_in};
  }

  static void fields(auto& codec, auto& self) {
    codec(self.generation, self.in_use, self.writer, self.tenure, self.background, self.reuse_count,
          self.tidy_due, self.damaged, self.successor, self.successor_deadline, self.last_holder,
          self.awaits_release, self.taken_back, self.readers, self.has_root);
    codec(self.last_held_in, self.earlier_hold, self.is_locked);
    codec(self.handoffs, self.is_name_only, self.was_free_when_named, self.is_asked_for);
    codec(self.last_sharing, self.padding, self.is_abandoned, self.more_padding);
    codec(self.ticket, self.good, self.good_since, self.links);
    codec(self.origin);
    codec(self.shared, self.successor_host, self.successor_until);
    codec(self.is_protected);
  }
  bool is_valid(const Geometry& geometry) const {
    return geometry.has_slot(writer) && geometry.has_slot(successor) &&
           is_all_zeros(std::span(readers).subspan(geometry.host_slots));
  }
};

// A file's one name, and what any host may change without the lease.
struct InodeRecord {
  static constexpr Magic magic{'I', 'N', 'O', 'D'};
  static constexpr const char* title = "inode";
  static constexpr bool may_be_blank = false;
  static constexpr bool keeps_receipts = true;

  uint32_t generation = 0;
  FileKind kind = FileKind::regular;
  bool linked = false;
  FileId parent;
  Ownership ownership;
  WallTime accessed, changed;
  // `modified` holds for as long as the root page's written_at equals `modified_basis`.
  WallTime modified, modified_basis;
  std::string name;

  // By utimes, and not by a writer that records its latest write here. Then `changed` is an odd
  // number of nanoseconds from `modified`, and every other change keeps it so.
  bool is_time_set() const {
    return (changed.time_since_epoch() % 2ns != 0ns) != (modified.time_since_epoch() % 2ns != 0ns);
  }
  bool has_a_set_time(WallTime written_at) const {
    return modified_basis == written_at && is_time_set();
  }
  void note_change(WallTime now) { note_change(now, is_time_set()); }
  void note_change(WallTime now, bool has_set_the_time) {
    changed = now;
    if (is_time_set() != has_set_the_time) changed += 1ns;
  }

  static void fields(auto& codec, auto& self) {
    codec(self.generation, self.kind, self.linked, self.parent, self.ownership, self.accessed,
          self.changed, self.modified, self.modified_basis, self.name);
  }
  bool is_valid(const Geometry& geometry) const {
    return kind <= FileKind::directory && parent.index.value < geometry.files &&
           ownership.mode <= 07777 && name.size() <= max_name_bytes &&
           name.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
  }
};

struct Xattr {
  std::string name, value;

  static void fields(auto& codec, auto& self) { codec(self.name, self.value); }
};

// One of a file's xattr sectors. The hash of an attribute's name chooses which.
struct XattrRecord {
  static constexpr Magic magic{'X', 'A', 'T', 'R'};
  static constexpr const char* title = "xattr record";
  static constexpr bool may_be_blank = false;
  static constexpr bool keeps_receipts = true;

  uint32_t generation = 0;
  std::vector<Xattr> xattrs;

  static void fields(auto& codec, auto& self) { codec(self.generation, self.xattrs); }
  bool is_valid(const Geometry&) const { return true; }
};

Sector xattr_address(const Geometry& geometry, FileIndex file, std::string_view name);

}  // namespace atsfs
