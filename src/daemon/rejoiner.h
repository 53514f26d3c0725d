// Keeps this host in the cluster, as one incarnation after another.
//
// The next incarnation logs in only when the last one's device is closed, and under the same path
// identity, so no command of the old one can land under the new one's key.
#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "device/open.h"
#include "volume/volume.h"

namespace atsfs {

class LifeWatch;

class Rejoiner {
 public:
  Rejoiner(EventLoop& loop, OpenOptions device, MountOptions mount, KeyKind role = KeyKind::host);

  // For `patience` it tries again if the array does not answer its logins.
  Task<Status> join(std::vector<InheritedFile> inherited_files = {}, Duration patience = {});
  // Rejoins after every fence. Returns after stop_rejoining(), or fails if it never can rejoin.
  Task<Status> stay_joined(
      std::function<void(Incarnation)> on_fence, std::function<void()> on_rejoin = [] {});
  // Also gives up a join that is under way.
  void stop_rejoining();
  // Gives everything back. Only after join() has succeeded, and with stop_rejoining().
  Task<Status> leave();
  // Ends every request now, and leaves the recovery to a peer or the next mount.
  void abandon(const std::string& reason);

  // An iSCSI portal, for this incarnation and the later ones. It must answer, and lead to the LUN.
  Task<Status> add_path(std::string url);
  const std::string& url() const { return device_options_.url; }

  // Of the latest incarnation that joined.
  std::shared_ptr<Volume> volume() const { return {life_, life_->volume.get()}; }
  const Device& device() const { return *life_->device; }
  std::shared_ptr<Device> share_device() const { return {life_, life_->device.get()}; }

  uint64_t fences() const { return fences_; }
  uint64_t rejoins() const { return rejoins_; }
  const std::string& last_fence() const { return last_fence_; }

 private:
  struct Life {
    std::unique_ptr<Device> device;
    std::unique_ptr<Volume> volume;
    std::shared_ptr<LifeWatch> watch;  // only a daemon's
    OpenOptions opened_with;
    size_t added_paths = 0;
    bool ended = false;
  };

  Task<Result<std::shared_ptr<Life>>> begin_life(Duration patience = {});
  Task<Result<std::unique_ptr<Device>>> open_patiently(OpenOptions& options, Duration patience);
  static Task<Status> end_life(std::shared_ptr<Life> life, bool give_back);
  Task<Status> rejoin();
  bool has_url(const std::string& url) const;

  EventLoop& loop_;
  OpenOptions device_options_;
  MountOptions mount_options_;
  std::shared_ptr<Life> life_;
  Device* joining_ = nullptr;
  bool stopping_ = false;
  Signal stop_requested_;
  uint64_t fences_ = 0, rejoins_ = 0;
  std::string last_fence_;
};

}  // namespace atsfs
