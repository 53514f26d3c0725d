// Whether a daemon may use an iSCSI target that has no digests. It asks no more of the array than
// the daemon whose guests it takes on, or an upgrade would end them.
//
// | Unless it is waived now, the last daemon of this boot | Without digests it |
// |-------------------------------------------------------|--------------------|
// | was none, was refused, or insisted on digests         | is refused         |
// | had them waived, and its mount is gone                | is refused         |
// | had them waived, and its mount is inherited           | warns              |
// | was of an older version, or only warned               | warns              |
#pragma once

#include <filesystem>

#include "device/iscsi/address.h"

namespace atsfs::cli {

struct DaemonsStart {
  bool is_waived = false;
  bool inherits_a_mount = false;
  bool follows_a_daemon = false;  // guests on sockets outlast one even if its mount does not
};

// It notes the choice in the run directory, whose lock the caller holds.
Result<WithoutDigests> choose_digest_rule(const std::filesystem::path& run_directory,
                                          DaemonsStart start);
// For a daemon that insists on them, once it has joined.
void note_serving_with_digests(const std::filesystem::path& run_directory);
bool has_served_with_digests(const std::filesystem::path& run_directory);

}  // namespace atsfs::cli
