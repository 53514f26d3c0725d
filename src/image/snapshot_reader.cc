#include "image/snapshot_reader.h"

#include "base/hooks.h"
#include "map/by_block.h"
#include "map/scattered_read.h"

namespace atsfs {
namespace {

// One look ends at either, so that it takes little memory and little is lost if it starts again.
constexpr size_t most_blocks_in_a_look = 8192, most_extents_in_a_look = 2048;
// Our reads of a page's two copies can each meet one of the holder's two writes.
constexpr int attempts_at_damage = 3;

// Its own image must count as a neighbour, or a backup would fill the queue ahead of that guest.
FileIndex as_a_neighbour(FileIndex file) { return {~file.value}; }

Result<SnapshotRow> row_of(SnapshotView& view, SnapshotId id) {
  if (id == image_at_rest(id.file)) return SnapshotRow{id.epoch, view.root().size};
  for (const SnapshotRow& row : view.table().snapshots) {
    if (SnapshotId::of(id.file, row) == id && row.state != SnapshotState::closing) return row;
  }
  return fail(Code::stale, "the snapshot has been deleted");
}

void add_changed_pages(Changes& changes, LogicalBlock logical, ChangedPages pages, uint64_t size) {
  std::vector<std::pair<PageRun, bool>> runs;
  for (const PageRun run : (pages.all - pages.zeros).runs()) runs.emplace_back(run, false);
  for (const PageRun run : pages.zeros.runs()) runs.emplace_back(run, true);
  std::ranges::sort(runs, {}, [](const auto& each) { return each.first.first; });
  for (const auto& [run, is_zero] : runs) {
    const uint64_t begin = offset_of(logical) + run.first * page_bytes;
    const uint64_t end = std::min(size, offset_of(logical) + run.end * page_bytes);
    if (begin < end) changes.add({begin, end - begin, is_zero});
  }
}

// Those in which `sight` has data, from the one that holds byte `from` of the file on.
PageMask data_pages(SnapshotView& view, const Sight& sight, LogicalBlock logical, uint64_t from) {
  const uint32_t first = (std::max(from, offset_of(logical)) - offset_of(logical)) / page_bytes;
  PageMask pages;
  for (const PageSource& source : view.sources(sight, logical, {first, pages_per_block})) {
    if (source.kind == PageSource::Kind::block) pages = pages | PageMask::of(source.pages);
  }
  return pages;
}

}  // namespace

Attributes attributes_of(const SnapshotView& view, const SnapshotRow& row) {
  // Too little would make tar and cp skip data.
  const uint64_t blocks = std::min(blocks_to_show(view.root()), block_after(row.size).value);
  return {.id = view.root().file,
          .ownership = view.records().inode.ownership,
          .size = row.size,
          .allocated_bytes = blocks * block_bytes,
          .accessed = row.time,
          .modified = row.time,
          .changed = row.time};
}

// What one attempt at an answer has taken from its view.
class SnapshotReader::Look {
 public:
  struct Seer {
    SnapshotRow row;
    Sight sight;
    bool is_the_origin = false;  // whose size is not in `row`
  };

  static Result<Look> begin(std::shared_ptr<SnapshotView> view, SnapshotId id,
                            std::optional<SnapshotId> other_id) {
    Look look;
    look.view = std::move(view);
    ASSIGN(look.own, look.find(id));
    if (other_id) {
      ASSIGN(look.other, look.find(*other_id));
    }
    return look;
  }

  // Those that either snapshot sees. No others stay as they are.
  Task<Result<Versions>> versions(LogicalBlock logical) {
    CO_ASSIGN(Versions found, co_await view->versions(logical));
    std::erase_if(found, [&](const Version& version) {
      return !own.sight.has(version.epoch) && !(other && other->sight.has(version.epoch));
    });
    seen_.emplace_back(logical, found);
    co_return found;
  }
  bool is_full() const { return seen_.size() >= most_blocks_in_a_look; }

  Task<Result<bool>> is_same_in(Look later) const {
    if (view->root().origin != later.view->root().origin) co_return false;  // which may have gone
    for (const auto& [logical, earlier] : seen_) {
      CO_ASSIGN(const Versions found, co_await later.versions(logical));
      if (found != earlier) co_return false;
    }
    co_return true;
  }

  // The first MiB from `logical` on that is as wanted, or else the first not to have been seen.
  Task<Result<std::pair<LogicalBlock, bool>>> seek(LogicalBlock logical, bool for_data) {
    for (; !is_full(); ++logical) {
      if (for_data) logical = view->skip_holes(logical);
      if (logical >= block_after(own.row.size)) break;
      CO_TRY(co_await versions(logical));
      if (view->shows_a_block(own.sight, logical) == for_data) co_return std::pair(logical, true);
    }
    co_return std::pair(logical, false);
  }

