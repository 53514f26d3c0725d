// An image as one QEMU has it, from when that QEMU starts until it ends. Every call blocks.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/result.h"

namespace atsfs::bench {

class Drive {
 public:
  virtual ~Drive() = default;

  // The guest starts to run here. Waits while another host holds the image.
  virtual Status arrive() = 0;
  // A migration begins, and the guest runs on.
  virtual Status prepare_to_leave() { return ok(); }
  // The switchover: what the guest wrote is saved, and the image is let go.
  virtual Status leave() = 0;

  virtual Result<uint64_t> size() = 0;
  virtual Status read(uint64_t offset, std::span<uint8_t> into) = 0;
  virtual Status write(uint64_t offset, std::span<const uint8_t> from) = 0;
  virtual Status flush() = 0;
  // In as few requests as the front end allows.
  virtual Status discard_all() = 0;
};

Result<std::unique_ptr<Drive>> open_file_drive(const std::string& path);
Result<std::unique_ptr<Drive>> open_vhost_drive(const std::string& socket);

}  // namespace atsfs::bench
