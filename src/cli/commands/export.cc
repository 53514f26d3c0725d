#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "cli/command.h"
#include "cli/snapshot_calls.h"
#include "cli/voucher_options.h"
#include "export/export_record.h"
#include "export/raw_note.h"
#include "machine/file_mount.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  vhost::ExportOptions served{.wait = Duration::min()};
  std::string socket, file, owner;
  VoucherOptions voucher;
  bool is_raw = false;
};

// The daemon would wait for itself.
Status check_outside_volume(const fs::path& socket, const fs::path& image) {
  struct stat directory, file;
  if (stat(socket.parent_path().c_str(), &directory) != 0 || stat(image.c_str(), &file) != 0) {
    return fail_with_errno(Code::io, "cannot use the directory of {}", socket.native());
  }
  if (directory.st_dev != file.st_dev) return ok();
  return fail(Code::invalid, "the socket cannot be on the volume. Put it under /run");
}

Result<int> announce_file(const vhost::ExportOptions& served) {
  if (mount_holding(served.path).entry.mountpoint != served.path) {
    return fail(
        Code::invalid,
        "the daemon has mounted {}, but in a mount namespace that this one does not follow. "
        "Unexport it, and start the daemon with no private mounts",
        served.path);
  }
  say("{} is exported. Give QEMU:\n  -drive file={},if=virtio,cache=none,format=FORMAT\n",
      served.image, served.path);
  return 0;
}

Result<int> run(Options options) {
  if (options.file.empty() && options.socket.empty()) {
    return fail(Code::invalid, "give --file or --socket. See `atsfs export --help`");
  }
  vhost::ExportOptions& served = options.served;
  constexpr size_t longest_serial = 20;  // of virtio-blk
  if (served.serial.size() > longest_serial ||
      !std::ranges::all_of(served.serial, [](char each) { return each >= ' ' && each <= '~'; }))
    return fail(Code::invalid, "give --serial at most {} characters of ASCII", longest_serial);
  ASSIGN(uint64_t inode, image_at(served.image));
  served.file = FileId::from_inode_number(inode);
  served.image = fs::absolute(served.image).lexically_normal();
  served.is_file = !options.file.empty();
  // Through a file, qemu-img and the like would wait too.
  if (served.wait == Duration::min()) served.wait = served.is_file ? 0s : 10s;
  if (served.is_file) {
    served.path = place_of_file(options.file);
  } else {
    served.path = fs::absolute(options.socket).lexically_normal();
    TRY(check_outside_volume(served.path, served.image));
  }
  if (!options.owner.empty()) {
    const passwd* user = getpwnam(options.owner.c_str());
    uid_t number = 0;
    if (!user && CLI::detail::lexical_cast(options.owner, number)) user = getpwuid(number);
    if (!user) return fail(Code::not_found, "there is no user named {}", options.owner);
    served.owner = {user->pw_uid, user->pw_gid};
  }

  Json request = to_json(served);
  request["command"] = "export";
  if (options.voucher.is_given()) TRY(options.voucher.give(served.image));
  const char* const image = served.image.c_str();
  const bool notes_it = options.is_raw && getxattr(image, vhost::raw_attribute, nullptr, 0) < 0;
  const Result<Json> exported =
      notes_it && setxattr(image, vhost::raw_attribute, "1", 1, 0) != 0
          ? Result<Json>(fail_with_errno(Code::io, "cannot note that {} is raw", served.image))
          : call_through_restarts(served.image, request);
  if (!exported && notes_it) removexattr(image, vhost::raw_attribute);
  if (!exported && options.voucher.is_given()) (void)cancel_handoff_here(served.image);
  TRY(exported);
  if (served.is_file) return announce_file(served);
  say("{} is exported. Give QEMU shared memory, and:\n"
      "  -chardev socket,id=disk0,path={},reconnect-ms=1000 -device "
      "vhost-user-blk-pci,chardev=disk0\n"
      "Before QEMU 9.2, write reconnect=1.\n",
      served.image, served.path);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->served.image, "An image on a mounted volume")->required();
  CLI::Option* file =
      app.add_option("--file", options->file, "Serve it, in any format, as this new file")
          ->type_name("PATH");
  app.add_option("--socket", options->socket, "Serve it, if it is raw, over vhost-user-blk here")
      ->type_name("PATH")
      ->excludes(file);
  app.add_flag("--raw", options->is_raw,
               "Note for good that the image is raw, although it begins like another format")
      ->needs("--socket");
  app.add_option("--serial", options->served.serial,
                 "The serial number that its guest sees (one that a copy or a restore changes)")
      ->type_name("TEXT")
      ->needs("--socket");
  app.add_option("--owner", options->owner,
                 "The one user who may connect, or open the file (the daemon's; for a file, as the "
                 "image allows)")
      ->type_name("USER");
  app.add_flag("--read-only", options->served.read_only,
               "Share the image with other readers, and keep writers off it");
  // A guest that QEMU cannot pause then sees no error at a takeover; that gain was not measured. It
  // is off because P3 promises errors, and QEMU can neither stop nor migrate a guest whose requests
  // wait. Turn it on where something runs `atsfs resume`, as the libvirt hook can. See
  // journal/resume.md and journal/file-exports.md.
  app.add_flag(
      "--hold", options->served.holds,
      "If this host is fenced, keep requests waiting for 'atsfs resume' and do not fail them");
  // A guest can then start while the last holder is still ending; that gain was not measured. It is
  // off for a file because qemu-img takes the same locks, and would wait too. Turn it on for a file
  // that only guests open. See journal/file-exports.md.
  add_duration_option(
      app, "--wait", options->served.wait,
      "How long a starting guest waits for a live host to let go (10s; for a file, 0s)");
  options->voucher.add_to(app);
  add_examples(app, {"atsfs export /srv/vms/db.qcow2 --file /run/db.disk",
                     "atsfs export /srv/vms/web.raw --socket /run/web.sock --owner libvirt-qemu"});
  return [options] { return run(*options); };
}

const Command command("export",
                      "Give a VM a fast path to its image: a file, or a vhost-user-blk socket",
                      define);

}  // namespace
}  // namespace atsfs::cli
