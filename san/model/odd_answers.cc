// Answers that SPC and SBC allow, and that a kind array never gives.
#include "san/model/engine.h"
#include "san/model/sense.h"

namespace atsfs::san {
namespace {

template <typename T>
T any_of(Runtime& runtime, std::initializer_list<T> choices) {
  return choices.begin()[runtime.random() % choices.size()];
}

bool stores(Operation operation) {
  return operation == Operation::write || operation == Operation::compare_and_write ||
         operation == Operation::write_same;
}

}  // namespace

std::optional<Reply> Engine::odd_refusal(Job& job) {
  const Operation operation = job.decoded.operation;
  if (suffers(job, Effect::deferred_error)) {
    // Whatever the key says, it is about an earlier command, and this one has not run.
    Reply reply = refusal(any_of(runtime, {sense::write_error, sense::recovered_with_retries,
                                           sense::internal_target_failure, sense::miscompare}));
    reply.deferred = true;
    return reply;
  }
  const bool needs_medium = !job.decoded.ranges().empty() || operation == Operation::flush ||
                            opcode_of(job.request.cdb) == Opcode::test_unit_ready;
  if (needs_medium && suffers(job, Effect::not_ready)) {
    // No cause given, becoming ready, an operation in progress, and a change of the port's state.
    return refusal({sense::not_ready, any_of<uint16_t>(runtime, {0x0400, 0x0401, 0x0407, 0x040A})});
  }
  if (needs_medium && suffers(job, Effect::port_failure))
    return refusal(sense::communication_failure);
  if (stores(operation) && suffers(job, Effect::allocating)) {
    return refusal(sense::space_allocation_in_progress);
  }
  if ((stores(operation) || operation == Operation::unmap) &&
      suffers(job, Effect::write_protected)) {
    return refusal(sense::write_protected);
  }
  return {};
}

// The command has had its effect, and the audit has told of that.
void Engine::bend_reply(Job& job) {
  Reply& reply = job.reply;
  if (job.decoded.operation == Operation::management) return;
  if (reply.good() && suffers(job, Effect::recovered_error)) {
    reply.status = ScsiStatus::check_condition;
    reply.sense = any_of(runtime, {sense::recovered_with_retries, sense::failure_predicted,
                                   sense::failure_predicted_with_no_sense});
  } else if (reply.good() && suffers(job, Effect::abort_late)) {
    reply = refusal(sense::aborted_command);
  } else if (reply.good() && stores(job.decoded.operation) && suffers(job, Effect::fail_late)) {
    reply = refusal(sense::internal_target_failure);
  } else if (reply.good() && suffers(job, Effect::cut_sense)) {
    reply = refusal({});
    reply.sense_length = 0;
  } else if (reply.status == ScsiStatus::check_condition && suffers(job, Effect::cut_sense)) {
    reply.sense_length = any_of<uint8_t>(runtime, {0, 1, 3, 8, 13});
  }
  reply.descriptor_sense = options.descriptor_sense;
}

void Engine::reconfigure(Configuration next) {
  const bool cache_changes = next.volatile_cache != options.volatile_cache;
  const bool limits_change = next.transfer_limit != options.transfer_limit ||
                             next.write_same_limit != options.write_same_limit;
  for (auto& [nexus, session] : sessions) {
    if (next.notice && cache_changes) session->raise(sense::mode_parameters_changed);
    if (next.notice && limits_change) session->raise(sense::inquiry_data_changed);
    // What was accepted with the cache off is not left in it.
    for (auto& [id, job] : session->jobs) {
      if (job->is_inside() && !options.volatile_cache) job->decoded.force_unit_access = true;
    }
  }
  if (cache_changes) medium.set_volatile_cache(next.volatile_cache);
  options.volatile_cache = next.volatile_cache;
  options.transfer_limit = next.transfer_limit;
  options.write_same_limit = next.write_same_limit;
}

}  // namespace atsfs::san