  // An append can land beyond a snapshot's size, where its copies have only zeros. So all data
  // beyond the base's size counts as changed.
  Task<Result<Changes>> changes(LogicalBlock logical) {
    const uint64_t size = own.row.size;
    uint64_t base_size = other ? other->row.size : 0;
    if (other && other->is_the_origin) {
      CO_ASSIGN(base_size, co_await view->size_of_the_origin());
    }
    const bool has_grown = base_size < size && (!other || guard("data_beyond_the_base_is_new"));
    const LogicalBlock beyond = has_grown ? block_at(base_size) : logical_end;
    Changes found;
    for (; !is_full() && found.extents.size() < most_extents_in_a_look; ++logical) {
      logical =
          std::min(view->skip_unchanged(logical), view->skip_holes(std::max(logical, beyond)));
      if (logical >= block_after(size)) break;
      co_await view->read_ahead(logical);
      CO_ASSIGN(const Versions all, co_await versions(logical));
      const bool has_origin = view->root().has_origin();
      if (all.empty() && !has_origin) continue;
      ChangedPages pages;
      if (other) pages = changes_between(all, other->sight, own.sight, has_origin);
      if (logical >= beyond)
        pages.all = pages.all | data_pages(*view, own.sight, logical, base_size);
      add_changed_pages(found, logical, pages, size);
    }
    found.end = std::min(size, offset_of(logical));
    co_return found;
  }

  std::shared_ptr<SnapshotView> view;
  Seer own;
  std::optional<Seer> other;

 private:
  // While a clone has its origin, its epoch 0 has nothing but copies of that.
  Result<Seer> find(SnapshotId id) const {
    if (id.file != view->root().file) {
      if (view->root().origin != CloneOrigin{id.file, id.epoch})
        return fail(Code::invalid, "the base is neither a snapshot of this image nor its origin");
      return Seer{.sight = Sight::of(view->table(), {}), .is_the_origin = true};
    }
    ASSIGN(SnapshotRow row, row_of(*view, id));
    return Seer{std::move(row), Sight::of(view->table(), id.epoch)};
  }

