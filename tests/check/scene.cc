#include "tests/check/scene.h"

namespace atsfs::check {

Bytes Scene::pattern(FileId file, uint32_t mebibyte) {
  Bytes bytes(sector_bytes, 0xC3);
  Encoder{bytes}(file, mebibyte);
  return bytes;
}

Scene::Scene(uint64_t seed, uint64_t journal_bytes, uint32_t files)
    : SimulatedCluster({.seed = seed,
                        .format = {.stale_window = 15s,
                                   .region_bytes = 16 * MiB,
                                   .journal_bytes = journal_bytes,
                                   .max_hosts = 4,
                                   .max_files = files}}) {
  dir = must(run(volume(0).make_directory(root_directory, "dir", {0755}))).id;
  many = must(run(volume(1).make_directory(root_directory, "many", {0755}))).id;
  a = make_image(0, root_directory, "a.raw");
  b = make_image(1, root_directory, "b.raw");
  c = make_image(0, dir, "c.raw");
  must(run(volume(0).set_xattr(a, "user.guest", "web", XattrMode::any)));
  for (int number = 0; number < 30; ++number) {
    must(run(create(1, many, fmt::format("f{}", number))->close()));
  }
}

FileId Scene::make_image(size_t host, FileId directory, std::string name) {
  auto handle = create(host, directory, name);
  for (uint32_t mebibyte : written) write(*handle, mebibyte);
  must(run(handle->close()));
  return handle->id();
}

void Scene::unmount_all() {
  for (size_t host = 0; host < hosts(); ++host) must(unmount(host));
}

std::unique_ptr<Handle> Scene::create(size_t host, FileId directory, std::string name) {
  return must(run(volume(host).create(directory, name, {0644}))).handle;
}

void Scene::write(Handle& handle, uint32_t mebibyte) {
  const Bytes bytes = pattern(handle.id(), mebibyte);
  const iovec buffer = as_iovec(bytes);
  must(run(handle.write(mebibyte * MiB, {&buffer, 1})));
  must(run(handle.sync()));
}

Result<FileId> Scene::find(size_t host, std::string_view path) {
  FileId file = root_directory;
  while (!path.empty()) {
    const std::string name(path.substr(1, path.find('/', 1) - 1));
    ASSIGN(const Attributes found, run(volume(host).lookup(file, name)));
    file = found.id;
    path.remove_prefix(name.size() + 1);
  }
  return file;
}

bool Scene::has_data(size_t host, std::string_view path, uint32_t mebibyte) {
  auto handle = must(run(volume(host).open(must(find(host, path)))));
  Bytes bytes(sector_bytes);
  const iovec buffer = as_iovec(bytes);
  must(run(handle->read(mebibyte * MiB, {&buffer, 1})));
  must(run(handle->close()));
  ATSFS_ASSERT(is_all_zeros(bytes) || bytes == pattern(handle->id(), mebibyte));
  return !is_all_zeros(bytes);
}

bool Scene::has_all_data(size_t host, std::string_view path) {
  return std::ranges::all_of(written, [&](uint32_t at) { return has_data(host, path, at); });
}

Device& Scene::observer() {
  if (!observer_) {
    observer_ = &open_device("observer");
    must(run(observer_->register_key(make_key(KeyKind::observer, world().random()))));
  }
  return *observer_;
}

std::set<Problem> Scene::problems() {
  std::set<Problem> found;
  for (const Finding& finding : check().findings) found.insert(finding.problem);
  return found;
}

Task<Status> Scene::start_repair(Device& device, RepairOptions options, bool approve) {
  const Key key = make_key(KeyKind::host, world().random());
  CO_TRY(co_await device.register_key(key));
  Approval answer = [&](const std::vector<std::string>& steps) {
    plan = steps;
    return approve;
  };
  plan.clear();
  co_return co_await repair_volume(world(), device, key, options, answer);
}

Status Scene::repair(RepairOptions options, bool approve) {
  Device& device = open_device("repair");
  Status status = run(start_repair(device, options, approve));
  close_device(device);
  return status;
}

void Scene::fill(Sector first, uint64_t sectors, uint8_t byte) {
  array().poke(first, Bytes(sectors * sector_bytes, byte));
}

PageAddress Scene::first_leaf_of(FileId file) {
  return peek<RootPage>(root_of(file).copies[0]).leaf_address({});
}

Block Scene::first_block_of(FileId file) {
  return peek<RootPage>(root_of(file).copies[0]).entries[0].block();
}

void Scene::set_bit(Block block, bool used) {
  edit<RegionRecord>(region_of(block), [&](RegionRecord& region) {
    region.used.set(geometry().offset_in_region(block), used);
  });
}

}  // namespace atsfs::check
