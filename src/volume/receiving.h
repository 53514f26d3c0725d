// Gives an image that exists the content of a stream, all or nothing, through a Draft.
//
// `atsfs receive` has verified the stream and kept it in a file with no name. It has both files
// open on this host, and the image locked as a guest would. Once it has lost either, by its death
// or by a fence, nothing more is done for it.
#pragma once

#include "layout/snapshot_table.h"
#include "volume/volume.h"

namespace atsfs {

struct ReceiveOrder {
  FileId image, spool;
  uint64_t size_before = 0;  // of the image, when it was first asked
  RequestId request;         // an order may be given again, and takes effect once
  bool is_repeated = false;
};

// Code::interrupted asks for the same order again.
Task<Status> receive_stream(Volume& volume, ReceiveOrder order);

}  // namespace atsfs
