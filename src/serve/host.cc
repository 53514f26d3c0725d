#include "serve/host.h"

#include "locks/file_locks.h"

namespace atsfs {

Task<Status> check_welcome(Volume& volume, Handle& handle, std::shared_ptr<ByteLocks> table) {
  const Access access = handle.token().access;
  if (access == Access::none) co_return ok();
  const std::shared_ptr<FileLocks> locks = volume.locks(handle, std::move(table));
  const ByteRange byte = access == Access::exclusive ? qemu_writes : qemu_forbids_writers;
  co_return co_await locks->check_guest_is_welcome(byte);
}

}  // namespace atsfs
