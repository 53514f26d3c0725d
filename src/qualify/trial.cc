#include "qualify/trial.h"

#include <algorithm>

namespace atsfs::qualify {
namespace {

using Action = scsi::ReservationAction;

constexpr uint64_t step_bytes = min_transfer_bytes;

}  // namespace

Task<Status> Initiator::connect() {
  if (Status status = co_await path_->connect(); !status) {
    const auto& [code, message, cause] = status.error();
    co_return fail(Error{code, fmt::format("{}: {}", path_->name(), message), cause});
  }
  co_await send(scsi::test_unit_ready());  // takes the news that greets a session
  co_return ok();
}

Task<Status> Initiator::write(Sector first, const Bytes& bytes) {
  for (uint64_t done = 0; done < bytes.size(); done += step_bytes) {
    iovec piece =
        as_iovec(std::span(bytes).subspan(done, std::min(step_bytes, bytes.size() - done)));
    Reply reply = co_await send(scsi::write(first + done / sector_bytes, {&piece, 1}));
    CO_TRY(scsi::to_status(reply, "write"));
    moved_data_at_ = runtime_.now();
  }
  co_return ok();
}

Task<Status> Initiator::fill(Extent extent, uint8_t value) {
  co_return co_await write(extent.first, Bytes(extent.sectors * sector_bytes, value));
}

Task<Result<Bytes>> Initiator::read(Extent extent) {
  Bytes bytes(extent.sectors * sector_bytes);
  for (uint64_t done = 0; done < bytes.size(); done += step_bytes) {
    iovec piece =
        as_iovec(std::span(bytes).subspan(done, std::min(step_bytes, bytes.size() - done)));
    Reply reply = co_await send(scsi::read(extent.first + done / sector_bytes, {&piece, 1}));
    CO_TRY(scsi::to_status(reply, "read"));
    moved_data_at_ = runtime_.now();
  }
  co_return bytes;
}

Task<Result<bool>> Initiator::compare_and_write(Sector sector, SectorBytes expected,
                                                SectorBytes desired, bool force_unit_access) {
  Reply reply =
      co_await send(scsi::compare_and_write(sector, expected, desired, force_unit_access));
  if (scsi::is_miscompare(reply)) co_return false;
  CO_TRY(scsi::to_status(reply, "COMPARE AND WRITE"));
  co_return true;
}

Task<Status> Initiator::register_key(uint64_t key, scsi::Persistence persistence) {
  for (HandoverWait handover(runtime_);;) {
    Reply reply =
        co_await send(scsi::reservation_out(Action::register_over_any_key, 0, key, persistence));
    CO_TRY(scsi::to_status(reply, "register a key"));
    if (key == 0) co_return ok();
    CO_ASSIGN(const bool confirmed, co_await has_key(runtime_, *path_, key, persistence));
    if (confirmed) co_return co_await yield_to_other_keys(persistence);
    const bool may_yet_work = co_await handover.again();
    if (!may_yet_work) co_return fail(Code::io, "the array accepts a key and does not keep it");
  }
}

Task<Status> Initiator::yield_to_other_keys(scsi::Persistence persistence) {
  CO_ASSIGN(const auto found, co_await keys());
  if (std::ranges::all_of(found, is_trial_key)) co_return ok();
  CO_TRY(co_await register_key(0, persistence));
  co_return fail(Code::busy, "somebody else has registered with the LUN");
}

Task<Status> Initiator::preempt(uint64_t own_key, uint64_t victim_key) {
  Reply reply =
      co_await send(scsi::reservation_out(Action::preempt_and_abort, own_key, victim_key));
  co_return scsi::to_status(reply, "PREEMPT AND ABORT");
}

Task<Result<bool>> Initiator::is_reserved() {
  auto command = scsi::read_reservation();
  Reply reply = co_await send(command);
  CO_TRY(scsi::to_status(reply, "read the reservation"));
  co_return scsi::parse_is_reserved(command.received(reply));
}

// Identities take the paths in turn, so that a preemption has to cross the array's controllers.
Result<std::unique_ptr<Path>> Trial::make_active_path(uint32_t identity) {
  return make_path(identity, active_places[identity % active_places.size()]);
}

Task<Result<Initiator*>> Trial::log_in(uint32_t identity) {
  return log_in(identity, active_places[identity % active_places.size()]);
}

Task<Result<Initiator*>> Trial::log_in(uint32_t identity, uint32_t place) {
  CO_ASSIGN(auto path, make_path(identity, place));
  Initiator* initiator =
      initiators.emplace_back(std::make_unique<Initiator>(runtime, std::move(path))).get();
  CO_TRY(co_await initiator->connect());
  co_return initiator;
}

void Trial::disconnect_all() {
  if (interrupt) interrupt();
  for (auto& initiator : initiators) initiator->path().disconnect();
}

}  // namespace atsfs::qualify
