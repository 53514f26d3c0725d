// Takes the locks that engine.h asks for, and nothing more.
#include "san/model/array.h"

#include "san/model/engine.h"
#include "san/model/memory_store.h"
#include "san/model/sense.h"

namespace atsfs::san {
namespace {

JobHandle new_job(Engine& engine, const SessionHandle& session, Completion done) {
  auto job = std::make_shared<Job>();
  job->id = {++engine.last_command};
  job->session = session;
  job->done = std::move(done);
  return job;
}

void drop(Engine& engine, const Scope& scope) {
  for (auto& [nexus, session] : engine.sessions) {
    if (covers(scope, nexus, session->id)) engine.disconnect(*session, true);
  }
}

}  // namespace

Array::Array(Runtime& runtime, Options options)
    : Array(runtime, options, std::make_unique<MemoryStore>()) {}

Array::Array(Runtime& runtime, Options options, std::unique_ptr<Store> store)
    : engine_(std::make_unique<Engine>(runtime, options, std::move(store))) {
  ATSFS_ASSERT(options.bytes > 0 && options.bytes % sector_bytes == 0);
  ATSFS_ASSERT(options.bytes <= max_lun_bytes);
}

Array::~Array() = default;

void Array::login(Nexus nexus, std::function<void(SessionHandle)> done,
                  std::function<void()> dropped) {
  std::lock_guard lock(engine_->lock);
  engine_->queue_login({std::move(nexus), std::move(done), std::move(dropped)});
}

bool Array::is_out_of_sessions(const Nexus& newcomer) const {
  std::lock_guard lock(engine_->lock);
  return engine_->is_out_of_sessions(newcomer);
}

CommandId Array::submit(const SessionHandle& session, Request request, Completion done) {
  JobHandle job = new_job(*engine_, session, std::move(done));
  job->request = std::move(request);
  if (opcode_of(job->request.cdb) == Opcode::reserve_out) {
    job->decoded.operation = Operation::reserve_out;  // decides which lock decoding runs under
  }
  engine_->locked_for(*job, [&] {
    job->decoded = decode(job->request, engine_->options);
    engine_->arrive(job);
  });
  return job->id;
}

void Array::manage(const SessionHandle& session, Management function, uint32_t tag,
                   Completion done) {
  JobHandle job = new_job(*engine_, session, std::move(done));
  job->decoded.operation = Operation::management;
  job->function = function;
  job->request.tag = tag;
  engine_->locked_for(*job, [&] { engine_->arrive(job); });
}

bool Array::answers_pings(const SessionHandle& session) const {
  std::shared_lock shared(engine_->lock);
  return !engine_->faults.take(Effect::hold_connection, session->nexus, session->id);
}

void Array::disconnect(const SessionHandle& session) {
  std::shared_lock shared(engine_->lock);
  std::lock_guard own(session->mutex);
  engine_->disconnect(*session, false);
}

FaultId Array::inject(Fault fault) {
  std::lock_guard lock(engine_->lock);
  FaultId id = engine_->faults.add(fault);
  if (fault.effect == Effect::cut_off) drop(*engine_, fault.scope);
  engine_->announce_change(fault);
  if (fault.duration) engine_->runtime.schedule(*fault.duration, [this, id] { clear(id); });
  return id;
}

void Array::clear(FaultId fault) {
  std::lock_guard lock(engine_->lock);
  for (const auto& [id, each] : engine_->faults.list()) {
    if (id == fault) engine_->announce_change(each);
  }
  engine_->faults.remove(fault);
  engine_->release_all(fault);
}

void Array::clear_faults() {
  std::lock_guard lock(engine_->lock);
  for (const auto& [id, each] : engine_->faults.list()) engine_->announce_change(each);
  engine_->faults.clear();
  engine_->release_all(std::nullopt);
}

void Array::intercept(std::function<Treatment(const CommandView&)> interceptor) {
  std::lock_guard lock(engine_->lock);
  engine_->interceptor = std::move(interceptor);
}

std::vector<HeldCommand> Array::held() const {
  std::lock_guard lock(engine_->lock);
  std::vector<HeldCommand> commands;
  for (const JobHandle& job : engine_->held_jobs()) {
    std::span ranges = job->decoded.ranges();
    commands.push_back({job->id, job->session->nexus, job->decoded.operation,
                        ranges.empty() ? SectorRange{} : ranges.front(), *job->held});
  }
  return commands;
}

bool Array::release(CommandId command) {
  std::lock_guard lock(engine_->lock);
  for (const JobHandle& job : engine_->held_jobs()) {
    if (job->id != command) continue;
    engine_->release(job);
    return true;
  }
  return false;
}

void Array::drop_connections(const Scope& scope) {
  std::lock_guard lock(engine_->lock);
  drop(*engine_, scope);
}

void Array::meddle(Management function) {
  ATSFS_ASSERT(function == Management::reset || function == Management::clear_task_set);
  std::lock_guard lock(engine_->lock);
  engine_->meddle(function);
}

void Array::power_cut(PowerCut cut) {
  std::lock_guard lock(engine_->lock);
  engine_->power_cut(cut);
}

void Array::drop_cache() {
  std::lock_guard lock(engine_->lock);
  engine_->medium.lose_power({PowerCut::Loss::everything}, engine_->runtime);
}

SessionId Array::newest_session() const {
  std::shared_lock lock(engine_->lock);
  return engine_->last_session;
}

void Array::reconfigure(Configuration next) {
  std::lock_guard lock(engine_->lock);
  engine_->reconfigure(next);
}

Status Array::grow(uint64_t bytes) {
  std::lock_guard lock(engine_->lock);
  TRY(check_lun_size(bytes, engine_->options.bytes));
  if (std::exchange(engine_->options.bytes, bytes) == bytes) return ok();
  for (auto& [nexus, session] : engine_->sessions) session->raise(sense::capacity_changed);
  return ok();
}

void Array::audit(std::function<void(const AuditEvent&)> observer) {
  std::lock_guard lock(engine_->lock);
  engine_->observer = std::move(observer);
}

Counters Array::counters() const {
  std::lock_guard lock(engine_->lock);
  Counters totals = engine_->retired_counters;
  for (const auto& [nexus, session] : engine_->sessions) add_counters(totals, *session);
  return totals;
}

ReservationState Array::reservations() const {
  std::shared_lock lock(engine_->lock);
  return engine_->reservations.state();
}

std::vector<std::pair<FaultId, Fault>> Array::faults() const {
  std::shared_lock lock(engine_->lock);
  return engine_->faults.list();
}

Options Array::options() const {
  std::shared_lock lock(engine_->lock);
  return engine_->options;
}

void Array::peek(Sector first, std::span<uint8_t> into) const {
  ATSFS_ASSERT(into.size() % sector_bytes == 0);
  ATSFS_ASSERT(engine_->medium.store().read(first.value, into));
}

Status Array::spoil(SectorRange range) {
  std::lock_guard lock(engine_->lock);
  const uint64_t sectors = engine_->options.bytes / sector_bytes;
  if (range.first >= sectors || range.count > sectors - range.first) {
    return fail(Code::invalid, "the LUN has only {} sectors", sectors);
  }
  return engine_->medium.spoil(range, engine_->runtime);
}

bool Array::is_spoilt(SectorRange range) const { return engine_->medium.is_bad(range); }

void Array::poke(Sector first, std::span<const uint8_t> bytes) {
  std::lock_guard lock(engine_->lock);
  ATSFS_ASSERT(bytes.size() % sector_bytes == 0);
  ATSFS_ASSERT(engine_->medium.write(first.value, bytes, Medium::Write::durable));
}

std::vector<SectorRange> Array::written_ranges(SectorRange within) const {
  return engine_->medium.store().written_ranges(within);
}

Status check_lun_size(uint64_t bytes, uint64_t present_bytes) {
  if (bytes < present_bytes) {
    return fail(Code::invalid, "the LUN has {} and cannot shrink to {}", format_size(present_bytes),
                format_size(bytes));
  }
  if (bytes == 0 || bytes % sector_bytes != 0 || bytes > max_lun_bytes) {
    return fail(Code::invalid, "a LUN's size is a multiple of 512 bytes, and at most {}",
                format_size(max_lun_bytes));
  }
  return ok();
}

}  // namespace atsfs::san
