#include "qualify/wary_path.h"

#include "base/hooks.h"
#include "device/scsi/codes.h"
#include "layout/marks.h"
#include "layout/superblock.h"

namespace atsfs::qualify {
namespace {

constexpr Duration good_for = default_grace / 2, look_interval = 100ms;
constexpr int max_looks = 200;

class WaryPath final : public Path {
 public:
  WaryPath(Trial& trial, std::unique_ptr<Path> path) : trial_(trial), path_(std::move(path)) {}

  std::string name() const override { return path_->name(); }
  uint64_t max_transfer_bytes() const override { return path_->max_transfer_bytes(); }
  Task<Status> connect() override { return check_lun_after(path_->connect()); }
  Task<Status> connect_within(Duration limit) override {
    return check_lun_after(path_->connect_within(limit));
  }
  void disconnect() override { path_->disconnect(); }
  void retire() override { path_->retire(); }
  bool is_connected() const override { return path_->is_connected(); }
  bool is_gone() const override { return path_->is_gone(); }
  Naming naming() const override { return path_->naming(); }
  void note_nothing_is_left() override { path_->note_nothing_is_left(); }
  Task<Reply> reset_unit() override { return path_->reset_unit(); }
  bool ping() override { return path_->ping(); }
  bool can_end_commands() const override { return path_->can_end_commands(); }
  bool may_have_missed_a_notice() override { return path_->may_have_missed_a_notice(); }

  Task<Reply> execute(const Command& command) override {
    for (int looks = 0; must_look_before(command); ++looks) {
      trial_.is_overtaken |= looks == max_looks;
      if (trial_.is_overtaken) co_return {Outcome::check_condition, {scsi::data_protect}};
      const Instant asked = trial_.runtime.now();
      const Reply reply = co_await look(asked);
      if (reply.outcome == Outcome::good) continue;
      // The checks must see for themselves that a reservation keeps the write out too.
      if (reply.outcome != Outcome::reservation_conflict) co_return reply;
      if (trial_.runtime.now() < asked + good_for) break;
    }
    // It may yet wait in its session. A format outwaits twice `good_for`.
    const Instant deadline = trial_.runtime.now() + good_for;
    Command timely = command;
    if (scsi::changes_state(command)) timely.send_by = &deadline;
    co_return co_await path_->execute(timely);
  }

 private:
  Task<Status> check_lun_after(Task<Status> login) {
    CO_TRY(co_await std::move(login));
    if (trial_.lun.description.empty() || !guard("trials_session_is_shown_its_lun")) co_return ok();
    const Result<LunIdentity> lun = co_await read_identity(trial_.runtime, *path_);
    if (lun && lun->is_same_lun(trial_.lun)) co_return ok();
    path_->disconnect();
    CO_TRY(lun);
    co_return fail(Code::invalid, "it leads to {}, and not to {}; give only paths to one LUN",
                   lun->description, trial_.lun.description);
  }

  // The tag's own compare-and-write is how it is taken back from a volume.
  bool must_look_before(const Command& command) const {
    return scsi::changes_state(command) && !scsi::is_reservation_out(command) &&
           !scsi::is_swap_of(command, trial_tag_address(trial_.traits.sectors)) &&
           trial_.runtime.now() >= trial_.may_write_until;
  }

  Task<Reply> read(Sector address, Bytes& into) {
    const iovec piece = as_iovec(into);
    co_return co_await execute_patiently(trial_.runtime, *path_, scsi::read(address, {&piece, 1}));
  }

  // A format clears its mark only after it has written sector 0.
  Task<Reply> look(Instant asked) {
    Bytes mark(sector_bytes), first_sector(sector_bytes);
    Reply reply = co_await read(format_mark_address, mark);
    if (reply.outcome == Outcome::good) reply = co_await read(superblock_address, first_sector);
    if (reply.outcome != Outcome::good) co_return reply;
    if (first_sector != trial_.first_sector) {
      trial_.is_overtaken = true;
    } else if (mark != trial_.format_mark) {
      co_await trial_.runtime.sleep(look_interval);
    } else {
      trial_.may_write_until = std::max(trial_.may_write_until, asked + good_for);
    }
    co_return reply;
  }

  Trial& trial_;
  std::unique_ptr<Path> path_;
};

}  // namespace

std::unique_ptr<Path> make_wary(Trial& trial, std::unique_ptr<Path> path) {
  return std::make_unique<WaryPath>(trial, std::move(path));
}

}  // namespace atsfs::qualify
