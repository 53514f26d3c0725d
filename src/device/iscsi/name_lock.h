// The right to register on one LUN under an initiator name that the operator gave, and under its
// NAME:path2 and so on. Some arrays let a key admit every session of its name, and some its name
// and ISID on every portal. There a REGISTER lets in whatever an earlier program left on its way,
// unless it follows a login with that program's ISID at that program's portal.
//
// Invariants:
// - One process of the machine has it at a time, and only root can take it.
// - A *seat* is the number in a session's name. From a writer's login until somebody has shown that
//   nothing of that session is left, a file that outlasts a reboot binds the seat to that portal,
//   portal group and ISID.
// - That file answers only for the lives whose keys it has. So an old copy answers for no later
// one.
#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "base/task.h"
#include "device/iscsi/address.h"

namespace atsfs {

class NameLock {
 public:
  // Code::busy if another process has it. `lun` is from identify_lun(). Only a daemon has a
  // `mountpoint`.
  static Result<std::shared_ptr<NameLock>> take(const std::string& name, const std::string& lun,
                                                const std::string& mountpoint);
  static std::string file_of(const std::string& name, const std::string& lun);  // its bindings
  // Of the daemon that has it, if one does.
  static std::optional<std::string> mountpoint_of_holder(const std::string& name,
                                                         const std::string& lun);

  // A seat for each of a Device's sessions: that of its place in the list, unless seats are bound.
  Result<std::vector<size_t>> deal(const std::vector<IscsiLogin>& sessions);
  Result<size_t> deal_another(const IscsiLogin& session, size_t place);
  bool is_bound_to_another_group(size_t seat, const std::string& group) const;
  bool has_dealt_every_bound_portal() const;

  // The last login of each seat that is bound to another portal than that of its place in the list.
  // It lacks the CHAP secret.
  std::vector<IscsiLogin> misplaced(const std::vector<IscsiLogin>& sessions) const;
  // Likewise, of each that is bound to the portal of `seen`, but to another group.
  std::vector<IscsiLogin> renumbered(const IscsiLogin& seen) const;
  const std::string& file() const { return path_; }

  std::optional<uint64_t> bound_session_id(size_t seat) const;
  Task<Status> bind(EventLoop& loop, const IscsiLogin& login, const std::string& group);
  void unbind(size_t seat);
  void give_up(size_t seat);  // the same, as the program leaves the LUN
  size_t bound_seats() const;
  std::set<uint64_t> bound_ports() const;  // their port_id()s

  // Of the daemons whose sessions the bindings cover, the latest first. Older ones drop out.
  std::vector<uint64_t> own_keys() const;
  void note_own_key(uint64_t key);

  // That of the last daemon here, unless it has unmounted. A clone of this machine has it too.
  uint64_t standing_key() const { return keys().owner; }

  // The key of the host that has the name, as far as this machine has seen since it booted.
  struct Owner {
    uint64_t key = 0;
    std::string other_host;  // empty if it was this machine
  };
  Owner last_owner() const;
  void note_owner(const Owner& owner);

 private:
  static constexpr size_t max_seats = 64;

  using Text = std::array<char, 256>;
  struct Binding {
    uint64_t portal = 0, session_id = 0;
    int32_t lun = 0;
    uint32_t group = 0;  // its tag plus one, or 0 if the target gave none
    Text address{}, target{}, initiator{}, chap_user{};

    bool operator==(const Binding&) const = default;
  };

  // They follow the bindings in the file. To lose a change to them only makes the next mount
  // warier.
  struct Keys {
    uint64_t owner = 0;
    std::array<uint64_t, 15> own{};
  };

  IscsiLogin last_login(size_t seat) const;
  Keys keys() const;
  void save(const Keys& keys);
  Status save(size_t seat, const Binding& binding);

  std::string path_, owner_path_;
  bool is_a_daemons_ = false;
  FileDescriptor lock_;  // which holds the mountpoint
  FileDescriptor file_;  // the bindings
  std::array<Binding, max_seats> bindings_{};
  std::bitset<max_seats> dealt_, is_durable_;
};

}  // namespace atsfs
