// One image as a file with a FUSE connection of its own. This only mounts it and keeps its record.
// All that is done through the file is the mount's business (fuse/file_connection.h).
//
// Invariant: while the keeper has its /dev/fuse, the next daemon goes on with the same mount.
// Otherwise that daemon mounts it anew.
#pragma once

#include "export/export.h"
#include "fuse/exported_files.h"
#include "machine/file_mount.h"

namespace atsfs::vhost {

class FileExport final : public Export {
 public:
  FileExport(Host& host, fuse::ExportedFiles& files, ExportRecord record,
             std::function<void()> on_unmounted);

  const ExportOptions& options() const override { return record_.options; }
  Task<Status> start(Origin origin) override;
  Task<> stop() override;
  Task<std::optional<Process>> find_guest() override;
  bool fails_requests() const override;
  bool was_unmounted() const override { return was_unmounted_; }
  Json describe() const override;

 private:
  StoredFdId device_id() const { return {hash_of_path(options().path)}; }
  Task<Status> create();
  Task<Status> restore();
  Task<Status> mount_anew();
  void connect(FileDescriptor device, bool is_inherited);
  Task<> unmount();

  Host& host_;
  fuse::ExportedFiles& files_;
  FdStore& fd_store_;
  ExportRecord record_;
  const FileMount mount_;
  const std::function<void()> on_unmounted_;
  bool was_unmounted_ = false;
  const std::shared_ptr<BackgroundCloser> closer_ = std::make_shared<BackgroundCloser>();
};

}  // namespace atsfs::vhost
