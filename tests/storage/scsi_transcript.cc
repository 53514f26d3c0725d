// Sends a fixed series of commands to an empty LUN, and prints each answer, so that two arrays can
// be compared line by line. It covers what atsfs depends on, and the corners next to that.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "device/iscsi/iscsi_path.h"
#include "qualify/trial.h"

namespace atsfs {
namespace {

using qualify::Initiator;
using Action = scsi::ReservationAction;

std::string describe(const Reply& reply) {
  constexpr const char* names[] = {"good", "sense", "conflict", "busy", "aborted", "lost"};
  std::string name = names[size_t(reply.outcome)];
  if (reply.outcome != Outcome::check_condition) return name;
  return fmt::format("{} {:X}/{:04X}", name, reply.sense.key, reply.sense.code);
}

class Transcript {
 public:
  Transcript(EventLoop& loop, IscsiLogin login) : loop_(loop), login_(std::move(login)) {}

  Task<Status> run() {
    CO_ASSIGN(Initiator * a, co_await log_in("a", 1));
    CO_ASSIGN(Initiator * b, co_await log_in("b", 1));
    co_await say("first command of a new initiator", *a, scsi::test_unit_ready());
    co_await a->send(scsi::test_unit_ready());
    co_await b->send(scsi::test_unit_ready());
    co_await data_commands(*a);
    co_await registrations(*a, *b);
    CO_TRY(co_await namesake_of_the_holder());
    co_await preemptions(*a, *b);
    CO_TRY(co_await sessions(*a, *b));
    co_await endings(*a, *b);
    co_return ok();
  }

 private:
  Task<Result<Initiator*>> log_in(std::string name, uint64_t session_id) {
    IscsiLogin login = login_;
    login.initiator = "iqn.2027-01.dev.atsfs:" + name;
    login.session_id = session_id;
    auto& initiator = initiators_.emplace_back(
        std::make_unique<Initiator>(loop_, std::make_unique<IscsiPath>(loop_, login)));
    CO_TRY(co_await initiator->path().connect());
    co_return initiator.get();
  }

  // Unit attentions are printed, and the command is then sent again.
  static Task<> say(std::string step, Initiator& sender, const Command& command) {
    std::string answers;
    for (int tries = 0; tries < 8; ++tries) {
      Reply reply = co_await sender.path().execute(command);
      answers += (tries ? ", then " : "") + describe(reply);
      if (!scsi::is_unit_attention(reply)) break;
    }
    fmt::print("{}: {}\n", step, answers);
  }

  static Task<> order(std::string step, Initiator& sender, Action action, uint64_t own,
                      uint64_t other = 0) {
    co_await say(std::move(step), sender, scsi::reservation_out(action, own, other));
  }

  static Task<> show_keys(std::string when, Initiator& sender) {
    std::vector<uint64_t> keys = (co_await sender.keys()).value();
    std::ranges::sort(keys);
    bool reserved = (co_await sender.is_reserved()).value();
    fmt::print("keys {}: [{}], {}\n", when, fmt::join(keys, " "), reserved ? "reserved" : "open");
  }

  Task<> try_everything(std::string who, Initiator& sender) {
    co_await say(who + " writes", sender, scsi::write({0}, {&piece_, 1}));
    co_await say(who + " reads", sender, scsi::read({0}, {&piece_, 1}));
    co_await say(who + " flushes", sender, scsi::synchronize_cache());
    co_await say(who + " compares", sender, scsi::compare_and_write({0}, zeros_, zeros_, true));
    co_await say(who + " writes same", sender, scsi::write_zeros(extent_, false));
    co_await say(who + " unmaps", sender, scsi::unmap({&extent_, 1}));
    co_await say(who + " tests readiness", sender, scsi::test_unit_ready());
    co_await say(who + " inquires", sender, scsi::inquiry());
    co_await say(who + " reads the capacity", sender, scsi::read_capacity());
    co_await say(who + " reads the cache mode", sender, scsi::read_caching_mode());
    co_await say(who + " reads keys", sender, scsi::read_keys());
  }

  Task<> data_commands(Initiator& a) {
    co_await try_everything("with no reservation, anyone", a);
    SectorBytes ones;
    ones.fill(1);
    co_await say("a miscompare", a, scsi::compare_and_write({0}, ones, ones, true));
    co_await say("a read past the end", a, scsi::read({PiB}, {&piece_, 1}));
    co_await say("an unknown page", a, scsi::inquiry_page(0xEE));
  }

  Task<> registrations(Initiator& a, Initiator& b) {
    co_await order("reserving without a key", a, Action::reserve, 1);
    co_await order("probing without a key", a, Action::register_key, 1, 1);
    co_await order("unregistering without a key", a, Action::register_over_any_key, 0, 0);
    co_await order("registering", a, Action::register_key, 0, 1);
    co_await order("registering twice", a, Action::register_key, 0, 5);
    co_await order("probing", a, Action::register_key, 1, 1);
    co_await order("quoting the wrong key", a, Action::register_key, 5, 1);
    co_await order("reserving", a, Action::reserve, 1);
    co_await order("reserving twice", a, Action::reserve, 1);
    co_await try_everything("a stranger", b);
    co_await order("a stranger preempts", b, Action::preempt_and_abort, 2, 1);
    co_await order("a second host registers", b, Action::register_over_any_key, 0, 7);
    co_await order("it replaces its key", b, Action::register_key, 7, 2);
    co_await order("it reserves too", b, Action::reserve, 2);
    co_await show_keys("of two hosts", b);
  }

