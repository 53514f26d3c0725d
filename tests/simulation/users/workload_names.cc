// The Workload's requests on names and attributes.
#include "tests/simulation/users/workload.h"

namespace atsfs::sim {
namespace {

constexpr size_t max_directories = 4;

template <typename T>
Task<Status> status_of(Task<Result<T>> request) {
  CO_TRY(co_await request);
  co_return ok();
}

}  // namespace

Place Workload::some_place() {
  FileId directory = dice_.one_in(3) ? dice_.pick_from(directories_) : root_directory;
  uint64_t number = dice_.below(options_.names);
  std::string name = fmt::format("f{}", number);
  if (number == 3) name.resize(max_name_bytes, 'x');
  return {directory, name};
}

Place Workload::some_directory_place() {
  if (dice_.one_in(10)) return some_place();
  return {dice_.pick_from(directories_), fmt::format("d{}", dice_.below(2))};
}

Task<Status> Workload::open(HostUsers& host) {
  Place place = some_place();
  if (!dice_.one_in(options_.locality + 1)) {
    uint64_t own = host.client.life().machine().mount.machine_id * 2 + dice_.below(2);
    place = in_root(fmt::format("f{}", own % options_.names));
  }
  Result<SharedFile> file = fail(Code::not_found, "not looked for");
  if (!dice_.one_in(4)) file = co_await host.client.open(place);
  if (failed_with(file, Code::not_found)) file = co_await host.client.create(place);
  if (!file) co_return fail(file.error());
  if (dice_.one_in(2)) (*file)->open_for_writing();
  host.files.push_back(std::make_shared<OpenFile>(OpenFile{*file}));
  co_return ok();
}

Task<Status> Workload::create_and_link(HostUsers& host) {
  CO_ASSIGN(SharedFile file, co_await host.client.create_unnamed());
  auto open = std::make_shared<OpenFile>(OpenFile{file});
  Status status = co_await write(host, *open);
  if (status && !dice_.one_in(4)) {
    auto mode = dice_.pick({RenameMode::replace, RenameMode::no_replace});
    status = co_await host.client.link(*file, some_place(), mode);
  }
  host.files.push_back(std::move(open));
  co_return status;
}

Task<> Workload::clone(HostUsers& host, FileId file) {
  const Place place = some_place();
  const Result<Attributes> found = co_await host.client.lookup(place);
  if (found && found->id != file && !dice_.one_in(4)) (void)co_await clear(host, place);
  if (!co_await snapshots_.clone_some(host.client, file, place, dice_)) co_return;
  const Result<SharedFile> made = co_await host.client.open(place);
  if (made) host.files.push_back(std::make_shared<OpenFile>(OpenFile{*made}));
}

// No history knows of it, since it changes nothing that can be read.
Task<> Workload::flatten(HostUsers& host, FileId file) {
  Life& life = host.client.life();
  const Asking asking = referee_.asking(life);
  const Status status = co_await life.volume().snapshots().flatten(file);
  trace("{}: flatten file {} -> {}", life.fate.name, file.index,
        status ? "ok" : status.error().message);
  referee_.check_outcome(life, error_of(status));
}

Task<Status> Workload::unlink(HostUsers& host) { return clear(host, some_place()); }

// A file that has snapshots keeps its name, so those go first.
Task<Status> Workload::clear(HostUsers& host, Place place) {
  const Status unlinked = co_await host.client.unlink(place);
  if (!failed_with(unlinked, Code::not_permitted)) co_return unlinked;
  CO_ASSIGN(const Attributes found, co_await host.client.lookup(place));
  CO_TRY(co_await snapshots_.remove_all(host.client.life(), found.id));
  co_return co_await host.client.unlink(place);
}

Task<Status> Workload::rename(HostUsers& host) {
  bool of_directory = dice_.one_in(4);
  Place from = of_directory ? some_directory_place() : some_place();
  Place to = of_directory ? some_directory_place() : some_place();
  if (from == to) co_return ok();
  auto mode = dice_.one_in(3) ? RenameMode::no_replace : RenameMode::replace;
  co_return co_await host.client.rename(from, to, mode);
}

Task<Status> Workload::make_directory(HostUsers& host) {
  CO_ASSIGN(FileId made, co_await host.client.make_directory(some_directory_place()));
  // One that has been removed stays in use for a while, since hosts may race with its removal.
  if (directories_.size() == max_directories) directories_.erase(directories_.begin() + 1);
  directories_.push_back(made);
  co_return ok();
}

Task<Status> Workload::remove_directory(HostUsers& host) {
  return host.client.remove_directory(some_directory_place());
}

Task<Status> Workload::list(HostUsers& host) {
  return status_of(host.client.list(dice_.pick_from(directories_)));
}

Task<Status> Workload::use_attributes(HostUsers& host) {
  Client& client = host.client;
  CO_ASSIGN(Attributes found, co_await client.lookup(some_place()));
  std::string name = dice_.one_in(2) ? "user.a" : "user.b";
  auto mode = dice_.pick({XattrMode::any, XattrMode::create, XattrMode::replace});
  switch (dice_.below(7)) {
    case 0:
      co_return co_await client.change_owner(found.id);
    case 1:
      co_return co_await status_of(client.attributes(found.id));
    case 2:
      co_return co_await client.remove_xattr(found.id, name);
    case 3:
      co_return co_await client.get_xattr(found.id, name);
    case 4:
      co_return co_await client.list_xattrs(found.id, name);
    default:
      co_return co_await client.set_xattr(found.id, name, mode);
  }
}

}  // namespace atsfs::sim
