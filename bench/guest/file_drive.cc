#include <fcntl.h>

#include <cstring>
#include <thread>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "bench/guest/drive.h"

namespace atsfs::bench {
namespace {

constexpr off_t qemu_write_lock_byte = 101;
constexpr Duration patience = 60s, pause_between_tries = 10ms;

Status require(bool succeeded, std::string_view action) {
  if (!succeeded) return fail(Code::io, "cannot {}: {}", action, std::strerror(errno));
  return ok();
}

class FileDrive final : public Drive {
 public:
  explicit FileDrive(FileDescriptor file) : file_(std::move(file)) {}

  Status arrive() override {
    for (int64_t tries = patience / pause_between_tries; !lock(F_RDLCK); --tries) {
      TRY(require(errno == EAGAIN && tries > 0, "lock the image"));
      std::this_thread::sleep_for(pause_between_tries);
    }
    return ok();
  }
  Status leave() override {
    TRY(flush());
    return require(lock(F_UNLCK), "unlock the image");
  }

  Result<uint64_t> size() override {
    off_t end = lseek(file_.number(), 0, SEEK_END);
    TRY(require(end >= 0, "seek"));
    return end;
  }
  Status read(uint64_t offset, std::span<uint8_t> into) override {
    return require(pread(file_.number(), into.data(), into.size(), offset) == std::ssize(into),
                   "read");
  }
  Status write(uint64_t offset, std::span<const uint8_t> from) override {
    return require(pwrite(file_.number(), from.data(), from.size(), offset) == std::ssize(from),
                   "write");
  }
  Status flush() override { return require(fdatasync(file_.number()) == 0, "sync"); }
  Status discard_all() override {
    ASSIGN(uint64_t bytes, size());
    constexpr int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    return require(fallocate(file_.number(), mode, 0, bytes) == 0, "discard");
  }

 private:
  bool lock(short type) {
    struct flock request = {
        .l_type = type, .l_whence = SEEK_SET, .l_start = qemu_write_lock_byte, .l_len = 1};
    return fcntl(file_.number(), F_OFD_SETLK, &request) == 0;
  }

  FileDescriptor file_;
};

}  // namespace

Result<std::unique_ptr<Drive>> open_file_drive(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  TRY(require(bool(file), "open " + path));
  return std::make_unique<FileDrive>(std::move(file));
}

}  // namespace atsfs::bench
