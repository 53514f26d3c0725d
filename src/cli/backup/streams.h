// Streams of `atsfs send`, as values that can be relabelled, merged, compared and received.
#pragma once

#include <filesystem>
#include <optional>

#include "cli/listed_snapshots.h"
#include "layout/backup_stream.h"

namespace atsfs::cli::backup {

struct Stream {
  StreamHeader header;
  // As StreamDecoder::next(). The end comes only if all before it was right.
  std::function<Result<StreamRecord>(Bytes& data)> next;
};

using ByteSink = std::function<Status(std::span<const uint8_t>)>;

Result<Stream> decode(StreamDecoder::Source source);
Status encode(Stream& stream, const ByteSink& sink);

Result<Stream> stream_in_file(const std::filesystem::path& path);
// `content` has at most the length of one record.
Stream stream_of_bytes(StreamHeader header, std::string content);
// From `atsfs send`. It fails if the names have come to mean other snapshots.
Result<Stream> stream_of_snapshot(const ListedSnapshot& snapshot,
                                  const std::optional<ListedSnapshot>& base);
// Through `atsfs receive`, with those options. `count` hears of the bytes.
Status receive_into(const std::filesystem::path& image, Stream& stream,
                    std::vector<std::string> options = {},
                    const std::function<void(size_t)>& count = {});

// One stream with the effect of all. Each is the base of the next.
Stream merge(std::vector<Stream> chain);
// Of the content that a full stream stands for, however that is cut into records.
Result<uint64_t> digest_of(Stream& stream);

}  // namespace atsfs::cli::backup
