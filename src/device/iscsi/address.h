// Where a LUN is, and who we are to it.
#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "device/scsi/path.h"

namespace atsfs {

struct IscsiLogin {
  std::string portal;  // numeric, so that a login needs no name server
  std::string target;
  int lun = 0;
  std::string initiator;
  Naming naming = Naming::own;
  uint64_t session_id = 0;     // the ISID is made of its low 40 bits
  std::shared_ptr<void> seat;  // keeps other programs on this machine from taking that ISID
  std::string chap_user, chap_secret;
};

// Fills in the portal, target, LUN and CHAP user. It may wait for a name server.
Result<IscsiLogin> parse_iscsi_url(const std::string& url);

struct HostAndPort {
  std::string host, port;
};
// HOST, HOST:PORT, [IPV6] or [IPV6]:PORT, with or without ",PORTAL_GROUP" behind it.
HostAndPort split_portal(std::string_view portal);

}  // namespace atsfs
