#include "restart/spare_witness.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>

#include "base/assert.h"
#include "base/file_descriptor.h"
#include "claim/commit_note.h"
#include "machine/mount_table.h"

namespace atsfs {
namespace {

struct Witness {
  uint64_t machine_id;  // a later lock may have the same name
  uint64_t word;
};

}  // namespace

std::filesystem::path path_of_spare_witness(const HostLock& lock) {
  const std::filesystem::path directory =
      geteuid() == 0 ? "/dev/atsfs" : fmt::format("/dev/shm/atsfs-{}", geteuid());
  return directory / lock.name();
}

Result<std::shared_ptr<uint64_t>> attach_spare_witness(const HostLock& lock) {
  const std::filesystem::path path = path_of_spare_witness(lock);
  TRY(make_own_directory(path.parent_path()));
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  void* place = MAP_FAILED;
  if (file && pwrite(file.number(), "", 1, sizeof(Witness)) == 1)  // so that its page exists
    place = mmap(nullptr, sizeof(Witness), PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  if (place == MAP_FAILED) return fail_with_errno(Code::io, "cannot use {}", path.native());
  const std::shared_ptr<Witness> witness(static_cast<Witness*>(place),
                                         [](Witness* mapped) { munmap(mapped, sizeof *mapped); });
  if (witness->machine_id != lock.machine_id()) {
    ATSFS_ASSERT(getrandom(&witness->word, sizeof witness->word, 0) == sizeof witness->word);
    store_in_order(witness->machine_id, lock.machine_id());
  }
  return std::shared_ptr<uint64_t>(witness, &witness->word);
}

}  // namespace atsfs
