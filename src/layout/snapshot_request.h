// A command for the host that holds an image. It is the value of an extended attribute of the first
// of its files, and goes from `asked` to `taken` to `done` or `failed`, each by compare-and-write.
// spec/snapshot_request.pml has the rules.
#pragma once

#include "layout/snapshot_table.h"

namespace atsfs {

inline constexpr const char* request_xattr = "trusted.atsfs.request";
inline constexpr size_t max_files_per_request = 33;
inline constexpr size_t max_request_message_bytes = 240;

struct SnapshotRequest {
  // `undo` removes the snapshot only if the `create` with this id has made it.
  enum class Operation : uint8_t { create, remove, make_clonable, flatten, undo, resize };
  enum class State : uint8_t { asked, taken, done, failed };

  RequestId id;
  Incarnation asker;
  Operation operation = Operation::create;
  State state = State::asked;
  uint8_t cause = 0;          // of a failure
  std::string name;           // of the snapshot; empty for `flatten` and `resize`
  std::vector<FileId> files;  // a directory is all below it; a failure keeps only the first
  std::string message;        // of a failure
  Incarnation holder;         // only this one may take it,
  Tenure tenure;              // and only in this tenure of the first file
  SnapshotIdentity identity;  // for `create`, where 0 draws one, and `remove`, where it is any
  uint64_t size = 0;          // for `resize`; beside the identity of a `remove`, its epoch
  // Of a received snapshot. It is not stored: only the receiver's own host can hold a new image.
  std::optional<WallTime> taken{};

  bool operator==(const SnapshotRequest&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.id, self.asker, self.operation, self.state, self.cause, self.name, self.files,
          self.message, self.holder, self.tenure, self.identity, self.size);
  }
  bool is_valid(const Geometry& geometry) const;

  // A repeated `create` or `resize` brings SnapshotCall::count_before, in the field that it leaves
  // free.
  void set_count_before(uint32_t count) {
    (operation == Operation::resize ? identity.value : size) = uint64_t{count} + 1;
  }
  std::optional<uint32_t> count_before() const {
    const uint64_t brought = operation == Operation::resize ? identity.value : size;
    return brought == 0 ? std::nullopt : std::optional(uint32_t(brought - 1));
  }

  void fail_with(const Error& error);
  Error failure() const;
};

std::string encode_request(const SnapshotRequest& request, const Geometry& geometry);
// Root may have written anything there, which gives Code::invalid.
Result<SnapshotRequest> decode_request(std::string_view value, const Geometry& geometry);

}  // namespace atsfs
