// What the looks at one process's links have shown. No I/O.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "layout/file.h"
#include "machine/links.h"

namespace atsfs {

struct LinkHistory {
  static constexpr size_t max_closed_links = 256;

  bool has_arrived = false;
  std::vector<LinkHash> had;  // the oldest first
  // Those that were open as its guest last took up its disks, or at the first look after that.
  std::optional<std::vector<LinkHash>> too_old;

  bool operator==(const LinkHistory&) const = default;
  // True if one of them is new.
  bool note(std::span<const ProcessLink> open);
  // Those that a migration may be using, the likeliest first. `is_a_target` judges a local peer.
  std::vector<ProcessLink> publishable(std::vector<ProcessLink> open,
                                       const std::function<bool(pid_t)>& is_a_target) const;
};

// Keeps two links in `chosen` at most. `open` is from publishable(). True if the choice has
// changed.
bool choose_links(std::vector<LinkHash>& chosen, std::span<const ProcessLink> open);

std::string to_string(const LinkHistory& history);
LinkHistory parse_link_history(const std::string& text);

}  // namespace atsfs
