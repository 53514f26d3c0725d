#include "daemon/saved_bases.h"

#include <charconv>

#include "image/image.h"

namespace atsfs {
namespace {

struct Base {
  FileId file;
  Tenure unseen_from;
};

bool take_number(std::string_view& text, char mark, auto& number) {
  if (!text.starts_with(mark)) return false;
  const auto [end, error] = std::from_chars(text.data() + 1, text.data() + text.size(), number);
  text.remove_prefix(size_t(end - text.data()));
  return error == std::errc();
}

Result<std::vector<Base>> parse_bases(std::string_view text) {
  std::vector<Base> bases;
  while (!text.empty()) {
    uint64_t inode = 0;
    Tenure unseen_from;
    if (!take_number(text, '+', inode) || !take_number(text, '.', unseen_from.value))
      return fail(Code::invalid, "this is not a ticket; give all that 'atsfs ticket' prints");
    bases.push_back({FileId::from_inode_number(inode), unseen_from});
  }
  return bases;
}

Task<Status> check_base(Volume& volume, Base base) {
  const Result<std::unique_ptr<Handle>> handle = co_await volume.open(base.file);
  if (failed_with(handle, Code::stale))
    co_return fail(Code::superseded, "a file that this guest reads has been deleted or replaced");
  if (!handle) co_return fail(handle.error());
  const Tenure written_in = (*handle)->image().latest_possible_writer();
  (void)co_await (*handle)->close();  // it has changed no content
  if (written_in < base.unseen_from) co_return ok();
  const Result<std::string> exempt = co_await volume.get_xattr(base.file, "user.atsfs.rewritable");
  if (exempt == "1") co_return ok();
  CO_ASSIGN(const std::string path, co_await volume.path_of(base.file));
  co_return fail(Code::superseded, "this guest reads {}, which has changed since it had it", path);
}

}  // namespace

std::string bases_of(Daemon& daemon, Process guest, FileId disk) {
  std::string text;
  for (const auto& [file, meter] : daemon.activity().meters()) {
    for (const Handle* handle : daemon.guests_handles(file)) {
      const Token& token = handle->token();
      if (file == disk || token.process != guest || token.unseen_from == Tenure{}) continue;
      text += fmt::format("+{}.{}", file.inode_number(), token.unseen_from.value);
      break;
    }
  }
  return text;
}

Task<Status> check_bases(std::shared_ptr<Volume> volume, std::string bases) {
  CO_ASSIGN(const std::vector<Base> parsed, parse_bases(bases));
  for (const Base base : parsed) CO_TRY(co_await check_base(*volume, base));
  co_return ok();
}

}  // namespace atsfs
