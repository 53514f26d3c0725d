#include "guest/set_aside_image.h"

#include <spdlog/spdlog.h>

#include "layout/set_aside.h"

namespace atsfs {

Task<Status> refuse_if_set_aside(Volume& volume, FileId file, std::string exported_as) {
  const Result<std::string> path = co_await volume.path_of(file);
  // The open judges those. A damaged directory must not cost the guests in it their disks.
  if (failed_with(path, Code::stale) || failed_with(path, Code::damaged)) co_return ok();
  CO_TRY(path);
  if (!is_set_aside(file.index, *path) || exported_as.ends_with(path->substr(path->rfind('/')))) {
    co_return ok();
  }
  const std::string message = fmt::format(
      "a repair has set the image aside as {}; look at it, and move it back or export that", *path);
  spdlog::error("{}: {}", exported_as, message);
  co_return fail(Code::superseded, "{}", message);
}

}  // namespace atsfs
