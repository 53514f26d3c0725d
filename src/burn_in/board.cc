#include "burn_in/board.h"

#include <xxhash.h>

#include <regex>

#include "burn_in/stamped_image.h"
#include "cluster/registry.h"

namespace atsfs::burn_in {
namespace {

constexpr uint64_t most_post_bytes = 64 * KiB;
constexpr Duration gap_between_looks = 20ms;

struct Heading {
  uint64_t length = 0, checksum = 0;
};

}  // namespace

bool is_a_boards_file(const std::string& name) {
  static const std::regex names(fmt::format("{}{}[-._A-Za-z0-9]+|{}[0-9a-f]{{16}}-[0-9a-f]{{16}}",
                                            post_prefix, host_prefix, file_prefix));
  return std::regex_match(name, names);
}

Board::Board(EventLoop& loop, Logbook& log, Member& member, size_t hosts)
    : loop_(loop), log_(log), member_(member), post_{.nonce = loop.random(), .hosts = hosts} {}

Task<Status> Board::make_directory(Life life) {
  const std::string name(directory_name);
  const auto made = co_await life.volume->make_directory(root_directory, name, {.mode = 0700});
  if (!failed_with(made, Code::exists)) CO_TRY(made);
  CO_ASSIGN(const Attributes found, co_await life.volume->lookup(root_directory, name));
  directory_ = found.id;
  co_return ok();
}

Task<Status> Board::make_file(std::string name, uint64_t bytes, FileId* made, Life life) {
  const Result<OpenedFile> created = co_await life.volume->create(directory_, name, {.mode = 0600});
  if (!failed_with(created, Code::exists) && !created) co_return fail(created.error());
  if (created) CO_TRY(co_await created->handle->close());
  CO_ASSIGN(const Attributes found, co_await life.volume->lookup(directory_, name));
  *made = found.id;
  const FileWork resize = [bytes](Handle& handle) { return handle.truncate(bytes); };
  co_return co_await with_file(found.id, resize, life);
}

Task<Status> Board::unlink(std::string name, Life life) {
  const Status status = co_await life.volume->unlink(directory_, name);
  co_return failed_with(status, Code::not_found) ? ok() : status;
}

Task<Status> Board::find_and_unlink(FileId file, Life life) {
  CO_ASSIGN(const std::vector<DirectoryEntry> entries, co_await life.volume->list(directory_));
  const auto entry = std::ranges::find(entries, file, &DirectoryEntry::id);
  if (entry == entries.end()) co_return ok();
  co_return co_await unlink(entry->name, life);
}

Task<Result<FileId>> Board::create(uint64_t bytes) {
  const std::string name = fmt::format("{}{:016x}-{:016x}", file_prefix, run(), loop_.random());
  FileId file;
  CO_TRY(co_await member_.persist(std::bind_front(&Board::make_file, this, name, bytes, &file)));
  co_return file;
}

Task<Status> Board::remove(FileId file) {
  co_return co_await member_.persist(std::bind_front(&Board::find_and_unlink, this, file));
}

Task<Status> Board::write_post(Handle& handle) {
  const auto permit = co_await posting_.acquire();
  const std::string text = Json(post_).dump();
  const Heading heading{text.size(), XXH3_64bits(text.data(), text.size())};
  Bytes bytes(round_up(sizeof heading + text.size(), page_bytes));
  ATSFS_ASSERT(bytes.size() <= most_post_bytes);
  std::memcpy(bytes.data(), &heading, sizeof heading);
  std::memcpy(&bytes[sizeof heading], text.data(), text.size());
  const iovec from = as_iovec(bytes);
  co_return co_await handle.write(0, {&from, 1});
}

// One that is being written, or never was, leaves `into` as it is.
Task<Status> Board::read_post(Post* into, Handle& handle) {
  Heading heading;
  Bytes bytes;
  while (bytes.size() < sizeof heading + heading.length) {
    bytes.resize(round_up(sizeof heading + heading.length, page_bytes));
    const iovec buffer = as_iovec(bytes);
    CO_TRY(co_await handle.read(0, {&buffer, 1}));
    std::memcpy(&heading, bytes.data(), sizeof heading);
    if (heading.length == 0 || heading.length > most_post_bytes) co_return ok();
  }
  const auto text = std::span(bytes).subspan(sizeof heading, heading.length);
  if (XXH3_64bits(text.data(), text.size()) != heading.checksum) co_return ok();
  try {
    *into = Json::parse(text.begin(), text.end()).get<Post>();
  } catch (const Json::exception&) {
    co_return fail(Code::invalid, "a host runs another version of the burn-in");
  }
  co_return ok();
}

Task<Status> Board::look_for_hosts(Life life) {
  CO_ASSIGN(std::vector<DirectoryEntry> entries, co_await life.volume->list(directory_));
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  const Registry& registry = life.volume->registry();
  std::vector<Host> found;
  std::string nonces;
  for (const DirectoryEntry& entry : entries) {
    if (!entry.name.starts_with(post_prefix)) continue;
    Host host{entry.name.substr(post_prefix.size()), entry.id};
    const Peer* const peer = registry.find_live(host.name);
    if (host.name != member_.name() && !(peer && registry.is_answering(peer->incarnation())))
      continue;
    CO_TRY(co_await with_file(entry.id, std::bind_front(read_post, &host.post), life));
    if (host.post.hosts != size()) continue;
    nonces += fmt::format("{} ", host.post.nonce);
    found.push_back(host);
  }
  awaited_ =
      fmt::format("{} hosts that were given --hosts {}; it sees {}", size(), size(), found.size());
  post_.run = found.size() == size() ? XXH3_64bits(nonces.data(), nonces.size()) : 0;
  hosts_ = found;
  co_return co_await with_file(own_file_, std::bind_front(&Board::write_post, this), life);
}

Task<Status> Board::remove_leftovers(Life life) {
  CO_ASSIGN(const std::vector<DirectoryEntry> entries, co_await life.volume->list(directory_));
  const std::string of_this_run = fmt::format("{}{:016x}", file_prefix, run());
  for (const DirectoryEntry& entry : entries) {
    if (is_a_boards_file(entry.name) && entry.name.starts_with(file_prefix) &&
        !entry.name.starts_with(of_this_run))
      CO_TRY(co_await unlink(entry.name, life));
  }
  co_return ok();
}

Task<Status> Board::meet() {
  CO_TRY(co_await member_.persist(std::bind_front(&Board::make_directory, this)));
  const std::string name = std::string(post_prefix) + member_.name();
  CO_TRY(co_await member_.persist(
      std::bind_front(&Board::make_file, this, name, most_post_bytes, &own_file_)));
  for (; !has_met_; co_await loop_.sleep(5 * gap_between_looks)) {
    CO_TRY(co_await member_.persist(std::bind_front(&Board::look_for_hosts, this)));
    own_ = std::ranges::find(hosts_, member_.name(), &Host::name) - hosts_.begin();
    has_met_ =
        run() != 0 && own_ < size() && hosts_[own_].post.nonce == post_.nonce &&
        std::ranges::all_of(hosts_, [&](const Host& each) { return each.post.run == run(); });
  }
  awaited_.clear();
  log_.begin(own_ + 1);
  if (own_ > 0) co_return ok();
  co_return co_await member_.persist(std::bind_front(&Board::remove_leftovers, this));
}

Task<Status> Board::await_step(Host* host, Life life) {
  for (;; co_await loop_.sleep(gap_between_looks)) {
    CO_TRY(log_.check_goes_on());
    Post post;
    CO_TRY(co_await with_file(host->file, std::bind_front(read_post, &post), life));
    if (post.run != run() || post.step < step()) continue;
    host->post = post;
    co_return ok();
  }
}

Task<Result<std::vector<Json>>> Board::exchange(Json note) {
  post_.previous_note = std::exchange(post_.note, std::move(note));
  ++post_.step;
  CO_TRY(co_await member_.persist(own_file_, std::bind_front(&Board::write_post, this)));
  std::vector<Json> notes;
  for (Host& host : hosts_) {
    awaited_ = host.name.substr(host_prefix.size());
    CO_TRY(co_await member_.persist(std::bind_front(&Board::await_step, this, &host)));
    notes.push_back(host.post.step == step() ? host.post.note : host.post.previous_note);
  }
  awaited_.clear();
  co_return notes;
}

// Each looks at one peer, so a halt goes round.
Task<> Board::tend() {
  if (!has_met_) co_return;
  const size_t next = (own_ + 1) % size();
  Post post;
  // The next call makes up for a failure.
  (void)co_await with_file(own_file_, std::bind_front(&Board::write_post, this), member_.life());
  (void)co_await with_file(hosts_[next].file, std::bind_front(read_post, &post), member_.life());
  if (post.nonce == 0) co_return;
  if (post.run != run()) {
    log_.halt(fmt::format("host {} was started again", next + 1));
  } else if (!post.tally.is_null() && !post.tally.get<Tally>().is_complete) {
    log_.halt("another host has stopped");
  }
}

Task<std::vector<Tally>> Board::pool_tallies(const Instant& deadline) {
  std::map<size_t, Tally> tallies{{own_, log_.tally}};
  post_.tally = log_.tally;
  for (bool is_posted = !has_met_; loop_.now() < deadline;) {
    const FileWork post = std::bind_front(&Board::write_post, this);
    if (has_met_) is_posted |= (co_await with_file(own_file_, post, member_.life())).has_value();
    for (size_t host = 0; has_met_ && host < size(); ++host) {
      if (tallies.contains(host)) continue;
      Post found;
      (void)co_await with_file(hosts_[host].file, std::bind_front(read_post, &found),
                               member_.life());  // it is read again
      if (found.run == run() && !found.tally.is_null()) tallies[host] = found.tally.get<Tally>();
    }
    if (is_posted && (!has_met_ || tallies.size() == size())) break;
    co_await loop_.sleep(5 * gap_between_looks);
  }
  std::vector<Tally> all;
  all.reserve(tallies.size());
  for (const auto& [host, tally] : tallies) all.push_back(tally);
  co_return all;
}

}  // namespace atsfs::burn_in
