#include "check/bucket_editor.h"

namespace atsfs::check {

Status BucketEditor::add(FileId directory, std::string_view name, FileIndex file) {
  const NameHash hash = hash_name(geometry, directory, name);
  BucketRecord* bucket = &buckets[geometry.directory(directory.index)];
  if (bucket->generation != directory.generation) *bucket = {.generation = directory.generation};
  if (bucket->entries.size() == bucket_capacity) bucket->overflowed = true;
  if (bucket->overflowed) bucket = &buckets[overflow_window(geometry, directory).bucket_of(hash)];
  if (bucket->entries.size() == bucket_capacity) {
    return fail(Code::no_space, "the name table has no room for '{}'", name);
  }
  bucket->entries.push_back({hash, uint16_t(directory.index.value), uint16_t(file.value)});
  return ok();
}

bool BucketEditor::is_searched(Sector address, FileId directory, NameHash hash) const {
  auto own = buckets.find(geometry.directory(directory.index));
  if (own == buckets.end() || own->second.generation != directory.generation) return false;
  return address == own->first || (own->second.overflowed &&
                                   address == overflow_window(geometry, directory).bucket_of(hash));
}

}  // namespace atsfs::check
