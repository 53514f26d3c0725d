// From what an operator types to an open Device.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "device/device.h"
#include "device/iscsi/address.h"
#include "device/open_paths.h"
#include "device/scsi/path.h"

namespace atsfs {

inline constexpr size_t default_sessions = 4;

// Another host, or an earlier boot of this one, that has or may have had our initiator name.
struct Namesake {
  std::string host;
  Key key;
  bool is_mounted = false;  // so the name is not free
  uint64_t ports = 0;       // see Initiator; 0 if the volume does not say
  PathBits paths = 0;
  std::string doubt;        // why its sessions cannot be found, if so: see daemon/name_history.h
  bool is_a_guess = false;  // nothing shows that it ever was, so any other refusal comes first
};

// Which other sessions of the same initiator name an array may admit under a session's key.
enum class KeyReach { same_isid, same_port, any };

// What the array has said of a name, for whoever looks for its Namesakes.
struct NameInUse {
  uint64_t name = 0;  // its name_id()
  bool is_reserved = false;
  std::set<uint64_t> keys;   // of every path of every program
  std::set<Key> hosts_keys;  // all of them
  // Those that were registered under it, if the array tells.
  std::optional<std::set<Key>> under_name;
  std::set<Key> own_keys;           // see NameLock
  bool admits_ports_names = false;  // see observers_names.h

  bool has_kept_its_key = false;  // this machine, through a reboot
  bool is_vouched_for = false;
  std::function<Task<Result<KeyReach>>()> find_key_reach;  // once the observer has its key
  std::function<Task<bool>(Key)> may_be_the_whole_names;   // of that key: see key_reach.h
};

struct OpenOptions {
  // iscsi://[USER@]HOST[:PORT]/TARGET/LUN, or several of them with commas: one for each path.
  // Or a SCSI disk or multipath map under /dev. If its paths are open-iscsi's, we log in to their
  // portals with their names and secrets. Any others are used as they are.
  std::string url;
  std::vector<IscsiLogin> portals;  // those of open-iscsi, which with_portals() fills in
  // A host's path identity follows from host_name, machine_id and the portal, so opening it again
  // ends every command of its predecessor. An observer (format, status, check, qualify) gets an
  // identity that no other running program has.
  KeyKind role = KeyKind::observer;
  std::string host_name;
  uint64_t machine_id = 0;
  std::string run_directory;  // a daemon's, which lasts as long as its machine_id
  // For arrays that admit only known initiators. The default is iqn.2027-01.dev.atsfs:HOST:ID.
  // Some arrays bind a registration to the name alone, so an observer adds ":observer" to it, and
  // each session after the first adds ":path2", ":path3" and so on. Where the array admits neither
  // that nor the observer's, the session takes the plain one. Whoever opens a Device under it holds
  // its lock: see iscsi/name_lock.h.
  std::string initiator_name;
  bool has_observers_name = false;         // whatever its role
  std::optional<bool> admits_ports_names;  // if admits_ports_names() has been asked already
  std::string mountpoint;                  // a daemon's, at which commands can ask it
  bool is_daemon_down = false;             // and the next must not have to wait for its name
  // For a command that only reads, while others on this machine have the names that it could use.
  std::function<Result<std::unique_ptr<Device>>(const std::string& mountpoint)> ask_daemon;
  // A daemon's. It reads the volume through an observer's Device, which has no key yet.
  std::function<Task<Result<std::vector<Namesake>>>(Device&, NameInUse)> find_namesakes;
  bool has_no_old_writes = false;  // the operator vouches for each Namesake that is not mounted
  // Its first line is the CHAP secret. The user is the URL's, or else the initiator name.
  std::string chap_secret_file;
  // Records have checksums of their own, so only a program that carries guests' data needs digests.
  WithoutDigests without_digests = WithoutDigests::go_on;
  IsTimedVolume is_timed_volume = nullptr;
  // It will not write. On a kernel device it can then share the key of a daemon on this machine.
  bool read_only = false;
  // iSCSI sessions in all, through the portals in turn. Each path has one in any case.
  size_t sessions = 0;
  // While it is busy it opens more, up to one for each worker. Not under a given name, since the
  // array would have to admit further ones.
  bool adds_sessions_under_load = false;
  std::vector<EventLoop*> workers;
  DeviceOptions device;
};

// Whether `text` names a LUN, and not a mount point.
bool is_device_url(std::string_view text);
bool is_kernel_device(std::string_view text);
bool uses_kernel_paths(const std::string& url);  // and so opens no session of its own
size_t count_paths(const std::string& url);      // of iSCSI

// For a kernel device whose paths are open-iscsi's, the same options with its `portals` and their
// initiator name. Any others come back as they are.
Result<OpenOptions> with_portals(OpenOptions options);
// An array's refusal of those portals' logins, with the names that it must admit.
Error explain_refusal(const OpenOptions& options, Error error);

// It changes with the URLs, the initiator name and the secret. It fails unless the URLs parse and
// the secret can be read. The array is not asked.
Result<uint64_t> digest_of_login(const OpenOptions& options);

// Fails within seconds if no path can log in. Once open, a Device waits out any outage.
Task<Result<std::unique_ptr<Device>>> open_device(EventLoop& loop, OpenOptions options);

// The session through `url` that comes after all those of `options`, and after `added` others, for
// the Device that was last opened with them.
Result<std::unique_ptr<Path>> make_further_path(EventLoop& loop, const OpenOptions& options,
                                                const Device& device, const std::string& url,
                                                size_t added);

// A name for the LUN that is the same however it is reached. Asking disturbs no session or key of a
// daemon with these options, and needs no reservation.
Task<Result<std::string>> identify_lun(EventLoop& loop, OpenOptions options);
std::string identity_of_lun(const Device& device);  // the same, of iSCSI

// What identity_of_lun() would give, on any kind of path. It disturbs nothing either.
Task<Result<std::string>> ask_identity(EventLoop& loop, OpenOptions options);

// The same iSCSI paths, not yet connected, for tools that send their own commands. They hold no
// lock, so they must not register on a LUN that has a volume's keys.
Result<std::vector<std::unique_ptr<Path>>> make_paths(EventLoop& loop, const OpenOptions& options,
                                                      bool names_their_ports = false);
// Whether an observer can log in under a name that has its port in it, and has cause to.
Task<Result<bool>> admits_ports_names(EventLoop& loop, const OpenOptions& options);
// For a conversion. It registers an observer for a moment, if that can let in no old write.
Task<Result<bool>> may_keep_one_key_for_a_name(EventLoop& loop, OpenOptions options);
// Whether those paths must, if the tool is to write: see observers_names.h. A LUN with keys is not
// tested.
Task<bool> must_name_their_ports(EventLoop& loop, OpenOptions options);

}  // namespace atsfs
