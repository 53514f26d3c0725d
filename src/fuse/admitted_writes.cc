#include "fuse/admitted_writes.h"

#include "base/hooks.h"

namespace atsfs::fuse {

AdmittedWrites::Entry AdmittedWrites::entry_of(KeptRequests::Buffer& write) const {
  ATSFS_ASSERT(write.header.opcode == FUSE_WRITE);
  return {nodes_.file_of(write.header.nodeid),
          reinterpret_cast<const fuse_write_in*>(write.body)->offset, &write.note};
}

void AdmittedWrites::add(KeptRequests::Buffer& request) {
  if (request.note.is_admitted) entries_.insert(entry_of(request));
}

void AdmittedWrites::remove(KeptRequests::Buffer& request) {
  if (request.note.is_admitted) entries_.erase(entry_of(request));
}

void AdmittedWrites::note_size(FileId file, uint64_t size) {
  auto next = entries_.lower_bound({file, size, nullptr});
  while (next != entries_.end() && std::get<FileId>(*next) == file &&
         guard("cut_off_append_loses_its_place")) {
    store_in_order(std::get<RequestNote*>(*next)->is_admitted, false);
    next = entries_.erase(next);
  }
}

}  // namespace atsfs::fuse
