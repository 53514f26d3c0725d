#include "tests/simulation/scenarios/fleet.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {

Fleet::Fleet(uint64_t seed) : Stage(small_cluster(seed, hosts)) {
  OpenedFile created = must(cluster.volume(0).create(root_directory, "image", {}));
  image = created.handle->id();
  write_as(*created.handle);
  close(std::move(created.handle));
}

void Fleet::keep_token(Qemu& guest) {
  guest.life = &life(guest.host);
  guest.disk->keep_token([&guest, life = guest.life](const Token& token) {
    if (!life->has_crashed()) guest.kept = save(token);
  });
}

Qemu& Fleet::start(size_t host, Locking locking, Credential credential) {
  Qemu& guest = qemus.emplace_back(host, locking);
  guest.disk = open_as_a_tool(host);
  keep_token(guest);
  guest.disk->set_process({++processes_});
  guest.disk->set_program(Program::guest);
  guest.disk->give_to_a_guest();
  guest.disk->open_for_writing();
  tickets::show(*guest.disk, credential);
  if (credential.kind == Credential::Kind::needless) guest.memory = {last_write_};
  return guest;
}

Qemu& Fleet::boot(size_t host, Locking locking) {
  Qemu& guest = start(host, locking, Credential::needless());
  require_runs(guest);
  return guest;
}

Result<Credential> Fleet::redeem(size_t host, Voucher voucher) {
  std::unique_ptr<Handle> command = open_as_a_tool(host);
  const Result<Credential> credential = cluster.run(tickets::redeem(*command, std::move(voucher)));
  close(std::move(command));
  return credential;
}

Qemu& Fleet::start_target(size_t host, const Qemu& source) {
  const Result<Credential> credential =
      redeem(host, {.kind = Voucher::Kind::from_host, .host = cluster.machine(source.host).name});
  if (!credential)
    report_broken("migration", "no target could start: " + credential.error().message);
  return start(host, source.locking, *credential);
}

Result<Qemu*> Fleet::restore(size_t host, Locking locking, const SaveFile& file) {
  ASSIGN(const Credential credential, redeem(host, {.ticket = file.ticket}));
  Qemu& guest = start(host, locking, credential);
  guest.memory = file.memory;
  return &guest;
}

Status Fleet::stop(Qemu& guest) {
  return guest.locking == Locking::on ? cluster.run(guest.disk->set_access(Access::none)) : ok();
}

void Fleet::switch_over(Qemu& source, Qemu& target) {
  std::ignore = stop(source);
  target.memory = source.memory;
}

SaveFile Fleet::save_and_quit(Qemu& guest) {
  std::ignore = stop(guest);
  const SaveFile file{guest.ticket(), guest.memory};
  quit(guest);
  return file;
}

Status Fleet::go_on(Qemu& guest) {
  if (guest.locking == Locking::on) {
    TRY(cluster.run(guest.disk->set_access(Access::exclusive)));
    return guest.disk->begin_run();
  }
  cluster.run(tickets::go_on(*guest.disk));
  return ok();
}

Status Fleet::write_page(Handle& handle, uint64_t stamp) {
  Bytes page(page_bytes);
  std::memcpy(page.data(), &stamp, sizeof stamp);
  const iovec piece = as_iovec(page);
  return cluster.run(handle.write(0, {&piece, 1}));
}

Status Fleet::write(Qemu& guest) {
  const uint64_t stamp = ++stamps_;
  guest.memory.in_doubt.insert(stamp);
  const Status written = write_page(*guest.disk, stamp);
  trace("process {} on h{} writes #{} -> {}", guest.disk->token().process.id, guest.host, stamp,
        written ? "ok" : written.error().message);
  TRY(written);
  require(guest.memory.last_write == last_write_, "P4", "a guest that last saw #{} wrote over #{}",
          guest.memory.last_write, last_write_);
  guest.memory = {last_write_ = stamp};
  return ok();
}

