#include "cli/backup/streams.h"

#include <fcntl.h>
#include <xxhash.h>

#include "base/assert.h"
#include "cli/backup/wire.h"

namespace atsfs::cli::backup {
namespace {

using Kind = StreamRecord::Kind;

class Merger {
 public:
  explicit Merger(std::vector<Stream> chain)
      : size_(chain.back().header.size), has_base_(chain.front().header.has_base()) {
    for (auto one = chain.rbegin(); one != chain.rend(); ++one) layers_.push_back({*one});
  }

  Result<StreamRecord> next(Bytes& data) {
    while (position_ < size_) {
      const uint64_t begin = position_;
      ASSIGN(const Layer* top, pass_a_piece());
      if (top && top->record.kind == Kind::data) {
        const auto first = top->data.begin() + ptrdiff_t(begin - top->record.offset);
        data.assign(first, first + ptrdiff_t(position_ - begin));
        return StreamRecord::of_data(begin, data);
      }
      data.clear();
      if (top && has_base_) return StreamRecord{Kind::zeros, begin, position_ - begin};
    }
    for (Layer& layer : layers_) TRY(layer.advance_to(UINT64_MAX - 1));
    data.clear();
    return StreamRecord{};
  }

 private:
  struct Layer {
    Stream stream;
    StreamRecord record{Kind::zeros};
    Bytes data{};

    uint64_t end() const { return record.offset + record.length; }
    // What an image had beyond its size is gone, even if it grows again.
    Status advance_to(uint64_t position) {
      while (end() <= position) {
        ASSIGN(record, stream.next(data));
        const uint64_t size = stream.header.size;
        if (record.kind == Kind::end) record = {Kind::zeros, size, UINT64_MAX - size};
      }
      return ok();
    }
  };

  // Returns the layer that has the piece, or null if none has changed it.
  Result<const Layer*> pass_a_piece() {
    uint64_t end = size_;
    for (Layer& layer : layers_) {
      TRY(layer.advance_to(position_));
      if (layer.record.offset <= position_) {
        position_ = std::min(end, layer.end());
        return &layer;
      }
      end = std::min(end, layer.record.offset);
    }
    position_ = end;
    return nullptr;
  }

  const uint64_t size_;
  const bool has_base_;
  std::vector<Layer> layers_;  // the newest first
  uint64_t position_ = 0;
};

// A sum over the pages that are not all zeros.
class Digest {
 public:
  void add(uint64_t offset, std::span<const uint8_t> bytes) {
    while (!bytes.empty()) {
      if (offset / page_.size() != number_) end_page();
      number_ = offset / page_.size();
      const size_t within = offset % page_.size();
      const size_t count = std::min(bytes.size(), page_.size() - within);
      std::memcpy(&page_[within], bytes.data(), count);
      bytes = bytes.subspan(count);
      offset += count;
    }
  }

  uint64_t finish(uint64_t size) {
    end_page();
    return sum_ + size;
  }

 private:
  void end_page() {
    if (!is_all_zeros(page_)) sum_ += XXH3_64bits_withSeed(page_.data(), page_.size(), number_);
    page_.fill(0);
  }

