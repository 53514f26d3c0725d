// For what busy threads each hold for a moment in every request. A waiter tries for a while before
// it sleeps, since waking takes far longer than the holder does. See journal/crowded-threads.md.
#pragma once

#include <mutex>

namespace atsfs {

class BriefMutex {
 public:
  void lock() {
    for (int tries = 0; tries < tries_before_sleep; ++tries) {
      if (mutex_.try_lock()) return;
      pause();
    }
    mutex_.lock();
  }
  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr int tries_before_sleep = 200;

  static void pause() {
#ifdef __x86_64__
    for (int pauses = 0; pauses < 4; ++pauses) __builtin_ia32_pause();
#endif
  }

  std::mutex mutex_;
};

}  // namespace atsfs
