#include "device/paths/port_watch.h"

#include <algorithm>

#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration first_pause = 20ms, pause_while_closed = 1s, pause_while_active = 10s;

}  // namespace

Task<> ask_port(Links& links, Link& link) {
  const LoginNumber session = link.session();
  link.port.has_news = false;
  const scsi::Send send = [&](const Command& command) { return links.execute(link, command); };
  const std::optional<PortState> state = co_await scsi::read_port_state(send, link.port.group);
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
