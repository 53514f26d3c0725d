#include "guest/guest_notes.h"

#include <spdlog/spdlog.h>

#include "guest/saved_bases.h"

namespace atsfs {
namespace {

constexpr std::string_view reopens = "reopens";

RecordFiles entries(Host& host) { return host.saved_state().records(RecordKind::guest_files); }
std::string name_of_bases(FileId file) { return fmt::format("bases-{}", file.inode_number()); }

}  // namespace

std::string name_of_entry(Process guest, FileId file) {
  return fmt::format("{}-{}-{}", guest.id, guest.birth, file.inode_number());
}

void note_reopener(Host& host, Process guest, FileId file) {
  if (is_reopener(host, guest, file)) return;
  if (const Status saved = entries(host).save(name_of_entry(guest, file), reopens); !saved) {
    spdlog::error("the next daemon will not know process {} for a guest: {}", guest.id,
                  saved.error().message);
  }
}

bool is_reopener(Host& host, Process guest, FileId file) {
  return entries(host).load(name_of_entry(guest, file)) == reopens;
}

Status note_bases(Host& host, FileId file, Ticket ticket, const std::string& bases) {
  if (!bases.empty()) return entries(host).save(name_of_bases(file), to_string(ticket) + bases);
  entries(host).erase(name_of_bases(file));
  return ok();
}

std::string bases_for(Host& host, FileId file, Ticket ticket) {
  const std::string text = entries(host).load(name_of_bases(file));
  return text.starts_with(to_string(ticket)) ? bases_in(text) : std::string();
}

}  // namespace atsfs
