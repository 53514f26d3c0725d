#include <set>

#include "base/hooks.h"
#include "check/reading/maps.h"
#include "check/reading/name_index.h"
#include "layout/file_notes.h"
#include "layout/set_aside.h"
#include "layout/snapshot_request.h"
#include "lease/successor.h"
#include "mend/copyist.h"
#include "mend/file_verdict.h"
#include "mend/rebuild.h"
#include "names/name_locks.h"

namespace atsfs::mend {
namespace {

FileIndex file_of(const Geometry& geometry, Sector address) {
  return {uint32_t((address - geometry.file_table) / 2)};
}

// An inode that is damaged cannot be renamed, so its entries stay where they are.
Result<std::vector<NameEntry>> entries_for(const check::NameIndex& names, FileIndex index) {
  std::vector<NameEntry> entries;
  for (const auto& [address, bucket] : names.buckets) {
    if (!bucket) return fail(more_is_damaged());
    for (const NameEntry& entry : bucket->record.entries) {
      const bool leads_there = entry.file == index.value || entry.incoming == index.value;
      if (leads_there && index != root_directory.index) entries.push_back(entry);
    }
  }
  return entries;
}

Task<Result<FileEvidence>> read_evidence(const check::Reader& reader, FileIndex index) {
  const Geometry& geometry = reader.geometry();
  FileEvidence evidence{index};
  CO_ASSIGN(evidence.root, co_await check::read_latest_root(reader, index));
  if (evidence.root) {
    evidence.last_generation = evidence.root->file.generation;
  } else {
    CO_ASSIGN(const auto root, co_await check::read_root(reader, {index}, false, {}));
    if (root.mirror == check::Mirror::lost) co_return fail(more_is_damaged());
  }
  CO_ASSIGN(const auto bucket,
            co_await read_record<BucketRecord>(reader, geometry.directory(index)));
  if (bucket)
    evidence.last_generation = std::max(evidence.last_generation, bucket->record.generation);
  const Extent its_xattrs{geometry.xattrs(index), xattr_sectors_per_file};
  CO_ASSIGN(const auto xattrs, co_await reader.table<XattrRecord>(its_xattrs));
  for (const auto& found : xattrs) {
    if (found)
      evidence.last_generation = std::max(evidence.last_generation, found->record.generation);
  }
  co_return evidence;
}

// As the repair of an unmounted volume does when it has no directory to put the file in.
Task<Result<InodeRecord>> set_aside(Job job, const FileEvidence& evidence) {
  const Geometry& geometry = job.geometry();
  const FileIndex index = evidence.index;
  const WallTime now = job.session().runtime().wall_time();
  CO_ASSIGN(const auto bucket,
            co_await read_record<BucketRecord>(job.reader, geometry.directory(index)));
  CO_TRY(bucket);
  const bool has_children = bucket->record.generation == evidence.generation() &&
                            (bucket->record.overflowed || !bucket->record.entries.empty());
  const bool is_directory = index == root_directory.index || has_children;
  const FileKind kind = is_directory ? FileKind::directory : FileKind::regular;
  InodeRecord inode{.generation = evidence.generation(),
                    .kind = kind,
                    .linked = true,
                    .ownership = only_for_root(kind),
                    .accessed = now,
                    .changed = now,
                    .modified = now};
  if (index == root_directory.index) {
    CO_TRY(co_await job.drafts.finish(geometry.inode(index), inode));
    job.losses.push_back("the root directory now has mode 0700: open it again for your guests");
    co_return inode;
  }

  inode.name = unsheltered_prefix(index) + "unnamed";
  NameIndex names(job.context);
  NameLocks locks(job.context, names);
  const Name name = names.name_of(root_directory, inode.name);
  CO_ASSIGN(const NameEntry taken, co_await locks.lock(name, index));
  Status finished = fail(Code::exists, "/{} is in the way; move it", inode.name);
  if (taken.file == 0 || taken.file == index.value)
    finished = co_await job.drafts.finish(geometry.inode(index), inode);
  CO_TRY(co_await locks.unlock(name));
  CO_TRY(finished);
  job.losses.push_back(fmt::format("a file has lost its name, and is now /{}", inode.name));
  for (const NameEntry& old : evidence.entries) {
    CO_ASSIGN(const auto parent,
              co_await read_record<BucketRecord>(job.reader, geometry.directory({old.directory})));
    CO_TRY(parent);
    const Name former{{{old.directory}, parent->record.generation}, old.hash};
    CO_TRY(co_await locks.settle(former, NameLocks::For::request));
  }
  co_return inode;
}

// The xattr records of one index, for what layout/file_notes.h keeps there.
class Notes {
 public:
  static Task<Result<Notes>> read(const check::Reader& reader, FileIndex index) {
    const Extent its_xattrs{reader.geometry().xattrs(index), xattr_sectors_per_file};
    CO_ASSIGN(const auto xattrs, co_await reader.table<XattrRecord>(its_xattrs));
    Notes notes;
    for (const auto& found : xattrs) {
      if (found) notes.records_.push_back(found->record);
    }
    notes.for_requests_ = xattr_address(reader.geometry(), index, request_xattr) - its_xattrs.first;
    co_return notes;
  }

