// One image, served at one path: on a socket or as a file.
#pragma once

#include "export/export_record.h"
#include "guest/host.h"

namespace atsfs::vhost {

class ImageDisk;

class Export {
 public:
  enum class Origin { command, earlier_daemon };

  virtual ~Export() = default;

  virtual const ExportOptions& options() const = 0;
  virtual Task<Status> start(Origin origin) = 0;
  // Leaves the record for the next daemon.
  virtual Task<> stop() = 0;

  virtual Task<std::optional<Process>> find_guest() = 0;
  virtual bool fails_requests() const = 0;
  virtual bool was_unmounted() const { return false; }  // by someone else
  virtual Json describe() const = 0;
  // Null for a file, whose guest is the mount's to look after.
  virtual ImageDisk* disk() { return nullptr; }
};

}  // namespace atsfs::vhost
