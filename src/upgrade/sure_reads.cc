#include "upgrade/sure_reads.h"

namespace atsfs {

Task<Result<Bytes>> read_surely(Session& session, Sector first, uint64_t sectors) {
  constexpr int read_attempts = 3;
  std::optional<Bytes> last;
  for (int attempt = 0; attempt < read_attempts; ++attempt) {
    Bytes bytes(sectors * sector_bytes);
    CO_TRY(co_await session.read(first, bytes, Lane::metadata));
    if (bytes == last || is_all_zeros(bytes)) co_return bytes;
    last = std::move(bytes);
  }
  co_return fail(Code::io, "sector {} and on read differently each time; try again", first);
}

}  // namespace atsfs
