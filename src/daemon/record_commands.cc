#include "daemon/record_commands.h"

#include <sys/stat.h>

#include "base/hooks.h"
#include "volume/volume.h"

namespace atsfs {
namespace {

struct RecordName {
  FileId directory;
  std::string name;
};

std::string life_of(const Volume& volume) {
  const Incarnation life = volume.incarnation();
  return fmt::format("{:x}/{}/{}", volume.lineage().history, life.slot, life.number);
}

// That field of the request is a host's name, and a name in its directory.
Task<Result<RecordName>> record_in(Volume& volume, const Json& request, const char* key) {
  using Parts = std::pair<std::string, std::string>;
  CO_ASSIGN(const Parts parts, field<Parts>(request, key));
  CO_ASSIGN(const Attributes records, co_await volume.lookup(root_directory, ".domains"));
  CO_ASSIGN(const Attributes directory, co_await volume.lookup(records.id, parts.first));
  co_return RecordName{directory.id, parts.second};
}

Task<Result<Json>> tell_life(Host* host, Json /*request*/) {
  co_return Json{{"life", life_of(*host->volume())}};
}

// With "to" it is a rename. Otherwise it is a removal, and with "inode" only of that file.
Task<Status> change(Volume& volume, const Json& request) {
  CO_ASSIGN(const RecordName from, co_await record_in(volume, request, "from"));
  if (request.contains("to")) {
    CO_ASSIGN(const RecordName to, co_await record_in(volume, request, "to"));
    co_return co_await volume.rename(from.directory, from.name, to.directory, to.name,
                                     RenameMode::replace);
  }
  std::optional<FileId> only;
  if (request.contains("inode")) {
    CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
    only = FileId::from_inode_number(inode);
  }
  co_return co_await volume.unlink(from.directory, from.name, nullptr, {}, only);
}

Task<Result<Json>> change_record(Host* host, Json request) {
  CO_ASSIGN(const std::string life, field<std::string>(request, "life"));
  const std::shared_ptr<Volume> volume = host->volume();
  if (life != life_of(*volume) && guard("record_changes_in_the_life_that_judged_it"))
    co_return fail(Code::fenced, "this host was fenced, or its daemon restarted, meanwhile");
  const Status changed = co_await change(*volume, request);
  if (!failed_with(changed, Code::not_found)) CO_TRY(changed);
  co_return Json{{"was_there", changed.has_value()}};
}

Task<Result<FileId>> require_directory(Volume& volume, FileId parent, std::string name) {
  Result<Attributes> found = co_await volume.lookup(parent, name);
  if (failed_with(found, Code::not_found))
    found = co_await volume.make_directory(parent, name, {.mode = S_IRWXU});
  if (failed_with(found, Code::exists)) found = co_await volume.lookup(parent, name);
  CO_TRY(found);
  co_return found->id;
}

// It is always a new inode, so that the hook cannot remove a note that it has not seen.
Task<Result<Json>> note_given(Host* host, Json request) {
  CO_ASSIGN(const std::string own, field<std::string>(request, "host"));
  CO_ASSIGN(const std::string domain, field<std::string>(request, "name"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_ASSIGN(const FileId records, co_await require_directory(*volume, root_directory, ".domains"));
  CO_ASSIGN(const FileId directory, co_await require_directory(*volume, records, own));
  CO_ASSIGN(const OpenedFile note,
            co_await volume->create_unnamed({.mode = S_IRUSR | S_IWUSR}, directory));
  const Status named =
      co_await volume->link(*note.handle, directory, domain + ".given", RenameMode::replace);
  (void)co_await note.handle->close();  // it has no content
  CO_TRY(named);
  co_return Json::object();
}

}  // namespace

void add_record_commands(Host& host) {
  host.add_command("note_given", std::bind_front(note_given, &host));
  host.add_command("life", std::bind_front(tell_life, &host));
  host.add_command("change_record", std::bind_front(change_record, &host));
}

}  // namespace atsfs
