// Reading with no lease, while another host may be writing.
//
// A view is the last checkpoint, and each answer from it is checked afterwards: if the lease record
// shows that a block may have been reused since the view was loaded, the answer is thrown away
// (P6).
#pragma once

#include "image/custody.h"
#include "image/publication.h"

namespace atsfs {

// A map with no lease behind it, and the lease record as it was before the map was read.
struct View {
  std::shared_ptr<Content> content;
  LeaseRecord basis;
};

class Views {
 public:
  Views(ImageContext& context, FileId id, Custody& custody);

  // Nothing if this host has had a lease meanwhile.
  Task<Result<std::optional<View>>> get(ByteRange wanted);
  Task<Result<bool>> is_still_true(const View& view);
  // Loads a view that has every close on another host (P10). False if a lease came between.
  Task<Result<bool>> refresh() { return load(std::nullopt); }
  // Reads from now on need a view that was loaded from now on.
  void expire();
  bool is_waiting() const { return !waiting_.is_free() || !held_up_.is_free(); }  // for the writer

 private:
  // Loads overlap, and each draws a ticket as it begins.
  struct Start {
    uint64_t ticket = 0;
    Instant time;
  };

  Start start() { return {++tickets_, session_.runtime().now()}; }
  Task<Result<bool>> load(std::optional<Start> published_since);

  ImageContext& context_;
  Session& session_;
  const FileId id_;
  Custody& custody_;
  uint64_t tickets_ = 0, shown_ = 0, expired_ = 0;
  uint64_t moves_when_shown_ = 0;
  Instant expires_;
  Semaphore waiting_;  // for the writer to publish: one does it for all
  Semaphore held_up_;  // likewise for a silent writer, in a line that other reads can pass
};

}  // namespace atsfs
