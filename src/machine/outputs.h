// The files into which another process is writing a stream.
#pragma once

#include <string>

#include "machine/process.h"

namespace atsfs {

// Those that it has open only to write, and the outputs of the filters that its pipes feed. Each
// path ends with a zero byte. It asks nothing of any filesystem, and is empty if the answer is
// slow.
Task<std::string> find_outputs(Runtime& runtime, Process process);

}  // namespace atsfs
