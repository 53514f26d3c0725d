// The connections of this host's file exports. An export adds its own, and mounts it. They are read
// for as long as the mount's service runs, which starts after the exports' and stops before it.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "fuse/file_connection.h"
#include "fuse/kept_mount.h"

namespace atsfs::fuse {

class ExportedFiles {
 public:
  // What the kernel has open through one connection.
  struct Use {
    enum class State { idle, open, leased, held, suspended, refused };  // the last that applies

    State state = State::idle;
    Process process;
    bool may_be_closing = false;  // each descriptor has seen a close(2)
  };

  explicit ExportedFiles(std::string subtype) : subtype_(std::move(subtype)) {}

  // The mount's. libvirt takes a file for shared by that.
  const std::string& subtype() const { return subtype_; }
  // They are given out in turn. A notice or a resume that outlasts its export goes by the ids of a
  // node or an opening, and those of the next export with that number would be the same.
  Result<ConnectionNumber> free_number();
  void add(FileConnection::Setup setup);
  // Whoever still has it open loses it.
  Task<> remove(ConnectionNumber number);
  Use use_of(ConnectionNumber number) const;

  // For the mount's service, once the last daemon's openings have been made anew.
  Task<> start(Filesystem& filesystem, KeptMount& mount);
  Task<> stop();
  bool has_stopped() const { return removing_ && !filesystem_; }

 private:
  struct Served {
    FileId file;
    std::unique_ptr<FileConnection> connection;
  };

  FileConnection& connect(FileConnection::Setup setup);
  Task<> forget(ConnectionNumber number);

  const std::string subtype_;
  std::map<ConnectionNumber, FileConnection::Setup> waiting_;  // for start()
  Filesystem* filesystem_ = nullptr;                           // from then until stop()
  std::deque<Desk> desks_;                                     // by thread
  std::map<ConnectionNumber, Served> served_;
  std::optional<Semaphore> removing_;
  ConnectionNumber last_given_;
};

}  // namespace atsfs::fuse
