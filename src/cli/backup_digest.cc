#include "cli/backup_digest.h"

#include <sys/xattr.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

namespace atsfs::cli {
namespace {

constexpr const char* whole_xattr = "user.atsfs.digest";
constexpr const char* staying_xattr = "user.atsfs.staying";

struct Note {
  SnapshotIdentity identity;
  uint64_t digest = 0;
};

std::optional<uint64_t> read_note(int file, const char* name, SnapshotIdentity identity) {
  Note note;
  if (fgetxattr(file, name, &note, sizeof note) != sizeof note || note.identity != identity)
    return std::nullopt;
  return note.digest;
}

Status write_note(int file, const char* name, Note note) {
  if (fsetxattr(file, name, &note, sizeof note, 0) == 0 && fsync(file) == 0) return ok();
  return fail_with_errno(Code::io, "cannot record the image's checksum");
}

// `begin` is the start of a page. What lies beyond `end`, or beyond the file, counts as zeros.
Result<uint64_t> digest_of(int file, uint64_t begin, uint64_t end) {
  uint64_t sum = 0;
  while (begin < end) {
    const off_t data = lseek(file, off_t(begin), SEEK_DATA);
    if (data >= off_t(end) || (data < 0 && errno == ENXIO)) break;
    if (data >= 0) begin = round_down(uint64_t(data), page_bytes);
    const uint64_t wanted = std::min<uint64_t>(block_bytes, end - begin);
    Bytes bytes(round_up(wanted, page_bytes));
    uint64_t got = 0;
    for (ssize_t count = 1; count > 0 && got < wanted; got += count) {
      count = pread(file, bytes.data() + got, wanted - got, off_t(begin + got));
      if (count < 0) return fail_with_errno(Code::io, "cannot read the image");
    }
    for (uint64_t at = 0; at < got; at += page_bytes) {
      const auto page = std::span(bytes).subspan(at, page_bytes);
      if (!is_all_zeros(page)) sum += XXH3_64bits_withSeed(page.data(), page.size(), begin + at);
    }
    if (got < wanted) break;
    begin += wanted;
  }
  return sum;
}

// Of every page that the stream touches.
Result<uint64_t> digest_of(int file, const StreamHeader& header, const ChangedRanges& changed) {
  uint64_t sum = 0, position = 0;
  for (const auto& [begin, end] : changed) {
    const uint64_t first = std::max<uint64_t>(position, round_down(begin, page_bytes));
    position = round_up(end, page_bytes);
    ASSIGN(const uint64_t part, digest_of(file, first, std::min(position, header.size)));
    sum += part;
  }
  return sum;
}

// Of the base, as far as the stream's size reaches.
Result<uint64_t> digest_of_base(int file, const StreamHeader& header) {
  const std::optional<uint64_t> whole = read_note(file, whole_xattr, header.base_identity);
  if (!whole) return digest_of(file, 0, header.size);
  const uint64_t last_page = round_down(header.size, page_bytes);
  ASSIGN(const uint64_t old_tail, digest_of(file, last_page, max_file_bytes));
  ASSIGN(const uint64_t new_tail, digest_of(file, last_page, header.size));
  return *whole - old_tail + new_tail;
}

}  // namespace

Status note_what_stays(int file, const StreamHeader& header, const ChangedRanges& changed) {
  if (!header.has_base()) return ok();
  ASSIGN(const uint64_t all, digest_of_base(file, header));
  ASSIGN(const uint64_t going, digest_of(file, header, changed));
  return write_note(file, staying_xattr, {header.identity, all - going});
}

bool is_what_stays_noted(int file, const StreamHeader& header) {
  return read_note(file, staying_xattr, header.identity).has_value();
}

Result<bool> has_what_stays(int file, const StreamHeader& header, const ChangedRanges& changed) {
  if (!header.has_base()) return true;
  ASSIGN(const uint64_t all, digest_of(file, 0, header.size));
  ASSIGN(const uint64_t going, digest_of(file, header, changed));
  return read_note(file, staying_xattr, header.identity) == all - going;
}

Status note_new_digest(int file, const StreamHeader& header, const ChangedRanges& changed) {
  const std::optional<uint64_t> staying = read_note(file, staying_xattr, header.identity);
  if (!header.has_base() || !staying) return ok();
  ASSIGN(const uint64_t come, digest_of(file, header, changed));
  return write_note(file, whole_xattr, {header.identity, *staying + come});
}

}  // namespace atsfs::cli
