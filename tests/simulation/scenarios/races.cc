// Two requests that race. The first is held up at each of its commands in turn, while the second
// runs. Any answer is allowed that the checkers can explain.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

struct Race {
  Task<Status> first;  // on host 0
  Task<Status> second;
};

void hold_at_every_command(uint64_t seed, Race (*prepare)(Stage&), Duration hold = 1500ms) {
  for (uint64_t skip = 0;; ++skip) {
    Stage stage(small_cluster(seed, 3));
    Race race = prepare(stage);
    const Geometry& geometry = stage.cluster.geometry();
    auto is_its_command = [&](Life& life, const san::CommandView& command) {
      return &life == &stage.life(0) && !command.ranges.empty() &&
             command.ranges.front().first >= geometry.journal_area.value;
    };
    stage.tripwire.arm(is_its_command, skip, [&](Life& life, const san::CommandView& command) {
      return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, hold);
    });
    const auto& first = stage.begin(std::move(race.first));
    stage.wait_until([&] { return first || !stage.tripwire.is_armed(); }, "the first is held");
    bool was_held = !first;
    stage.tripwire.disarm();
    const auto& second = stage.begin(std::move(race.second));
    stage.wait_until([&] { return first && second; }, "both have returned");
    stage.finish({.fill = true, .delete_everything = false});
    if (!was_held) return;
  }
}

Task<Status> create(Client& client, Place place) {
  CO_ASSIGN(SharedFile file, co_await client.create(place));
  co_return co_await file->close();
}

FileId make_directory(Stage& stage, const char* name) {
  return stage.must(stage.client(2).make_directory(in_root(name)));
}

SCENARIO(race_two_creates_of_one_name) {
  hold_at_every_command(seed, [](Stage& stage) {
    return Race{create(stage.client(0), in_root("name")), create(stage.client(1), in_root("name"))};
  });
}

SCENARIO(race_rmdir_with_create) {
  hold_at_every_command(seed, [](Stage& stage) {
    Place inside{make_directory(stage, "directory"), "file"};
    return Race{stage.client(0).remove_directory(in_root("directory")),
                create(stage.client(1), inside)};
  });
}

SCENARIO(race_create_with_rmdir) {
  hold_at_every_command(seed, [](Stage& stage) {
    Place inside{make_directory(stage, "directory"), "file"};
    return Race{create(stage.client(0), inside),
                stage.client(1).remove_directory(in_root("directory"))};
  });
}

SCENARIO(race_directories_into_each_other) {
  hold_at_every_command(seed, [](Stage& stage) {
    Place in_a{make_directory(stage, "a"), "b"}, in_b{make_directory(stage, "b"), "a"};
    return Race{stage.client(0).rename(in_root("a"), in_b, RenameMode::replace),
                stage.client(1).rename(in_root("b"), in_a, RenameMode::replace)};
  });
}

SCENARIO(race_create_with_unlink_on_one_host) {
  hold_at_every_command(seed, [](Stage& stage) {
    return Race{create(stage.client(0), in_root("name")), stage.client(0).unlink(in_root("name"))};
  });
}

SCENARIO(race_unlink_with_unmount) {
  hold_at_every_command(seed, [](Stage& stage) {
    CheckedFile& image = stage.create(1, "image");
    stage.populate(image, 0, 1);
    stage.close(image);
    return Race{stage.client(0).unlink(in_root("image")), stage.life(0).unmount()};
  });
}

// On a full volume, so that `other` gets the very block that `image` gives up.
Task<Status> move_block(CheckedFile& image, CheckedFile& other) {
  CO_TRY(co_await image.zero(0, block_bytes, ZeroMode::punch, true));
  co_return co_await other.write(100 * block_bytes, 2 * page_bytes);
}

std::pair<CheckedFile&, CheckedFile&> fill_with_two_images(Stage& stage, size_t host) {
  stage.referee.note_scarcity();
  CheckedFile &image = stage.create(host, "image"), &other = stage.create(host, "other");
  stage.populate(image, 0, 1);
  stage.populate(other, 0, stage.cluster.geometry().data_blocks() - 1);
  stage.must(image.publish());
  return {image, other};
}

SCENARIO(race_a_reader_with_the_reuse_of_its_block) {
  hold_at_every_command(seed, [](Stage& stage) {
    auto [image, other] = fill_with_two_images(stage, 1);
    return Race{stage.open(0, "image").read(0, KiB), move_block(image, other)};
  });
}

// Held for less than a checkpoint's period, so that only the tidier can have published the discard.
SCENARIO(race_a_quick_reader_with_the_reuse_of_its_block) {
  auto prepare = [](Stage& stage) {
    auto [image, other] = fill_with_two_images(stage, 1);
    return Race{stage.open(0, "image").read(0, KiB), move_block(image, other)};
  };
  hold_at_every_command(seed, prepare, 400ms);
}

SCENARIO(race_a_write_with_the_reuse_of_its_block) {
  hold_at_every_command(seed, [](Stage& stage) {
    auto [image, other] = fill_with_two_images(stage, 0);
    return Race{image.write(0, page_bytes), move_block(image, other)};
  });
}

Task<Status> discard_and_wait_for_the_free(Stage& stage, CheckedFile& image) {
  CO_TRY(co_await image.zero(0, block_bytes, ZeroMode::punch, true));
  co_await stage.cluster.world().sleep(stage.window() / 10);
  co_return ok();
}

SCENARIO(race_a_free_with_a_write_to_its_block) {
  hold_at_every_command(seed, [](Stage& stage) {
    CheckedFile& image = stage.create(0, "image");
    stage.populate(image, 0, 2);
    return Race{discard_and_wait_for_the_free(stage, image), image.write(page_bytes, page_bytes)};
  });
}

SCENARIO(a_new_reader_never_finds_a_map_with_a_reused_block) {
  Stage stage(small_cluster(seed, 2));
  auto [image, other] = fill_with_two_images(stage, 1);
  stage.must(move_block(image, other), "P7");
  stage.must(stage.open(0, "image").read(0, KiB));
  stage.finish();
}

Task<Status> hand_over_and_write(Client& source, CheckedFile& target) {
  CO_TRY(co_await source.handoff(target.id(), "h1", HandoffMode::release));
  co_return co_await target.write(100, 100);  // in the same sector
}

Task<Status> hand_over_and_reuse(Client& source, CheckedFile& image, CheckedFile& other) {
  CO_TRY(co_await source.handoff(image.id(), "h1", HandoffMode::release));
  co_return co_await move_block(image, other);
}

SCENARIO(race_a_leased_read_with_a_handoff) {
  hold_at_every_command(seed, [](Stage& stage) {
    auto [image, other] = fill_with_two_images(stage, 0);
    stage.close(other);
    return Race{image.read(0, KiB), hand_over_and_reuse(stage.client(0), stage.open(1, "image"),
                                                        stage.open(1, "other"))};
  });
}

SCENARIO(race_a_write_with_a_handoff) {
  hold_at_every_command(seed, [](Stage& stage) {
    CheckedFile& source = stage.create(0, "image");
    stage.populate(source, 0, 1);
    return Race{source.write(0, 100), hand_over_and_write(stage.client(0), stage.open(1, "image"))};
  });
}

}  // namespace
}  // namespace atsfs::sim
