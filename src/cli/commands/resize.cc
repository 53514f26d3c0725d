#include <fstream>

#include "cli/command.h"
#include "cli/file_holds.h"
#include "cli/snapshot_calls.h"
#include "layout/containers.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string image, size;
};

// Only a new opening is sure to know of a growth that another host's writer has made.
Result<uint64_t> size_of_raw_image(const std::string& image) {
  std::ifstream file(image, std::ios::binary | std::ios::ate);
  const std::streamoff size = file.tellg();
  auto container_at = [&](std::streamoff offset) {
    std::array<char, sector_bytes> sector{};
    file.seekg(offset).read(sector.data(), std::min(std::ssize(sector), size - offset));
    const iovec bytes{sector.data(), sector.size()};
    return container_beginning_with({&bytes, 1});
  };
  std::string_view format = container_at(0);
  // A VHD of fixed size has only a footer.
  const std::streamoff footer = size - std::streamoff{sector_bytes};
  if (format.empty() && footer > 0 && container_at(footer) == "VHD") format = "VHD";
  if (!file) return fail_with_errno(Code::io, "cannot read {}", image);
  if (format.empty()) return size;
  return fail(Code::invalid,
              "{} is {}; use `virsh blockresize` while its guest runs, or `qemu-img resize`", image,
              format);
}

// The daemon is given the whole size, so that a request that is repeated adds nothing.
Result<int> run(const Options& options) {
  TRY(file_at(options.image));
  const bool is_relative = options.size.starts_with('+');
  ASSIGN(const uint64_t given, parse_size(options.size.substr(is_relative)));
  ASSIGN(const LockedFile turn, hold_for_resizing(options.image));
  ASSIGN(const uint64_t before, size_of_raw_image(options.image));
  const uint64_t size = is_relative ? before + std::min(given, max_file_bytes) : given;
  if (size % sector_bytes != 0)
    return fail(Code::invalid, "a disk's size is a multiple of 512, and {} is not", size);
  TRY(resize_image(options.image, size));
  if (flock all{.l_type = F_UNLCK}; is_relative && fcntl(turn.number(), F_OFD_SETLK, &all) != 0) {
    return fail(Code::io,
                "{} has {} now, but this host was fenced meanwhile, so another resize may have "
                "added the same bytes",
                options.image, format_size(size));
  }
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