  std::array<uint8_t, 4 * KiB> page_{};
  uint64_t number_ = 0, sum_ = 0;
};

// `explain` may replace each failure, and `finish` comes before the end.
Result<Stream> decode_with(StreamDecoder::Source source, const std::function<Error(Error)>& explain,
                           const std::function<Status()>& finish) {
  Result<Stream> stream = decode(std::move(source));
  if (!stream) return fail(explain(stream.error()));
  stream->next = [explain, finish, next = stream->next](Bytes& data) -> Result<StreamRecord> {
    const Result<StreamRecord> record = next(data);
    if (!record) return fail(explain(record.error()));
    if (record->kind == Kind::end) TRY(finish());
    return record;
  };
  return stream;
}

}  // namespace

Result<Stream> decode(StreamDecoder::Source source) {
  ASSIGN(StreamDecoder begun, StreamDecoder::begin(std::move(source)));
  const auto decoder = std::make_shared<StreamDecoder>(std::move(begun));
  return Stream{decoder->header(), [decoder](Bytes& data) { return decoder->next(data); }};
}

Status encode(Stream& stream, const ByteSink& sink) {
  StreamEncoder encoder;
  TRY(sink(encoder.encode(stream.header)));
  for (Bytes data;;) {
    ASSIGN(const StreamRecord record, stream.next(data));
    TRY(sink(encoder.encode(record)));
    if (record.kind == Kind::end) return ok();
    if (record.kind == Kind::data) TRY(sink(data));
  }
}

Result<Stream> stream_in_file(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return fail_with_errno(errno == ENOENT ? Code::not_found : Code::io, "cannot open {}",
                           path.string());
  }
  const auto wire = std::make_shared<Wire>(std::move(file), FileDescriptor());
  auto explain = [path](const Error& error) {
    return Error{error.code, path.string() + ": " + error.message};
  };
  return decode_with(std::bind_front(&Wire::read, wire), explain, ok);
}

Stream stream_of_bytes(StreamHeader header, std::string content) {
  ATSFS_ASSERT(content.size() <= StreamRecord::max_data_bytes);
  header.size = content.size();
  auto next = [rest = std::move(content)](Bytes& data) mutable -> Result<StreamRecord> {
    data.assign(rest.begin(), rest.end());
    rest.clear();
    return data.empty() ? StreamRecord{} : StreamRecord::of_data(0, data);
  };
  return {std::move(header), std::move(next)};
}

Result<Stream> stream_of_snapshot(const ListedSnapshot& snapshot,
                                  const std::optional<ListedSnapshot>& base) {
  std::vector<std::string> words{"send", snapshot.path()};
  if (base) words.push_back("--incremental=" + base->path());
  ASSIGN(const auto child, Child::start_atsfs(words));
  ASSIGN(
      Stream stream,
      decode_with([child](std::span<uint8_t> into) { return child->wire().read(into); },
                  std::bind_front(&Child::explain, child), std::bind_front(&Child::finish, child)));
  if (stream.header.identity == snapshot.id.identity &&
      stream.header.base_identity == (base ? base->id.identity : SnapshotIdentity{}))
    return stream;
  return fail(Code::stale, "{} has been replaced meanwhile", snapshot.path());
}

Status receive_into(const fs::path& image, Stream& stream, std::vector<std::string> options,
                    const std::function<void(size_t)>& count) {
  options.insert(options.begin(), {"receive", image});
  ASSIGN(const auto child, Child::start_atsfs(std::move(options)));
  Status written;
  const Status status = encode(stream, [&](std::span<const uint8_t> bytes) {
    if (count) count(bytes.size());
    return written = child->wire().write(bytes);
  });
  const Status received = child->finish();
  return status || !written ? (received ? status : received) : status;
}

Stream merge(std::vector<Stream> chain) {
  ATSFS_ASSERT(!chain.empty());
  if (chain.size() == 1) return chain.front();
  StreamHeader header = chain.back().header;
  header.base_identity = chain.front().header.base_identity;
  header.base_name = chain.front().header.base_name;
  header.is_of_a_clone = chain.front().header.is_of_a_clone;
  return {header, std::bind_front(&Merger::next, std::make_shared<Merger>(std::move(chain)))};
}

Result<uint64_t> digest_of(Stream& stream) {
  ATSFS_ASSERT(!stream.header.has_base());
  Digest digest;
  for (Bytes data;;) {
    ASSIGN(const StreamRecord record, stream.next(data));
    if (record.kind == Kind::end) return digest.finish(stream.header.size);
    digest.add(record.offset, data);
  }
}

}  // namespace atsfs::cli::backup
