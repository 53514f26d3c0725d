// A window on a front end's memory file.
//
// The front end may shrink a file that it has not sealed, and our next access would raise SIGBUS.
// Then the whole window turns into private zeros, and the access goes on. Those are our own memory,
// so whoever finds a window lost must leave it alone.
//
// Any thread may touch the window. Its file's BackgroundCloser does the unmapping.
#pragma once

#include <atomic>
#include <csignal>
#include <memory>
#include <span>

#include "vhost/descriptor.h"
#include "vhost/protocol.h"

namespace atsfs::vhost {

// A part of the daemon's address space, counted until its last copy has gone. Front ends together
// get so much that the daemon still has room for itself.
using AddressSpace = std::shared_ptr<const void>;
inline constexpr uint64_t address_space_for_guests = 96 * TiB;
Result<AddressSpace> take_address_space(uint64_t bytes);

class Mapping {
 public:
  static Result<std::unique_ptr<Mapping>> map(const Descriptor& file, FileWindow window);
  Mapping(const Mapping&) = delete;
  ~Mapping();

  std::span<uint8_t> bytes() const { return whole_.subspan(window_.offset, window_.bytes); }
  bool is_lost() const { return lost_; }

 private:
  Mapping(Descriptor file, std::span<uint8_t> whole, size_t page_bytes, FileWindow window,
          AddressSpace space);
  static void on_bus_error(int signal, siginfo_t* information, void* context);

  Descriptor file_;  // so that replacing a lost window does not free the rest of the file
  size_t page_bytes_;
  std::span<uint8_t> whole_;  // from the start of the file, since an offset need not be aligned
  FileWindow window_;
  AddressSpace space_;
  std::atomic<bool> lost_ = false;
};

// Zero-filled, and sealed against a change of size.
Result<Descriptor> make_memory_file(const char* name, uint64_t bytes);

}  // namespace atsfs::vhost
