#include "fuse/nodes.h"

#include "base/hooks.h"

namespace atsfs::fuse {
namespace {

constexpr uint64_t regular_file = uint64_t(1) << 63;
constexpr uint64_t next_attempt = uint64_t(1) << 48;  // between requests and connections: id_on()

bool is_overtaken(const Node& node, const SeenSize& seen) {
  return !seen.under_lease && seen.asked_at < node.known_at;
}

bool has_a_foreign_size(const Node& node, const SeenSize& seen) {
  return seen.bytes != node.saved.size && guard("foreign_size_outdates_a_node");
}

}  // namespace

Nodes::Nodes(KeptRecords& kept) : kept_(kept) {
  for (const auto& [id, saved] : kept.all<Node::Saved>(Shelf::nodes)) {
    nodes_[id].saved = saved;
    nodes_[id].bounds->least = saved.least;
    nodes_[id].bounds->last_seen = saved.size;
    nodes_[id].bounds->sure = saved.lags_from.value_or(UINT64_MAX);
    if (saved.is_current) current_.emplace(saved.file, id);
  }
}

const Node* Nodes::find(uint64_t id) const {
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? nullptr : &found->second;
}

FileId Nodes::file_of(uint64_t id) const {
  const Node* node = find(id);
  return node ? node->saved.file : FileId::from_inode_number(id);
}

std::vector<uint64_t> Nodes::current_of(FileId file) const {
  std::vector<uint64_t> ids;
  for (auto at = current_.lower_bound({file, 0}); at != current_.end() && at->first == file; ++at) {
    ids.push_back(at->second);
  }
  return ids;
}

uint64_t Nodes::root_of(ConnectionNumber connection) { return regular_file | id_on(connection, 1); }

void Nodes::add_root(ConnectionNumber connection, FileId file) {
  const uint64_t id = root_of(connection);
  if (!find(id)) nodes_[id].saved = {.file = file, .lookups = 1};
  ATSFS_ASSERT(nodes_.at(id).saved.file == file);
  save(id);
}

uint64_t Nodes::look_up(uint64_t request, FileId file, const SeenSize& seen) {
  std::vector<uint64_t> usable = current_of(file);
  for (uint64_t id : usable) {
    if (seen.under_lease) {
      check(id, seen);
    } else if (!is_overtaken(at(id), seen) && has_a_foreign_size(at(id), seen)) {
      // It does not take that size, which may lack what is in a writer's journal.
      outdate(id);
      save(id);
    }
  }
  std::erase_if(usable, [&](uint64_t id) {
    return !nodes_.at(id).is_current() || connection_of(id) != the_mount;
  });
  uint64_t id = usable.empty() ? regular_file | request : usable.front();
  if (usable.empty()) {
    // An earlier daemon may have made a node for this request, of another file.
    while (find(id)) id += next_attempt;
    nodes_[id] = {
        .saved = {.file = file, .size = seen.bytes, .least = seen.bytes, .most = seen.bytes},
        .known_at = seen.asked_at};
    renew(id, seen.bytes);
  }
  note_lookup(id);
  return id;
}

void Nodes::note_lookup(uint64_t id) {
  ++nodes_.at(id).saved.lookups;
  save(id);
}

void Nodes::forget(uint64_t id, uint64_t lookups) {
  if (!find(id)) return;
  Node::Saved& node = nodes_.at(id).saved;
  node.lookups -= std::min(lookups, node.lookups);
  if (node.lookups > 0) return save(id);
  current_.erase({node.file, id});
  nodes_.erase(id);
  kept_.erase(Shelf::nodes, id);
}

uint64_t Nodes::check(uint64_t id, const SeenSize& seen) {
  Node& node = nodes_.at(id);
  const bool is_alone = node.is_current() && seen.under_lease == node.saved.checked_in;
  if (seen.under_lease && is_alone) return seen.bytes;
  if (is_overtaken(node, seen)) return node.saved.size;
  if (has_a_foreign_size(node, seen)) outdate(id);
  node.known_at = std::max(node.known_at, seen.asked_at);
  if (seen.bytes == node.saved.size && seen.under_lease == node.saved.checked_in) return seen.bytes;
  node.saved.checked_in = seen.under_lease;
  set_size(id, seen.bytes);
  return seen.bytes;
}

uint64_t Nodes::tell(uint64_t id, const SeenSize& seen) {
  Node& node = nodes_.at(id);
  node.told = check(id, seen);
  node.heard = std::min(node.heard, node.told);
  return node.told;
}

void Nodes::renew(uint64_t id, uint64_t size) {
  Node& node = nodes_.at(id);
  if (node.saved.size != size || !node.unjudged.empty()) return;
  const bool end_may_be_moving =
      moving_.contains(node.saved.file) && guard("moving_end_makes_no_node_current");
  if (end_may_be_moving) return;
  node.saved.is_current = true;
  // Another node's change may have begun and ended since `size` was seen.
  if (guard("renewed_node_is_compared_again")) node.saved.checked_in.reset();
  current_.emplace(node.saved.file, id);
  node.interrupted.clear();
  node.next_piece.reset();
  node.lowered_from = 0;
  set_size(id, size);
}

void Nodes::note_lowered(uint64_t id) {
  Node& node = nodes_.at(id);
  node.lowered_from = std::max(node.lowered_from, node.saved.most);
  node.saved.most = node.saved.size;
  save(id);
}

void Nodes::begin_lag(Node& node) {
  ++node.lags_begun;
  node.saved.lags_from = std::min(node.saved.lags_from.value_or(UINT64_MAX), node.saved.size);
  node.bounds->sure = std::min(node.bounds->sure.load(), node.saved.size);
}

void Nodes::end_lag(uint64_t id) {
  Node& node = nodes_.at(id);
  if (node.saved.has_a_false_size) return;  // its notice may land at any time
  node.saved.lags_from.reset();
  node.saved.has_failed_a_write = false;
  node.bounds->sure = UINT64_MAX;
  save(id);
}

void Nodes::note_sure(uint64_t id, uint64_t size) {
  Node& node = nodes_.at(id);
  node.bounds->sure = std::max(node.bounds->sure.load(), std::min(size, node.saved.size));
}

void Nodes::note_failed_write(uint64_t id) {
  Node& node = nodes_.at(id);
  if (node.may_lag() && !std::exchange(node.saved.has_failed_a_write, true)) save(id);
}

void Nodes::set_false_size(uint64_t id, bool may_have_one) {
  Node& node = nodes_.at(id);
  node.saved.has_a_false_size = may_have_one;
  if (may_have_one) begin_lag(node);
  save(id);
}

uint64_t Nodes::pass(uint64_t id, uint64_t offset) {
  Node::Saved& node = nodes_.at(id).saved;
  if (offset == node.most) ++node.most, save(id);
  return node.most;
}

void Nodes::note_short_page(uint64_t id, uint64_t end, const std::optional<SeenSize>& leased) {
  Node& node = nodes_.at(id);
  if (leased) check(id, *leased);
  const bool kernels_size_may_fall =
      !leased && end < node.saved.size && guard("short_page_outdates_a_node");
  if (kernels_size_may_fall) {
    node.saved.least = std::min(node.saved.least, end);
    outdate(id);
  }
  node.heard = std::min(node.heard, end);
  if (end >= node.told) return;
  node.told = end;
  node.interrupted.clear();
}

void Nodes::note_cached(uint64_t id) {
  if (!std::exchange(nodes_.at(id).saved.was_cached, true)) save(id);
}

Nodes::Move Nodes::begin_move(uint64_t id) {
  const FileId file = nodes_.at(id).saved.file;
  for (uint64_t other : current_of(file)) {
    if (other != id) outdate(other);
  }
  return {nullptr, [this, entry = moving_.insert(file)](void*) { moving_.erase(entry); }};
}

void Nodes::note_change(uint64_t id, const Handle& handle, Instant now) {
  Node& node = nodes_.at(id);
  if (node.saved.checked_in != handle.write_mark()) return;
  node.known_at = now;
  if (handle.size() != node.saved.size) set_size(id, handle.size());
}

void Nodes::outdate(uint64_t id) {
  Node::Saved& node = nodes_.at(id).saved;
  if (std::exchange(node.is_current, false)) ATSFS_ASSERT(current_.erase({node.file, id}) == 1);
  save(id);
}

void Nodes::set_size(uint64_t id, uint64_t size) {
  Node& node = nodes_.at(id);
  if (size < std::exchange(node.saved.size, size)) {
    node.interrupted.clear();  // the kernel's size may fall with it
    begin_lag(node);
  }
  node.heard = node.is_current() ? size : std::min(node.heard, size);
  node.saved.least = node.is_current() ? size : std::min(node.saved.least, size);
  node.saved.most = node.is_current() ? size : std::max(node.saved.most, size);
  save(id);
}

void Nodes::save(uint64_t id) {
  const Node& node = nodes_.at(id);
  ATSFS_ASSERT(node.is_current() == current_.contains({node.saved.file, id}));
  node.bounds->least = node.saved.least;
  node.bounds->last_seen = node.saved.size;
  kept_.put(Shelf::nodes, id, node.saved);
}

}  // namespace atsfs::fuse
