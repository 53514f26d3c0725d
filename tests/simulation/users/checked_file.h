// A Handle that shows the referee every request and every answer.
#pragma once

#include "tests/simulation/referee.h"
#include "tests/simulation/users/front_end.h"

namespace atsfs::sim {

// Requests on one host that may give up a file's lease.
struct Releases {
  uint64_t begun = 0, running = 0;
};

class CheckedFile {
 public:
  CheckedFile(Referee& referee, Life& life, std::unique_ptr<Handle> handle, Moment opened,
              Releases& releases);
  ~CheckedFile() { end_hold(); }

  FileId id() const { return id_; }
  Handle& handle() { return *handle_; }
  const FileHistory& history() const { return history_; }
  Access access() const { return access_; }
  // For reads, writes and syncs from now on. Else the seed chooses for each.
  void use_thread(ThreadId thread) { front_end_.fixed_thread = thread; }

  CheckedFile& open_for_writing(Program program = Program::incoming_guest);

  Task<Status> read(uint64_t offset, uint64_t length);
  Task<Status> seek_data(uint64_t offset);
  Task<Status> seek_hole(uint64_t offset);
  // Reads the size, and the edges of everything that was ever written.
  Task<Status> verify();

  Task<Status> write(uint64_t offset, uint64_t length);
  Task<Status> append(uint64_t length);
  Task<Status> truncate(uint64_t size);
  Task<Status> zero(uint64_t offset, uint64_t length, ZeroMode mode, bool keep_size);
  Task<Status> reserve(uint64_t offset, uint64_t length, bool keep_size);
  Task<Status> sync();
  Task<Status> publish();

  Task<Status> set_access(Access access);  // one at a time
  Task<Status> close();

  // The handle came from a create, so it holds the lease.
  void note_created(Moment began) { note_granted(true, {began, referee_.now()}, Releases{}); }
  // The handle is from an earlier life, and has its lease back. With Access::none, as a writer.
  void note_woken(Access access, Moment began);
  // In place of Handle::keep_token(), which this class needs too.
  void keep_token(std::function<void(const Token&)> keep);
  std::unique_ptr<Handle> take_handle() { return std::move(handle_); }
  // A handoff is about to take the lease from handles that only wrote.
  void note_handoff();
  // It asks for a lock. From now on any lock call may end its lease, and it expects other writers.
  void note_taking_turns();

 private:
  // A request begins and ends on its thread, so that no crossing blurs its times.
  template <typename Request>
  Task<Status> on_some_thread(Request request);
  Task<Status> read_on(ThreadId thread, uint64_t offset, uint64_t length);
  Task<Status> write_on(ThreadId thread, uint64_t offset, uint64_t length);
  Task<Status> sync_on(ThreadId thread);
  Task<Status> apply(Edit& edit, Task<Status> request);
  Task<Status> append_into(Edit& edit, Buffers from);
  Edit& begin(Edit edit);
  Reader reader(Moment began);
  // Counts the answer. False if it is a failure, or one that a dead process would not have seen.
  bool accept(const Error* error, std::string_view what, bool is_a_need = true);
  void check_not_taken_over(Moment began, std::string_view what) const;
  void check_not_superseded(Interval request) const;
  void note_granted(bool writable, Interval request, Releases before);
  void note_letting_go();
  void pin_size();
  void end_hold();

  Referee& referee_;
  Life& life_;
  std::unique_ptr<Handle> handle_;
  FrontEnd front_end_;
  FileId id_;
  FileHistory& history_;
  Moment opened_;
  Releases* releases_;

  Access access_ = Access::none;
  bool takes_turns_ = false;
  Hold* hold_ = nullptr;
  Moment first_held_;  // the writer lease
  Moment sync_failed_;
  Moment writable_, let_go_;
  // The handle may outlive this.
  const std::shared_ptr<CheckedFile*> self_ = std::make_shared<CheckedFile*>(this);
};

template <typename T>
const Error* error_of(const Result<T>& result) {
  return result ? nullptr : &result.error();
}

// These say that the request changed nothing. After any other failure it may have.
bool is_refusal(Code code);

}  // namespace atsfs::sim
