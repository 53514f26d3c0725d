// Keeps a command's queued writes from being let in by the next program that has NAME:observer.
// That one must register before it can read any record, so the rule needs none:
//
// | The array keeps one key for     | What is never used at two of its ports                     |
// |---------------------------------|------------------------------------------------------------|
// | a nexus, or a name at a port    | Nothing need be                                            |
// | a name and ISID at every portal | An observer's ISID, which follows from its name and port   |
// | a name at every portal          | The name of a command that writes: NAME:observer:at-PORT   |
//
// So whoever registers where a dead command's writes could pass has just ended its session.
//
// 3b9bbe59's commands wrote as NAME:observer at any port. So every observer takes its port's name
// if the array admits that, and then gives NAME:observer no key. Otherwise that name gets a key on
// a reserved LUN only once this machine has noted that it is *cleared*: by the operator's word, or
// because a key that could do no harm has shown that the array is not of the last kind.
#pragma once

#include "device/logins.h"

namespace atsfs {

// Older versions had one ISID for all ports, and LIO admits no other while that has a key.
Task<Result<bool>> may_go_by_port(EventLoop& loop, const OpenOptions& options,
                                  const Identity& observer);

// `lun` is from identify_lun(). To lose that note only makes this machine warier.
bool is_observers_name_cleared(const std::string& name, const std::string& lun);
void clear_observers_name(const std::string& name, const std::string& lun);

// Whether a key could let in a write that is being kept out. Asking needs no key.
Task<Result<bool>> is_reserved_by_atsfs(EventLoop& loop, const OpenOptions& options);

// For a command that will write. It registers under `observer` for a moment, and writes nothing.
// A no clears the name, unless no key could be tried.
Task<Result<bool>> needs_a_name_for_each_port(EventLoop& loop, OpenOptions options,
                                              Identity observer);

}  // namespace atsfs
