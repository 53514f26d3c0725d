// Owners, modes, times and extended attributes. None of them needs the lease, because libvirt
// changes them from the host that does not hold the image.
#pragma once

#include "image/images.h"

namespace atsfs {

class FileAttributes {
 public:
  FileAttributes(ImageContext& context, Images& images);

  Task<Result<Attributes>> get(FileId file);
  // When the inode has just been read.
  Task<Result<Attributes>> describe(FileId file, InodeRecord inode);
  Task<Result<Attributes>> change(FileId file, AttributeChanges changes);

  Task<Result<std::string>> get_xattr(FileId file, std::string name);
  Task<Result<std::vector<std::string>>> list_xattrs(FileId file);
  // No value removes it.
  Task<Status> set_xattr(FileId file, std::string name, std::optional<std::string> value,
                         XattrMode mode);

 private:
  struct Extents {
    uint64_t size = 0, allocated_bytes = 0;
    WallTime written_at;
  };

  Task<Result<Extents>> extents(FileId file, FileKind kind);
  Task<Result<std::vector<Xattr>>> read_xattrs(FileId file, Sector first, uint32_t sectors);

  ImageContext& context_;
  Session& session_;
  Images& images_;
};

}  // namespace atsfs