  bool are_whole() const { return records_.size() == xattr_sectors_per_file; }
  // Of that generation, or of any.
  FileNote latest(NoteKind kind, std::optional<uint32_t> generation = {}) const {
    FileNote note;
    for (const XattrRecord& record : records_) {
      const FileNote found = find_note(record, kind);
      if (found.version > note.version && (!generation || generation == record.generation))
        note = found;
    }
    return note;
  }

  // Whether the attributes have kept a copy of that lease out, or have pushed it out.
  bool crowd_out(const LeaseRecord& lease) const {
    if (latest(NoteKind::copy_of_lease, lease.generation).version != 0) return false;
    const FileNote note = note_of(Stamped<LeaseRecord>{lease, {}});
    for (size_t step = 0; step < records_.size(); ++step) {
      const bool fits =
          records_[step].generation != lease.generation || can_take(records_[step], note);
      if (fits && step != for_requests_) return false;
    }
    return true;
  }

 private:
  std::vector<XattrRecord> records_;
  size_t for_requests_ = 0;  // no copy goes there
};

// `known` is the latest copy, with the hosts that hold it.
Task<Status> rebuild_lease(Job job, const FileEvidence& evidence, const Notes& notes,
                           const std::optional<InodeRecord>& inode,
                           const Stamped<LeaseRecord>& known) {
  LeaseRecord lease = lease_after(evidence, inode, uint32_t(job.session().runtime().random()));
  const uint64_t protected_since =
      notes.latest(NoteKind::date_of_protection, lease.generation).version;
  const bool is_being_written = lease.writer && !lease.background;
  // Only an `unprotect` lets a later tenure write. A `protect` after that has a later date.
  const bool was_written = evidence.root && evidence.root->file.generation == lease.generation &&
                           evidence.root->last_writers_tenure > known.record.tenure;
  // The inode of a protected file is copied only after its date.
  const bool has_lost_its_date =
      protected_since == 0 && notes.latest(NoteKind::copy_of_inode, lease.generation).version != 0;
  const bool was_unprotected = was_written || has_lost_its_date;
  const bool is_remembered =
      known.record.is_protected && known.record.generation == lease.generation && !was_unprotected;
  lease.is_protected =
      lease.in_use && !is_being_written && (protected_since > known.stamp.version || is_remembered);
  // Nobody knows when the writer went.
  if (lease.awaits_release && !lease.writer) keep_for_successor(lease, successor_wait, job.context);
  // A host that has gone since may have protected it, or have handed it off. A handoff that is
  // known keeps third hosts out by itself, and its guest must go on.
  const bool is_an_image = inode && inode->linked && inode->kind == FileKind::regular;
  const bool is_unknown = is_an_image && lease.in_use && !is_being_written && !lease.is_protected &&
                          !successor_of(lease, job.context) && notes.crowd_out(lease) &&
                          guard("unknown_lease_admits_no_writer");
  lease.is_protected |= is_unknown;
  const uint64_t version = std::max(
      {known.stamp.version, protected_since, notes.latest(NoteKind::copy_of_lease).version});
  CO_TRY(co_await job.drafts.finish(job.geometry().lease(evidence.index), lease, version));
  if (is_unknown) {
    job.losses.push_back(
        fmt::format("file {} ({:?}) may have been protected or handed off, so it is protected now: "
                    "'atsfs unprotect' ends that",
                    evidence.index, inode->name));
  }
  if (lease.in_use && (lease.tidy_due || (inode && !inode->linked)))
    job.context.tidy_queue.add({evidence.index, lease.generation});
  co_return ok();
}

Task<Status> rebuild_file(Job job, FileIndex index, const std::optional<check::NameIndex>& names) {
  const Geometry& geometry = job.geometry();
  Drafts& drafts = job.drafts;
  const Sector its_lease = geometry.lease(index), its_inode = geometry.inode(index);
  CO_ASSIGN(FileEvidence evidence, co_await read_evidence(job.reader, index));
  CO_ASSIGN(const Notes notes, co_await Notes::read(job.reader, index));
  if (!notes.are_whole()) co_return fail(more_is_damaged());
  const Stamped<LeaseRecord> held = drafts.at<LeaseRecord>(its_lease);
  if (!drafts.has(its_lease)) {
    CO_ASSIGN(const auto lease,
              decode<LeaseRecord>(drafts.page().at(its_lease), geometry, its_lease));
    evidence.lease = lease.record;
  } else if (held.record.writer || !is_all_zeros(held.record.readers)) {
    evidence.lease = held.record;
  } else {
    const auto noted = lease_in(notes.latest(NoteKind::copy_of_lease), geometry);
    evidence.old_lease = join_copies(held, noted.value_or(held)).record;
  }

  std::optional<InodeRecord> inode;
  if (drafts.has(its_inode)) {
    Stamped<InodeRecord> copy = drafts.at<InodeRecord>(its_inode);
    const auto noted = inode_in(notes.latest(NoteKind::copy_of_inode), geometry);
    if (noted && noted->stamp.version >= copy.stamp.version) copy = *noted;
    if (copy.stamp.version != 0) evidence.copy = copy.record;
    CO_ASSIGN(evidence.entries, entries_for(*names, index));
    inode = inode_after(evidence, geometry);
    const FileNote date = notes.latest(NoteKind::date_of_rights, copy.record.generation);
    const bool is_latest = date.version <= copy.stamp.version;
    if (inode && inode->linked && !is_latest) {
      inode->ownership = only_for_root(inode->kind);
      job.losses.push_back(fmt::format(
          "file {} ({:?}) has lost its owner and mode, and is root's alone: set them again", index,
          inode->name));
    }
    if (inode) {
      CO_TRY(co_await drafts.finish(its_inode, *inode, copy.stamp.version));
    } else if (job.loss == Loss::accepted) {
      CO_ASSIGN(inode, co_await set_aside(job, evidence));
    }
  } else {
    CO_ASSIGN(const auto sound,
              decode<InodeRecord>(drafts.page().at(its_inode), geometry, its_inode));
    inode = sound.record;
  }

  if (drafts.has(its_lease) && (inode || evidence.lease))
    CO_TRY(co_await rebuild_lease(job, evidence, notes, inode, held));
  if (inode) co_return ok();
  co_return fail(Code::damaged, "no host knows the name of file {}", index);
}

Task<Result<bool>> can_rebuild_inode(const check::Reader& reader, const check::NameIndex& names,
                                     FileIndex index, std::optional<Stamped<InodeRecord>> copy) {
  CO_ASSIGN(FileEvidence evidence, co_await read_evidence(reader, index));
  CO_ASSIGN(evidence.entries, entries_for(names, index));
  CO_ASSIGN(const Notes notes, co_await Notes::read(reader, index));
  if (!notes.are_whole()) co_return fail(more_is_damaged());
  const auto noted = inode_in(notes.latest(NoteKind::copy_of_inode), reader.geometry());
  if (noted && (!copy || noted->stamp.version > copy->stamp.version)) copy = noted;
  if (copy) evidence.copy = copy->record;
  co_return inode_after(evidence, reader.geometry()).has_value();
}

}  // namespace

Task<Result<uint8_t>> prove_copies(HostSession& session, const Recollection& recollection,
                                   Sector page) {
  std::map<Sector, Stamped<InodeRecord>> copies;
  for (Sector address = page; address < page + page_sectors; ++address) {
    if (const auto* copy = recollection.inode(address)) copies.emplace(address, *copy);
  }
  uint8_t proved = 0;
  if (copies.empty()) co_return proved;
  CO_ASSIGN(const auto reader, co_await check::Reader::open(session.runtime(), session.device()));
  CO_ASSIGN(const auto names, co_await check::NameIndex::read(reader));
  for (const auto& [address, copy] : copies) {
    const FileIndex index = file_of(reader.geometry(), address);
    CO_ASSIGN(const bool serves, co_await can_rebuild_inode(reader, names, index, copy));
    proved |= (serves || !guard("copy_is_proved_before_zeros")) << (address - page);
  }
  co_return proved;
}

Task<Result<bool>> can_rebuild_files(const check::Reader& reader, const TablePage& found,
                                     uint8_t remembered) {
  const Geometry& geometry = reader.geometry();
  CO_ASSIGN(const auto names, co_await check::NameIndex::read(reader));
  for (Sector address : found.damaged()) {
    const FileIndex index = file_of(geometry, address);
    if (address != geometry.inode(index) || remembered >> (address - found.first()) & 1) continue;
    CO_ASSIGN(const bool needs_no_copy, co_await can_rebuild_inode(reader, names, index, {}));
    if (!needs_no_copy) co_return false;
  }
  co_return true;
}

Task<Status> rebuild_files(Job job) {
  std::set<FileIndex> files;
  std::optional<check::NameIndex> names;
  for (Sector address : job.drafts.addresses()) {
    const FileIndex index = file_of(job.geometry(), address);
    files.insert(index);
    if (names || address != job.geometry().inode(index)) continue;
    CO_ASSIGN(names, co_await check::NameIndex::read(job.reader));
  }
  Status outcome;
  for (FileIndex index : files) {
    const Status rebuilt = co_await rebuild_file(job, index, names);
    if (!failed_with(rebuilt, Code::damaged)) CO_TRY(rebuilt);
    if (!rebuilt) outcome = rebuilt;
  }
  co_return outcome;
}

}  // namespace atsfs::mend
