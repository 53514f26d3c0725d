#include "cli/backup/documents.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <charconv>
#include <random>

#include "cli/sparse_copy.h"
#include "cli/staged_file.h"

namespace atsfs::cli::backup {
namespace {

constexpr int most_attempts = 10;

std::string escaped(const std::string& bytes) {
  std::string text;
  for (const char byte : bytes) {
    if (byte == '%' || uint8_t(byte) >= 0x80) {
      text += fmt::format("%{:02X}", uint8_t(byte));
    } else {
      text += byte;
    }
  }
  return text;
}

std::string unescaped(const std::string& text) {
  std::string bytes;
  for (size_t at = 0; at < text.size(); ++at) {
    auto byte = uint8_t(text[at]);
    if (byte == '%' && at + 2 < text.size()) {
      std::from_chars(&text[at + 1], &text[at + 3], byte, 16);
      at += 2;
    }
    bytes += char(byte);
  }
  return bytes;
}

void change_strings(Json& json, std::string (*change)(const std::string&)) {
  if (json.is_string()) json = change(json.get_ref<std::string&>());
  if (!json.is_structured()) return;
  for (Json& part : json) change_strings(part, change);
}

std::string sealed(std::string_view content) {
  return fmt::format("{{\"xxh3\":\"{}\",\"content\":{}}}\n",
                     in_hex(XXH3_64bits(content.data(), content.size())), content);
}

}  // namespace

std::string to_text(Json json) {
  change_strings(json, escaped);
  return json.dump();
}

Result<Json> from_text(std::string_view text) {
  Json json = Json::parse(text, nullptr, false);
  if (json.is_discarded()) return fail(Code::damaged, "expected JSON: {:?}", text.substr(0, 100));
  change_strings(json, unescaped);
  return json;
}

Result<std::string> read_whole_file(const fs::path& path) {
  // Another host may replace it meanwhile.
  for (int attempt = 1;; ++attempt) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    std::string text, part(64 * KiB, '\0');
    ssize_t count = -1;
    while (file && (count = read(file.number(), part.data(), part.size())) > 0)
      text.append(part, 0, count);
    if (count == 0) return text;
    if (errno == ESTALE && attempt < most_attempts) continue;
    return fail_with_errno(errno == ENOENT ? Code::not_found : Code::io, "cannot read {}",
                           path.string());
  }
}

Result<Json> read_document(const fs::path& path) {
  ASSIGN(const std::string text, read_whole_file(path));
  const size_t frame = sealed("").size(), tail = 2;
  const std::string content =
      text.size() < frame ? "" : text.substr(frame - tail, text.size() - frame);
  if (sealed(content) != text) return fail(Code::damaged, "{} is damaged", path.string());
  return from_text(content);
}

Status write_document(const fs::path& path, const Json& content, bool may_replace) {
  const std::string text = sealed(to_text(content));
  ASSIGN(const auto file, StagedFile::create(path, 0600));
  TRY(write_all(file->descriptor(), {reinterpret_cast<const uint8_t*>(text.data()), text.size()}, 0,
                "write " + path.string()));
  return file->commit(may_replace, ok);
}

Status make_directory(const fs::path& path) {
  const bool is_there =
      mkdir(path.c_str(), 0700) == 0 ? sync_directory(path.parent_path()) : errno == EEXIST;
  return is_there ? ok() : fail_with_errno(Code::io, "cannot create {}", path.string());
}

fs::path spread(const fs::path& directory, const std::string& name, std::string_view ending) {
  constexpr uint64_t subdirectories = 64;
  return directory / fmt::format("{:02x}/{}{}",
                                 XXH3_64bits(name.data(), name.size()) % subdirectories, name,
                                 ending);
}

Status make_parent(const fs::path& path) { return make_directory(path.parent_path()); }

bool is_taken(const fs::path& path) {
  std::error_code ignored;
  return exists(symlink_status(path, ignored));
}

fs::path nearest_that_exists(const fs::path& path) {
  std::error_code ignored;
  fs::path nearest = absolute(path, ignored);
  while (nearest.has_relative_path() && access(nearest.c_str(), F_OK) != 0)
    nearest = nearest.parent_path();
  return nearest;
}

Result<std::vector<std::string>> names_in(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error))
    names.push_back(entry->path().filename());
  if (error && error != std::errc::no_such_file_or_directory)
    return fail(Code::io, "cannot list {}: {}", directory.string(), error.message());
  std::ranges::sort(names);
  return names;
}

uint64_t random_number() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1)(random);
}

std::string in_hex(uint64_t number) { return fmt::format("{:016x}", number); }

int64_t time_now() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

}  // namespace atsfs::cli::backup
