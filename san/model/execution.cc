// What each command does to the medium, and how a fault bends that.
#include "san/model/describe.h"
#include "san/model/engine.h"
#include "san/model/sense.h"

namespace atsfs::san {
namespace {

Reply reply_to_change(const Status& outcome) {
  if (outcome) return {};
  return refusal(failed_with(outcome, Code::no_space) ? sense::space_allocation_failed
                                                      : sense::write_error);
}

Reply request_sense(Job& job) {
  Sense pending = job.request.lun != 0 ? sense::logical_unit_not_supported
                                       : job.session->take_attention().value_or(Sense{});
  return answer(refusal(pending).sense_bytes(), job.request.cdb[4]);
}

SectorRange whole_granules(SectorRange range) {
  constexpr uint64_t granule = unmap_granularity_bytes / sector_bytes;
  uint64_t first = round_up(range.first, granule);
  return {first, std::max(first, round_down(range.end(), granule)) - first};
}

}  // namespace

void Engine::run(Job& job) {
  bool changed = false;
  switch (job.decoded.operation) {
    case Operation::read:
      return read(job);
    case Operation::write:
      return write(job);
    case Operation::compare_and_write:
      return compare_and_write(job);
    case Operation::unmap:
      changed = unmap(job);
      break;
    case Operation::write_same:
      changed = write_same(job);
      break;
    case Operation::flush:
      if (!refused_by_medium(job, false)) medium.flush();
      break;
    case Operation::reserve_in:
      job.reply = reservations.reserve_in(job.request.cdb);
      if (job.reply.data.size() > 8 && suffers(job, Effect::short_keys)) {
        job.reply.data.resize(job.reply.data.size() - 8);
      }
      break;
    default:
      job.reply = answer_question(job);
  }
  record(EventKind::executed, job, changed);
}

Reply Engine::answer_question(Job& job) {
  constexpr uint8_t out_of_reach = 0x20;
  const Session& session = *job.session;
  const Opcode opcode = opcode_of(job.request.cdb);
  if (opcode == Opcode::request_sense) return request_sense(job);
  if (asks_for_port_groups(job.request.cdb)) return report_port_groups(job);
  const bool is_new = faults.is_in_force(Effect::new_firmware, session.nexus, session.id);
  Reply reply = opcode == Opcode::inquiry
                    ? inquiry(job.request, options, session.nexus.portal, is_new)
                    : describe(job.request, options, medium.store());
  if (opcode == Opcode::inquiry && !reply.data.empty() &&
      faults.is_in_force(Effect::unavailable, session.nexus, session.id)) {
    reply.data[0] |= out_of_reach;
  }
  return reply;
}

bool Engine::refused_by_medium(Job& job, bool allocates) {
  if (suffers(job, Effect::medium_error)) {
    bool reads = job.decoded.operation == Operation::read;
    job.reply = refusal(reads ? sense::unrecovered_read_error : sense::write_error);
  } else if (allocates && suffers(job, Effect::no_space)) {
    job.reply = refusal(sense::space_allocation_failed);
  }
  return !job.reply.good();
}

void Engine::flip_one_bit(std::span<uint8_t> bytes) {
  if (bytes.empty()) return;
  uint64_t bit = runtime.random() % (bytes.size() * 8);
  bytes[bit / 8] ^= uint8_t(1 << bit % 8);
}

// It notes the rest in the job's reply.
uint64_t Engine::sectors_to_move(Job& job) {
  const uint64_t count = job.decoded.range->count;
  if (count == 0 || !suffers(job, Effect::short_transfer)) return count;
  const uint64_t moved = runtime.random() % count;
  job.reply.unmoved_bytes = uint32_t((count - moved) * sector_bytes);
  return moved;
}

void Engine::read(Job& job) {
  SectorRange range = *job.decoded.range;
  Medium::RangeLock held(medium, range, true);
  if (!refused_by_medium(job, false)) {
    job.reply.data.resize(range.count * sector_bytes);
    if (medium.is_bad(range) || !medium.store().read(range.first, job.reply.data)) {
      job.reply = refusal(sense::unrecovered_read_error);
    }
    if (job.decoded.force_unit_access) medium.flush(range);
    if (suffers(job, Effect::flip_bit)) flip_one_bit(job.reply.data);
    if (job.reply.good()) job.reply.data.resize(sectors_to_move(job) * sector_bytes);
  }
  record(EventKind::executed, job);
}

void Engine::write(Job& job) {
  SectorRange range = *job.decoded.range;
  Medium::RangeLock held(medium, range, false);
  if (refused_by_medium(job, true) || range.count == 0) return record(EventKind::executed, job);
  if (std::optional<Treatment> how = suffers(job, Effect::tear)) {
    job.reply = refusal(sense::aborted_command);
    return record(EventKind::executed, job, tear(job, *how), true);
  }
  std::span data = std::span(job.request.data).first(sectors_to_move(job) * sector_bytes);
  if (data.empty() || suffers(job, Effect::forget_write)) return record(EventKind::executed, job);
  if (suffers(job, Effect::flip_bit)) flip_one_bit(data);
  const bool is_forced = job.decoded.force_unit_access && !suffers(job, Effect::ignore_fua);
  auto kind = is_forced ? Medium::Write::durable : Medium::Write::plain;
  if (Status outcome = medium.write(range.first, data, kind); !outcome) {
    job.reply = reply_to_change(outcome);
  }
  record(EventKind::executed, job, true, job.reply.unmoved_bytes > 0);
}

// Says whether anything landed. The caller holds the range.
bool Engine::tear(Job& job, const Treatment& how) {
  SectorRange range = *job.decoded.range;
  std::vector<SectorRange> landing;
  for (uint64_t i = 0, mask = 0; i < range.count; ++i) {
    if (i % 64 == 0) mask = how.landing_sectors ? *how.landing_sectors : runtime.random();
    if (mask >> i % 64 & 1) append_joined(landing, {range.first + i, 1});
  }
  bool changed = false;
  for (SectorRange part : landing) {
    std::span data = range.bytes_of(part, std::span(job.request.data));
    changed |= medium.write(part.first, data, Medium::Write::plain).has_value();
  }
  if (!how.garbage || range.count == 0) return changed;
  for (SectorRange ruin : choose_ruins({&range, 1}, runtime)) {
    ruin = ruin.clipped_to({0, options.bytes / sector_bytes});
    changed |= medium.write(ruin.first, noise_for(ruin, runtime), Medium::Write::plain).has_value();
  }
  return changed;
}

// The compare of a loose COMPARE AND WRITE. Its match stands unless another one wins meanwhile.
void Engine::compare_early(Job& job) {
  SectorRange range = *job.decoded.range;
  Medium::RangeLock held(medium, range, true);
  SectorBytes current;
  if (range.count > 0 && medium.store().read(range.first, current) &&
      std::ranges::equal(current, std::span(job.request.data).first(sector_bytes))) {
    job.matched_after_swaps = swaps_near(range.first);
  }
}

void Engine::compare_and_write(Job& job) {
  SectorRange range = *job.decoded.range;
  Medium::RangeLock held(medium, range, false);
  if (refused_by_medium(job, true) || range.count == 0) return record(EventKind::executed, job);
  SectorBytes current;
  std::span data(job.request.data);
  if (medium.is_bad(range) || !medium.store().read(range.first, current)) {
    job.reply = refusal(sense::unrecovered_read_error);
  } else if (auto differing = std::ranges::mismatch(current, data).in1;
             differing != current.end() &&
             job.matched_after_swaps != swaps_near(range.first).load() &&
             (is_atomic_ || !job.matched_after_swaps) && !suffers(job, Effect::ignore_compare)) {
    job.reply = refusal(sense::miscompare);
    job.reply.miscompare_offset = uint32_t(differing - current.begin());
  } else {
    auto kind = job.decoded.force_unit_access ? Medium::Write::durable : Medium::Write::atomic;
    job.reply = reply_to_change(medium.write(range.first, data.last(sector_bytes), kind));
    ++swaps_near(range.first);
  }
  record(EventKind::executed, job, job.reply.good());
}

bool Engine::unmap(Job& job) {
  if (refused_by_medium(job, false) || !options.unmap_zeroes) return false;
  if (options.advisory_unmap && runtime.random() % 3 == 0) return false;
  for (SectorRange range : job.decoded.ranges()) {
    job.reply = reply_to_change(medium.zero(options.strict_unmap ? whole_granules(range) : range));
    if (!job.reply.good()) break;
  }
  return !job.decoded.ranges().empty();
}

// It stores no zeros, but without the unmap bit a full array refuses them all the same.
bool Engine::write_same(Job& job) {
  bool zeros = is_all_zeros(job.request.data), unmaps = zeros && job.decoded.may_unmap;
  if (refused_by_medium(job, !unmaps) || (unmaps && !options.unmap_zeroes)) return false;
  SectorRange range = *job.decoded.range;
  bool rejects = suffers(job, Effect::reject_halfway).has_value();
  if (rejects) range.count /= 2;
  job.reply = reply_to_change(zeros ? medium.zero(range) : medium.fill(range, job.request.data));
  if (job.decoded.force_unit_access) medium.flush(range);
  if (rejects) job.reply = refusal(sense::invalid_field_in_cdb);
  return true;
}

}  // namespace atsfs::san
