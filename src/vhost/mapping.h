// A window on a front end's memory file.
//
// The front end may shrink a file that it has not sealed, and our next access would raise SIGBUS.
// Then the whole window turns into private zeros, and the access goes on. Those are our own memory,
// so whoever finds a window lost must leave it alone.
#pragma once

#include <atomic>
#include <csignal>
#include <memory>
#include <span>

#include "vhost/descriptor.h"
#include "vhost/protocol.h"

namespace atsfs::vhost {

class Mapping {
 public:
  static Result<std::unique_ptr<Mapping>> map(const Descriptor& file, FileWindow window);
  Mapping(const Mapping&) = delete;
  ~Mapping();

  std::span<uint8_t> bytes() const { return whole_.subspan(window_.offset, window_.bytes); }
  bool is_lost() const { return lost_; }

 private:
  Mapping(std::span<uint8_t> whole, FileWindow window);
  static void on_bus_error(int signal, siginfo_t* information, void* context);

  std::span<uint8_t> whole_;  // from the start of the file, since an offset need not be aligned
  FileWindow window_;
  std::atomic<bool> lost_ = false;
};

// Zero-filled, and sealed against a change of size.
Result<Descriptor> make_memory_file(const char* name, uint64_t bytes);

}  // namespace atsfs::vhost
