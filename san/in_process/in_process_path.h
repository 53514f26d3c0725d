// A Path straight into the simulated array, so that the Device that ships runs in virtual time.
#pragma once

#include <functional>
#include <memory>

#include "base/assert.h"
#include "device/open_paths.h"
#include "san/model/array.h"

namespace atsfs::san {

class InProcessPath : public Path {
 public:
  // `runtime` is the host's. It and the array outlive the path.
  InProcessPath(Runtime& runtime, Array& array, Nexus nexus, Naming naming = Naming::own);
  ~InProcessPath() override { disconnect(); }

  // As when the host dies: nothing more is sent, and what was sent lives on in the array. The
  // Device waits for the path to return until it is abandoned.
  void crash();
  // As when the kernel removes a disk: it never connects again, and what was sent lives on.
  void remove();
  // From now on, a portal of that number takes its connections and answers nothing.
  void hang_logins_at(uint16_t portal, bool hangs) {
    if (nexus_.portal == portal) hangs_in_login_ = hangs;
  }
  void ban() { is_banned_ = true; }  // the array does not admit its name

  // Aborts from now on at any use by the wrong thread: all is the host's own but for a shared
  // session, which is that one worker's.
  using IsRunning = std::function<bool(const Runtime& thread)>;
  void check_threads(IsRunning is_running) { is_running_ = std::move(is_running); }

  std::string name() const override;
  Task<Status> connect() override { return connect_within(login_limit); }
  Task<Status> connect_within(Duration limit) override;
  void disconnect() override;
  bool is_connected() const override;
  bool is_gone() const override { return is_gone_; }
  Naming naming() const override { return naming_; }
  Task<atsfs::Reply> execute(const Command& command) override;
  Task<atsfs::Reply> reset_unit() override;
  bool ping() override;
  std::shared_ptr<SharedSession> share_with(Runtime& worker) override;

 private:
  struct Connection;
  struct Call;

  void assert_own_thread() const { ATSFS_ASSERT(crashed_ || is_running_(runtime_)); }

  Runtime& runtime_;
  Array& array_;
  const Nexus nexus_;
  const Naming naming_;
  std::shared_ptr<Connection> connection_;
  IsRunning is_running_ = [](const Runtime&) { return true; };
  bool crashed_ = false, is_removed_ = false, is_gone_ = false, is_banned_ = false;
  bool hangs_in_login_ = false;
};

// The paths of `host`, through portals 1 to `count`. The same name gives the same identities.
std::vector<std::unique_ptr<Path>> in_process_paths(Runtime& runtime, Array& array,
                                                    const std::string& host, uint16_t count = 1);

inline Task<Result<std::unique_ptr<Device>>> open_in_process(Runtime& runtime, Array& array,
                                                             const std::string& host,
                                                             uint16_t paths = 1,
                                                             DeviceOptions options = {}) {
  return open_paths(runtime, in_process_paths(runtime, array, host, paths), std::move(options));
}

}  // namespace atsfs::san
