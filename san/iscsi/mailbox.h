// The array answers on whichever thread ended a command. This carries the answer to the thread of
// the connection, which may be gone by then.
#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "san/model/array.h"

namespace atsfs::san {

struct Letter {
  enum class About { login, command, management, logout, dropped };

  About about;
  uint32_t tag = 0;
  Reply reply;
  SessionHandle session;  // for a login; null if it was refused
};

class Mailbox {
 public:
  // `wake` is called when a letter comes from any thread but this one.
  explicit Mailbox(std::function<void()> wake) : wake_(std::move(wake)) {}

  void post(Letter letter) {
    std::lock_guard lock(mutex_);
    if (!wake_) return;
    if (letters_.empty() && std::this_thread::get_id() != owner_) wake_();
    letters_.push_back(std::move(letter));
  }

  // The owner must call this after anything that may have posted, and before it sleeps.
  void collect(std::vector<Letter>& into) {
    into.clear();
    std::lock_guard lock(mutex_);
    into.swap(letters_);
  }

  // Returns what was not collected. Later letters are thrown away.
  std::vector<Letter> close() {
    std::lock_guard lock(mutex_);
    wake_ = nullptr;
    return std::move(letters_);
  }

 private:
  const std::thread::id owner_ = std::this_thread::get_id();
  std::mutex mutex_;
  std::function<void()> wake_;
  std::vector<Letter> letters_;
};

}  // namespace atsfs::san
