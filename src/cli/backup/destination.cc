#include "cli/backup/destination.h"

#include <thread>

#include "cli/backup/repository.h"

namespace atsfs::cli::backup {
namespace {

constexpr const char* default_ssh =
    "ssh -T -o BatchMode=yes -o ConnectTimeout=30 -o ServerAliveInterval=15";
// An sshd drops logins while it has too many, as when all hosts begin together.
constexpr int most_logins = 4;
constexpr Duration wait_for_a_greeting = 5min;

}  // namespace

Result<Address> Address::parse(const std::string& text, const std::string& ssh) {
  const size_t bracket = text.find("]:");
  const size_t colon = bracket < text.find('/') ? bracket + 1 : text.find(':');
  if (text.empty()) return fail(Code::invalid, "the destination's name is empty");
  if (colon >= text.find('/')) {
    if (!ssh.empty()) return fail(Code::invalid, "--ssh is for a destination like HOST:DIRECTORY");
    std::error_code ignored;
    const fs::path directory = (fs::absolute(text, ignored) / "").lexically_normal();
    return Address{.directory = directory.parent_path()};
  }
  Address address{text.substr(0, colon), text.substr(colon + 1), ssh};
  while (address.directory.size() > 1 && address.directory.ends_with('/'))
    address.directory.pop_back();
  if (address.host.empty() || address.host.starts_with('-') ||
      !address.directory.starts_with('/') || address.directory.starts_with("//"))
    return fail(Code::invalid, "write a destination as /DIRECTORY or HOST:/DIRECTORY: {:?}", text);
  return address;
}

Status Destination::start(bool may_create) {
  std::vector<std::string> words{"atsfs", "backup", "serve"};
  if (!address_.host.empty()) {
    std::string host = address_.host;
    std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
    const std::string ssh = address_.ssh.empty() ? default_ssh : address_.ssh;
    words.insert(words.begin(), {"/bin/sh", "-c", "exec " + ssh + " \"$@\"", "sh", host});
  }
  ASSIGN(server_, Child::start(words));
  std::ignore = server_->wire().send({{"command", "open"},
                                      {"protocol", protocol_version},
                                      {"directory", address_.directory},
                                      {"may_create", may_create}});
  server_->wire().set_patience(wait_for_a_greeting);
  ASSIGN(const Json marker, next_answer());
  server_->wire().set_patience(std::nullopt);
  ASSIGN(const auto id, field<std::string>(marker, "id"));
  ASSIGN(is_on_a_volume_, field<bool>(marker, "is_on_a_volume"));
  if (!id_.empty() && id != id_)
    return fail(Code::stale, "it holds other backups than before; is the right disk mounted?");
  id_ = id;
  return ok();
}

Status Destination::connect(bool may_create) {
  for (int attempt = 1; !server_; ++attempt) {
    const Status started = start(may_create);
    if (started) break;
    const bool was_answered = server_ != nullptr;
    disconnect();
    if (was_answered || address_.host.empty() || attempt == most_logins)
      return fail(started.error().code, "{}: {}", address_.text(), started.error().message);
    std::this_thread::sleep_for(attempt * (random_number() % 1000) * 1ms);
  }
  return ok();
}

void Destination::disconnect() {
  if (server_) std::ignore = std::exchange(server_, nullptr)->finish();
}

Result<Json> Destination::next_answer() {
  const Result<Json> answer = server_->wire().receive();
  if (!answer) {
    const auto server = std::exchange(server_, nullptr);
    if (answer.error().code != Code::no_more_data)
      return fail(Code::io, "{}", answer.error().message);
    return fail(Code::io, "{}", server->explain(answer.error()).message);
  }
  if (answer->contains("result")) return answer->at("result");
  ASSIGN(const Code code, field<Code>(*answer, "code"));
  ASSIGN(const auto message, field<std::string>(*answer, "error"));
  return fail(Error{code, message});
}

Result<Json> Destination::call(const Json& request) {
  TRY(connect());
  std::ignore = server_->wire().send(request);  // the answer that does not come says more
  return next_answer();
}

Result<Listing> Destination::list() {
  ASSIGN(const Json answer, call({{"command", "list"}}));
  return convert<Listing>(answer);
}

Result<DiskRecord> Destination::describe(const std::string& disk) {
  ASSIGN(const Json answer, call({{"command", "describe"}, {"disk", disk}}));
  return convert<DiskRecord>(answer);
}

Status Destination::put(const std::string& disk, const Backup& backup, const OriginFacts& origin,
                        const std::function<Result<Stream>()>& open,
                        const std::function<void(size_t)>& count) {
  ASSIGN(const Json wish,
         call({{"command", "put"}, {"disk", disk}, {"backup", backup}, {"origin", origin}}));
  if (field<bool>(wish, "is_wanted") == false) return ok();
  Status written;
  auto write = [&](std::span<const uint8_t> bytes) {
    count(bytes.size());
    return written = server_->wire().write_frame(bytes);
  };
  Result<Stream> stream = open();
  const Status encoded = stream ? encode(*stream, write) : fail(stream.error());
  if (!encoded && written) {
    disconnect();
    return encoded;
  }
  std::ignore = server_->wire().end_frames();
  const Result<Json> answer = next_answer();
  if (answer && encoded) return ok();
  disconnect();
  return fail(answer ? encoded.error() : answer.error());
}

Result<std::vector<std::string>> Destination::commit(const std::map<std::string, uint64_t>& disks,
                                                     const Rules& rules) {
  ASSIGN(const Json answer, call({{"command", "commit"}, {"disks", disks}, {"rules", rules}}));
  return convert<std::vector<std::string>>(answer);
}

Status Destination::get(const std::string& disk, uint64_t identity, bool from_origin,
                        const std::function<Status(Stream&)>& use) {
  TRY(call(
      {{"command", "get"}, {"disk", disk}, {"identity", identity}, {"from_origin", from_origin}}));
  bool has_ended = false;
  // The answer comes before the stream's end is believed.
  auto source = [&](std::span<uint8_t> into) -> Result<size_t> {
    ASSIGN(const size_t count, server_->wire().read_framed(into));
    if (count == into.size()) return count;
    has_ended = true;
    TRY(next_answer());
    return count;
  };
  Result<Stream> stream = decode(source);
  if (stream && stream->header.identity.value != identity)
    stream = fail(Code::damaged, "the destination has sent another backup");
  const Status used = stream ? use(*stream) : fail(stream.error());
  if (!has_ended) disconnect();
  return used;
}

Result<uint64_t> Destination::digest(const std::string& disk, uint64_t identity) {
  ASSIGN(const Json answer, call({{"command", "digest"}, {"disk", disk}, {"identity", identity}}));
  return convert<uint64_t>(answer);
}

Status Destination::judge(const std::string& disk, uint64_t identity, bool is_damaged) {
  TRY(call(
      {{"command", "judge"}, {"disk", disk}, {"identity", identity}, {"is_damaged", is_damaged}}));
  return ok();
}

Status Destination::forget(const std::string& disk) {
  TRY(call({{"command", "forget"}, {"disk", disk}}));
  return ok();
}

}  // namespace atsfs::cli::backup