Status Fleet::read(Qemu& guest) {
  Bytes page(page_bytes);
  const iovec piece = as_iovec(page);
  TRY(cluster.run(guest.disk->read(0, {&piece, 1})));
  uint64_t stamp = 0;
  std::memcpy(&stamp, page.data(), sizeof stamp);
  require(stamp == guest.memory.last_write || guest.memory.in_doubt.contains(stamp), "P4",
          "a guest that last saw #{} read #{}", guest.memory.last_write, stamp);
  return ok();
}

void Fleet::quit(Qemu& guest) {
  std::ignore = cluster.run(guest.disk->close());
  qemus.remove_if([&](const Qemu& other) { return &other == &guest; });
}

void Fleet::require_runs(Qemu& guest) {
  Status status = go_on(guest);
  if (status) status = read(guest);
  if (status) status = write(guest);
  if (!status)
    report_broken("migration", "a rightful guest was refused: " + status.error().message);
}

void Fleet::require_refused(Qemu& guest) {
  if (!go_on(guest)) return;
  std::ignore = read(guest);
  require(!write(guest), "P4", "a guest that could not show its ticket wrote");
}

std::unique_ptr<Handle> Fleet::open_as_a_tool(size_t host) {
  return must(cluster.volume(host).open(image));
}

void Fleet::write_as(Handle& tool) {
  const Status written = write_page(tool, ++stamps_);
  if (!written) report_broken("progress", "a tool was refused: " + written.error().message);
  last_write_ = stamps_;
}

void Fleet::close(std::unique_ptr<Handle> tool) { must(tool->close()); }

void Fleet::restart_daemon(size_t host) {
  Life& last = life(host);
  if (!last.has_crashed()) faults.crash(last);
  std::vector<InheritedFile>& inherited = cluster.machine(host).mount.inherited_files;
  if (std::ranges::count(qemus, host, &Qemu::host) > 0)
    inherited = {{image, last.volume().lineage()}};
  rejoin(host);
  inherited.clear();
  for (Qemu& guest : qemus) {
    if (guest.host == host) std::ignore = cluster.run(cluster.volume(host).carry_on(*guest.disk));
  }
  cluster.run(cluster.volume(host).end_adoption());
}

void Fleet::lose(size_t host) {
  faults.crash(life(host));
  wait_for_recovery(life(host));
}

void Fleet::rejoin(size_t host) {
  mount(host);
  for (Qemu& guest : qemus) {
    if (guest.host != host) continue;
    guest.disk = cluster.volume(host).restore(load_token(guest.kept).value_or(Token{}));
    keep_token(guest);
  }
}

void Fleet::resume(Qemu& guest) {
  const auto refused = cluster.run(cluster.volume(guest.host).resume({guest.disk.get()}));
  if (refused) report_broken("resume", "a guest was refused: " + refused->error.message);
}

void Fleet::fail_writes_of_the_lease(bool fails) {
  referee.note_failing_commands();
  cluster.intercept = [=, this](Life&, const san::CommandView& command) {
    const bool is_hit = fails && command.operation == san::Operation::compare_and_write &&
                        command.ranges.front().first == cluster.geometry().lease(image.index).value;
    return is_hit ? san::Treatment{san::Effect::medium_error} : san::Treatment{};
  };
}

Stamped<LeaseRecord> Fleet::lease() {
  const Sector address = cluster.geometry().lease(image.index);
  SectorBytes bytes;
  cluster.array().peek(address, bytes);
  return decode<LeaseRecord>(bytes, cluster.geometry(), address).value();
}

void Fleet::end() {
  while (!qemus.empty()) quit(qemus.front());
  for (size_t host = 0; host < hosts; ++host) {
    if (!life(host).is_serving()) mount(host);
  }
  must(cluster.volume(0).handoff(image, "", HandoffMode::name_only));
  delete_snapshots_of(*this, 0, "image");
  must(cluster.volume(0).unlink(root_directory, "image"));
  finish({});
}

}  // namespace atsfs::sim
