#include "map/look.h"

#include <xxhash.h>

#include "base/hooks.h"
#include "claim/damage_watch.h"
#include "map/page_io.h"

namespace atsfs {
namespace {

uint64_t digest_of(std::span<const uint8_t> bytes) {
  return is_all_zeros(bytes) ? 0 : XXH3_64bits(bytes.data(), bytes.size());
}

bool contains(Extent outer, Extent inner) {
  return outer.first <= inner.first && inner.first + inner.sectors <= outer.first + outer.sectors;
}

Extent records_of(const Geometry& geometry, FileIndex file) { return {geometry.lease(file), 2}; }

std::vector<Extent> root_of(const Geometry& geometry, FileIndex file) {
  const PageAddress address = root_address(geometry, file);
  return {{address.copies[0], page_sectors}, {address.copies[1], page_sectors}};
}

}  // namespace

std::optional<uint64_t> Sightings::at(Sector first) const {
  const uint64_t* const digest = digests_.find(first);
  return digest ? std::optional(*digest) : std::nullopt;
}

uint64_t Sightings::note(Sector first, std::span<const uint8_t> bytes) {
  const uint64_t digest = digest_of(bytes);
  digests_.put(first, digest);
  return digest;
}

struct Look::Reading {
  enum class State { sent, same, changed, failed };

  Reading(Runtime& runtime, Extent where, uint64_t digest)
      : extent(where), last_seen(digest), bytes(where.sectors * sector_bytes), ended(runtime) {}

  Extent extent;
  uint64_t last_seen;
  Bytes bytes;
  State state = State::sent;
  Signal ended;
};

void Look::expect(Extent extent) {
  auto covers_it = [&](Extent other) { return contains(other, extent); };
  if (std::ranges::none_of(expected_, covers_it)) expected_.push_back(extent);
}

void Look::expect_file(FileIndex file) {
  if (file.value < session_->geometry().files) expect(records_of(session_->geometry(), file));
}

void Look::expect_root(FileIndex file) {
  if (file.value >= session_->geometry().files) return;
  for (const Extent copy : root_of(session_->geometry(), file)) expect(copy);
}

bool Look::has_seen_root(FileIndex file) const {
  return file.value < session_->geometry().files &&
         sightings_->at(root_address(session_->geometry(), file).copies[0]);
}

void Look::send() {
  round_.clear();
  for (const Extent extent : std::exchange(expected_, {})) {
    // What is blank has been so since the format.
    const uint64_t last_seen = sightings_->at(extent.first).value_or(0);
    round_.push_back(std::make_shared<Reading>(session_->runtime(), extent, last_seen));
  }
  for (const auto& reading : round_)
    session_->background().spawn(read(*session_, *sightings_, reading));
  is_open_ = true;
}

void Look::reopen() {
  is_open_ = true;
  expected_.clear();
}

Task<> Look::read(HostSession& session, Sightings& sightings, std::shared_ptr<Reading> reading) {
  using enum Reading::State;
  const Sector first = reading->extent.first;
  const Status status = co_await session.read(first, reading->bytes, Lane::metadata);
  if (status) {
    reading->state = sightings.note(first, reading->bytes) == reading->last_seen ? same : changed;
    if (DamageWatch* watch = session.damage_watch()) watch->note_files(first, reading->bytes);
  } else {
    reading->state = failed;
  }
  reading->ended.notify_all();
}

std::shared_ptr<Look::Reading> Look::find(Extent extent) const {
  const auto found = std::ranges::find_if(
      round_, [&](const auto& reading) { return contains(reading->extent, extent); });
  return found == round_.end() ? nullptr : *found;
}

Task<Result<std::optional<Look::Pieces>>> Look::take(std::vector<Extent> extents) {
  using enum Reading::State;
  if (!is_open_ || !std::ranges::all_of(extents, [&](Extent one) { return bool(find(one)); })) {
    for (const Extent extent : extents) expect(extent);
    const std::vector<Extent> still_expected = expected_;
    send();
    expected_ = still_expected;
  }
  Pieces pieces;
  bool has_failed = false;
  for (const Extent extent : extents) {
    std::erase_if(expected_, [&](Extent other) { return contains(other, extent); });
    const std::shared_ptr<Reading> reading = find(extent);
    while (reading->state == sent) co_await reading->ended.wait();
    has_failed |= reading->state == failed;
    if (reading->state != same && guard("changed_record_ends_a_look")) end();
    pieces.push_back(
        sector_at(reading->bytes, extent.first - reading->extent.first, extent.sectors));
  }
  CO_TRY(session_->alive());
  co_return has_failed ? std::nullopt : std::optional(std::move(pieces));
}

Task<Result<FileRecords>> Look::file(FileId file) {
  const Geometry& geometry = session_->geometry();
  if (file.index.value >= geometry.files) co_return fail(file_is_gone());
  CO_ASSIGN(const auto bytes, co_await take({records_of(geometry, file.index)}));
  if (bytes) {
    Result<FileRecords> records = decode_file(bytes->front(), geometry, file.index);
    if (records) co_return is_generation(records->lease, file) ? records : fail(file_is_gone());
  }
  end();
  co_return co_await read_file(*session_, file);
}

bool Look::shows_no_lease_of_ours(FileIndex file) const {
  const Geometry& geometry = session_->geometry();
  const std::shared_ptr<Reading> reading = find(records_of(geometry, file));
  const bool is_same =
      reading && (reading->state == Reading::State::same || !guard("changed_record_ends_a_look"));
  if (!is_same) return false;
  const Result<FileRecords> records = decode_file(reading->bytes, geometry, file);
  return records && records->lease.writer != session_->self();
}

Task<Result<ChosenPage<RootPage>>> Look::root(FileId file, bool must_exist) {
  const Geometry& geometry = session_->geometry();
  // What this host had only in memory when the round was sent, it may have released since.
  if (!shows_no_lease_of_ours(file.index) && guard("own_lease_ends_a_look")) end();
  CO_ASSIGN(const auto copies, co_await take(root_of(geometry, file.index)));
  if (copies) {
    auto root = choose_copy<RootPage>({copies->front(), copies->back()}, geometry,
                                      root_address(geometry, file.index), file);
    if (root && (root->version != 0 || !must_exist)) co_return root;
  }
  end();
  co_return co_await read_root(*session_, file, must_exist);
}

}  // namespace atsfs
