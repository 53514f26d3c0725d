#include <fstream>

#include "cli/command.h"
#include "cli/snapshot_calls.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string image, size;
};

bool is_qcow2(const std::string& image) {
  std::string magic(4, '\0');
  std::ifstream(image, std::ios::binary).read(magic.data(), std::ssize(magic));
  return magic == "QFI\xfb";
}

// The daemon is given the whole size, so that a request that is repeated adds nothing.
Result<int> run(const Options& options) {
  TRY(file_at(options.image));
  const bool is_relative = options.size.starts_with('+');
  ASSIGN(const uint64_t given, parse_size(options.size.substr(is_relative)));
  std::error_code error;
  const uint64_t before = std::filesystem::file_size(options.image, error);
  if (error) return fail(Code::io, "{}: {}", options.image, error.message());
  const uint64_t size = is_relative ? before + std::min(given, max_file_bytes) : given;
  if (size % sector_bytes != 0)
    return fail(Code::invalid, "a disk's size is a multiple of 512, and {} is not", size);
  if (is_qcow2(options.image)) {
    return fail(Code::invalid,
                "{} is qcow2; use `virsh blockresize` while its guest runs, or `qemu-img resize`",
                options.image);
  }
  TRY(resize_image(options.image, size));
  say("{} has {} now. A guest on a socket is told; any other needs `virsh blockresize`.\n",
      options.image, format_size(size));
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image, "A raw image on a mounted volume")->required();
  app.add_option("SIZE", options->size, "Its new size, or with + what to add")->required();
  add_examples(app, {"atsfs resize /srv/vms/web.raw +10G", "atsfs resize /srv/vms/web.raw 100G"});
  return [options] { return run(*options); };
}

const Command command("resize", "Grow an image, from any host", define);

}  // namespace
}  // namespace atsfs::cli
