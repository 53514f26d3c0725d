// Where a LUN is, and who we are to it.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "device/scsi/path.h"

namespace atsfs {

class NameLock;

// What a session does if the target will not use both a header and a data digest.
enum class WithoutDigests { go_on, warn, refuse };

// Of a LUN's first sector. If so, its sessions send no reservation command: see iscsi_path.h.
using IsTimedVolume = bool (*)(std::span<const uint8_t> sector);

struct IscsiLogin {
  std::string portal;  // numeric, so that a login needs no name server
  std::string target;
  int lun = 0;
  // The only one at which this name may be used, if that is known. It is as the target gives it.
  std::optional<std::string> portal_group;
  std::string initiator;
  Naming naming = Naming::own;
  uint64_t session_id = 0;  // the ISID is made of its low 40 bits
  // For a session that may register under a name which other programs use too.
  std::shared_ptr<NameLock> lock;
  size_t seat = 0;
  bool may_write = true;
  WithoutDigests without_digests = WithoutDigests::go_on;
  std::string chap_user, chap_secret;
  std::string target_user, target_secret;  // what the target must prove in turn, if anything
  std::string wwid;                        // that the kernel has for the LUN, if any
  IsTimedVolume is_timed_volume = nullptr;
  std::string interface;  // the network device to send through, if not any
};

// Fills in the portal, target, LUN and CHAP user. It may wait for a name server.
Result<IscsiLogin> parse_iscsi_url(const std::string& url);

uint64_t portal_id(const IscsiLogin& login);  // of its address and target; never 0
// Of one port of the array, by whatever address it is reached. `group` is as the target gives it.
uint64_t port_id(std::string_view target, std::string_view group);
uint64_t name_id(std::string_view name);  // of an iSCSI name, whose case does not count; never 0

struct HostAndPort {
  std::string host, port;
};
// HOST, HOST:PORT, [IPV6] or [IPV6]:PORT, with or without ",PORTAL_GROUP" behind it.
HostAndPort split_portal(std::string_view portal);

}  // namespace atsfs
