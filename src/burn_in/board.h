// How a burn-in's hosts agree: each keeps a post in a file of its own, and reads the others'.
//
// Invariants:
// - A run begins once all its hosts have posted the same digest of each other's new random numbers.
//   So nothing that an earlier run has left can take part.
// - No host is more than one step ahead of another, so a post has the notes of two steps.
#pragma once

#include "base/semaphore.h"
#include "burn_in/member.h"

namespace atsfs::burn_in {

using Json = nlohmann::json;

inline constexpr std::string_view directory_name = "burn-in", post_prefix = "host-",
                                  file_prefix = "run-", host_prefix = "burn-in-";

bool is_a_boards_file(const std::string& name);  // in that directory

class Board {
 public:
  Board(EventLoop& loop, Logbook& log, Member& member, size_t hosts);

  // Waits for the other hosts. The first of them then deletes what earlier runs have left.
  Task<Status> meet();
  uint64_t run() const { return post_.run; }
  size_t size() const { return post_.hosts; }
  size_t own() const { return own_; }  // hosts are in the order of their names
  const std::string& name_of(size_t host) const { return hosts_.at(host % size()).name; }

  // Returns each host's note, once all have come to this step.
  Task<Result<std::vector<Json>>> exchange(Json note = {});
  uint64_t step() const { return post_.step; }
  const std::string& awaited() const { return awaited_; }  // for people

  // It posts again, since an array may drop a write, and halts the run if a peer has.
  Task<> tend();
  // Posts the tally. Returns those of all hosts that have posted theirs before `deadline`,
  // which may move.
  Task<std::vector<Tally>> pool_tallies(const Instant& deadline);

  // A sparse file of this run, and its end.
  Task<Result<FileId>> create(uint64_t bytes);
  Task<Status> remove(FileId file);

 private:
  struct Post {
    uint64_t nonce = 0, hosts = 0, run = 0, step = 0;
    Json note, previous_note, tally;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Post, nonce, hosts, run, step, note, previous_note, tally)
  };
  struct Host {
    std::string name;
    FileId file;
    Post post;
  };

  Task<Status> make_directory(Life life);
  Task<Status> make_file(std::string name, uint64_t bytes, FileId* made, Life life);
  Task<Status> unlink(std::string name, Life life);
  Task<Status> find_and_unlink(FileId file, Life life);
  Task<Status> write_post(Handle& handle);
  static Task<Status> read_post(Post* into, Handle& handle);
  Task<Status> look_for_hosts(Life life);
  Task<Status> await_step(Host* host, Life life);
  Task<Status> remove_leftovers(Life life);

  EventLoop& loop_;
  Logbook& log_;
  Member& member_;
  FileId directory_, own_file_;
  Post post_;
  Semaphore posting_{loop_};
  std::vector<Host> hosts_;
  size_t own_ = 0;
  bool has_met_ = false;
  std::string awaited_;
};

}  // namespace atsfs::burn_in
