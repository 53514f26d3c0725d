#include "map/qcow2_tables.h"

#include <algorithm>
#include <iterator>

#include "base/files.h"
#include "base/hooks.h"

namespace atsfs {
namespace {

// With QEMU's usual clusters, the largest file has a sixth as many tables.
constexpr uint64_t max_tables = 1 << 20, max_bytes_read = 256 * MiB;
constexpr uint64_t bytes_per_read = 128 * KiB;
// After that it is tried only so often, since an array may take long over each failure.
constexpr Duration patience_with_a_bad_sector = 10s;

constexpr std::array<uint8_t, 4> start_of_parallels{'W', 'i', 't', 'h'};

// As a header whose one cluster covers the table.
std::optional<qcow2::Header> parse_parallels(std::span<const uint8_t> bytes) {
  constexpr uint64_t magic_bytes = 16, entries_field = 32, header_bytes = 64;
  const std::string magic(bytes.begin(), bytes.begin() + magic_bytes);
  if (magic != "WithoutFreeSpace" && magic != "WithouFreSpacExt") return std::nullopt;
  uint32_t entries = 0;
  std::memcpy(&entries, &bytes[entries_field], sizeof entries);
  return qcow2::Header{.cluster_bytes =
                           round_up(header_bytes + sizeof entries * le32toh(entries), page_bytes)};
}

// A write that begins within one may complete it.
bool may_bring_a_header(uint64_t offset, Buffers from) {
  if (offset >= qcow2::Header::telling_bytes) return false;
  if (offset >= qcow2::magic.size()) return true;
  return std::ranges::any_of(std::array{qcow2::magic, start_of_parallels}, [&](const auto& magic) {
    auto first = magic;
    const uint64_t length = std::min(first.size() - offset, total_bytes(from));
    gather(slice(from, 0, length), std::span(first).subspan(offset, length));
    return first == magic;
  });
}

}  // namespace

Qcow2Tables::Qcow2Tables(HostSession& session, RangeLock& ranges, Read read)
    : session_(session), ranges_(ranges), read_(std::move(read)), learning_(session.runtime()) {}

Task<Status> Qcow2Tables::learn() {
  auto permit = co_await learning_.acquire();
  if (is_known()) co_return ok();
  if (state_ == State::unreadable && session_.runtime().now() < next_attempt_) co_return ok();
  if (tables_.empty()) {  // which holds up no request of a raw guest
    auto ticket = co_await ranges_.shared(0, page_bytes);
    CO_ASSIGN(const std::optional<qcow2::Header> header, co_await read_header());
    if (!header) {
      end_learning();
      co_return ok();
    }
  }
  auto ticket = co_await ranges_.exclusive(0, max_file_bytes);
  state_ = State::stale;
  CO_TRY(co_await read_everything());
  end_learning();
  co_return ok();
}

void Qcow2Tables::end_learning() {
  const Instant now = session_.runtime().now();
  const bool is_complete = !std::exchange(has_missed_some_, false);
  if (is_complete) unreadable_since_.reset();
  if (!is_complete && !unreadable_since_) unreadable_since_ = now;
  if (!is_complete && now >= *unreadable_since_ + patience_with_a_bad_sector)
    next_attempt_ = now + patience_with_a_bad_sector;
  state_ = !is_complete && guard("unread_header_may_be_qcow2") ? State::unreadable : State::known;
}

Task<Status> Qcow2Tables::read_everything() {
  CO_ASSIGN(const std::optional<qcow2::Header> header, co_await read_header());
  directories_.clear();
  tables_ = std::vector<uint64_t>(header ? 1 : 0);
  cluster_bytes_ = header ? header->cluster_bytes : 0;
  bytes_read_ = 0;
  has_too_many_ = false;
  if (!header) co_return ok();
  TaskGroup group(session_.runtime());
  group.spawn(read_directory(header->l1_table, header->l1_bytes));
  group.spawn(read_directory(header->refcount_table, header->refcount_bytes));
  if (guard("qcow2_snapshots_have_tables")) group.spawn(read_snapshots(*header));
  co_return co_await group.join();
}

// QEMU rewrites their tables when it deletes another snapshot that shares them.
Task<Status> Qcow2Tables::read_snapshots(const qcow2::Header& header) {
  constexpr uint64_t at_once = 8;
  TaskGroup directories(session_.runtime());
  Status status;
  uint64_t offset = header.snapshot_table;
  for (uint64_t count = 0; count < header.snapshots && may_read(offset, bytes_per_read); ++count) {
    co_await directories.wait_until_fewer_than(at_once);
    const Result<Bytes> bytes = co_await read(offset, qcow2::Snapshot::fixed_bytes);
    if (!bytes) status = fail(bytes.error());
    if (!bytes) break;
    const auto snapshot = qcow2::Snapshot::parse(*bytes);
    directories.spawn(read_directory(snapshot.l1_table, snapshot.l1_bytes));
    offset += snapshot.bytes;
  }
  CO_TRY(co_await directories.join());
  co_return status;
}

Task<Status> Qcow2Tables::read_directory(uint64_t offset, uint64_t length) {
  if (length == 0 || !may_read(offset, length)) co_return ok();
  directories_[offset] = std::max(directories_[offset], offset + length);
  for (uint64_t done = 0; done < length && !has_too_many_; done += bytes_per_read) {
    CO_ASSIGN(const Bytes entries,
              co_await read(offset + done, std::min(bytes_per_read, length - done)));
    add_tables(entries);
    co_await session_.runtime().yield();  // a hole takes no wait
  }
  co_return ok();
}

bool Qcow2Tables::may_read(uint64_t offset, uint64_t length) {
  if (offset > max_file_bytes || length > max_file_bytes - offset) return false;
  bytes_read_ += length;
  has_too_many_ |= bytes_read_ > max_bytes_read;
  return !has_too_many_;
}

Task<Result<Bytes>> Qcow2Tables::read(uint64_t offset, uint64_t length) {
  Bytes bytes(length);
  if (co_await read_(offset, bytes)) co_return bytes;
  CO_TRY(session_.alive());
  has_missed_some_ = true;
  co_return Bytes(length);
}

Task<Result<std::optional<qcow2::Header>>> Qcow2Tables::read_header() {
  CO_ASSIGN(const Bytes bytes, co_await read(0, sector_bytes));
  const std::optional<qcow2::Header> header = qcow2::Header::parse(bytes);
  co_return header ? header : parse_parallels(bytes);
}

void Qcow2Tables::add_tables(std::span<const uint8_t> entries) {
  std::vector<uint64_t> added, all;
  for (uint64_t offset = 0; offset < entries.size(); offset += qcow2::entry_bytes) {
    if (const uint64_t table = qcow2::table_at(entries, offset)) added.push_back(table);
  }
  if (added.empty()) return;
  std::ranges::sort(added);
  all.reserve(tables_.size() + added.size());
  std::ranges::set_union(tables_, added, std::back_inserter(all));
  tables_ = std::move(all);
  has_too_many_ |= tables_.size() > max_tables;
}

// Directories overlap only in an image that is corrupt already.
bool Qcow2Tables::has_a_directory_in(uint64_t begin, uint64_t end) const {
  const auto after = directories_.lower_bound(end);
  return after != directories_.begin() && std::prev(after)->second > begin;
}

bool Qcow2Tables::lists(uint64_t begin, uint64_t end) const {
  if (tables_.empty() || begin >= end) return false;
  const auto after = std::ranges::lower_bound(tables_, end);
  return *std::prev(after) + cluster_bytes_ > begin || has_a_directory_in(begin, end);
}

bool Qcow2Tables::may_be_in(uint64_t begin, uint64_t end) const {
  return state_ == State::unreadable || has_too_many_ || lists(begin, end);
}

bool Qcow2Tables::concerns(uint64_t offset, Buffers from) const {
  return may_be_in(offset, offset + total_bytes(from)) || may_bring_a_header(offset, from);
}

// QEMU adds tables one at a time. Any other change of a directory may free some.
void Qcow2Tables::note_write(uint64_t offset, Buffers from) {
  const uint64_t length = total_bytes(from);
  if (tables_.empty() ? may_bring_a_header(offset, from) : offset < sector_bytes) return forget();
  if (has_too_many_ || !has_a_directory_in(offset, offset + length)) return;
  if (!guard("new_qcow2_table_is_noted")) return;
  if (length > page_bytes || (offset | length) % qcow2::entry_bytes != 0) return forget();
  Bytes entries(length);
  gather(from, entries);
  const size_t before = tables_.size();
  add_tables(entries);
  if (tables_.size() != before + 1) forget();
}

}  // namespace atsfs
