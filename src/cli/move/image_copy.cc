#include "cli/move/image_copy.h"

#include "check/views/survey.h"
#include "cli/backup/streams.h"
#include "cli/report.h"
#include "cli/snapshot_calls.h"

namespace atsfs::cli::move {
namespace {

using backup::SourceFile;

const ListedSnapshot* twin_in(const Snapshots& snapshots, const ListedSnapshot& one) {
  const auto found = std::ranges::find_if(snapshots, [&](const ListedSnapshot& other) {
    return other.id.identity == one.id.identity && other.name == one.name;
  });
  return found == snapshots.end() ? nullptr : &*found;
}

bool is_a_checkpoint(const ListedSnapshot& snapshot) {
  constexpr size_t digits = 16;
  return snapshot.name.starts_with(checkpoint_prefix) &&
         snapshot.name.size() == checkpoint_prefix.size() + digits;
}

bool is_an_operators(const ListedSnapshot& snapshot) {
  return !is_a_checkpoint(snapshot) && !snapshot.name.starts_with(backup::snapshot_prefix);
}

Status delete_checkpoints_but(const fs::path& image, const std::string& spared) {
  ASSIGN(const Snapshots snapshots, list_snapshots(image));
  for (const ListedSnapshot& one : snapshots) {
    if (is_a_checkpoint(one) && one.name != spared) TRY(delete_snapshot({image, one.name}));
  }
  return ok();
}

Task<Result<int>> read_templates(std::string mountpoint, Templates* templates,
                                 const check::Reader& reader) {
  const check::FileQuery query{.reads_small_records = false};
  CO_ASSIGN(const auto files, co_await check::survey_files(reader, query));
  for (const check::FileView& file : files) {
    for (const SnapshotRow& row : file.snapshots) {
      if (!file.path.empty()) templates->add(mountpoint + file.path, row.identity);
    }
  }
  co_return 0;
}

Status pass_on(backup::Stream stream, const fs::path& draft, std::vector<std::string> options,
               backup::Meter& meter) {
  stream.header.mode = 0600;
  return backup::receive_into(draft, stream, std::move(options),
                              std::bind_front(&backup::Meter::add_bytes, &meter));
}

// As a clone, if the new volume has its origin.
Status begin_draft(const SourceFile& source, const ListedSnapshot& first, const fs::path& draft,
                   const CopyContext& context) {
  ASSIGN(const auto origin, context.survey.origin_of(source));
  const auto there = origin ? context.templates.find(origin->snapshot.id.identity) : std::nullopt;
  if (there) {
    // One that is being flattened has no such stream.
    if (Result<backup::Stream> changes = backup::stream_of_snapshot(first, origin->snapshot))
      return pass_on(std::move(*changes), draft, {"--origin", *there}, context.meter);
  }
  ASSIGN(backup::Stream whole, backup::stream_of_snapshot(first, std::nullopt));
  return pass_on(std::move(whole), draft, {}, context.meter);
}

// Leaves the draft as the last snapshot that it shares with `wanted`, and returns that one's twin.
// If it shares none, it is removed.
Result<const ListedSnapshot*> wind_back(const fs::path& draft, const Snapshots& wanted) {
  if (!backup::is_taken(draft)) return nullptr;
  ASSIGN(const Snapshots there, list_snapshots(draft));
  const auto last = std::find_if(there.rbegin(), there.rend(),
                                 [&](const ListedSnapshot& one) { return twin_in(wanted, one); });
  if (last == there.rend()) {
    TRY(backup::discard(draft));
    return nullptr;
  }
  ASSIGN(const bool has_changed, has_image_changed_since(*last));
  if (has_changed) TRY(roll_back_to({draft, last->name}));
  for (const ListedSnapshot& one : there) {
    if (!twin_in(wanted, one)) TRY(delete_snapshot({draft, one.name}));
  }
  return twin_in(wanted, *last);
}

}  // namespace

Result<std::shared_ptr<Templates>> Templates::on(const backup::SourceVolume& volume) {
  auto templates = std::make_shared<Templates>();
  TRY(report_on(volume.target,
                std::bind_front(read_templates, volume.mountpoint.string(), templates.get())));
  return templates;
}

void Templates::add(const fs::path& image, SnapshotIdentity identity) {
  const std::scoped_lock lock(mutex_);
  images_.emplace(identity, image);
}

std::optional<fs::path> Templates::find(SnapshotIdentity identity) const {
  std::vector<fs::path> images;
  {
    const std::scoped_lock lock(mutex_);
    for (auto [one, end] = images_.equal_range(identity); one != end; ++one)
      images.push_back(one->second);
  }
  for (const fs::path& image : images) {
    for (const ListedSnapshot& one : list_snapshots(image).value_or(Snapshots())) {
      if (one.id.identity == identity) return image;
    }
  }
  return std::nullopt;
}

Status copy_snapshots(const SourceFile& source, const fs::path& draft, const CopyContext& context) {
  ASSIGN(const Snapshots wanted, source.snapshots());
  ASSIGN(const ListedSnapshot* base, wind_back(draft, wanted));
  const bool is_left_behind = base && has_an_overlay(source.path());
  for (const ListedSnapshot& one : wanted) {
    if (is_left_behind && one.id.epoch > base->id.epoch && is_an_operators(one)) continue;
    if (!base) {
      TRY(begin_draft(source, one, draft, context));
    } else if (one.id.epoch > base->id.epoch) {
      ASSIGN(backup::Stream changes, backup::stream_of_snapshot(one, *base));
      TRY(pass_on(std::move(changes), draft, {}, context.meter));
    }
    if (!base || one.id.epoch > base->id.epoch) base = &one;
    context.templates.add(draft, one.id.identity);
  }
  return ok();
}

Status copy_up_to_now(const SourceFile& source, const fs::path& draft, const CopyContext& context) {
  // Attempts that were cut off must not fill the table of snapshots.
  ASSIGN(const Snapshots before, source.snapshots());
  const Snapshots there = list_snapshots(draft).value_or(Snapshots());
  for (const ListedSnapshot& one : before) {
    if (is_a_checkpoint(one) && !twin_in(there, one)) TRY(delete_snapshot({one.image, one.name}));
  }
  const std::string name = std::string(checkpoint_prefix) + backup::in_hex(backup::random_number());
  TRY(create_snapshots({source.path()}, name));
  TRY(copy_snapshots(source, draft, context));
  TRY(find_snapshot(draft, name));
  TRY(delete_checkpoints_but(source.path(), name));
  return delete_checkpoints_but(draft, name);
}

Result<Divergence> compare(const fs::path& source, const fs::path& copy) {
  ASSIGN(const Snapshots here, list_snapshots(source));
  ASSIGN(const Snapshots there, list_snapshots(copy));
  Divergence found;
  for (const ListedSnapshot& one : here) {
    const ListedSnapshot* const twin = twin_in(there, one);
    if (!twin && is_an_operators(one)) found.missing = one.name;
    if (!twin || !is_a_checkpoint(one)) continue;
    ASSIGN(found.has_source_changed, has_image_changed_since(one));
    ASSIGN(found.has_copy_changed, has_image_changed_since(*twin));
  }
  return found;
}

Status delete_checkpoints(const fs::path& image) { return delete_checkpoints_but(image, ""); }

}  // namespace atsfs::cli::move
