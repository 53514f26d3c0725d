// Small reads in a row, with no lease, of a file that has no writer.
//
// Each still reads the lease after it began, as any read of a view does (views.h). That shows that
// this host is not fenced, and that no writer has come since the view was loaded. So bytes that
// were read earlier through the same view are as good as new ones, and a read takes one round trip
// in place of two. See journal/reading-ahead.md.
#pragma once

#include "base/recent.h"
#include "map/content.h"

namespace atsfs {

class Image;

class ReadAhead {
 public:
  static ReadAhead& of(ImageContext& context);
  // For a reader that is known to begin there soon. Nobody waits for it.
  static void expect_a_read_of_the_start(Image& image);

  // Like Content::read(). `view` had no writer when it was loaded.
  Task<Result<uint64_t>> read(std::shared_ptr<Content> view, uint64_t offset, Buffers into);

 private:
  struct Run {
    std::weak_ptr<Content> view;
    uint64_t next = 0;   // where its reader will go on
    uint64_t first = 0;  // of `bytes`
    uint64_t tried_to = 0;
    Bytes bytes;
  };

  static Task<> read_the_start(std::shared_ptr<Image> image);
  std::shared_ptr<Run> run_of(const std::shared_ptr<Content>& view);
  Task<> fill(Run& run, Content& view, uint64_t offset);

  Recent<FileId, std::shared_ptr<Run>> runs_{8};
  size_t fills_ = 0;
};

}  // namespace atsfs
