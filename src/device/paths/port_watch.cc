#include "device/paths/port_watch.h"

#include <algorithm>

#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration first_pause = 20ms, pause_while_closed = 1s, pause_while_active = 10s;

// A notice or a full array.
bool is_no_answer(const Reply& reply) {
  const scsi::Remedy remedy = scsi::remedy_for(reply);
  return remedy == scsi::Remedy::retry || remedy == scsi::Remedy::reconnect;
}

// Neither command will do alone: SCST is ready on standby, and not every array has port groups.
Task<std::optional<PortState>> read_state(Links& links, Link& link) {
  const Reply readiness = co_await links.execute(link, scsi::test_unit_ready());
  if (is_no_answer(readiness)) co_return std::nullopt;
  if (const auto refusing = scsi::refusing_state(readiness)) co_return refusing;
  const std::optional<PortGroup> group = link.port.group;
  if (!group) co_return PortState::optimised;

  const auto command = scsi::report_port_groups();
  const Reply reply = co_await links.execute(link, command);
  if (is_no_answer(reply)) co_return std::nullopt;
  if (reply.outcome != Outcome::good) {
    co_return scsi::refusing_state(reply).value_or(PortState::optimised);
  }
  co_return scsi::parse_port_state(command.received(reply), *group).value_or(PortState::optimised);
}

}  // namespace

Task<> ask_port(Links& links, Link& link) {
  const LoginNumber session = link.session();
  link.port.has_news = false;
  const std::optional<PortState> state = co_await read_state(links, link);
  if (link.session() != session || links.have_ended()) co_return;
  if (state) links.set_port_state(link, *state);
  link.port.has_news |= !state;
}

Task<> follow_port(Runtime& runtime, Links& links, Link& link) {
  Port& port = link.port;
  const bool is_settled = is_active(port.state) && !port.has_news;
  if (!(link.is_usable() || link.is_parked()) || (is_settled && !port.group)) {
    co_await links.changed().wait();
    co_return;
  }
  // A transition is soon over, and a standby may last for years.
  const Duration pause =
      is_settled ? pause_while_active
                 : std::min(first_pause * (1 << std::min(port.questions, 8u)), pause_while_closed);
  if (const Duration left = port.asked + pause - runtime.now(); left > 0s) {
    co_await links.changed().wait_for(left);
    co_return;
  }
  port.questions = is_settled ? 0 : port.questions + 1;
  co_await ask_port(links, link);
  port.asked = runtime.now();
}

}  // namespace atsfs
