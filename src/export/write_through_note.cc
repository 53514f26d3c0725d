#include "export/write_through_note.h"

namespace atsfs::vhost {
namespace {

constexpr const char* attribute = "user.atsfs.write_through";

}  // namespace

Task<Status> WriteThroughNote::read(Volume& volume) {
  const Result<std::string> value = co_await volume.get_xattr(file_, attribute);
  if (!failed_with(value, Code::no_attribute)) CO_TRY(value);
  is_set_ = value && !value->empty();
  co_return ok();
}

Task<Status> WriteThroughNote::write(std::shared_ptr<Volume> volume, bool on) {
  Task<Status> change = on ? volume->set_xattr(file_, attribute, "1", XattrMode::any)
                           : volume->remove_xattr(file_, attribute);
  const Status status = co_await change;
  is_set_ = on && status;
  co_return failed_with(status, Code::no_attribute) ? ok() : status;
}

}  // namespace atsfs::vhost
