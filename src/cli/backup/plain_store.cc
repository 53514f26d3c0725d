#include <fcntl.h>

#include <map>

#include "cli/backup/store.h"
#include "cli/backup/wire.h"
#include "cli/staged_file.h"

namespace atsfs::cli::backup {
namespace {

constexpr std::string_view ending = ".stream";
// A stream that only later ones need is merged into them once it is at most so many times their
// size. So a large one is seldom rewritten, and a chain stays short.
constexpr uint64_t merge_ratio = 4;

struct Link {
  uint64_t identity = 0, base = 0, bytes = 0;
};
using Links = std::map<uint64_t, Link>;

// From a full stream up to `identity`. It is empty if one is missing.
std::vector<Link> chain_to(const Links& links, uint64_t identity) {
  std::vector<Link> chain;
  for (; identity != 0; identity = chain.front().base) {
    const auto found = links.find(identity);
    if (found == links.end() || chain.size() == links.size()) return {};
    chain.insert(chain.begin(), found->second);
  }
  return chain;
}

class PlainStore : public Store {
 public:
  explicit PlainStore(fs::path directory) : directory_(std::move(directory)) {}

  Result<std::set<uint64_t>> contents(const std::string& disk) override {
    ASSIGN(const Links links, links_of(disk));
    std::set<uint64_t> whole;
    for (const auto& [identity, link] : links) {
      if (!chain_to(links, identity).empty()) whole.insert(identity);
    }
    return whole;
  }

  Status add(const DiskRecord& record, Stream& stream) override {
    TRY(make_parent(home_of(record.disk)));
    TRY(make_directory(home_of(record.disk)));
    if (stream.header.is_of_a_clone) TRY(share_origin(record));
    ASSIGN(const Links links, links_of(record.disk));
    if (stream.header.has_base() && chain_to(links, stream.header.base_identity.value).empty())
      return fail(Code::not_found, "the destination lacks the base '{}'", stream.header.base_name);
    return write(record.disk, stream);
  }

  Result<Stream> read(const DiskRecord& record, uint64_t identity, bool from_origin) override {
    ASSIGN(const Links links, links_of(record.disk));
    const std::vector<Link> chain = chain_to(links, identity);
    const auto first =
        std::ranges::find(chain, from_origin ? record.origin.identity : 0, &Link::base);
    if (first == chain.end()) {
      return fail(Code::not_found, "a stream is missing from {}", home_of(record.disk).string());
    }
    return open_merged(record.disk, {first, chain.end()});
  }

  Status prune(const DiskRecord& record) override {
    Status merged;
    for (const Backup& backup : record.backups) {
      if (const Status status = shorten_chain(record, backup.identity); merged) merged = status;
    }
    TRY(remove_unneeded(record));
    return merged;
  }

  Status remove(const std::string& disk) override {
    std::error_code error;
    fs::remove_all(home_of(disk), error);
    if (!error) return ok();
    return fail(Code::io, "cannot remove {}: {}", home_of(disk).string(), error.message());
  }

 private:
  fs::path home_of(const std::string& disk) const { return spread(directory_, disk); }
  fs::path path_of(const std::string& disk, uint64_t identity) const {
    return home_of(disk) / (in_hex(identity) + std::string(ending));
  }

  // A stream whose header is damaged is as good as missing.
  Result<Links> links_of(const std::string& disk) const {
    ASSIGN(const std::vector<std::string> names, names_in(home_of(disk)));
    Links links;
    for (const std::string& name : names) {
      if (!name.ends_with(ending)) continue;
      const fs::path path = home_of(disk) / name;
      const Result<Stream> stream = stream_in_file(path);
      if (failed_with(stream, Code::io)) TRY(stream);
      if (!stream || path != path_of(disk, stream->header.identity.value)) continue;
      std::error_code ignored;
      const uint64_t identity = stream->header.identity.value;
      links[identity] = {identity, stream->header.base_identity.value, file_size(path, ignored)};
    }
    return links;
  }

  Status share_origin(const DiskRecord& record) const {
    ASSIGN(const Links links, links_of(record.origin.disk()));
    for (const Link& one : chain_to(links, record.origin.identity)) {
      const fs::path from = path_of(record.origin.disk(), one.identity);
      const fs::path to = path_of(record.disk, one.identity);
      if (link(from.c_str(), to.c_str()) == 0 || errno == EEXIST) continue;
      ASSIGN(Stream copy, stream_in_file(from));  // this filesystem has no hard links
      TRY(write(record.disk, copy));
    }
    return ok();
  }

  Status write(const std::string& disk, Stream& stream) const {
    const fs::path path = path_of(disk, stream.header.identity.value);
    ASSIGN(const auto file, StagedFile::create(path, 0600));
    Wire wire{FileDescriptor(), FileDescriptor(dup(file->descriptor()))};
    auto about_the_file = [&](const Status& status) -> Status {
      return status ? ok() : fail(Code::io, "{}: {}", path.string(), status.error().message);
    };
    TRY(encode(stream, [&](auto bytes) { return about_the_file(wire.write(bytes)); }));
    TRY(about_the_file(wire.end_output()));
    return file->commit(true, ok);
  }

  Result<Stream> open_merged(const std::string& disk, std::span<const Link> chain) const {
    std::vector<Stream> streams;
    for (const Link& link : chain) {
      ASSIGN(streams.emplace_back(), stream_in_file(path_of(disk, link.identity)));
      if (streams.back().header.base_identity.value != link.base)
        return fail(Code::busy, "{} has changed meanwhile", path_of(disk, link.identity).string());
    }
    return merge(std::move(streams));
  }

  // The merged stream replaces that of `identity`, whose content it has too.
  Status shorten_chain(const DiskRecord& record, uint64_t identity) const {
    ASSIGN(const Links links, links_of(record.disk));
    const std::vector<Link> chain = chain_to(links, identity);
    if (chain.empty()) return ok();
    auto first = chain.end() - 1;
    uint64_t later_bytes = first->bytes;
    for (auto link = first; link != chain.begin();) {
      --link;
      if (record.find(link->identity) || link->identity == record.origin.identity) break;
      if (link->bytes <= std::max(merge_ratio * later_bytes, MiB)) first = link;
      later_bytes += link->bytes;
    }
    if (first == chain.end() - 1) return ok();
    ASSIGN(Stream merged, open_merged(record.disk, {first, chain.end()}));
    return write(record.disk, merged);
  }

  // While a chain is broken nobody knows what it needs, should its missing stream come back.
  Status remove_unneeded(const DiskRecord& record) const {
    ASSIGN(const Links links, links_of(record.disk));
    std::set<fs::path> needed;
    for (const Backup& backup : record.backups) {
      const std::vector<Link> chain = chain_to(links, backup.identity);
      if (chain.empty()) return ok();
      for (const Link& link : chain) needed.insert(path_of(record.disk, link.identity));
    }
    ASSIGN(const std::vector<std::string> names, names_in(home_of(record.disk)));
    for (const std::string& name : names) {
      const fs::path path = home_of(record.disk) / name;
      const bool is_ours = name.ends_with(ending) || name.starts_with(".atsfs-cp-");
      if (is_ours && !needed.contains(path) && unlink(path.c_str()) != 0)
        return fail_with_errno(Code::io, "cannot remove {}", path.string());
    }
    return ok();
  }

  const fs::path directory_;
};

}  // namespace

std::unique_ptr<Store> make_plain_store(const fs::path& directory) {
  return std::make_unique<PlainStore>(directory);
}

}  // namespace atsfs::cli::backup