  Task<Status> namesake_of_the_holder() {
    // For this rule LIO compares only the first four bytes of the ISID.
    CO_ASSIGN(Initiator * namesake, co_await log_in("a", 3 << 24));
    co_await namesake->send(scsi::test_unit_ready());
    co_await order("the holder's name registers with another ISID", *namesake, Action::register_key,
                   0, 1);
    co_await say("and it writes", *namesake, scsi::write({0}, {&piece_, 1}));
    namesake->path().disconnect();
    co_return ok();
  }

  Task<> preemptions(Initiator& a, Initiator& b) {
    co_await order("preempting the host that reserved", b, Action::preempt_and_abort, 2, 1);
    co_await show_keys("after that", b);
    co_await try_everything("the victim", a);
    co_await order("the victim probes", a, Action::register_key, 1, 1);
    co_await order("the victim preempts", a, Action::preempt_and_abort, 1, 2);
    co_await order("preempting a key that is gone", b, Action::preempt_and_abort, 2, 1);
    co_await order("the victim registers again", a, Action::register_key, 0, 1);
    co_await say("and writes", a, scsi::write({0}, {&piece_, 1}));
    fmt::print("a reset: {}\n", describe(co_await b.path().reset_unit()));
    co_await say("the sender after a reset", b, scsi::test_unit_ready());
    co_await say("another host after a reset", a, scsi::test_unit_ready());
    co_await show_keys("after a reset", b);
  }

  Task<Status> sessions(Initiator& a, Initiator& b) {
    CO_ASSIGN(Initiator * same, co_await log_in("a", 1));
    co_await say("a login with the same ISID writes", *same, scsi::write({0}, {&piece_, 1}));
    co_await say("the session that it replaced writes", a, scsi::write({0}, {&piece_, 1}));

    CO_ASSIGN(Initiator * other, co_await log_in("a", 2));
    co_await other->send(scsi::test_unit_ready());
    co_await say("a login with another ISID writes", *other, scsi::write({0}, {&piece_, 1}));
    co_await order("it probes the name's key", *other, Action::register_key, 1, 1);
    co_await order("it registers a key of its own", *other, Action::register_key, 0, 4);
    co_await show_keys("with two under one name", b);
    co_await order("it unregisters", *other, Action::register_key, 4, 0);
    co_await say("the first ISID then writes", *same, scsi::write({0}, {&piece_, 1}));
    co_await order("the first ISID probes", *same, Action::register_key, 1, 1);
    co_await say("and writes again", *same, scsi::write({0}, {&piece_, 1}));
    co_await order("preempting that name", b, Action::preempt_and_abort, 2, 1);
    co_await other->send(scsi::test_unit_ready());
    co_await same->send(scsi::test_unit_ready());
    co_await say("the old ISID writes", *same, scsi::write({0}, {&piece_, 1}));
    co_await order("the other ISID registers", *other, Action::register_key, 0, 3);
    co_await say("the old ISID writes after that", *same, scsi::write({0}, {&piece_, 1}));
    co_await order("the other ISID unregisters", *other, Action::register_key, 3, 0);
    other->path().disconnect();
    co_return co_await a.connect();
  }

  Task<> endings(Initiator& a, Initiator& b) {
    co_await order("registering once more", a, Action::register_key, 0, 1);
    co_await order("one of two unregisters", a, Action::register_key, 1, 0);
    co_await say("the other then writes", b, scsi::write({0}, {&piece_, 1}));
    co_await show_keys("after one has left", b);
    co_await order("the first comes back", a, Action::register_key, 0, 1);
    co_await order("the longest holder unregisters", b, Action::register_key, 2, 0);
    co_await say("the one that stays writes", a, scsi::write({0}, {&piece_, 1}));
    co_await say("the one that left writes", b, scsi::write({0}, {&piece_, 1}));
    co_await show_keys("after the holder has left", a);
    co_await order("the last unregisters", a, Action::register_key, 1, 0);
    co_await show_keys("at the end", b);
    co_await say("a stranger then writes", b, scsi::write({0}, {&piece_, 1}));
  }

  EventLoop& loop_;
  IscsiLogin login_;
  std::vector<std::unique_ptr<Initiator>> initiators_;
  SectorBytes zeros_{};
  iovec piece_ = as_iovec(zeros_);
  Extent extent_{{0}, 2048};
};

}  // namespace
}  // namespace atsfs

int main(int count, char** arguments) {
  using namespace atsfs;
  spdlog::set_level(spdlog::level::off);  // only the answers are compared
  Result<IscsiLogin> login = parse_iscsi_url(count == 2 ? arguments[1] : "");
  EventLoop loop;
  Status status = login ? loop.run(Transcript(loop, *login).run()) : fail(login.error());
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
