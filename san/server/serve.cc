#include "san/server/serve.h"

#include <fcntl.h>
#include <malloc.h>
#include <sys/file.h>

#include <asio/signal_set.hpp>

#include "san/server/control.h"
#include "san/server/file_store.h"
#include "san/server/ram_store.h"
#include "san/server/state_files.h"
#include "san/server/system_failure.h"
#include "san/server/target.h"
#include "san/server/threaded_runtime.h"

namespace atsfs::san {
namespace {

Result<FileDescriptor> lock_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return fail(Code::io, "cannot create {}: {}", path.string(), error.message());
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) return system_failure(path.string());
  if (flock(directory.number(), LOCK_EX | LOCK_NB) != 0) {
    return fail(Code::busy, "another atsfs-san is serving {}", path.string());
  }
  return directory;
}

Status settle_identity(ServeOptions& options, Runtime& runtime) {
  ASSIGN(LunIdentity known, load_state<LunIdentity>(options.directory / identity_file));
  bool is_new = known.bytes == 0;
  options.array.bytes = options.bytes.value_or(is_new ? options.array.bytes : known.bytes);
  options.array.serial = is_new ? runtime.random() : known.serial;
  if (Status size = check_lun_size(options.array.bytes, known.bytes); !size) {
    return fail(Code::invalid, "{}; leave out --size, or give another", size.error().message);
  }
  if (options.array.bytes == known.bytes) return ok();
  return save_json(options.directory / identity_file,
                   LunIdentity{options.array.bytes, options.array.serial});
}

Result<std::unique_ptr<AuditLog>> open_audit_log(const ServeOptions& options, Runtime& runtime) {
  if (options.audit.level == AuditLevel::off) return nullptr;
  std::filesystem::path path = options.directory / "audit.log";
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!file) return system_failure(path.string());
  return std::make_unique<AuditLog>(std::move(file), options.audit, runtime);
}

Result<std::unique_ptr<Store>> open_store(const ServeOptions& options) {
  if (options.memory_bytes) return RamStore::open(*options.memory_bytes);
  return FileStore::open(options.directory, options.array.volatile_cache);
}

}  // namespace

Status serve(ServeOptions options) {
  signal(SIGXFSZ, SIG_IGN);  // a limit on file size is then a full disk like any other
  raise_descriptor_limit();
  // Large commands' buffers are reused, rather than mapped and faulted in for each.
  mallopt(M_MMAP_THRESHOLD, 16 * MiB);
  mallopt(M_TRIM_THRESHOLD, 64 * MiB);
  EventLoop loop;
  ThreadedRuntime runtime(loop);
  asio::signal_set signals(loop.context(), SIGINT, SIGTERM);
  signals.async_wait([&](std::error_code, int) { loop.context().stop(); });

  ASSIGN(FileDescriptor lock, lock_directory(options.directory));
  TRY(settle_identity(options, runtime));
  options.array.vendor = options.vendor;
  options.array.product = options.product;
  ASSIGN(std::unique_ptr<AuditLog> audit, open_audit_log(options, runtime));
  ASSIGN(auto store, open_store(options));
  Array array(runtime, options.array, std::move(store));
  if (audit) array.audit([&](const AuditEvent& event) { audit->record(event); });

  std::optional<Array> default_lun;
  if (options.target.strangers == Strangers::default_lun) {
    ServeOptions others = options;
    others.directory /= "default-lun";
    ++others.array.serial;
    TRY(lock_directory(others.directory));  // which makes it
    ASSIGN(auto its_store, open_store(others));
    options.target.default_lun = &default_lun.emplace(runtime, others.array, std::move(its_store));
  }

  Target target(loop.context(), array, options.target);
  std::vector<std::string> urls;
  for (const std::string& portal : options.listen) {
    ASSIGN(urls.emplace_back(), target.listen(portal));
  }
  ControlServer control(loop.context(), {options.directory, array, audit.get(), urls});
  TRY(control.listen());

  fmt::print("{}\n", fmt::join(urls, "\n"));
  std::fflush(stdout);
  loop.context().run();
  return ok();
}

}  // namespace atsfs::san
