#include "export/file_export.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

namespace atsfs::vhost {
namespace {

using State = fuse::ExportedFiles::Use::State;

// close(2) does not wait for the kernel to tell us that it was the last.
constexpr Duration longest_wait_for_release = 1s;

// As `atsfs exports` shows them: the state, and the problem.
std::pair<std::string_view, std::string_view> words_for(State state) {
  switch (state) {
    case State::idle:
      return {"idle", ""};
    case State::open:
      return {"connected", ""};
    case State::leased:
      return {"serving", ""};
    case State::held:
      return {"holding", "this host was fenced"};
    case State::suspended:
      return {"dead", "this host was fenced"};
    case State::refused:
      return {"dead", "its guest cannot be resumed"};
  }
  std::unreachable();
}

}  // namespace

FileExport::FileExport(Host& host, fuse::ExportedFiles& files, ExportRecord record,
                       std::function<void()> on_unmounted)
    : host_(host),
      files_(files),
      fd_store_(host.saved_state().descriptors()),
      record_(std::move(record)),
      mount_{options().path, options().image, files.subtype(), options().read_only},
      on_unmounted_(std::move(on_unmounted)) {}

Task<Status> FileExport::start(Origin origin) {
  return origin == Origin::command ? create() : restore();
}

// A daemon that is killed in here leaves at most a dead mount, which the next attempt replaces.
Task<Status> FileExport::create() {
  const std::shared_ptr<Volume> volume = host_.volume();
  CO_TRY(co_await volume->attributes(options().file));
  record_.history = volume->lineage().history;
  CO_ASSIGN(record_.connection, files_.free_number());
  CO_TRY(co_await mount_anew());
  co_await fd_store_.catch_up();
  const Status saved = save_record(host_.saved_state(), record_);
  if (!saved) co_await stop();
  co_return saved;
}

Task<Status> FileExport::restore() {
  if (record_.history != host_.volume()->lineage().history) {
    co_await unmount();
    co_return fail(Code::superseded,
                   "{}: the LUN is an older copy or another volume, or the run directory is an "
                   "older copy or has lost a file",
                   options().path);
  }
  FileDescriptor device = fd_store_.claim(device_id(), closer_);
  if (!device) co_return co_await mount_anew();
  connect(std::move(device), true);
  co_return ok();
}

Task<Status> FileExport::mount_anew() {
  CO_ASSIGN(FileDescriptor device, co_await mount_.make(host_.loop()));
  FileDescriptor keepers(fcntl(device.number(), F_DUPFD_CLOEXEC, 0));
  if (!keepers) {
    const auto failure = fail_with_errno(Code::io, "cannot keep {}", options().path);
    co_await unmount();
    co_return failure;
  }
  fd_store_.put(device_id(), std::move(keepers), closer_);
  connect(std::move(device), false);
  co_return ok();
}

void FileExport::connect(FileDescriptor device, bool is_inherited) {
  files_.add({.number = record_.connection,
              .file = options().file,
              .device = std::move(device),
              .is_inherited = is_inherited,
              .terms = {options().holds, options().wait, options().owner, options().image},
              .path = options().path,
              .on_unmounted = [this] { was_unmounted_ = true, on_unmounted_(); }});
}

// The keeper must have let go before the connection's openings are forgotten. Otherwise the next
// daemon could be asked about one.
Task<> FileExport::stop() {
  // A child must fail the reads that are left, or the last close could wait for a reader's page.
  bool is_gone = false;
  if (files_.has_stopped()) is_gone = (co_await mount_.remove(host_.loop())).has_value();
  fd_store_.withdraw(device_id());
  co_await fd_store_.catch_up();
  co_await files_.remove(record_.connection);
  if (!is_gone) co_await unmount();
}

Task<> FileExport::unmount() {
  const Status removed = co_await mount_.remove(host_.loop());
  if (!removed) spdlog::warn("{}", removed.error().message);
}

Task<std::optional<Process>> FileExport::find_guest() {
  const Instant deadline = host_.loop().now() + longest_wait_for_release;
  for (;; co_await host_.loop().sleep(5ms)) {
    const fuse::ExportedFiles::Use use = files_.use_of(record_.connection);
    if (use.state == State::idle) co_return std::nullopt;
    if (!use.may_be_closing || host_.loop().now() >= deadline) co_return use.process;
  }
}

bool FileExport::fails_requests() const {
  return files_.use_of(record_.connection).state >= State::held;
}

Json FileExport::describe() const {
  const fuse::ExportedFiles::Use use = files_.use_of(record_.connection);
  const auto [state, problem] = words_for(use.state);
  Json json = to_json(options());
  json.update({{"state", state},
               {"guest_process", use.state == State::idle ? Json() : Json(use.process.id)},
               {"problem", problem}});
  return json;
}

}  // namespace atsfs::vhost
