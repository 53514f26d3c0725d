// What of a session outlives its daemon, so that QEMU sees no disconnection: its descriptors, which
// are stored with the keeper, and its state, which is in a memory file among them.
//
// A message is handled, saved, answered and only then taken off the socket. The daemon may die
// between any two of these, so:
// - Handling a message again, before or after it was saved, changes nothing.
// - The kernel writes the receipts for the answer and the taking straight into that memory file.
// - A saved state names only descriptors that the keeper has been sent.
//
// See journal/kept-exports.md.
#pragma once

#include <set>

#include "base/spare.h"
#include "restart/fd_store.h"
#include "restart/memory_file.h"
#include "vhost/inflight.h"
#include "vhost/message.h"

namespace atsfs::vhost {

// All that QEMU has told us.
struct ConnectionState {
  using Serial = uint64_t;  // of a stored descriptor, or 0 for none

  struct Ring {
    enum class Stage : uint8_t { unknown, idle, started, unsettled };

    Stage stage = Stage::unknown;
    bool is_enabled = false;
    uint32_t size = 0;
    uint32_t base = 0;  // out of date while it is started: the inflight area knows better
    RingAddresses addresses;
    Serial kick = 0, call = 0;
    Spare<2> spare{};
  };

  Serial last_serial = 0;
  uint64_t features = 0;
  MemoryTable memory;
  std::array<Serial, max_regions> memory_files{};
  FileWindow log, inflight;
  Serial log_file = 0, inflight_file = 0, back_channel = 0;
  bool has_shown_size = false;
  uint64_t shown_size = 0;
  bool is_settling = false;  // every ring has stopped, and the disk is being paused or handed over
  std::array<Ring, max_queues> rings{};
  Spare<32> spare{};
};

class KeptConnection {
 public:
  // The serials of an export's stored descriptors. Those that a ConnectionState names come after
  // these.
  enum Fixed : uint64_t { listener = 1, connection, state_file, newcomer, last_fixed = newcomer };

  static Result<std::unique_ptr<KeptConnection>> begin(FdStore& fd_store, uint64_t owner,
                                                       const Descriptor& socket);
  // The last daemon's, and its `socket`. Code::not_found if it had none.
  static Result<std::unique_ptr<KeptConnection>> inherit(FdStore& fd_store, uint64_t owner,
                                                         std::shared_ptr<BackgroundCloser> closer,
                                                         Descriptor& socket);
  KeptConnection(const KeptConnection&) = delete;
  ~KeptConnection();

  // The messages that would bring a new session to the inherited state, but for what the disk is
  // told.
  std::vector<Message> take_story() { return std::move(story_); }
  // Goes back to the saved state, and has its story ready, as if it had been inherited.
  Status rewind();
  // Adds a message that has been handled to `state`, and takes the descriptors that it needs.
  void note(Message& message);
  void note_stop(uint32_t ring, uint16_t base);
  void note_settled();
  Task<> save();
  // The session is ending, and no daemon is to go on with it.
  void abandon() { fd_store_.withdraw({owner_, state_file}); }
  Receipts& receipts() { return shared().receipts; }

  ConnectionState state;

 private:
  using Serial = ConnectionState::Serial;
  struct Shared {
    uint32_t current;
    Receipts receipts;
    std::array<ConnectionState, 2> states;
    Spare<32> spare;
  };

  KeptConnection(FdStore& fd_store, uint64_t owner, std::shared_ptr<BackgroundCloser> closer)
      : fd_store_(fd_store), owner_(owner), closer_(std::move(closer)) {}
  Shared& shared() { return state_file_->memory().as<Shared>(); }
  Result<std::vector<Message>> retell();
  void note_of_ring(Message& message);
  void put(Serial serial, Descriptor descriptor);
  // With the message's `index`th descriptor, or with none if it has no such.
  void replace(Serial& serial, Message& message, size_t index = 0);
  Descriptor claim(Serial serial);

  FdStore& fd_store_;
  const uint64_t owner_;
  const std::shared_ptr<BackgroundCloser> closer_;
  std::unique_ptr<MemoryFile> state_file_;
  std::vector<Message> story_;
  std::set<Serial> stored_fds_;
  std::vector<Serial> replaced_;  // the saved state may still name them
};

}  // namespace atsfs::vhost
