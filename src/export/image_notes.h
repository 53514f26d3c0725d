// What a migration does not carry from one export to the next, kept in two attributes of the image:
// - user.atsfs.write_through is set while the guest has its write cache switched off.
// - user.atsfs.ran_on has a new value each time that a guest runs on after a stop, any of which may
//   have been a switchover. When such a guest hands over, it says so there. That excuses what it
//   has written, to the target that has the stamp of that hand-over.
#pragma once

#include "vhost/ring_state.h"
#include "volume/volume.h"

namespace atsfs::vhost {

// What a guest found when its QEMU connected. A migration's target connects while its source runs.
struct Arrival {
  std::string ran_on;
  Tenure holder;  // see Token::opened_during
  bool has_stranded_guests = false;
  Tenure last_known;  // no later one had written the image
  // These are not saved, but found again at each connection.
  bool may_be_left_over = false, may_be_of_another_history = false;
};

class ImageNotes {
 public:
  // `name` is for the log.
  ImageNotes(Runtime& runtime, FileId file, std::string name, bool is_read_only)
      : runtime_(runtime), file_(file), name_(std::move(name)), is_read_only_(is_read_only) {}

  void begin_new_guest() { has_run_on_ = RunOn::no; }
  void inherit_guest_that_ran() { has_run_on_ = RunOn::perhaps; }
  bool has_guest_run_on() const { return has_run_on_ == RunOn::yes; }

  Task<Status> read(Volume& volume);
  // These three go by what was last read.
  bool says_write_through() const { return says_write_through_; }
  Arrival arrival(const Token& just_opened) const;
  Migration migration(const Arrival& arrival, RingMark rings, WriteMark mark, Stamps stamps) const;

  Task<Status> note_write_through(std::shared_ptr<Volume> volume, bool on);
  Task<Status> note_running_on(Volume& volume);
  Task<> note_hand_over(Volume& volume, WriteMark mark);

 private:
  enum class RunOn { no, perhaps, yes };

  Task<Status> write_ran_on(Volume& volume, std::string value);

  Runtime& runtime_;
  const FileId file_;
  const std::string name_;
  const bool is_read_only_;
  RunOn has_run_on_ = RunOn::no;
  bool says_write_through_ = false;  // or last written
  std::string ran_on_;
};

}  // namespace atsfs::vhost
