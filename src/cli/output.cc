#include "cli/output.h"

#include <cerrno>
#include <cstring>

namespace atsfs::cli {
namespace {

int output_error = 0;

}  // namespace

void put_text(std::FILE* stream, std::string_view text) {
  const bool is_whole = std::fwrite(text.data(), 1, text.size(), stream) == text.size();
  if (!is_whole && stream == stdout) output_error = errno;
}

Status finish_output() {
  if (std::fflush(stdout) != 0) output_error = errno;
  if (output_error == 0 || output_error == EPIPE) return ok();
  return fail(Code::io, "cannot write the output: {}", std::strerror(output_error));
}

}  // namespace atsfs::cli
