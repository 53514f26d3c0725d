// The daemon's exports: the control commands "export", "unexport" and "exports", and their return
// after a restart.
#pragma once

#include "serve/host.h"

namespace atsfs::vhost {

// An array tells of a lost cache only once, to whoever logs in first. If that daemon dies before it
// has dealt with the news, this file tells the next.
class CacheDoubt {
 public:
  // Before the first login.
  static Result<CacheDoubt> open(const std::filesystem::path& run_directory);

  bool was_inherited() const { return inherited_; }
  // For DeviceOptions::on_cache_doubt.
  void set_by_device(bool doubt);
  // For DeviceOptions::on_inherited_doubt.
  void set_by_login();
  // The exports have drawn their conclusions.
  void end_start_up();

 private:
  Status update() const;
  void update_or_log() const;

  std::filesystem::path marker_;
  bool inherited_ = false, starting_ = true, login_doubts_ = false, device_doubts_ = false;
};

// Add it before the mount, so that exports have their locks before anyone else can ask.
std::unique_ptr<Service> make_export_service(Host& host, CacheDoubt& doubt);

}  // namespace atsfs::vhost
