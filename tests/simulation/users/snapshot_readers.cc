#include "tests/simulation/users/snapshot_readers.h"

#include "map/content.h"
#include "volume/snapshots.h"

namespace atsfs::sim {
namespace {

template <typename T>
Result<T> not_found_if_gone(Result<T> outcome) {
  if (failed_with(outcome, Code::stale)) outcome.error().code = Code::not_found;
  return outcome;
}

Task<Result<Bytes>> read_bytes_at(SnapshotReader& reader, uint64_t offset) {
  Bytes bytes(SnapshotReaders::read_bytes);
  const iovec into = as_iovec(bytes);
  CO_ASSIGN(const uint64_t length, not_found_if_gone(co_await reader.read(offset, {&into, 1})));
  bytes.resize(length);
  co_return bytes;
}

}  // namespace

Task<Result<SnapshotReaders::Opened*>> SnapshotReaders::open(Life& life, FileId file,
                                                             std::string name) {
  const auto key = std::tuple(&life, file, name);
  if (const auto found = opened_.find(key); found != opened_.end()) co_return &found->second;
  ImageContext& context = life.volume().snapshots().context();
  CO_ASSIGN(const auto view, not_found_if_gone(co_await SnapshotView::load(context, file)));
  const SnapshotRow* const row = view->table().find(name);
  if (!row) co_return fail(Code::not_found, "no such snapshot");
  co_return &opened_.try_emplace(key, context, SnapshotId::of(file, *row)).first->second;
}

Task<Result<SnapshotReaders::Found>> SnapshotReaders::read(Life& life, FileId file,
                                                           std::string name, uint64_t offset) {
  CO_ASSIGN(Opened* const opened, co_await open(life, file, name));
  Found found;
  CO_ASSIGN(found.bytes, co_await read_bytes_at(opened->reader, offset));
  const Result<uint64_t> data = not_found_if_gone(co_await opened->reader.seek(offset, true));
  if (!failed_with(data, Code::no_more_data)) CO_TRY(data);
  found.next_data = data.value_or(offset);
  if (!data) {
    CO_ASSIGN(const Attributes seen, not_found_if_gone(co_await opened->reader.attributes()));
    found.next_data = std::max(offset, seen.size);
  }
  co_return found;
}

Task<Status> SnapshotReaders::check_changes(Life& life, FileId file,
                                            std::optional<std::string> base, std::string name,
                                            uint64_t offset) {
  CO_ASSIGN(Opened* const snapshot, co_await open(life, file, name));
  CO_ASSIGN(const Bytes wanted, co_await read_bytes_at(snapshot->reader, offset));
  Bytes copy;
  std::optional<SnapshotId> base_id;
  if (base) {
    CO_ASSIGN(Opened* const opened, co_await open(life, file, *base));
    CO_ASSIGN(copy, co_await read_bytes_at(opened->reader, offset));
    base_id = opened->id;
  }
  copy.resize(wanted.size());
  const uint64_t end = offset + wanted.size();
  for (uint64_t next = round_down(offset, block_bytes); next < end && offset < end;) {
    CO_ASSIGN(const Changes part,
              not_found_if_gone(co_await snapshot->reader.changes(base_id, next)));
    for (const auto& [first, length, is_zero] : part.extents) {
      for (uint64_t at = std::max(first, offset); at < std::min(first + length, end); ++at)
        copy[at - offset] = is_zero ? 0 : wanted[at - offset];
    }
    next = part.end;
  }
  if (life.has_crashed()) co_return ok();
  require(copy == wanted, "P11", "the changes from '{}' to '{}' of file {} are wrong at {}",
          base.value_or(""), name, file.index, offset);
  co_return ok();
}

}  // namespace atsfs::sim
