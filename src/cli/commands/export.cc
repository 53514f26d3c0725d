#include <pwd.h>
#include <sys/stat.h>

#include "cli/command.h"
#include "export/export_record.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  vhost::ExportOptions served{.wait = 10s};
  std::string owner;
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

Result<int> run(Options options) {
  vhost::ExportOptions& served = options.served;
  ASSIGN(uint64_t inode, file_at(served.image));
  served.file = FileId::from_inode_number(inode);
  served.image = fs::absolute(served.image).lexically_normal();
  served.socket = fs::absolute(served.socket).lexically_normal();
  TRY(check_outside_volume(served.socket, served.image));
  if (!options.owner.empty()) {
    const passwd* user = getpwnam(options.owner.c_str());
    if (!user) return fail(Code::not_found, "there is no user named {}", options.owner);
    served.owner = {user->pw_uid, user->pw_gid};
  }

  Json request = to_json(served);
  request["command"] = "export";
  TRY(call_through_restarts(served.image, request));
  say("{} is exported. Give QEMU shared memory, and:\n"
      "  -chardev socket,id=disk0,path={},reconnect-ms=1000 -device "
      "vhost-user-blk-pci,chardev=disk0\n"
      "Before QEMU 9.2, write reconnect=1.\n",
      served.image, served.socket);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->served.image, "A raw image on a mounted volume")->required();
  app.add_option("--socket", options->served.socket, "Where QEMU is to connect")
      ->type_name("PATH")
      ->required();
  app.add_option("--owner", options->owner, "The one user who may connect (the daemon's)")
      ->type_name("USER");
  app.add_flag("--read-only", options->served.read_only,
               "Share the image with other readers, and keep writers off it");
  app.add_flag(
      "--hold", options->served.holds,
      "If this host is fenced, keep requests waiting for 'atsfs resume' and do not fail them");
  add_duration_option(
      app, "--wait", options->served.wait,
      "How long a starting guest waits for a live host to let go of the image (10s)");
  add_examples(app, {"atsfs export /srv/vms/web.raw --socket /run/web.sock --owner libvirt-qemu"});
  return [options] { return run(*options); };
}

const Command command("export", "Serve an image to QEMU over vhost-user-blk, the fast path",
                      define);

}  // namespace
}  // namespace atsfs::cli
