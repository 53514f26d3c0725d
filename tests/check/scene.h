// A small volume that the real filesystem has filled, and the means to spoil any record in it.
//
//   /a.raw  /b.raw  /dir/c.raw      data in their root pages and in leaves; a.raw has an xattr
//   /many/f0 ... f29                empty, and more than a directory's own bucket holds
#pragma once

#include <set>

#include "check/check.h"
#include "check/reading/catalog.h"
#include "check/repair/repair.h"
#include "layout/pages.h"
#include "layout/region.h"
#include "tests/simulation/cluster/simulated_cluster.h"

namespace atsfs::check {

// So that a failed test names them.
inline void PrintTo(Problem problem, std::ostream* out) { *out << name_of(problem); }
inline void PrintTo(const Finding& finding, std::ostream* out) { *out << finding.message; }

template <typename T>
T must(Result<T> result) {
  if (!result) invariant_broken(result.error().message.c_str());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

class Scene : public sim::SimulatedCluster {
 public:
  // The MiB of each image that hold data. The last is in a second stretch.
  static constexpr std::array<uint32_t, 4> written{0, 1, 300, 300'000};

  // It ends with both hosts mounted, and every file closed.
  explicit Scene(uint64_t seed = 1, uint64_t journal_bytes = 128 * journal_bytes_per_page,
                 uint32_t files = 64);
  void unmount_all();

  // Through a mounted host.
  std::unique_ptr<Handle> create(size_t host, FileId directory, std::string name);
  void write(Handle& handle, uint32_t mebibyte);
  static Bytes pattern(FileId file, uint32_t mebibyte);  // what write() puts there
  Result<FileId> find(size_t host, std::string_view path);
  // Whether that MiB has what write() put there, and not zeros. Anything else aborts.
  bool has_data(size_t host, std::string_view path, uint32_t mebibyte);
  bool has_all_data(size_t host, std::string_view path);

  // From outside.
  Device& observer();
  Report check() { return must(run(check_volume(world(), observer()))); }
  std::set<Problem> problems();
  Task<Status> start_repair(Device& device, RepairOptions options, bool approve);
  Status repair(RepairOptions options = {}, bool approve = true);

  // Straight on the medium.
  void garble(Sector first, uint64_t sectors = 1) { fill(first, sectors, 0x5A); }
  void wipe(Sector first, uint64_t sectors = 1) { fill(first, sectors, 0); }
  void garble(PageAddress page) { garble(page.copies[0]), garble(page.copies[1]); }
  void wipe(PageAddress page) {
    for (Sector copy : page.copies) wipe(copy, page_sectors);
  }
  template <typename R>
  R peek(Sector address) {
    return stamped<R>(address).record;
  }
  template <typename R>
  void edit(Sector address, auto change, std::optional<Sector> write_to = {}) {
    auto [record, stamp] = stamped<R>(address);
    change(record);
    Bytes bytes(bytes_of<R>);
    encode(record, geometry(), address, stamp, bytes);
    array().poke(write_to.value_or(address), bytes);
  }
  template <typename Page>
  void edit(PageAddress page, auto change) {
    edit<Page>(page.copies[0], change, page.copies[1]);
    edit<Page>(page.copies[0], change);
  }
  PageAddress root_of(FileId file) { return root_address(geometry(), file.index); }
  PageAddress first_leaf_of(FileId file);
  Block first_block_of(FileId file);
  Sector region_of(Block block) { return geometry().region(geometry().region_of(block)); }
  void set_bit(Block block, bool used);

  FileId a, b, c, dir, many;
  std::vector<std::string> plan;  // of the last repair

 private:
  template <typename R>
  static constexpr size_t bytes_of = requires { R::file; } ? page_bytes : sector_bytes;
  template <typename R>
  Stamped<R> stamped(Sector address) {
    Bytes bytes(bytes_of<R>);
    array().peek(address, bytes);
    return must(decode<R>(bytes, geometry(), address));
  }
  void fill(Sector first, uint64_t sectors, uint8_t byte);
  FileId make_image(size_t host, FileId directory, std::string name);

  Device* observer_ = nullptr;
};

}  // namespace atsfs::check
