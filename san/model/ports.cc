// Asymmetric access (ALUA), as in SPC-4 5.15. Each portal is a target port group of its own, and
// its state is whichever fault of that name covers it.
#include <set>

#include "san/model/engine.h"
#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san {
namespace {

struct PortState {
  Effect effect;
  uint8_t code;
  std::optional<Sense> refusal;
};

// Where faults overlap, the first of these counts.
constexpr PortState port_states[] = {{Effect::transitioning, 0xF, sense::port_in_transition},
                                     {Effect::unavailable, 0x3, sense::port_unavailable},
                                     {Effect::standby, 0x2, sense::port_on_standby},
                                     {Effect::non_optimised, 0x1}};

bool works_in(Effect state, const Job& job, Alua alua) {
  switch (opcode_of(job.request.cdb)) {
    using enum Opcode;
    case inquiry:
    case report_luns:
    case request_sense:
      return true;
    case mode_sense6:
    case mode_sense10:
    case reserve_in:
    case reserve_out:
      return state == Effect::standby;
    case test_unit_ready:
      return state == Effect::standby && alua == Alua::quiet;
    default:
      return asks_for_port_groups(job.request.cdb);
  }
}

}  // namespace

std::optional<Reply> Engine::refusal_by_port(Job& job) {
  for (const PortState& state : port_states) {
    if (state.refusal && !works_in(state.effect, job, options.alua) && suffers(job, state.effect)) {
      return refusal(*state.refusal);
    }
  }
  return {};
}

Reply Engine::report_port_groups(const Job& job) const {
  constexpr uint8_t supported_states = 0x8F, changed_implicitly = 0x02;
  if (options.alua == Alua::none) return refusal(sense::invalid_field_in_cdb);
  std::set<uint16_t> portals;
  for (const auto& [nexus, session] : sessions) portals.insert(nexus.portal);
  Bytes bytes(4);
  for (Nexus port = job.session->nexus; uint16_t portal : portals) {
    port.portal = portal;
    const auto state = std::ranges::find_if(port_states, [&](const PortState& each) {
      return faults.is_in_force(each.effect, port, job.session->id);
    });
    Bytes group(12);
    group[0] = state == std::end(port_states) ? 0 : state->code;
    group[1] = supported_states;
    put(group, 2, 2, portal);
    group[5] = changed_implicitly;
    group[7] = 1;  // ports
    put(group, 10, 2, portal);
    bytes.insert(bytes.end(), group.begin(), group.end());
  }
  put(bytes, 0, 4, bytes.size() - 4);
  return answer(std::move(bytes), get(job.request.cdb, 6, 4));
}

// On every port, and not only on the one that has changed.
void Engine::announce_change(const Fault& fault) {
  if (options.alua != Alua::announced || !is_port_state(fault.effect)) return;
  for (auto& [nexus, session] : sessions) {
    if (covers({.host = fault.scope.host}, nexus, session->id)) {
      session->raise(sense::access_state_changed);
    }
  }
}

}  // namespace atsfs::san
