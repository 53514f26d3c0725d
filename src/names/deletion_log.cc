#include "names/deletion_log.h"

#include <spdlog/spdlog.h>

#include "lease/file_records.h"

namespace atsfs {
namespace {

constexpr size_t longest_path_shown = 4096;

}  // namespace

Task<Result<std::string>> read_path(HostSession& session, FileId file) {
  std::string path;
  while (file != root_directory && path.size() < longest_path_shown) {
    CO_ASSIGN(FileRecords records, co_await read_file(session, file));
    if (!records.is_linked()) co_return fail(file_is_gone());
    path.insert(0, "/" + records.inode.name);
    file = records.inode.parent;
  }
  co_return path;
}

Task<> log_deletion(LeaseContext& context, Deletion deletion) {
  if (deletion.bytes < block_bytes) co_return;
  const int32_t process = deletion.caller.process();
  const Result<std::string> directory = co_await read_path(context.session, deletion.directory);
  spdlog::info("{:?} (inode {}, {}) was {} by user {}{} on {}",
               directory.value_or("...") + "/" + deletion.name, deletion.file.inode_number(),
               format_size(deletion.bytes), deletion.is_replaced ? "replaced" : "deleted",
               deletion.caller.user(), process == 0 ? "" : fmt::format(", process {},", process),
               context.registry.name_of(context.session.self()));
}

}  // namespace atsfs
