#include "serve/deposits.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <csignal>

#include "serve/parcel.h"

namespace atsfs {
namespace {

// Few enough that neither direction of the channel can fill.
constexpr size_t max_unconfirmed = 64;
// Looks are counted in place of time, so that our own stall is not taken for the keeper's.
constexpr Duration look_interval = 1ms;
constexpr uint32_t max_silent_looks = 5000;

bool has_hung_up(int socket) {
  pollfd event{socket, POLLRDHUP};
  return poll(&event, 1, 0) > 0;
}

}  // namespace

bool send_note(int socket, DepositId id, int descriptor, int flags) {
  return send_parcel(socket, {&id, sizeof id}, {descriptor}, flags);
}

std::optional<DepositNote> receive_note(int socket, int flags) {
  DepositId id;
  Parcel parcel = receive_parcel(socket, {&id, sizeof id}, flags);
  // A peer that died with notes unread fails one call, though its own may still be waiting.
  if (parcel.bytes < 0 && errno == ECONNRESET) {
    parcel = receive_parcel(socket, {&id, sizeof id}, flags);
  }
  if (parcel.bytes != sizeof id) return std::nullopt;
  parcel.descriptors.resize(1);
  return DepositNote{id, std::move(parcel.descriptors[0])};
}

Deposits::Item::~Item() {
  if (descriptor) (disposal ? disposal : std::make_shared<Disposal>())->close(descriptor.release());
}

Deposits::Deposits(EventLoop& loop, Deposited inherited) : loop_(loop) {
  for (auto& [id, descriptor] : inherited) items_[id].reset(new Item{std::move(descriptor)});
}

Deposits::~Deposits() {
  detach();
  // They are for the next daemon, so they are only closed, and not disposed of.
  for (auto& [id, item] : items_) item->descriptor = {};
}

void Deposits::put(DepositId id, FileDescriptor descriptor, std::shared_ptr<Disposal> disposal) {
  if (!descriptor) return withdraw(id);
  change(id, std::shared_ptr<Item>(new Item{std::move(descriptor), std::move(disposal)}));
}

void Deposits::withdraw(DepositId id) {
  if (items_.contains(id)) change(id, nullptr);
}

FileDescriptor Deposits::claim(DepositId id, std::shared_ptr<Disposal> disposal) {
  const auto found = items_.find(id);
  if (found == items_.end()) return {};
  found->second->disposal = std::move(disposal);
  return FileDescriptor(fcntl(found->second->descriptor.number(), F_DUPFD_CLOEXEC, 0));
}

void Deposits::withdraw_unclaimed(Porter& porter) {
  std::vector<DepositId> unclaimed;
  for (const auto& [id, item] : items_) {
    if (item->disposal) continue;
    unclaimed.push_back(id);
    item->disposal = std::make_shared<Disposal>(&porter);
    if (const int number = item->descriptor.number(); is_unix_socket(number))
      item->disposal->empty(number);
  }
  for (DepositId id : unclaimed) withdraw(id);
}

Task<> Deposits::catch_up() {
  while (keeper_ == Keeper::awaited || sent_ < notes_.size()) co_await progress_.wait();
}

std::map<DepositId, int> Deposits::list() const {
  std::map<DepositId, int> all;
  for (const auto& [id, item] : items_) all[id] = item->descriptor.number();
  return all;
}

void Deposits::attach(FileDescriptor channel, pid_t keeper) {
  detach();
  keeper_ = Keeper::attached;
  keeper_process_ = keeper;
  channel_ = std::move(channel);
}

void Deposits::detach() {
  if (next_look_) loop_.cancel(*std::exchange(next_look_, std::nullopt));
  keeper_ = Keeper::absent;
  channel_ = {};
  notes_.clear();
  sent_ = silent_looks_ = 0;
  progress_.notify_all();
}

void Deposits::stop_awaiting_keeper() {
  if (keeper_ == Keeper::awaited) detach();
}

void Deposits::change(DepositId id, std::shared_ptr<Item> item) {
  Note note{id, item, std::exchange(items_[id], item)};
  if (!item) items_.erase(id);
  if (keeper_ != Keeper::attached) return;
  notes_.push_back(std::move(note));
  exchange_notes();
}

void Deposits::exchange_notes() {
  for (; sent_ > 0 && receive_note(channel_.number(), MSG_DONTWAIT); --sent_) {
    notes_.pop_front();
    silent_looks_ = 0;
  }
  for (; sent_ < std::min(notes_.size(), max_unconfirmed); ++sent_) {
    const Note& note = notes_[sent_];
    const int descriptor = note.added ? note.added->descriptor.number() : -1;
    if (!send_note(channel_.number(), note.id, descriptor, MSG_DONTWAIT)) break;
  }
  progress_.notify_all();
  if (notes_.empty() || next_look_) return;
  if (++silent_looks_ > max_silent_looks) {
    spdlog::warn("the mount's keeper does not answer, and is replaced");
    kill(keeper_process_, SIGKILL);
    return detach();
  }
  next_look_ = loop_.schedule(look_interval, [this] {
    next_look_.reset();
    exchange_notes();
  });
}

bool take_deposits(int channel, Deposited& held) {
  // Asked first, since a daemon that has gone can have sent nothing since.
  const bool has_gone = has_hung_up(channel);
  while (std::optional<DepositNote> note = receive_note(channel, MSG_DONTWAIT)) {
    FileDescriptor removed = std::exchange(held[note->id], std::move(note->descriptor));
    if (!held[note->id]) held.erase(note->id);
    // This close might be the last, so it is left to our exit.
    if (has_hung_up(channel)) {
      removed.release();
      continue;
    }
    removed = {};
    send_note(channel, note->id, -1, MSG_DONTWAIT);
  }
  return !has_gone;
}

}  // namespace atsfs
