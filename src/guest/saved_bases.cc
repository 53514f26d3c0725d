#include "guest/saved_bases.h"

#include <charconv>

#include "image/image.h"
#include "image/snapshot_id.h"

namespace atsfs {
namespace {

bool take_number(std::string_view& text, char mark, auto& number) {
  if (!text.starts_with(mark)) return false;
  const auto [end, error] = std::from_chars(text.data() + 1, text.data() + text.size(), number);
  text.remove_prefix(size_t(end - text.data()));
  return error == std::errc();
}

Task<Status> check_base(Volume& volume, FileId file, Tenure unseen_from, bool is_opened) {
  const Result<std::unique_ptr<Handle>> handle = co_await volume.open(file);
  if (failed_with(handle, Code::stale))
    co_return fail(Code::superseded, "a file that this guest reads has been deleted or replaced");
  if (!handle) co_return fail(handle.error());
  const Tenure written_in = (*handle)->image().latest_possible_writer();
  (void)co_await (*handle)->close();  // it has changed no content
  if (is_opened && written_in < unseen_from) co_return ok();
  const Result<std::string> exempt = co_await volume.get_xattr(file, "user.atsfs.rewritable");
  if (exempt == "1") co_return ok();
  CO_ASSIGN(const std::string path, co_await volume.path_of(file));
  co_return fail(Code::superseded, "this guest reads {}, which {}", path,
                 is_opened ? "has changed since it had it" : "its new QEMU has not opened");
}

}  // namespace

std::string to_string(SavedBase base) {
  return fmt::format("+{}.{}", base.inode, base.unseen_from.value);
}

std::string bases_in(std::string_view ticket) {
  return std::string(ticket.substr(std::min(ticket.find('+'), ticket.size())));
}

Result<std::vector<SavedBase>> parse_bases(std::string_view text) {
  const std::string listed = bases_in(text);
  std::vector<SavedBase> bases;
  for (std::string_view rest = listed; !rest.empty();) {
    SavedBase& base = bases.emplace_back();
    if (!take_number(rest, '+', base.inode) || !take_number(rest, '.', base.unseen_from.value))
      return fail(Code::invalid, "this is not a ticket; give all that 'atsfs ticket' prints");
  }
  return bases;
}

Task<Status> check_bases(std::shared_ptr<Volume> volume, std::string bases,
                         std::optional<std::set<FileId>> opened) {
  CO_ASSIGN(const std::vector<SavedBase> parsed, parse_bases(bases));
  for (const SavedBase base : parsed) {
    if (SnapshotId::is_inode_number(base.inode)) continue;
    const FileId file = FileId::from_inode_number(base.inode);
    CO_TRY(co_await check_base(*volume, file, base.unseen_from, !opened || opened->contains(file)));
  }
  co_return ok();
}

}  // namespace atsfs
