#include "tests/simulation/users/client.h"

#include <algorithm>

#include "volume/clones.h"

namespace atsfs::sim {
namespace {

constexpr Ownership by_root{.mode = 0755};

Task<Status> ignore_value(Task<Result<Attributes>> request) {
  CO_TRY(co_await request);
  co_return ok();
}

}  // namespace

bool Client::accept(const Error* error, const char* what, const Place& place, bool makes_a_file) {
  trace("{}: {} {}.{}/{:.20} -> {}", life_.fate.name, what, place.owner.index,
        place.owner.generation, place.name, error ? std::string_view(error->message) : "ok");
  referee_.check_outcome(life_, error, makes_a_file);
  return !error && !life_.has_crashed();
}

Assignment& Client::begin(const Place& place, Assignment assignment) {
  assignment.when.began = referee_.now();
  return referee_.names().begin(place, std::move(assignment));
}

bool Client::conclude(Assignment& assignment, const Place& place, const Error* error,
                      const char* what) {
  assignment.succeeded = accept(error, what, place, assignment.value == some_new_file);
  assignment.refused = error && is_refusal(error->code) && !life_.has_crashed();
  bool is_new = assignment.value != absent && !place.name.starts_with('/');
  if (is_new && !assignment.refused) referee_.note_new_file();
  if (assignment.succeeded || assignment.refused) assignment.when.ended = referee_.now();
  if (assignment.refused && error->code == Code::exists) {
    referee_.names().check_present(place, assignment.when);
  }
  return assignment.succeeded;
}

Task<Status> Client::assign(Place place, Assignment assignment, Task<Status> request,
                            const char* what) {
  const Asking asking = referee_.asking(life_);
  Assignment& recorded = begin(place, std::move(assignment));
  Status status = co_await (recorded.removes ? referee_.attempt(life_, {}, std::move(request))
                                             : std::move(request));
  conclude(recorded, place, error_of(status), what);
  co_return status;
}

SharedFile Client::adopt(std::unique_ptr<Handle> handle, Moment opened) {
  Releases& releases = releases_[handle->id()];
  auto file = std::make_shared<CheckedFile>(referee_, life_, std::move(handle), opened, releases);
  std::erase_if(files_, [](const auto& old) { return old.expired(); });
  files_.push_back(file);
  return file;
}

// Every other call comes as it does from the kernel, which first asks about the directory.
Task<std::optional<LookAhead>> Client::walk_to(Place place) {
  if (++walks_ % 2 != 0) co_return std::nullopt;
  const LookAhead ahead = volume().look_ahead(place.owner, {&place.name, 1});
  (void)co_await volume().attributes(place.owner, &ahead);
  co_return ahead;
}

Task<Result<SharedFile>> Client::create(Place place) {
  Assignment& assignment = begin(place, {.value = some_new_file});
  Attempt& attempt = referee_.handoffs().begin(Attempt{life_.machine().name, {}, assignment.when});
  const Asking asking = referee_.asking(life_);
  const std::optional<LookAhead> ahead = co_await walk_to(place);
  auto created = co_await volume().create(place.owner, place.name, by_root, nullptr,
                                          ahead ? &*ahead : nullptr);
  if (created) assignment.value = created->attributes.id.inode_number();
  if (created) attempt.file = created->attributes.id;
  attempt.when.ended = referee_.now();
  bool succeeded = conclude(assignment, place, error_of(created), "create");
  if (!created) co_return fail(created.error());
  trace("{}: that is file {}", life_.fate.name, created->attributes.id.index);
  SharedFile file = adopt(std::move(created->handle), assignment.when.began);
  if (succeeded) {
    referee_.names().check_value(place, assignment.when, absent);
    file->note_created(assignment.when.began);
  }
  co_return file;
}

Task<Result<SharedFile>> Client::create_unnamed() {
  Moment began = referee_.now();
  const Asking asking = referee_.asking(life_);
  auto created = co_await volume().create_unnamed(by_root);
  accept(error_of(created), "create unnamed", {}, /*makes_a_file=*/true);
  if (!created) co_return fail(created.error());
  referee_.handoffs().begin(Attempt{life_.machine().name, created->attributes.id, {began, began}});
  co_return adopt(std::move(created->handle), began);
}

Task<Result<FileId>> Client::clone(FileId image, std::string snapshot, Reader taker, Place place) {
  Assignment& assignment = begin(place, {.value = some_new_file});
  const Asking asking = referee_.asking(life_);
  trace("{}: clone {} of file {} ...", life_.fate.name, snapshot, image.index);
  const CloneOrder order{image,      snapshot, place.owner,
                         place.name, by_root,  &referee_.expect_clone(life_, image, taker)};
  const Result<FileId> made = co_await volume().snapshots().clone(order);
  if (made) assignment.value = made->inode_number();
  if (conclude(assignment, place, error_of(made), "clone to")) {
    trace("{}: that is file {}", life_.fate.name, made->index);
    referee_.names().check_value(place, assignment.when, absent);
  }
  co_return made;
}

Task<Result<SharedFile>> Client::open(FileId file) {
  Moment began = referee_.now();
  auto handle = co_await volume().open(file);
  accept(error_of(handle), "open", {file});
  if (!handle) co_return fail(handle.error());
  co_return adopt(*std::move(handle), began);
}

Task<Result<SharedFile>> Client::open(Place place) {
  CO_ASSIGN(Attributes found, co_await lookup(place));
  co_return co_await open(found.id);
}

Task<Status> Client::link(CheckedFile& unnamed, Place place, RenameMode mode) {
  Assignment assignment{.value = unnamed.id().inode_number(),
                        .removes = mode == RenameMode::replace};
  co_return co_await assign(place, assignment,
                            volume().link(unnamed.handle(), place.owner, place.name, mode), "link");
}

Task<Result<FileId>> Client::make_directory(Place place) {
  Assignment& assignment = begin(place, {.value = some_new_file});
  const Asking asking = referee_.asking(life_);
  auto made = co_await volume().make_directory(place.owner, place.name, by_root);
  if (made) assignment.value = made->id.inode_number();
  if (conclude(assignment, place, error_of(made), "mkdir")) {
    referee_.names().check_value(place, assignment.when, absent);
  }
  if (!made) co_return fail(made.error());
  co_return made->id;
}

Task<Status> Client::unlink(Place place) {
  co_return co_await assign(place, {.removes = true}, volume().unlink(place.owner, place.name),
                            "unlink");
}

Task<Status> Client::remove_directory(Place place) {
  co_return co_await assign(place, {.removes = true},
                            volume().remove_directory(place.owner, place.name), "rmdir");
}

Task<Status> Client::rename(Place from, Place to, RenameMode mode) {
  const Asking asking = referee_.asking(life_);
  Assignment& source = begin(from, {});
  Assignment& target = begin(to, {.moved_from = from, .removes = mode == RenameMode::replace});
  Status status = co_await referee_.attempt(
      life_, {}, volume().rename(from.owner, from.name, to.owner, to.name, mode));
  trace("{}: rename from {}.{}/{:.20}", life_.fate.name, from.owner.index, from.owner.generation,
        from.name);
  if (conclude(target, to, error_of(status), "rename to")) {
    referee_.names().check_present(from, target.when);
  }
  source.succeeded = target.succeeded;
  source.refused = target.refused;
  source.when.ended = target.when.ended;
  co_return status;
}

void Client::check_attributes(const Attributes& attributes, Moment began) {
  Interval when{began, referee_.now()};
  referee_.names().check_value(attribute_place(attributes.id, "user"), when,
                               attributes.ownership.user);
  if (attributes.kind != FileKind::regular || !attributes.linked) return;
  referee_.file(attributes.id)
      .content.check_size(referee_.reader(life_, when, began, false), attributes.size,
                          attributes.size);
}

Task<Result<Attributes>> Client::lookup(Place place) {
  Moment began = referee_.now();
  const std::optional<LookAhead> ahead = co_await walk_to(place);
  auto found = co_await volume().lookup(place.owner, place.name, {}, ahead ? &*ahead : nullptr);
  bool missing = failed_with(found, Code::not_found);
  if (accept(missing ? nullptr : error_of(found), missing ? "miss" : "lookup", place)) {
    referee_.names().check_value(place, {began, referee_.now()},
                                 found ? found->id.inode_number() : absent);
    if (found) check_attributes(*found, began);
  }
  co_return found;
}

Task<Result<std::vector<DirectoryEntry>>> Client::list(FileId directory) {
  Moment began = referee_.now();
  auto entries = co_await volume().list(directory);
  if (accept(error_of(entries), "list", {directory})) {
    referee_.names().check_listing(directory, {began, referee_.now()}, *entries);
  }
  co_return entries;
}

Task<Status> Client::change_owner(FileId file) {
  auto user = uint32_t(referee_.new_stamp());
  co_return co_await assign(attribute_place(file, "user"), {.value = user},
                            ignore_value(volume().change_attributes(file, {.user = user})),
                            "chown");
}

Task<Result<Attributes>> Client::attributes(FileId file) {
  Moment began = referee_.now();
  auto found = co_await volume().attributes(file);
  if (accept(error_of(found), "stat", {file})) check_attributes(*found, began);
  co_return found;
}

Task<Status> Client::set_xattr(FileId file, std::string name, XattrMode mode) {
  Value value = referee_.new_stamp();
  co_return co_await assign(attribute_place(file, name), {.value = value},
                            volume().set_xattr(file, name, std::to_string(value), mode), "set");
}

Task<Status> Client::remove_xattr(FileId file, std::string name) {
  co_return co_await assign(attribute_place(file, name), {}, volume().remove_xattr(file, name),
                            "remove");
}

Task<Status> Client::get_xattr(FileId file, std::string name) {
  Place place = attribute_place(file, name);
  Moment began = referee_.now();
  auto value = co_await volume().get_xattr(file, name);
  if (accept(failed_with(value, Code::no_attribute) ? nullptr : error_of(value), "get", place)) {
    referee_.names().check_value(place, {began, referee_.now()},
                                 value ? std::stoull(*value) : absent);
  }
  co_return value ? ok() : fail(value.error());
}

Task<Status> Client::list_xattrs(FileId file, std::string name) {
  Place place = attribute_place(file, name);
  Moment began = referee_.now();
  auto names = co_await volume().list_xattrs(file);
  if (!accept(error_of(names), "list", place)) co_return names ? ok() : fail(names.error());
  if (std::ranges::count(*names, name) > 0) {
    referee_.names().check_present(place, {began, referee_.now()});
  } else {
    referee_.names().check_value(place, {began, referee_.now()}, absent);
  }
  co_return ok();
}

Task<Status> Client::handoff(FileId file, std::string host, HandoffMode mode) {
  Releases& releases = releases_[file];
  ++releases.begun, ++releases.running;
  for (const auto& weak : files_) {
    SharedFile open = weak.lock();
    if (open && open->id() == file && mode == HandoffMode::release) open->note_handoff();
  }
  Handoff& noted = referee_.handoffs().begin(Handoff{file, host, {}, {}, {referee_.now()}});
  const std::string& here = life_.machine().name;
  if (mode == HandoffMode::release && host != here) noted.source = here;
  Status status = co_await volume().handoff(file, host, mode);
  --releases.running;
  noted.may_find_no_writer =
      !noted.source && !referee_.file(file).leases.is_written_since(noted.when.began);
  for (Life& life : referee_.cluster().lives()) {
    const bool was_gone = life.is_over() && life.fate.recovered < noted.when.began;
    if (life.machine().name == host && !was_gone) noted.successors_lives.push_back(&life.fate);
  }
  if (accept(error_of(status), "handoff", {file, host})) noted.when.ended = referee_.now();
  co_return status;
}

Task<Status> Client::evict(Life& victim) {
  Machine& machine = victim.machine();
  trace("{} evicts {}", life_.fate.name, victim.fate.name);
  auto doom_all_lives = [&] {
    for (Life& life : referee_.cluster().lives()) {
      if (&life.machine() == &machine) referee_.note_doomed(life);
    }
  };
  ++machine.evictions_running;
  doom_all_lives();
  Status status = co_await volume().evict(machine.mount.host_name);
  doom_all_lives();
  --machine.evictions_running;
  accept(error_of(status), "evict", {.name = machine.name});
  co_return status;
}

}  // namespace atsfs::sim
