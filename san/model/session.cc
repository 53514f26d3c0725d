#include "san/model/session.h"

#include <algorithm>

namespace atsfs::san {

CommandView Job::view() const {
  return {id,
          session->id,
          session->nexus,
          decoded.operation,
          request,
          decoded.ranges(),
          decoded.force_unit_access,
          key_when_sent,
          key_when_accepted,
          sent_at};
}

void Session::raise(Sense attention) {
  if (std::ranges::count(attentions, attention) > 0) return;
  bool is_reset = attention.code >> 8 == 0x29;  // SAM puts these before all others
  attentions.insert(is_reset ? attentions.begin() : attentions.end(), attention);
  if (attentions.size() <= max_attentions) return;
  // Of two such notices, the one with the lower code is the more urgent.
  if (is_reset && attentions[1].code >> 8 == 0x29 && attentions[1].code < attention.code) {
    std::swap(attentions[0], attentions[1]);
  }
  attentions.pop_back();
}

std::optional<Sense> Session::take_attention() {
  if (attentions.empty()) return {};
  Sense first = attentions.front();
  attentions.erase(attentions.begin());
  return first;
}

}  // namespace atsfs::san
