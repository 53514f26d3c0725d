// Whether the array may have lost what an earlier Device of this host left in its cache.
//
// The array tells only the first command that can hear it. So before such a command is sent, the
// caller is told to doubt, and can leave word for the next process; and told to stop if there was
// no news. The first flush ends the matter: what the cache held then is safe.
#pragma once

#include <cstdint>
#include <functional>

namespace atsfs {

class PowerNews {
 public:
  explicit PowerNews(std::function<void(bool)> on_doubt) : on_doubt_(std::move(on_doubt)) {}

  bool is_wanted() const { return on_doubt_ && !has_flushed_; }
  bool is_bad() const { return is_bad_; }

  void begin_listening() {
    ++listeners_;
    tell();
  }
  void end_listening() {
    --listeners_;
    tell();
  }
  // A power-on notice, a lost reply that may have held one, or a failed flush.
  void note_bad() {
    is_bad_ |= !has_flushed_;
    tell();
  }
  void note_flushed() { has_flushed_ = true; }

 private:
  void tell() {
    if (is_wanted()) on_doubt_(is_bad_ || listeners_ > 0);
  }

  std::function<void(bool)> on_doubt_;
  uint32_t listeners_ = 0;
  bool is_bad_ = false, has_flushed_ = false;
};

}  // namespace atsfs
