// Whether the array may have lost its cache in a way that only this process could know of.
//
// The array tells only the first command that can hear it. So before such a command is sent, the
// caller is told to doubt, and can leave word for the next process; and told to stop once there was
// no news, or the unflushed writes have been sent again.
//
// A lost connection or a reset is no such news, if the array is one that tells a new session what
// became of the last: the next process can ask it too. Of any other array it is the only sign.
//
// What an earlier Device of this host left in the cache cannot be sent again. For that, bad news
// stands, and only a flush that comes first ends the matter.
#pragma once

#include <cstdint>
#include <functional>

#include "base/hooks.h"

namespace atsfs {

class PowerNews {
 public:
  PowerNews(std::function<void(bool)> on_doubt, std::function<void()> on_inherited_doubt)
      : on_doubt_(std::move(on_doubt)), on_inherited_doubt_(std::move(on_inherited_doubt)) {}

  bool is_wanted() const { return bool(on_doubt_); }
  bool came_before_first_flush() const { return came_before_first_flush_; }

  // Others may hear a notice at any moment.
  void note_shared_session() {
    is_shared_ = true;
    doubt_what_was_inherited();
  }
  // Whether the newest session was told what became of the one before.
  void note_login(bool array_told) {
    array_tells_ = array_told;
    tell();
  }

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
    came_before_first_flush_ |= !has_flushed_;
    doubt_what_was_inherited();
    is_bad_ = guard("bad_news_stands_until_resent");
    tell();
  }

  void begin_resending() {
    is_resending_ = true;
    tell();
  }
  // Every unflushed write has been sent since the last disturbance, and so since any bad news.
  void note_caught_up() {
    is_resending_ = is_bad_ = false;
    tell();
  }
  void note_flushed() { has_flushed_ = true; }

 private:
  void doubt_what_was_inherited() const {
    if (on_inherited_doubt_ && !has_flushed_) on_inherited_doubt_();
  }
  void tell() const {
    if (!on_doubt_) return;
    const bool next_can_ask = (array_tells_ && !is_shared_) || !guard("silent_array_is_doubted");
    on_doubt_(listeners_ > 0 || is_bad_ || (is_resending_ && !next_can_ask));
  }

  std::function<void(bool)> on_doubt_;
  std::function<void()> on_inherited_doubt_;
  uint32_t listeners_ = 0;
  bool array_tells_ = false, is_shared_ = false;
  bool is_bad_ = false, is_resending_ = false;
  bool has_flushed_ = false, came_before_first_flush_ = false;
};

}  // namespace atsfs
