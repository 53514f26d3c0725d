#include "layout/snapshot_table.h"

#include <algorithm>
#include <functional>

#include "layout/planes.h"

namespace atsfs {
namespace {

bool is_rising(const auto& list, auto member) {
  return std::ranges::adjacent_find(list, std::greater_equal(), member) == list.end();
}

}  // namespace

bool SnapshotTable::is_valid(const Geometry&) const {
  auto is_valid_row = [&](const SnapshotRow& row) {
    const bool is_named_right = row.state == SnapshotState::closing
                                    ? row.name.empty()
                                    : check_snapshot_name(row.name).has_value();
    const bool is_a_draft = row.state == SnapshotState::pending && row.epoch != Epoch{} &&
                            row.epoch + 1 == epoch &&
                            (branches.empty() || branches.back().first < row.epoch);
    return row.epoch < epoch && row.size <= max_versioned_bytes &&
           (row.state <= SnapshotState::closing || is_a_draft) && is_named_right;
  };
  auto is_valid_branch = [&](Branch branch) {
    return branch.parent < branch.first && branch.first <= epoch;
  };
  return epoch <= last_epoch && snapshots.size() <= max_snapshots &&
         is_rising(snapshots, &SnapshotRow::epoch) && is_rising(branches, &Branch::first) &&
         std::ranges::all_of(snapshots, is_valid_row) &&
         std::ranges::all_of(branches, is_valid_branch);
}

bool SnapshotTable::decide_by(uint64_t size) {
  if (snapshots.empty() || snapshots.back().state != SnapshotState::pending) return false;
  if (snapshots.back().size == size) {
    snapshots.back().state = SnapshotState::plain;
  } else {
    branches.push_back({epoch, {snapshots.back().epoch.value - 1}});
    snapshots.pop_back();
  }
  return true;
}

const SnapshotRow* SnapshotTable::find(std::string_view name) const {
  const auto found = std::ranges::find(snapshots, name, &SnapshotRow::name);
  return found == snapshots.end() || name.empty() ? nullptr : &*found;
}

const PastRequest* SnapshotTable::find_past(RequestId request) const {
  const auto found = std::ranges::find(past, request, &PastRequest::request);
  return found == past.end() || request == RequestId{} ? nullptr : &*found;
}

void SnapshotTable::trim_past() {
  for (Bytes scratch(page_bytes - envelope_bytes); !past.empty(); past.erase(past.begin())) {
    Encoder encoder(scratch);
    encoder(*this);
    if (encoder.fits() && past.size() <= max_past_requests) break;
  }
}

bool SnapshotTable::has(SnapshotState state) const {
  return std::ranges::count(snapshots, state, &SnapshotRow::state) > 0;
}

bool SnapshotTable::fits(size_t more_branches) const {
  Bytes scratch(page_bytes - envelope_bytes - more_branches * sizeof(Branch));
  Encoder encoder(scratch);
  encoder(file, epoch, snapshots, branches);
  return snapshots.size() <= max_snapshots && encoder.fits();
}

Status check_snapshot_name(std::string_view name) {
  constexpr std::string_view allowed =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-.:+";
  if (name.size() > max_snapshot_name_bytes) {
    return fail(Code::name_too_long, "a snapshot's name can have at most {} characters",
                max_snapshot_name_bytes);
  }
  if (name.empty() || name[0] == '-' || name.find_first_not_of(allowed) != std::string_view::npos) {
    return fail(Code::invalid,
                "a snapshot's name is made of letters, digits and _-.:+, and cannot begin with -");
  }
  return ok();
}

}  // namespace atsfs
