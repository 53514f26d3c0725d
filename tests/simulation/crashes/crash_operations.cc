#include "tests/simulation/crashes/crash_operations.h"

#include "tests/simulation/scenarios/snapshot_stage.h"
#include "tests/simulation/users/checked_snapshots.h"

namespace atsfs::sim {
namespace {

using Act = std::function<void()>;

constexpr uint64_t in_a_leaf = 300;  // a block whose entry is not in the root page

// An image that has lived on two hosts, so that it has blocks in a peer's region, and a leaf.
CheckedFile& migrated_image(Stage& stage, const char* name = "image") {
  CheckedFile& source = stage.create(1, name);
  stage.populate(source, 0, 2);
  stage.close(source);
  CheckedFile& file = stage.open(0, name);
  stage.populate(file, 2, 1);
  stage.populate(file, in_a_leaf, 1);
  return file;
}

void settle(Stage& stage) { stage.cluster.run_for(stage.window()); }

Task<Status> grow(CheckedFile& file, uint64_t first_block, uint64_t blocks) {
  for (uint64_t block = first_block; block < first_block + blocks; ++block) {
    // Part of one page, and all of the next.
    CO_TRY(co_await file.write(block * block_bytes + page_bytes - 100, 100 + page_bytes));
  }
  co_return co_await file.sync();
}

Task<Status> discard_and_rewrite(CheckedFile& file) {
  CO_TRY(co_await file.zero(100, (in_a_leaf + 1) * block_bytes, ZeroMode::punch, true));
  CO_TRY(co_await file.sync());
  co_return co_await file.write(block_bytes + 3 * KiB, 100);
}

Task<Status> shrink_and_extend(CheckedFile& file) {
  CO_TRY(co_await file.truncate(block_bytes + 700));
  co_return co_await file.truncate(3 * block_bytes);
}

Task<Status> create_and_write(Client& client) {
  CO_ASSIGN(FileId directory, co_await client.make_directory(in_root("directory")));
  CO_ASSIGN(SharedFile file, co_await client.create({directory, "new"}));
  Status written = co_await grow(*file, 0, 1);
  CO_TRY(co_await file->close());
  co_return written;
}

Task<Status> hand_over(Client& source, CheckedFile& from, CheckedFile& to) {
  CO_TRY(co_await source.handoff(from.id(), "h2", HandoffMode::release));
  co_return co_await grow(to, 1, 3);
}

Act mount(Stage& stage) {
  stage.close(migrated_image(stage));
  stage.must(stage.life(0).unmount());
  settle(stage);
  return [&] { stage.cluster.start(0); };
}

Act unmount(Stage& stage) {
  migrated_image(stage);
  return [&] { stage.begin(stage.life(0).unmount()); };
}

// More blocks than a region has, so that it claims one and gives back another.
Act claim(Stage& stage) {
  CheckedFile& file = stage.create(0, "image");
  settle(stage);
  return [&] { stage.begin(grow(file, 0, 6)); };
}

Act first_write(Stage& stage) {
  CheckedFile& file = stage.create(0, "image");
  settle(stage);
  return [&] { stage.begin(grow(file, in_a_leaf, 1)); };
}

Act checkpoint(Stage& stage) {
  CheckedFile& file = migrated_image(stage);
  settle(stage);
  stage.populate(file, in_a_leaf + 1, 1);
  stage.populate(file, 3, 1);
  return [&] { stage.begin(file.publish()); };
}

Act discard(Stage& stage) {
  CheckedFile& file = migrated_image(stage);
  settle(stage);
  return [&] { stage.begin(discard_and_rewrite(file)); };
}

Act truncate(Stage& stage) {
  CheckedFile& file = migrated_image(stage);
  settle(stage);
  return [&] { stage.begin(shrink_and_extend(file)); };
}

Act create(Stage& stage) {
  settle(stage);
  return [&] { stage.begin(create_and_write(stage.client(0))); };
}

Act unlink(Stage& stage) {
  stage.close(migrated_image(stage));
  settle(stage);
  return [&] { stage.begin(stage.client(0).unlink(in_root("image"))); };
}

// Into another directory, and over a file that has data.
Act rename(Stage& stage) {
  stage.close(migrated_image(stage));
  Place target{stage.must(stage.client(1).make_directory(in_root("directory"))), "old"};
  SharedFile old = stage.must(stage.client(1).create(target));
  stage.populate(*old, 0, 1);
  stage.must(old->close());
  settle(stage);
  return [&stage, target] {
    stage.begin(stage.client(0).rename(in_root("image"), target, RenameMode::replace));
  };
}

Act handoff(Stage& stage) {
  CheckedFile& from = migrated_image(stage);
  CheckedFile& to = stage.open(2, "image");
  return [&] { stage.begin(hand_over(stage.client(0), from, to)); };
}

// Host 0 is the recoverer, of a host with maps and discards in its journal.
Act takeover(Stage& stage) {
  stage.close(migrated_image(stage));
  CheckedFile& file = stage.open(3, "image");
  settle(stage);
  stage.populate(file, in_a_leaf + 1, 2);
  stage.must(file.zero(0, block_bytes, ZeroMode::punch, true));
  stage.populate(file, 4, 1);
  stage.faults.crash(stage.life(3));
  return [&] { stage.begin(stage.client(0).evict(stage.life(3))); };
}

// The snapshot alone reads one page of a block in a peer's region, and the image reads the rest.
Act collect(Stage& stage) {
  CheckedFile& file = migrated_image(stage);
  stage.must(stage.cluster.volume(0).snapshots().create({file.id()}, "old"));
  stage.must(file.write(0, page_bytes));
  settle(stage);
  return [&] { stage.begin(stage.cluster.volume(0).snapshots().remove(file.id(), "old")); };
}

Task<Status> make_clone(Stage& stage, FileId image) {
  const Moment taken = stage.referee.now();
  const Reader taker = stage.referee.reader(stage.life(0), {taken, taken}, taken, true);
  CO_TRY(co_await stage.client(0).clone(image, "base", taker, in_root("clone")));
  co_return ok();
}

FileId snapshotted_template(Stage& stage) {
  CheckedFile& file = stage.create(0, "image");
  stage.populate(file, 0, 3);
  const FileId image = file.id();
  stage.must(stage.cluster.volume(0).snapshots().create({image}, "base"));
  stage.close(file);
  return image;
}

Act clone(Stage& stage) {
  const FileId image = snapshotted_template(stage);
  settle(stage);
  return [&stage, image] { stage.begin(make_clone(stage, image)); };
}

// Its new end lies within a page, which takes a first write over the origin's data.
Act truncate_a_clone(Stage& stage) {
  stage.must(make_clone(stage, snapshotted_template(stage)));
  CheckedFile& file = stage.open(0, "clone");
  settle(stage);
  return [&] { stage.begin(shrink_and_extend(file)); };
}

Task<Status> write_and_rewrite(CheckedFile& file) {
  CO_TRY(co_await file.write(block_bytes, page_bytes));
  CO_TRY(co_await file.write(0, 2 * page_bytes));
  co_return co_await file.write(0, page_bytes);
}

Act early_answer(Stage& stage) {
  CheckedFile& file = migrated_image(stage);
  stage.must(stage.cluster.volume(0).snapshots().create({file.id()}, "old"));
  stage.must(file.write(2 * block_bytes, page_bytes));
  settle(stage);
  return [&] { stage.begin(write_and_rewrite(file)); };
}

// The seed makes half of them visits, whose records take the worker's way.
Task<Status> write_to_each_block(CheckedFile& file) {
  for (uint64_t block = 0; block < 4; ++block) {
    CO_TRY(co_await file.write(block * block_bytes + page_bytes, page_bytes));
    CO_TRY(co_await file.sync());
  }
  co_return ok();
}

template <bool OverASnapshot>
Act workers_first_writes(Stage& stage) {
  constexpr ThreadId worker{1};
  CheckedFile& file = stage.create(0, "image");
  stage.must(file.set_access(Access::exclusive));
  stage.must(file.truncate(5 * block_bytes));
  stage.populate(file, OverASnapshot ? 0 : 4, OverASnapshot ? 5 : 1);
  if (OverASnapshot) {
    stage.must(stage.cluster.volume(0).snapshots().create({file.id()}, "old"));
    stage.must(file.write(4 * block_bytes, page_bytes));
  }
  settle(stage);
  stage.wait_until([&] { return stage.cluster.volume(0).can_use(worker); }, "a session");
  file.use_thread(worker);
  stage.must(file.read(0, KiB));
  return [&] { stage.begin(write_to_each_block(file)); };
}

// Of a template with one block, and another that only the template reads.
FileId stopped_clone(Stage& stage) {
  CheckedSnapshots snapshots(stage.referee);
  CheckedFile& file = stage.create(1, "template");
  stage.populate(file, 0, 1);
  stage.must(snapshots.take(stage.life(1), file, "base"));
  stage.must(snapshots.clone(stage.client(1), file.id(), "base", in_root("clone")));
  stage.populate(file, 0, 1);
  stage.close(file);
  return stage.must(stage.client(0).lookup(in_root("clone"))).id;
}

Act delete_template(Stage& stage) {
  stopped_clone(stage);
  delete_snapshots_of(stage, 0, "template");
  settle(stage);
  return [&] { stage.begin(stage.client(0).unlink(in_root("template"))); };
}

// That frees its deleted template too.
Act flatten(Stage& stage) {
  const FileId clone = stopped_clone(stage);
  delete_snapshots_of(stage, 0, "template");
  stage.must(stage.client(0).unlink(in_root("template")));
  settle(stage);
  return [&stage, clone] { stage.begin(stage.cluster.volume(0).snapshots().flatten(clone)); };
}

constexpr CrashOperation operations[] = {
    {"mount", mount},
    {"unmount", unmount},
    {"claim", claim},
    {"first_write", first_write},
    {"checkpoint", checkpoint},
    {"discard", discard},
    {"truncate", truncate},
    {"create", create},
    {"unlink", unlink},
    {"rename", rename},
    {"handoff", handoff},
    {"takeover", takeover},
    {"collect", collect},
    {"clone", clone, true},
    {"truncate_a_clone", truncate_a_clone, true},
    {"early_answer", early_answer},
    {"workers_first_writes", workers_first_writes<false>, false, 1},
    {"workers_early_answers", workers_first_writes<true>, false, 1},
    {"delete_template", delete_template, true},
    {"flatten", flatten, true},
};

}  // namespace

std::span<const CrashOperation> crash_operations() { return operations; }

}  // namespace atsfs::sim
