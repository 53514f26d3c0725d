// Owners, modes, times and extended attributes. None of them needs the lease, because libvirt
// changes them from the host that does not hold the image.
//
// A file's time of modification is its root's, unless the inode has one that is based on that.
// Peers see the time of a write while its file is open, and a crash does not hide it:
// - Once a second, a writer puts the time of its latest write in the inode. Unlike a checkpoint,
//   that flushes nothing.
// - A time that is set stands for every earlier write. It is refused while another host
//   writes the file, since that may be stalled and could not be told.
// - Whoever next holds the file of a writer that died counts that as a write, unless the latest
//   time was set. So the first write after that moves the root's time on before it is sent.
#pragma once

#include "base/caller.h"
#include "claim/commit_note.h"
#include "image/images.h"

namespace atsfs {

// By its inode as it is now. For root that takes no read.
Task<Status> check_access(Look& look, FileId file, uint32_t rights, Caller caller);

// From an attribute's value, which is empty if it has none, to the next. Nothing removes it.
using XattrEdit = std::function<std::optional<std::string>(const std::string&)>;

class FileAttributes {
 public:
  FileAttributes(ImageContext& context, Images& images);

  void start();

  // What get() and describe() read of a regular file.
  void expect(Look& look, FileId file) const;
  // Code::damaged if the file's size cannot be known.
  Task<Result<Attributes>> get(Look& look, FileId file);
  // When the inode has just been read. This succeeds whatever the state of the map, or a damaged
  // file could not be looked up to be deleted. So only get() may answer a stat.
  Task<Result<Attributes>> describe(Look& look, FileId file, InodeRecord inode);
  Task<Result<Attributes>> change(FileId file, AttributeChanges changes, CommitNote* note,
                                  Caller caller);

  Task<Result<std::string>> get_xattr(FileId file, std::string name);
  Task<Result<std::vector<std::string>>> list_xattrs(FileId file);
  Task<Status> edit_xattr(FileId file, std::string name, XattrEdit edit, XattrMode mode,
                          CommitNote* note, Caller caller);

 private:
  struct Extents {
    uint64_t size = 0, allocated_bytes = 0;
    WallTime written_at;  // the root's
    // On the writer's host: see Content.
    std::optional<WallTime> unrecorded_time;
    WallTime time_in_inode;
    uint64_t map_bytes = 0;

    void add(const Unpublished& changes);
  };

  Task<> keep_recording_times();
  Task<Status> record_time(std::shared_ptr<Content> content);
  bool has_foreign_writer(const LeaseRecord& lease) const;

  Task<Result<Extents>> extents(Look& look, FileId file, FileKind kind, bool has_root);
  Task<Result<Extents>> extents_if_sound(Look& look, FileId file, FileKind kind);
  // Code::busy if another host goes on writing the file. It keeps `records` up to date.
  Task<Result<Extents>> extents_at_rest(FileId file, FileRecords& records);
  Task<Result<Unpublished>> unpublished(Look& look, FileId file, LeaseRecord lease);
  Task<Result<Unpublished>> unpublished_if_open(Look& look, FileId file);
  Task<Status> require_sound_slot(Incarnation writer);
  static Attributes combine(FileId file, const InodeRecord& inode, Extents known);
  Task<Result<std::vector<Xattr>>> read_xattrs(FileId file, Sector first, uint32_t sectors);

  ImageContext& context_;
  HostSession& session_;
  Images& images_;
};

}  // namespace atsfs
