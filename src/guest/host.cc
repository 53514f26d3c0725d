#include "guest/host.h"

#include "locks/file_locks.h"

namespace atsfs {

Task<Status> check_welcome(Volume& volume, Handle& handle, std::shared_ptr<ByteLocks> table) {
  if (handle.token().access == Access::none) co_return ok();
  const std::shared_ptr<FileLocks> locks = volume.locks(handle, std::move(table));
  co_return co_await locks->check_guest_is_welcome();
}

}  // namespace atsfs
