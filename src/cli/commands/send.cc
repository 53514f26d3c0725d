#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "cli/aligned_bytes.h"
#include "cli/command.h"
#include "cli/listed_snapshots.h"
#include "cli/pipeline.h"
#include "cli/progress_line.h"
#include "layout/backup_stream.h"

namespace atsfs::cli {
namespace {

// Zeros within data are looked for in these units. Less would cost the receiver more than it saves.
constexpr uint64_t least_zeros = 64 * KiB;

struct Options {
  std::string snapshot;
  std::optional<std::string> base;
  bool progress = false;
};

// Part of an extent, as the stream will have it.
struct Piece {
  uint64_t offset = 0;
  AlignedBytes bytes{0};
  std::vector<StreamRecord> records;
};

Result<Piece> read_piece(int file, ChangedExtent extent) {
  using enum StreamRecord::Kind;
  if (extent.is_zero) return Piece{.records = {{zeros, extent.offset, extent.length}}};
  Piece piece{extent.offset, AlignedBytes(extent.length)};
  const std::span<uint8_t> bytes = piece.bytes.span();
  TRY(read_all(file, bytes, extent.offset, "read the snapshot"));
  for (uint64_t at = 0; at < bytes.size(); at += least_zeros) {
    const auto part = bytes.subspan(at, std::min(least_zeros, bytes.size() - at));
    const StreamRecord::Kind kind = is_all_zeros(part) ? zeros : data;
    if (piece.records.empty() || piece.records.back().kind != kind)
      piece.records.push_back({kind, extent.offset + at});
    piece.records.back().length += part.size();
  }
  for (StreamRecord& record : piece.records) {
    const auto part = bytes.subspan(record.offset - extent.offset, record.length);
    if (record.kind == data) record = StreamRecord::of_data(record.offset, part);
  }
  return piece;
}

class Sender {
 public:
  Sender(int file, StreamHeader header, bool shows_progress)
      : file_(file), header_(std::move(header)), line_(shows_progress) {}

  Status send(const std::vector<ChangedExtent>& extents) {
    TRY(put(encoder_.encode(header_)));
    for (const auto& [offset, length, is_zero] : extents) {
      for (uint64_t at = offset, end = offset + length; at < end;) {
        const uint64_t next = is_zero ? end : std::min(end, round_up(at + 1, block_bytes));
        while (pieces_.is_full()) TRY(put_next_piece());
        const ChangedExtent part{at, next - at, is_zero};
        pieces_.add(is_zero ? 0 : part.length, std::bind_front(read_piece, file_, part));
        at = next;
      }
    }
    while (!pieces_.is_empty()) TRY(put_next_piece());
    TRY(put(encoder_.encode(StreamRecord{})));
    if (std::fflush(stdout) != 0) return fail_with_errno(Code::io, "cannot write the stream");
    line_.update({header_.size, header_.size, sent_bytes_});
    return ok();
  }

 private:
  Status put_next_piece() {
    ASSIGN(const Piece piece, pieces_.take());
    for (const StreamRecord& record : piece.records) {
      const bool has_data = record.kind == StreamRecord::Kind::data;
      if (has_data || header_.has_base()) TRY(put(encoder_.encode(record)));
      if (has_data)
        TRY(put(piece.bytes.span().subspan(record.offset - piece.offset, record.length)));
      line_.update({record.offset + record.length, header_.size, sent_bytes_});
    }
    return ok();
  }

  Status put(std::span<const uint8_t> bytes) {
    sent_bytes_ += bytes.size();
    if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size()) return ok();
    return fail_with_errno(Code::io, "cannot write the stream");
  }

  const int file_;
  const StreamHeader header_;
  StreamEncoder encoder_;
  ProgressLine line_;
  uint64_t sent_bytes_ = 0;
  Pipeline<Result<Piece>> pieces_;
};

Result<int> run(const Options& options) {
  if (isatty(STDOUT_FILENO))
    return fail(Code::invalid, "the stream is binary; pipe it to `atsfs receive`, or to a file");
  ASSIGN(const ListedSnapshot snapshot, find_snapshot(options.snapshot));
  StreamHeader header{.size = snapshot.size,
                      .time = snapshot.time,
                      .identity = snapshot.id.identity,
                      .name = snapshot.name};
  std::optional<ListedSnapshot> base;
  if (options.base) {
    ASSIGN(base, find_base_of(snapshot, *options.base));
    if (base->id == snapshot.id) return fail(Code::invalid, "a snapshot cannot be its own base");
    header.base_identity = base->id.identity;
    header.base_name = base->name;
    header.is_of_a_clone = base->id.file != snapshot.id.file;
  }
  const FileDescriptor file(open(snapshot.path().c_str(), O_RDONLY));
  struct stat status;
  if (!file || fstat(file.number(), &status) != 0)
    return fail_with_errno(Code::io, "cannot open {}", snapshot.path());
  if (status.st_ino != snapshot.id.inode_number()) {
    return fail(Code::exists, "another file has the name {}, and hides the snapshot; rename that",
                snapshot.path());
  }
  header.mode = status.st_mode & 0777;
  ASSIGN(const std::vector<ChangedExtent> extents, list_changes(snapshot, base));
  fcntl(STDOUT_FILENO, F_SETPIPE_SZ, int(block_bytes));
  TRY(Sender(file.number(), header, options.progress).send(extents));
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("SNAPSHOT", options->snapshot, "IMAGE@NAME")->required();
  app.add_option("-i,--incremental", options->base,
                 "Send only what differs from this snapshot, which the receiver has. "
                 "For a clone it may be the origin, as IMAGE@NAME")
      ->type_name("OLD");
  app.add_flag("--progress", options->progress, "Show progress even without a terminal");
  add_examples(app,
               {"atsfs send /srv/vms/web.raw@monday | atsfs receive /backup/web.raw",
                "atsfs send -i monday /srv/vms/web.raw@tuesday > /backup/web-tuesday.stream",
                "atsfs send -i /srv/vms/debian.raw@ready /srv/vms/web.raw@monday > web.stream"});
  return [options] { return run(*options); };
}

const Command command("send", "Write a snapshot, or its changes, as a stream for `atsfs receive`",
                      define);

}  // namespace
}  // namespace atsfs::cli
