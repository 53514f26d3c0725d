// One host's daemon for one volume. One thread runs the core, and serves guests while they are
// quiet. Workers take over the busy ones.
//
// It comes up in the order: lock, volume, services, control socket. It goes down in reverse, and
// gives everything back unless the array is out of reach. A restart gives nothing back: SIGUSR2
// kills the daemon, and its successor does what it would do after any crash.
//
// Invariants:
// - Nothing that guests can do without fails a start, unless its setting is malformed.
// - A successor that cannot start ends as if it had been killed, and so leaves all to the next.
#pragma once

#include <asio/signal_set.hpp>
#include <set>
#include <vector>

#include "daemon/control_server.h"
#include "daemon/rejoiner.h"
#include "guest/host.h"
#include "guest/image_shares.h"
#include "machine/mount_table.h"

namespace atsfs {

struct DaemonOptions {
  OpenOptions device;
  MountOptions mount;  // with the machine id of a HostLock that is held
  std::filesystem::path mountpoint;
  std::optional<size_t> workers;  // by default, as the machine suggests
  WorkerPool::Use use_of_workers = WorkerPool::Use::when_busy;
  Duration wait_for_lun{};
  bool has_inherited_mount = false;
  bool is_supervised = false;  // somebody starts the next daemon when this one dies
  std::function<void()> on_ready;
  std::function<void(const Error&)> exit_at_once;  // reports it, and does not return
};

class Daemon final : public Host {
 public:
  Daemon(EventLoop& loop, DaemonOptions options, SavedState& saved_state);

  // Services start in the order of their adding. One of them must mount the mountpoint.
  void add_service(std::unique_ptr<Service> service);
  // Until SIGTERM, SIGINT or request_stop().
  Task<Status> run();
  void request_stop(std::string_view why);
  bool is_stopping() const { return stopping_; }
  // For what guests can do without. The first attempt is made at once.
  void keep_trying(std::function<Status()> attempt);

  const std::string& host_name() const { return options_.mount.host_name; }
  bool mends() const { return options_.mount.mends; }
  Rejoiner& rejoiner() { return rejoiner_; }
  // What the "state" command answers.
  Json state();
  // Valid until the next wait.
  std::vector<StoppedDisk> stopped_disks();
  std::vector<Handle*> guests_handles(FileId file);  // likewise
  std::set<Process> stopped_guests();

  EventLoop& loop() override { return loop_; }
  WorkerPool& workers() override { return workers_; }
  std::shared_ptr<Volume> volume() override { return rejoiner_.volume(); }
  SavedState& saved_state() override { return saved_state_; }
  Activity& activity() override { return activity_; }
  CapWatch& cap_watch() override { return cap_watch_; }
  LeftVouchers& vouchers() override { return vouchers_; }
  LinkWatch& link_watch() override { return link_watch_; }
  MountPins& mount_pins() override { return mount_pins_; }
  std::shared_ptr<ByteLocks> locks(FileId file) override;
  bool is_exported_to(Process process) override;
  bool awaits_its_writer(FileId file) override;
  bool has_writer_on_a_socket(FileId file) override;
  std::filesystem::path control_socket() const override;
  void add_command(std::string name, ControlCommand command) override {
    control_.add_command(std::move(name), std::move(command));
  }

 private:
  void watch_signals();
  Task<Status> start();
  Status open_control_socket();
  Task<> try_until_done(std::function<Status()> attempt);
  bool announce_stopped_guests();
  Task<> watch_guests();
  Task<Status> stay_joined();
  Task<Status> shut_down();

  EventLoop& loop_;
  DaemonOptions options_;
  WorkerPool workers_;
  ImageShares shares_{*this, loop_};
  Activity activity_;
  CapWatch cap_watch_{*this, loop_};
  Rejoiner rejoiner_;
  TaskGroup watching_{loop_}, trying_{loop_};
  MountPins mount_pins_;
  SavedState& saved_state_;
  LeftVouchers vouchers_{saved_state_.records(RecordKind::vouchers)};
  LinkWatch link_watch_{*this, loop_, saved_state_.records(RecordKind::links)};
  std::map<FileId, std::weak_ptr<ByteLocks>> locks_;
  ControlServer control_;
  std::vector<std::unique_ptr<Service>> services_;
  size_t started_services_ = 0;
  std::optional<MountEntry> mount_;  // once the control socket is open
  asio::signal_set signals_;
  int signals_seen_ = 0;
  bool stopping_ = false;
  Signal stop_requested_;
};

// state, activity, handoff, can-migrate, limit, evict and grow.
void add_volume_commands(Daemon& daemon);

}  // namespace atsfs
