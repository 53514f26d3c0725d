#include "guest/guest_notes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "guest/saved_bases.h"

namespace atsfs {
namespace {

constexpr std::string_view reopens = "reopens", admitted = "admitted", brought = "brought";

RecordFiles entries(Host& host) { return host.saved_state().records(RecordKind::guest_files); }
std::string name_of_bases(FileId file) { return fmt::format("bases-{}", file.inode_number()); }

// Each word of an entry is the name of a fact, and then its value.
std::vector<std::string> words_of(Host& host, Process guest, FileId file) {
  std::istringstream text(entries(host).load(name_of_entry(guest, file)));
  return {std::istream_iterator<std::string>(text), {}};
}

std::optional<std::string> fact(Host& host, Process guest, FileId file, std::string_view name) {
  for (const std::string& word : words_of(host, guest, file)) {
    if (word.starts_with(name)) return word.substr(name.size());
  }
  return std::nullopt;
}

void set_fact(Host& host, Process guest, FileId file, std::string_view name,
              std::optional<std::string> value) {
  if (fact(host, guest, file, name) == value) return;
  std::vector<std::string> words = words_of(host, guest, file);
  std::erase_if(words, [&](const std::string& word) { return word.starts_with(name); });
  if (value) words.push_back(std::string(name) + *value);
  const Status saved =
      entries(host).save(name_of_entry(guest, file), fmt::to_string(fmt::join(words, " ")));
  if (!saved) {
    spdlog::error("the next daemon will not know process {} for a guest: {}", guest.id,
                  saved.error().message);
  }
}

}  // namespace

std::string name_of_entry(Process guest, FileId file) {
  return fmt::format("{}-{}-{}", guest.id, guest.birth, file.inode_number());
}

bool has_an_entry(Host& host, Process guest, FileId file) {
  return std::ranges::count(entries(host).names(), name_of_entry(guest, file)) > 0;
}

void note_reopener(Host& host, Process guest, FileId file) {
  set_fact(host, guest, file, reopens, "");
}

bool is_reopener(Host& host, Process guest, FileId file) {
  return fact(host, guest, file, reopens).has_value();
}

void note_admitted_reader(Host& host, Process guest, FileId file) {
  set_fact(host, guest, file, admitted, "");
}

bool is_admitted_reader(Host& host, Process guest, FileId file) {
  return fact(host, guest, file, admitted).has_value();
}

void note_brought_list(Host& host, Process guest, FileId file, std::optional<std::string> list) {
  set_fact(host, guest, file, brought, std::move(list));
}

std::optional<std::string> brought_list(Host& host, Process guest, FileId file) {
  return fact(host, guest, file, brought);
}

Status note_bases(Host& host, FileId file, Ticket ticket, std::optional<std::string> list) {
  if (list) return entries(host).save(name_of_bases(file), to_string(ticket) + *list);
  entries(host).erase(name_of_bases(file));
  return ok();
}

std::optional<std::string> bases_for(Host& host, FileId file, Ticket ticket) {
  const std::string text = entries(host).load(name_of_bases(file));
  return text.starts_with(to_string(ticket)) ? std::optional(bases_in(text)) : std::nullopt;
}

}  // namespace atsfs
