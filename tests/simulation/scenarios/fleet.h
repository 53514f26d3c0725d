// QEMUs that pass one guest's memory between them, as a front end shows them to the core, and the
// checker of tickets. It knows whose memory has seen which write, and nothing of the rule:
// - No guest writes, or reads without locks, once its memory has missed a write (P4).
// - One that the story calls rightful is not refused.
#pragma once

#include "image/tickets.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {

enum class Locking { on, off };

struct Memory {
  uint64_t last_write = 0;      // that it knows to have succeeded
  std::set<uint64_t> in_doubt;  // its own, since then
};

struct Qemu {
  size_t host = 0;
  Locking locking = Locking::on;
  Life* life = nullptr;
  Memory memory;
  std::unique_ptr<Handle> disk;
  SavedToken kept{};

  Ticket ticket() const { return disk->token().guest.credential.ticket; }
};

struct SaveFile {
  Ticket ticket;
  Memory memory;
};

class Fleet : public Stage {
 public:
  static constexpr size_t hosts = 3;

  explicit Fleet(uint64_t seed);

  Qemu& start(size_t host, Locking locking, Credential credential);
  Qemu& boot(size_t host, Locking locking);  // and writes
  Qemu& start_target(size_t host, const Qemu& source);
  Result<Qemu*> restore(size_t host, Locking locking, const SaveFile& file);
  Result<Credential> redeem(size_t host, Voucher voucher);

  Status stop(Qemu& guest);
  void switch_over(Qemu& source, Qemu& target);
  SaveFile save_and_quit(Qemu& guest);
  Status go_on(Qemu& guest);
  Status write(Qemu& guest);
  Status read(Qemu& guest);
  void quit(Qemu& guest);
  // Each goes on, and writes.
  void require_runs(Qemu& guest);
  void require_refused(Qemu& guest);

  std::unique_ptr<Handle> open_as_a_tool(size_t host);
  void write_as(Handle& tool);
  void close(std::unique_ptr<Handle> tool);

  void restart_daemon(size_t host);
  void lose(size_t host);  // it is taken over
  void rejoin(size_t host);
  void resume(Qemu& guest);
  void fail_writes_of_the_lease(bool fails);
  Stamped<LeaseRecord> lease();
  void end();

  FileId image;
  std::list<Qemu> qemus;

 private:
  Status write_page(Handle& handle, uint64_t stamp);
  void keep_token(Qemu& guest);

  uint64_t stamps_ = 0, last_write_ = 0;
  int32_t processes_ = 0;
};

}  // namespace atsfs::sim
