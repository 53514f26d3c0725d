#include "tests/simulation/cluster/plane_driver.h"

#include "image/image.h"
#include "tests/simulation/dice.h"

namespace atsfs::sim {
namespace {

using enum PlaneStep::Kind;

template <typename T>
T insist(Result<T> result, std::string_view promise = "progress") {
  if (!result) report_broken(promise, "a request failed: " + result.error().message);
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// Every byte has its top bit set, or the faults would take it for metadata.
uint8_t filling_of(LogicalBlock logical, Epoch epoch) {
  return 0x80 | (logical.value * 31 + epoch.value) % 127;
}

Version find(const Versions& versions, Epoch epoch) {
  const auto found = std::ranges::find(versions, epoch, &Version::epoch);
  require(found != versions.end(), "P1", "the holder has lost a version of epoch {}", epoch);
  return *found;
}

Task<Result<bool>> wait_for_space(ImageContext& context) {
  CO_TRY(co_await context.pool.wait_for_block(context.deadline(context.session.patience())));
  co_return false;
}

// False if the pool is dry.
Result<bool> try_to_open(PlaneStep step, JournalledMap& map, Pool& pool) {
  const LogicalBlock logical{step.mebibyte};
  if (step.epoch == 0) {
    while (!map.has_page(logical)) {
      if (!map.add_map_block(logical)) return false;
    }
    return map.commit_with_a_ready_block({.change = Change::map, .logical = logical}).has_value();
  }
  ASSIGN(const std::optional<Plane> plane, map.make_room_for_a_version(logical));
  HeldRegion* region = step.kind == open_with_a_block ? pool.source() : nullptr;
  if (!plane || (step.kind == open_with_a_block && !region)) return false;
  map.open(logical, {*plane, {step.epoch}, step.pages, region ? region->first_ready() : Block{}},
           region);
  if (region) pool.note_taken();
  return true;
}

}  // namespace

PlaneScript script_with_every_step() {
  constexpr uint32_t in_next_group = 2'000, in_next_stretch = 30'000;
  return {{open_with_a_block, 1, 0},
          {open_with_a_block, 1, 1},
          {own, 1, 1, {3, 5}},
          {open_as_zeros, 2, 1, {0, 70}},
          {checkpoint},
          {give_a_block, 2, 1},
          {own, 2, 1, {255, 256}},
          {open_with_a_block, 1, 2},
          {own, 1, 2, {4, 6}},
          {open_as_zeros, in_next_group, 2, {9, 10}},
          {checkpoint},
          {own, 1, 1, {7, 8}},
          {drop, 1, 1},
          {open_with_a_block, 1, 3},
          {drop, 1, 0},
          {discard, 2, 1},
          {give_a_block, 2, 1},
          {discard, 1, 2},
          {open_with_a_block, in_next_stretch, 4},
          {checkpoint},
          {own, in_next_stretch, 4, {0, 1}}};
}

PlaneScript random_script(uint64_t seed, size_t steps) {
  constexpr size_t most_versions = 3;
  Dice dice(seed);
  PlaneScript script;
  std::map<uint32_t, std::map<uint32_t, bool>> has_block;  // by MiB and epoch
  for (uint32_t epoch = 1; script.size() < steps; epoch += dice.one_in(5)) {
    const uint32_t mebibyte = dice.pick<uint32_t>({0, 99, 100, 900, 2'000, 4'000, 6'000, 8'000});
    auto& versions = has_block[mebibyte];
    const auto first = uint32_t(dice.pick({0, 1, 2, 63, 254}));
    const PageRun pages{first, first + uint32_t(dice.between(1, 2))};
    if (dice.one_in(12)) script.push_back({checkpoint});
    if (!versions.contains(epoch) && dice.below(most_versions) >= versions.size()) {
      const bool takes_a_block = versions[epoch] = !dice.one_in(3);
      script.push_back(takes_a_block ? PlaneStep{open_with_a_block, mebibyte, epoch}
                                     : PlaneStep{open_as_zeros, mebibyte, epoch, pages});
      continue;
    }
    const auto version = std::next(versions.begin(), ptrdiff_t(dice.below(versions.size())));
    const auto kind = dice.pick({own, own, drop, version->second ? discard : give_a_block});
    script.push_back({kind, mebibyte, version->first, pages});
    if (kind == discard || kind == give_a_block) version->second = kind == give_a_block;
    if (kind == drop) versions.erase(version);
  }
  return script;
}

PlaneDriver::PlaneDriver(SimulatedCluster& cluster, size_t host, PlaneScript script)
    : cluster_(cluster), script_(std::move(script)), states_(1) {
  for (const PlaneStep& step : script_) {
    State state = states_.back();
    Mebibyte& versions = state[{step.mebibyte}];
    const Epoch epoch{step.epoch};
    const PageMask pages = PageMask::of(step.pages);
    if (step.kind == open_with_a_block)
      versions[epoch] = {true, step.epoch ? pages : PageMask::whole()};
    if (step.kind == open_as_zeros) versions[epoch] = {false, pages};
    if (step.kind == discard) versions[epoch] = {false, PageMask::whole()};
    if (step.kind == give_a_block) versions[epoch].has_block = true;
    if (step.kind == PlaneStep::Kind::drop) versions.erase(epoch);
    if (step.kind == own) {
      Expected& version = versions[epoch];
      version.mask = version.mask | pages;
      if (version.has_block)
        version.written = version.written | (pages - states_.back()[{step.mebibyte}][epoch].mask);
    }
    states_.push_back(std::move(state));
  }
  auto created =
      insist(cluster.run(cluster.volume(host).create(root_directory, file_name, {0644})));
  holder_ = handles_.emplace_back(std::move(created.handle)).get();
  file_ = holder_->id();
  insist(cluster.run(holder_->set_access(Access::exclusive)));
  insist(cluster.run(holder_->truncate(max_versioned_bytes)));
}

Task<Status> PlaneDriver::play(size_t end) {
  Handle* const holder = holder_;
  while (answered_ < std::min(end, script_.size())) {
    CO_TRY(co_await make(script_[answered_], *holder));
    if (holder != holder_) break;  // its host is dead, so the answer is owed to nobody
    ++answered_;
  }
  co_return ok();
}

Task<Status> PlaneDriver::make(PlaneStep step, Handle& holder) {
  CO_TRY(co_await holder.prepare_change());
  Image& image = holder.image();
  const std::optional<Pass> pass =
      image.lease_holder().admit(&Admits::changes, Admission::Counts::as_a_change);
  if (!pass) co_return fail(lease_is_changing());
  JournalledMap& map = *(*pass)->map();
  if (step.kind == checkpoint) co_return co_await (*pass)->publish();
  CO_TRY(co_await map.add_index_blocks());
  if (step.kind == PlaneStep::Kind::drop) {  // as the collector must, for readers with no lease
    CO_TRY(co_await (*pass)->publish());
    CO_TRY(co_await image.lease_holder().raise_reuse_count(map.tenure()));
  }
  for (bool is_made = false; !is_made;) {
    CO_TRY(co_await map.prepare_step(LogicalBlock{step.mebibyte}));
    CO_ASSIGN(is_made, co_await try_to_make(step, image));
  }
  co_return co_await map.written();
}

Task<Result<bool>> PlaneDriver::try_to_make(PlaneStep step, Image& image) {
  ImageContext& context = image.context();
  Discards& discards = image.content()->discards();
  JournalledMap& map = *image.content()->map();
  const LogicalBlock logical{step.mebibyte};
  if (step.kind == open_with_a_block || step.kind == open_as_zeros) {
    CO_ASSIGN(const bool is_open, try_to_open(step, map, context.pool));
    co_return is_open ? true : co_await wait_for_space(context);
  }
  const Version version = find(map.loaded_versions(logical), {step.epoch});
  if (step.kind == own) {
    CO_TRY(co_await write_and_own(logical, version, step.pages, image));
  } else if (step.kind == discard) {
    discards.discard(logical, version);
    context.tidy_queue.add(image.id(), 5ms);
  } else if (step.kind == PlaneStep::Kind::drop) {
    co_return co_await try_to_drop(logical, version, image);
  } else if (version.entry.is_discarded()) {
    CO_TRY(co_await discards.revive({logical, version.entry.block(), version.plane}));
  } else if (!map.commit_with_a_ready_block(record_about(Change::map, logical, version))) {
    co_return co_await wait_for_space(context);
  }
  co_return true;
}

// It writes only the pages that are new to the version, so that a torn write excuses nothing.
Task<Status> PlaneDriver::write_and_own(LogicalBlock logical, Version version, PageRun pages,
                                        Image& image) {
  if (version.mask.has(pages)) co_return ok();
  for (const PageRun run : (PageMask::of(pages) - version.mask).runs()) {
    if (!version.entry.is_live()) break;
    const Bytes data((run.end - run.first) * page_bytes, filling_of(logical, version.epoch));
    CO_TRY(co_await image.context().session.write(
        sector_of(version.entry.block(), run.first * page_bytes), data, Lane::data));
  }
  JournalledMap& map = *image.content()->map();
  CO_TRY(co_await map.prepare_step(logical));
  map.own(logical, version, pages);
  co_return ok();
}

Task<Result<bool>> PlaneDriver::try_to_drop(LogicalBlock logical, Version version, Image& image) {
  ImageContext& context = image.context();
  JournalledMap& map = *image.content()->map();
  if (version.entry.is_hole()) co_return map.drop(logical, version);
  const RegionIndex home = context.geometry().region_of(version.entry.block());
  RegionPointer region;
  if (version.entry.is_live()) {
    CO_ASSIGN(region, co_await context.pool.regions().borrow(home));
  }
  if (!region) {  // a peer has it, or the tidier has yet to free a discarded block
    if (version.entry.is_live()) context.heartbeat.bulletin().wanted = {home};
    CO_TRY(co_await context.session.sleep(50ms));
    co_return false;
  }
  const Status prepared = co_await map.prepare_step(logical);
  const bool is_dropped = prepared && map.drop(logical, version, region.get());
  CO_TRY(co_await context.pool.regions().give_back(std::move(region)));
  CO_TRY(prepared);
  co_return is_dropped;
}

void PlaneDriver::close() { insist(cluster_.run(std::exchange(holder_, nullptr)->close())); }

void PlaneDriver::move_to(size_t host) {
  holder_ =
      handles_.emplace_back(insist(cluster_.run(cluster_.volume(host).open(file_)), "P1")).get();
  insist(cluster_.run(holder_->set_access(Access::exclusive)));
  State found;
  Epoch newest;
  for (const auto& [logical, at_the_end] : states_.back()) {
    insist(cluster_.run(map().load(logical)), "P1");
    found[logical] = look_at(logical, map());
    if (!found[logical].empty()) newest = std::max(newest, found[logical].rbegin()->first);
  }
  auto is_after = [&](size_t steps) {
    return std::ranges::all_of(
        found, [&](const auto& one) { return one.second == after(steps, one.first); });
  };
  if (!is_after(answered_)) {
    require(is_after(answered_ + 1), "P1", "the planes are not as {} steps left them", answered_);
    ++answered_;
  }
  require(map().root().newest_epoch >= newest, "P1", "the root lacks epoch {}", newest);
}

Task<Status> PlaneDriver::verify_without_a_lease(Handle& reader) {
  Image& image = reader.image();
  for (const auto& [logical, at_the_end] : states_.back()) {
    size_t steps = answered_;
    CO_ASSIGN(const std::optional<View> view, co_await image.view());
    if (!view) continue;
    // Meanwhile the leaves get ahead of the journal that the view has read.
    co_await cluster_.world().sleep(cluster_.world().random() % 3 * 10ms);
    CO_TRY(co_await view->content->map()->load(logical));
    const Mebibyte found = look_at(logical, *view->content->map());
    CO_ASSIGN(const bool is_true,
              co_await image.views().is_still_true(*view, Views::Writers::must_be_the_same));
    if (!is_true) continue;
    ++views_verified_;
    // Each plane may be of another moment, so each epoch is judged by itself.
    Mebibyte unexplained = after(steps, logical);
    unexplained.insert(found.begin(), found.end());
    for (; steps <= answered_ + 1; ++steps) {
      const Mebibyte then = after(steps, logical);
      std::erase_if(unexplained, [&](const auto& version) {
        const Epoch epoch = version.first;
        if (!found.contains(epoch)) return !then.contains(epoch);
        return then.contains(epoch) && then.at(epoch) == found.at(epoch);
      });
    }
    require(unexplained.empty(), "P6", "a reader found what MiB {} never had", logical);
  }
  co_return ok();
}

PlaneDriver::Mebibyte PlaneDriver::after(size_t steps, LogicalBlock logical) const {
  const State& state = states_[std::min(steps, script_.size())];
  return state.contains(logical) ? state.at(logical) : Mebibyte{};
}

PlaneDriver::Mebibyte PlaneDriver::look_at(LogicalBlock logical, JournalledMap& map) {
  Mebibyte found;
  for (const Version& version : map.loaded_versions(logical)) {
    Expected& seen = found[version.epoch] = {version.entry.is_live(), version.mask};
    for (uint32_t page = 0; page < pages_per_block && seen.has_block; ++page) {
      if (!version.mask.has(page)) continue;
      SectorBytes bytes;
      cluster_.array().peek(sector_of(version.entry.block(), page * page_bytes), bytes);
      if (is_all_zeros(bytes)) continue;
      seen.written = seen.written | PageMask::of({page, page + 1});
      seen.has_foreign_data |= bytes[0] != filling_of(logical, version.epoch);
    }
  }
  return found;
}

}  // namespace atsfs::sim
