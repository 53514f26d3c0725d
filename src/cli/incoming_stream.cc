#include "cli/incoming_stream.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "cli/aligned_bytes.h"
#include "cli/pipeline.h"
#include "cli/progress_line.h"

namespace atsfs::cli {
namespace {

// Holes are passed over, where the filesystem knows of them.
Status write_zeros(int file, uint64_t begin, uint64_t end) {
  const Bytes zeros(block_bytes);
  for (; begin < end; begin += zeros.size()) {
    const off_t data = lseek(file, off_t(begin), SEEK_DATA);
    if (data >= off_t(end) || (data < 0 && errno == ENXIO)) break;
    if (data >= 0) begin = data;
    TRY(write_all(file, std::span(zeros).first(std::min(zeros.size(), end - begin)), begin,
                  "write the image"));
  }
  return ok();
}

Status apply_record(int file, const StreamRecord& record, const Bytes& data) {
  if (record.kind == StreamRecord::Kind::data) {
    const AlignedBytes aligned(data.size());
    std::ranges::copy(data, aligned.span().begin());
    return write_all(file, aligned.span(), record.offset, "write the image");
  }
  const int punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  if (fallocate(file, punch, off_t(record.offset), off_t(record.length)) == 0) return ok();
  if (errno == EOPNOTSUPP) return write_zeros(file, record.offset, record.offset + record.length);
  return fail_with_errno(Code::io, "cannot make a hole in the image");
}

}  // namespace

Result<IncomingStream::File> IncomingStream::buffered(int descriptor, const char* mode) {
  std::FILE* const file = fdopen(dup(descriptor), mode);
  if (!file) return fail_with_errno(Code::io, "cannot open the stream");
  return File(file, std::fclose);
}

Result<IncomingStream> IncomingStream::open(int descriptor, bool shows_progress) {
  ASSIGN(const File file, buffered(descriptor, "r"));
  auto source = [file](std::span<uint8_t> into) -> Result<size_t> {
    const size_t count = std::fread(into.data(), 1, into.size(), file.get());
    if (std::ferror(file.get())) return fail_with_errno(Code::io, "cannot read the stream");
    return count;
  };
  ASSIGN(StreamDecoder decoder, StreamDecoder::begin(source));
  return IncomingStream(std::move(decoder), shows_progress);
}

Status IncomingStream::read_records(const std::function<Status(StreamRecord, Bytes)>& take) {
  ProgressLine line(shows_progress_);
  for (uint64_t written = 0;;) {
    Bytes data;
    ASSIGN(const StreamRecord record, decoder_.next(data));
    written += data.size();
    TRY(take(record, std::move(data)));
    const bool is_over = record.kind == StreamRecord::Kind::end;
    line.update({is_over ? header().size : record.offset + record.length, header().size, written});
    if (is_over) return ok();
  }
}

Status IncomingStream::apply_to(int file) {
  // The size comes first, because the kernel does not run writes past the end in parallel.
  if ((!header().has_base() && ftruncate(file, 0) != 0) ||
      ftruncate(file, off_t(header().size)) != 0) {
    return fail_with_errno(Code::io, "cannot set the size of the image");
  }
  Pipeline<Status> writes;
  TRY(read_records([&](StreamRecord record, Bytes data) -> Status {
    while (writes.is_full()) TRY(writes.take());
    const uint64_t bytes = data.size();
    if (record.kind != StreamRecord::Kind::end)
      writes.add(bytes, std::bind_front(apply_record, file, record, std::move(data)));
    return ok();
  }));
  while (!writes.is_empty()) TRY(writes.take());
  return fsync(file) == 0 ? ok() : fail_with_errno(Code::io, "cannot sync the image");
}

Status IncomingStream::make_room_in(int file) {
  const auto size = off_t(header().size);
  if (lseek(file, 0, SEEK_END) < size && ftruncate(file, size) != 0)
    return fail_with_errno(Code::io, "cannot set the size of the image");
  shows_progress_ = false;
  return read_records([&](StreamRecord record, const Bytes& data) -> Status {
    if (data.empty() ||
        fallocate(file, FALLOC_FL_KEEP_SIZE, off_t(record.offset), off_t(record.length)) == 0 ||
        errno == EOPNOTSUPP)
      return ok();
    return fail_with_errno(Code::io, "cannot make room in the image");
  });
}

Result<ChangedRanges> IncomingStream::list_changes() {
  ChangedRanges ranges;
  TRY(read_records([&](StreamRecord record, const Bytes&) {
    if (record.kind == StreamRecord::Kind::end) return ok();
    if (ranges.empty() || ranges.back().second != record.offset)
      ranges.emplace_back(record.offset, 0);
    ranges.back().second = record.offset + record.length;
    return ok();
  }));
  return ranges;
}

Result<IncomingStream> IncomingStream::spool_to(int spool) {
  ASSIGN(const File file, buffered(spool, "w"));
  StreamEncoder encoder;
  auto put = [&](const Bytes& bytes) {
    return bytes.empty() || std::fwrite(bytes.data(), 1, bytes.size(), file.get()) == bytes.size();
  };
  auto cannot_keep = [] { return fail_with_errno(Code::io, "cannot keep the stream for a while"); };
  if (!put(encoder.encode(header()))) return cannot_keep();
  TRY(read_records([&](StreamRecord record, const Bytes& data) {
    return put(encoder.encode(record)) && put(data) ? ok() : cannot_keep();
  }));
  if (std::fflush(file.get()) != 0 || lseek(spool, 0, SEEK_SET) != 0) return cannot_keep();
  return open(spool, shows_progress_);
}

}  // namespace atsfs::cli
