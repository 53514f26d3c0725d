#include "restart/fd_store.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <csignal>

#include "base/assert.h"
#include "machine/fd_message.h"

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

bool send_note(int socket, StoredFdId id, int descriptor, int flags) {
  return send_fd_message(socket, {&id, sizeof id}, {descriptor}, flags);
}

std::optional<FdStoreNote> receive_note(int socket, int flags) {
  StoredFdId id;
  FdMessage fd_message = receive_fd_message(socket, {&id, sizeof id}, flags);
  // A peer that died with notes unread fails one call, though its own may still be waiting.
  if (fd_message.bytes < 0 && errno == ECONNRESET) {
    fd_message = receive_fd_message(socket, {&id, sizeof id}, flags);
  }
  if (fd_message.bytes != sizeof id) return std::nullopt;
  fd_message.descriptors.resize(1);
  return FdStoreNote{id, std::move(fd_message.descriptors[0])};
}

FdStore::Item::~Item() {
  if (descriptor)
    (closer ? closer : std::make_shared<BackgroundCloser>())->close(descriptor.release());
}

FdStore::FdStore(EventLoop& loop, StoredFds inherited) : loop_(loop) {
  for (auto& [id, descriptor] : inherited) items_[id].reset(new Item{std::move(descriptor)});
}

FdStore::~FdStore() {
  detach();
  // They are for the next daemon, so they are only closed, and not disposed of.
  for (auto& [id, item] : items_) item->descriptor = {};
}

void FdStore::put(StoredFdId id, FileDescriptor descriptor,
                  std::shared_ptr<BackgroundCloser> closer) {
  if (!descriptor) return withdraw(id);
  change(id, std::shared_ptr<Item>(new Item{std::move(descriptor), std::move(closer)}));
}

void FdStore::withdraw(StoredFdId id) {
  if (items_.contains(id)) change(id, nullptr);
}

FileDescriptor FdStore::claim(StoredFdId id, std::shared_ptr<BackgroundCloser> closer) {
  const auto found = items_.find(id);
  if (found == items_.end()) return {};
  found->second->closer = std::move(closer);
  return FileDescriptor(fcntl(found->second->descriptor.number(), F_DUPFD_CLOEXEC, 0));
}

void FdStore::withdraw_unclaimed(FdProxy& fd_proxy) {
  std::vector<StoredFdId> unclaimed;
  for (const auto& [id, item] : items_) {
    if (item->closer) continue;
    unclaimed.push_back(id);
    item->closer = std::make_shared<BackgroundCloser>(&fd_proxy);
    if (const int number = item->descriptor.number(); is_unix_socket(number))
      item->closer->empty(number);
  }
  for (StoredFdId id : unclaimed) withdraw(id);
}

Task<> FdStore::catch_up() {
  while (keeper_ == Keeper::awaited || sent_ < notes_.size()) co_await progress_.wait();
}

std::map<StoredFdId, int> FdStore::list() const {
  std::map<StoredFdId, int> all;
  for (const auto& [id, item] : items_) all[id] = item->descriptor.number();
  return all;
}

void FdStore::attach(FileDescriptor channel, pid_t keeper) {
  ATSFS_ASSERT(channel && keeper > 0);  // or a stall would have us kill some other process
  detach();
  keeper_ = Keeper::attached;
  keeper_process_ = keeper;
  channel_ = std::move(channel);
}

void FdStore::detach() {
  if (next_look_) loop_.cancel(*std::exchange(next_look_, std::nullopt));
  keeper_ = Keeper::absent;
  channel_ = {};
  notes_.clear();
  sent_ = silent_looks_ = 0;
  progress_.notify_all();
}

void FdStore::stop_awaiting_keeper() {
  if (keeper_ == Keeper::awaited) detach();
}

void FdStore::change(StoredFdId id, std::shared_ptr<Item> item) {
  Note note{id, item, std::exchange(items_[id], item)};
  if (!item) items_.erase(id);
  ATSFS_ASSERT(note.added || note.removed);
  if (keeper_ != Keeper::attached) return;
  notes_.push_back(std::move(note));
  exchange_notes();
}

void FdStore::exchange_notes() {
  ATSFS_ASSERT(keeper_ == Keeper::attached);
  ATSFS_ASSERT(sent_ <= std::min(notes_.size(), max_unconfirmed));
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

bool take_fd_store(int channel, StoredFds& held) {
  // Asked first, since a daemon that has gone can have sent nothing since.
  const bool has_gone = has_hung_up(channel);
  while (std::optional<FdStoreNote> note = receive_note(channel, MSG_DONTWAIT)) {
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
