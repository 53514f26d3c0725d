// One image on one socket, served to one QEMU at a time.
#pragma once

#include "export/export.h"
#include "export/image_disk.h"
#include "vhost/connection.h"

namespace atsfs::vhost {

class SocketExport final : public Export {
 public:
  // Says whether that process, of that user, waits for the memory of a guest that knows that file.
  using IsIncoming = std::function<Task<bool>(Process, uid_t, FileId)>;

  SocketExport(Host& host, ExportRecord record, const fuse::GuestFiles& unexported,
               fuse::GuestFiles& forced_off, IsIncoming is_incoming);

  const ExportOptions& options() const override { return disk_.record().options; }
  Task<Status> start(Origin origin) override;
  Task<> stop() override;
  Task<std::optional<Process>> find_guest() override;
  bool fails_requests() const override { return disk_.record().fails_requests(); }
  Json describe() const override { return disk_.describe(); }
  ImageDisk* disk() override { return &disk_; }

 private:
  bool has_guest();
  Status listen();
  Task<std::optional<Process>> peer_of(const Descriptor& socket);
  Task<> inherit_session(bool was_connected);
  Task<> wait_for_close_before(Process newcomer);
  Task<> accept_guests();
  Task<> admit(Descriptor socket, Process guest);
  Task<> serve(Descriptor socket, std::unique_ptr<KeptConnection> kept, Process guest);
  Task<> watch();
  void pin_mount_for_guest();
  bool is_awaiting_guest() const;

  MountPins& pins_;
  MountPins::Pin pin_;
  EventLoop& loop_;
  WorkerPool& workers_;
  FdStore& fd_store_;
  const uint64_t owner_;  // of its stored descriptors
  const IsIncoming is_incoming_;
  ImageDisk disk_;
  Listener listener_{loop_, &FdProxy::of_this_process()};
  std::optional<Connection> session_;
  std::future<Process> peer_;  // at most one is asked about at a time
  Signal stop_requested_{loop_};
  TaskGroup visit_{loop_};  // at most one task, which alone connects and disconnects the disk
  TaskGroup tasks_{loop_};
};

}  // namespace atsfs::vhost
