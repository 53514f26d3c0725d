// A place that holds backups, seen from the volume's side. It is for one thread, and connects anew
// after any failure in the middle of a stream.
#pragma once

#include "cli/backup/keep_rule.h"
#include "cli/backup/streams.h"
#include "cli/backup/wire.h"

namespace atsfs::cli::backup {

struct Address {
  std::string host, directory;  // no host is this machine
  std::string ssh;              // a command for the shell in place of `ssh`, or empty

  // DIRECTORY or [USER@]HOST:DIRECTORY.
  static Result<Address> parse(const std::string& text, const std::string& ssh);
  std::string text() const { return host.empty() ? directory : host + ":" + directory; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Address, host, directory, ssh)

struct Listing {
  std::vector<DiskRecord> records;  // without the XML of VMs
  std::vector<std::string> problems;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Listing, records, problems)

class Destination {
 public:
  // With an `id`, it refuses any other destination that is found there.
  explicit Destination(Address address, std::string id = "")
      : address_(std::move(address)), id_(std::move(id)) {}
  Destination(Destination&&) = default;
  ~Destination() { disconnect(); }

  // The other calls do this by themselves, but create nothing.
  Status connect(bool may_create = false);
  const Address& address() const { return address_; }
  const std::string& id() const { return id_; }
  bool is_on_a_volume() const { return is_on_a_volume_; }

  Result<Listing> list();
  Result<DiskRecord> describe(const std::string& disk);
  // `open` is not called if that snapshot is there already. `count` hears of the bytes sent.
  Status put(const std::string& disk, const Backup& backup, const OriginFacts& origin,
             const std::function<Result<Stream>()>& open, const std::function<void(size_t)>& count);
  // Notes which backups are whole, and prunes. `disks` has the newest of each. Returns what went
  // wrong with the pruning.
  Result<std::vector<std::string>> commit(const std::map<std::string, uint64_t>& disks,
                                          const Rules& rules);
  // As Store::read(). `use` must read the stream to its end, or fail.
  Status get(const std::string& disk, uint64_t identity, bool from_origin,
             const std::function<Status(Stream&)>& use);
  Result<uint64_t> digest(const std::string& disk, uint64_t identity);
  Status judge(const std::string& disk, uint64_t identity, bool is_damaged);
  Status forget(const std::string& disk);

 private:
  Status start(bool may_create);
  void disconnect();
  Result<Json> next_answer();
  Result<Json> call(const Json& request);

  Address address_;
  std::string id_;
  bool is_on_a_volume_ = false;
  std::shared_ptr<Child> server_;
};

}  // namespace atsfs::cli::backup
