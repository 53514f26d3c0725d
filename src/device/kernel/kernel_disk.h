// What sysfs says about the SCSI disks behind a block device, and whether atsfs can use them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace atsfs {

// One path to a LUN, as the kernel keeps it.
struct KernelDisk {
  bool is_same_path(const KernelDisk& other) const {
    return address == other.address && nexus == other.nexus && wwid == other.wwid;
  }

  std::string name;     // sdb. It may change if the kernel removes the disk and finds it again.
  std::string address;  // HOST:CHANNEL:TARGET:LUN
  // The iSCSI session or the Fibre Channel port, if either. An address can be given to another.
  std::string nexus;
  std::filesystem::path directory;        // of the SCSI device
  std::filesystem::path local_port_file;  // of its iSCSI connection; empty if there is none
  std::string state;                      // running, blocked, offline and so on
  std::string wwid;                       // of the LUN; empty if it has none
  // What Linux LIO admits by, if it is one: sessions with the same cannot be fenced apart.
  std::string lio_access;
  bool needs_own_login = false;  // see iscsi_portals.h
  uint64_t max_transfer_bytes = 0;
  uint32_t max_requests = 0;     // that the kernel holds for it at once, sent or not
  uint32_t timeout_seconds = 0;  // after which the kernel aborts a command
};

// Code::not_found if the kernel has removed it. `root` is "/", except in tests.
Result<KernelDisk> disk_at(const std::string& address, const std::filesystem::path& root = "/");

// The disk itself, or the members of a multipath map, in a stable order. `number` is MAJOR:MINOR.
// It refuses any arrangement under which atsfs could not keep its promises.
Result<std::vector<KernelDisk>> disks_behind(const std::string& number,
                                             const std::filesystem::path& root = "/");

Result<std::string> device_number_of(const std::string& device_file);

// The disks behind a file such as /dev/mapper/vms, which must not be in use by the kernel itself.
Result<std::vector<KernelDisk>> find_kernel_disks(const std::string& device_file);

}  // namespace atsfs
