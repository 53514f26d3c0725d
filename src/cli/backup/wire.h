// Talks to another process over two pipes. A message is a line of JSON. Bytes of unknown length go
// in frames, each after its length in four bytes, and an empty frame ends them.
#pragma once

#include <optional>
#include <span>

#include "base/buffers.h"
#include "base/file_descriptor.h"
#include "cli/backup/documents.h"

namespace atsfs::cli::backup {

class Wire {
 public:
  Wire(FileDescriptor input, FileDescriptor output)
      : input_(std::move(input)), output_(std::move(output)) {}

  // A read fails after so long a silence.
  void set_patience(std::optional<Duration> patience) { patience_ = patience; }

  // Less than all only at the end of the input.
  Result<size_t> read(std::span<uint8_t> into);
  Status write(std::span<const uint8_t> bytes);
  Status end_output();

  // Code::no_more_data at the end of the input.
  Result<Json> receive();
  Status send(const Json& message);

  // As read(), up to the empty frame, which it passes only by returning less than all.
  Result<size_t> read_framed(std::span<uint8_t> into);
  Status write_frame(std::span<const uint8_t> bytes);
  Status end_frames();

 private:
  Status refill();
  Status flush();

  FileDescriptor input_, output_;
  std::optional<Duration> patience_;
  Bytes received_, unsent_;
  std::span<const uint8_t> unread_;
  uint32_t left_in_frame_ = 0;
};

// A program whose input and output are a Wire. If it is not waited for, it is killed.
class Child {
 public:
  static Result<std::shared_ptr<Child>> start(const std::vector<std::string>& words);
  // A command of this very program.
  static Result<std::shared_ptr<Child>> start_atsfs(std::vector<std::string> words);

  Child(pid_t process, std::string name, Wire wire, FileDescriptor complaints)
      : process_(process),
        name_(std::move(name)),
        wire_(std::move(wire)),
        complaints_(std::move(complaints)) {}
  Child(const Child&) = delete;
  ~Child();

  Wire& wire() { return *wire_; }
  // Closes the pipes, and waits. A failure has what the program said.
  Status finish();
  // Likewise, after `error` on its wire. Its own words explain more, if it has failed.
  Error explain(Error error);

 private:
  pid_t process_;
  const std::string name_;
  std::optional<Wire> wire_;
  const FileDescriptor complaints_;
};

Status run_atsfs(std::vector<std::string> words);

}  // namespace atsfs::cli::backup
