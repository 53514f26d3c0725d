// What `atsfs handoff --here` has left for the next guest to arrive at a file.
//
// Each goes to one process, and lapses after ten minutes of this host's heartbeats, so a stall does
// not use it up. Each is a saved record, and so outlasts the daemon.
//
// A TPM takes its own only at the switchover. So a ticket that has lapsed is kept for take_late()
// while a guest is arriving with one that was left at the same time.
#pragma once

#include <map>

#include "lease/token.h"
#include "restart/record_files.h"

namespace atsfs {

class Volume;

class LeftVouchers {
 public:
  static constexpr Duration lifetime = 10min;

  explicit LeftVouchers(RecordFiles records);

  // `credential` is from tickets::redeem(). It replaces one that no process has taken.
  Status leave(FileId file, Credential credential);
  void cancel(FileId file);  // likewise
  // The same process gets it again, as after a probe of the image or a restart of the daemon.
  std::optional<Credential> take(FileId file, Process process);
  std::optional<Credential> take_late(FileId file, Process process);
  void use_up(FileId file, Process process) { erase({file, process}); }  // it has held the file
  bool has(FileId file) const;                                           // for the next
  bool is_taken_by(FileId file, Process process) const { return left_.contains({file, process}); }
  // Call it before the first take() of each incarnation, and then about once a second.
  void age(const Volume& volume);

 private:
  using Key = std::pair<FileId, std::optional<Process>>;
  struct Left {
    Credential credential;
    Duration time_left = lifetime;
  };

  static std::string name_of(const Key& key);
  Status keep(const Key& key, Left left);
  void erase(const Key& key);

  const RecordFiles records_;
  std::map<Key, Left> left_;
  Incarnation life_;
  Duration aged_at_{};  // in the healthy time of that life
};

}  // namespace atsfs
