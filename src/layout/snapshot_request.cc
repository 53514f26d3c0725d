#include "layout/snapshot_request.h"

#include <algorithm>

namespace atsfs {
namespace {

// By their numbers on the disk. Any other failure counts as the first.
constexpr std::array causes{Code::io,      Code::damaged,   Code::no_space,   Code::not_ready,
                            Code::busy,    Code::stale,     Code::not_found,  Code::exists,
                            Code::invalid, Code::too_large, Code::unsupported};

}  // namespace

bool SnapshotRequest::is_valid(const Geometry& geometry) const {
  const bool has_failed = state == State::failed;
  const bool is_named_right = operation == Operation::flatten || operation == Operation::resize
                                  ? name.empty()
                                  : check_snapshot_name(name).has_value();
  return geometry.has_slot(asker) && geometry.has_slot(holder) && operation <= Operation::resize &&
         state <= State::failed && cause < causes.size() && is_named_right && !files.empty() &&
         files.size() <= (has_failed ? 1 : max_files_per_request) &&
         message.size() <= (has_failed ? max_request_message_bytes : 0) &&
         std::ranges::all_of(files, [&](FileId file) { return file.index.value < geometry.files; });
}

void SnapshotRequest::fail_with(const Error& error) {
  state = State::failed;
  cause = (std::ranges::find(causes, error.code) - causes.begin()) % causes.size();
  files.resize(1);
  message = error.message.substr(0, max_request_message_bytes);
}

Error SnapshotRequest::failure() const {
  ATSFS_ASSERT(state == State::failed);
  return {causes.at(cause), message};
}

std::string encode_request(const SnapshotRequest& request, const Geometry& geometry) {
  ATSFS_ASSERT(request.is_valid(geometry));
  SectorBytes bytes;
  Encoder encoder(bytes);
  encoder(request);
  ATSFS_ASSERT(encoder.fits());
  return {bytes.begin(), bytes.end() - encoder.rest().size()};
}

Result<SnapshotRequest> decode_request(std::string_view value, const Geometry& geometry) {
  const Bytes bytes(value.begin(), value.end());
  SnapshotRequest request;
  Decoder decoder(bytes);
  decoder(request);
  if (decoder.fits() && decoder.rest().empty() && request.is_valid(geometry)) return request;
  return fail(Code::invalid, "the attribute {} holds no request; remove it with setfattr -x",
              request_xattr);
}

}  // namespace atsfs
