// Which iSCSI sessions a program opens, and under which names and ISIDs.
//
// Invariant: a host's ISID under a given initiator name follows from that name and the array's
// port, and from nothing of the machine. So whoever has the name next ends the old sessions at that
// port by logging in, and shares no ISID with those at another. See journal/initiator-names.md.
#pragma once

#include "device/iscsi/iscsi_path.h"
#include "device/iscsi/name_lock.h"
#include "device/open.h"

namespace atsfs {

struct Identity {
  uint64_t number = 0;  // from which ISIDs and default names are made
  bool has_observers_name = false;
  std::shared_ptr<NameLock> lock;
  // `number` serves only the first login, which shows the port. The next has that port's ISID.
  bool goes_by_port = false;
  bool names_its_port = false;      // likewise from the second login: see observers_names.h
  bool borrows_hosts_name = false;  // without first trying the observer's, which is not cleared
};

Identity identity_of(EventLoop& loop, const OpenOptions& options);

using Paths = std::vector<std::unique_ptr<Path>>;

// One for each path, and more until there are `count`, through the same portals in turn. Each has
// its CHAP secret, and the initiator name that was given, if any.
Result<std::vector<IscsiLogin>> plan_sessions(const OpenOptions& options, size_t count);

bool has_its_ports_isid(const OpenOptions& options, const IscsiLogin& login);

// The name that such a login tries first.
std::string preferred_name(const OpenOptions& options, const Identity& identity,
                           const IscsiLogin& login);

std::unique_ptr<IscsiPath> make_path(EventLoop& loop, const OpenOptions& options,
                                     const Identity& identity, const IscsiLogin& login,
                                     size_t seat);
Result<Paths> make_sessions(EventLoop& loop, const OpenOptions& options, const Identity& identity,
                            size_t count);

// Puts a question on every path at once, until one has answered. It logs in under the names that
// the array must admit, with ISIDs that are nobody's.
using Question = std::function<Task<Status>(Path&)>;
Task<Status> ask_any_path(EventLoop& loop, const OpenOptions& options, Question question,
                          Duration patience = 10s);

}  // namespace atsfs
