// Waits for a block on behalf of one file's writes that give way. Its wait outlives theirs, so the
// host goes on asking its peers for space, and gives up no later than for any other write.
#pragma once

#include "map/context.h"

namespace atsfs {

class SpaceScout {
 public:
  explicit SpaceScout(ImageContext& context) : context_(context) {}

  // As Pool::wait_for_block(), but see SpaceWait::gives_way.
  Task<Status> wait_for_block(Duration deadline);
  bool is_out() const { return left_behind_ && !left_behind_->outcome; }

 private:
  struct Wait {
    explicit Wait(Runtime& runtime) : ended(runtime) {}

    Signal ended;
    std::optional<Status> outcome;
    Instant ended_at;
  };

  static Task<> run(ImageContext& context, Duration deadline, std::shared_ptr<Wait> wait);
  bool has_just_given_up() const;

  ImageContext& context_;
  std::shared_ptr<Wait> left_behind_;
};

}  // namespace atsfs
