// A stream from `atsfs send`, on its way into a file.
#pragma once

#include <cstdio>
#include <memory>

#include "layout/backup_stream.h"

namespace atsfs::cli {

using ChangedRanges = std::vector<std::pair<uint64_t, uint64_t>>;  // begins and ends, in order

class IncomingStream {
 public:
  // Reads the header, from where `descriptor` stands.
  static Result<IncomingStream> open(int descriptor, bool shows_progress);

  const StreamHeader& header() const { return decoder_.header(); }
  bool shows_progress() const { return shows_progress_; }

  // Only one of these five may be called, and once.
  // Gives `file` the stream's size and writes to it, so a failure leaves that half done. A file
  // that has the base's content, or is half done, then has the snapshot's.
  Status apply_to(int file);
  // Gives `file` the length and the space that apply_to() will need, as far as its filesystem can
  // promise that. No byte of it changes.
  Status make_room_in(int file);
  // Verifies all of it, keeps it in the empty file `spool`, and returns it from there.
  Result<IncomingStream> spool_to(int spool);
  Result<ChangedRanges> list_changes();
  Status skip() {
    return read_records([](StreamRecord, const Bytes&) { return ok(); });
  }

 private:
  using File = std::shared_ptr<std::FILE>;

  IncomingStream(StreamDecoder decoder, bool shows_progress)
      : decoder_(std::move(decoder)), shows_progress_(shows_progress) {}
  static Result<File> buffered(int descriptor, const char* mode);
  // For each record up to the end, and with that.
  Status read_records(const std::function<Status(StreamRecord, Bytes)>& take);

  StreamDecoder decoder_;
  bool shows_progress_;
};

}  // namespace atsfs::cli