  std::vector<std::pair<LogicalBlock, Versions>> seen_;
};

SnapshotReader::SnapshotReader(ImageContext& context, SnapshotId id)
    : context_(context),
      id_(id),
      io_(context, as_a_neighbour(id.file.index)),
      loading_(context.session.runtime()),
      checking_(context.session.runtime()) {}

Task<Result<std::shared_ptr<SnapshotView>>> SnapshotReader::view_after(uint64_t moment) {
  if (view_began_ > moment) co_return view_;
  const auto only_one = co_await loading_.acquire();
  if (view_began_ <= moment) {
    const uint64_t began = ++events_;
    CO_ASSIGN(view_, co_await SnapshotView::load(context_, id_.file));
    view_began_ = began;
  }
  co_return view_;
}

Task<Result<bool>> SnapshotReader::is_unmoved(const SnapshotView& view, uint64_t moment) {
  const auto only_one = co_await checking_.acquire();
  if (check_.began <= moment) {
    const uint64_t began = ++events_;
    CO_ASSIGN(check_.records, co_await read_file(context_.session, id_.file));
    check_.began = began;
  }
  const LeaseRecord &then = view.records().lease, &now = check_.records.lease;
  if (!check_.records.is_linked()) co_return fail(file_is_gone());
  // A power cut can take back a table whose writer has died, and then nobody raises the count.
  co_return (now.tenure == then.tenure || !guard("snapshot_reader_checks_tenure")) &&
      !now.damaged &&
      (now.reuse_count == then.reuse_count || !guard("snapshot_reader_checks_reuse_count"));
}

template <typename T, typename Ask>
Task<Result<T>> SnapshotReader::answer(Ask ask, std::optional<SnapshotId> other) {
  CO_ASSIGN(std::shared_ptr<SnapshotView> view, co_await view_after(0));
  // It may be older than the other snapshot, or have met a deletion that then failed.
  // An earlier snapshot of the file was in the table before this one.
  const bool has_the_other = !other || (id_ != image_at_rest(id_.file) && other->file == id_.file &&
                                        other->epoch < id_.epoch && row_of(*view, *other));
  if (!has_the_other || !row_of(*view, id_)) {
    CO_ASSIGN(view, co_await view_after(events_));
  }
  for (int failures = 0;;) {
    CO_ASSIGN(Look look, Look::begin(view, id_, other));
    Result<T> result = co_await ask(look);
    const uint64_t answered = events_;
    if (result) {
      CO_ASSIGN(const bool is_true, co_await is_unmoved(*view, answered));
      if (is_true) co_return result;
    }
    // After a failure too, which may have come of a deletion.
    CO_ASSIGN(view, co_await view_after(answered));
    CO_ASSIGN(Look later, Look::begin(view, id_, other));
    Result<bool> is_same = result ? Result<bool>() : fail(result.error());
    if (result) is_same = co_await look.is_same_in(std::move(later));
    if (is_same == true && view->root().packings != 0) {
      // That root is older than the leaves which were just compared.
      CO_ASSIGN(view, co_await view_after(events_));
      is_same = view->root().packings == look.view->root().packings;
    }
    if (is_same == true && guard("unchanged_versions_confirm_a_read")) {
      reached("snapshot_read_confirmed_by_its_versions");
      co_return result;
    }
    if (is_same == false && !guard("changed_versions_void_a_read")) co_return result;
    if (is_same) continue;
    if (!failed_with(is_same, Code::damaged) || ++failures == attempts_at_damage)
      co_return fail(is_same.error());
  }
}

Task<Result<Attributes>> SnapshotReader::attributes() {
  CO_ASSIGN(const std::shared_ptr<SnapshotView> view, co_await view_after(events_));
  CO_ASSIGN(const SnapshotRow row, row_of(*view, id_));
  co_return attributes_of(*view, row);
}

Task<Result<uint64_t>> SnapshotReader::read(uint64_t offset, Buffers into) {
  auto ask = [&](Look& look) { return read_in(look, offset, into); };
  co_return co_await answer<uint64_t>(ask);
}

Task<Result<uint64_t>> SnapshotReader::read_in(Look& look, uint64_t offset, Buffers into) {
  const uint64_t size = look.own.row.size;
  const uint64_t length = std::min(total_bytes(into), size - std::min(offset, size));
  auto piece = [&](uint64_t at, Buffers part) { return read_piece(look, at, part); };
  CO_TRY(co_await in_parallel(context_.session.runtime(), offset, into, length, piece));
  co_return length;
}

Task<Status> SnapshotReader::read_piece(Look& look, uint64_t offset, Buffers into) {
  CO_TRY(co_await look.versions(block_at(offset)));
  auto sources = look.view->sources(look.own.sight, block_at(offset),
                                    PageRun::around(offset, total_bytes(into)));
  auto read = [this](Block block, uint64_t at, Buffers part) { return io_.read(block, at, part); };
  co_return co_await read_scattered(context_.session.runtime(), std::move(sources), offset, into,
                                    read);
}

Task<Result<uint64_t>> SnapshotReader::seek(uint64_t offset, bool for_data) {
  using Found = std::pair<LogicalBlock, bool>;
  uint64_t size = 0;
  Found found{block_at(std::min(offset, max_file_bytes)), false};
  do {
    auto ask = [&](Look& look) {
      size = look.own.row.size;
      return look.seek(found.first, for_data);
    };
    CO_ASSIGN(found, co_await answer<Found>(ask));
  } while (!found.second && found.first < block_after(size));
  if (offset >= size || (for_data && !found.second))
    co_return fail(Code::no_more_data, "only holes follow");
  co_return std::clamp(offset_of(found.first), offset, size);
}

Task<Result<Changes>> SnapshotReader::changes(std::optional<SnapshotId> base, uint64_t offset) {
  auto ask = [&](Look& look) {
    return look.changes(block_after(std::min(offset, max_file_bytes)));
  };
  co_return co_await answer<Changes>(ask, base);
}

// It compares the bytes, since a rollback or a scrub writes a ragged last page again.
Task<Result<bool>> SnapshotReader::has_image_changed() {
  SnapshotReader image(context_, image_at_rest(id_.file));
  CO_ASSIGN(const Attributes then, co_await attributes());
  CO_ASSIGN(const Attributes now, co_await image.attributes());
  if (now.size != then.size) co_return true;
  for (Changes part; part.end < then.size;) {
    CO_ASSIGN(part, co_await changes(image.id_, part.end));
    for (const auto& [offset, length, is_zero] : part.extents) {
      for (uint64_t done = 0; done < length; done += block_bytes) {
        Bytes ours(std::min(length - done, block_bytes)), its(ours.size());
        const std::array into{as_iovec(ours), as_iovec(its)};
        CO_TRY(co_await read(offset + done, {&into[0], 1}));
        CO_TRY(co_await image.read(offset + done, {&into[1], 1}));
        if (ours != its) co_return true;
      }
    }
  }
  co_return false;
}

}  // namespace atsfs
