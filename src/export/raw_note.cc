#include "export/raw_note.h"

#include "base/hooks.h"
#include "layout/containers.h"

namespace atsfs::vhost {
namespace {

Task<Result<bool>> has_the_note(Volume& volume, FileId file) {
  const Result<std::string> note = co_await volume.get_xattr(file, raw_attribute);
  if (!failed_with(note, Code::no_attribute)) CO_TRY(note);
  co_return note == "1";
}

}  // namespace

Task<Status> check_is_raw(std::shared_ptr<Volume> volume, FileId file, std::string name) {
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await volume->open(file));
  Bytes sector(sector_bytes);
  const iovec into = as_iovec(sector);
  const Result<uint64_t> length = co_await handle->read(0, {&into, 1});
  (void)co_await handle->close();  // it has changed no content
  const std::string_view format = container_beginning_with({&into, 1});
  if ((length && format.empty()) || !guard("socket_serves_no_container")) co_return ok();
  CO_ASSIGN(const bool is_noted, co_await has_the_note(*volume, file));
  if (is_noted) co_return ok();
  if (!length) {
    co_return fail(length.error().code, "cannot read whether {} is raw: {}. If it is, add --raw",
                   name, length.error().message);
  }
  co_return fail(Code::invalid,
                 "{} is {}, and a socket serves only raw images. Use --file, or convert it with "
                 "`qemu-img convert`. If it is raw, and its guest wrote that header, export it "
                 "once with --raw",
                 name, format);
}

Task<Status> note_that_it_is_raw(std::shared_ptr<Volume> volume, FileId file) {
  CO_ASSIGN(const bool is_noted, co_await has_the_note(*volume, file));
  if (is_noted || !guard("guests_header_is_noted")) co_return ok();
  co_return co_await volume->set_xattr(file, raw_attribute, "1", XattrMode::any);
}

}  // namespace atsfs::vhost
