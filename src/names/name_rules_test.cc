#include "names/name_rules.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

constexpr FileId directory{{2}, 5}, old_file{{3}, 1}, new_file{{4}, 9};
const std::optional<Named> nobody, old_bearer = Named{old_file, {.name = "disk"}},
                                   new_bearer = Named{new_file, {.name = "disk"}};

// What was decided, or the code of the refusal.
template <typename T>
using Answer = std::variant<T, Code>;

template <typename T>
Answer<T> answer(const Result<T>& result) {
  return result ? Answer<T>(*result) : Answer<T>(result.error().code);
}

TEST(NameRules, ANameIsOneComponentOfAPath) {
  for (const std::string& text : {std::string("a"), std::string("..."), std::string(".a b"),
                                  std::string(max_name_bytes, 'x')}) {
    EXPECT_TRUE(check_name(text)) << text;
  }
  for (const std::string& text : std::vector<std::string>{"", ".", "..", "a/b", {"a\0b", 3}}) {
    EXPECT_TRUE(failed_with(check_name(text), Code::invalid)) << text;
  }
  EXPECT_TRUE(failed_with(check_name(std::string(max_name_bytes + 1, 'x')), Code::name_too_long));
}

TEST(NameRules, ADirectoryInheritsNoEntriesWithItsIndex) {
  auto bucket_left_by = [](uint32_t generation) {
    return own_bucket({generation, true, {NameEntry{.file = 3}}}, directory);
  };
  const BucketRecord own = bucket_left_by(directory.generation).value();
  EXPECT_TRUE(own.overflowed && own.entries.size() == 1);
  const BucketRecord inherited = bucket_left_by(directory.generation - 1).value();
  EXPECT_TRUE(!inherited.overflowed && inherited.entries.empty());
  EXPECT_EQ(inherited.generation, directory.generation);
  EXPECT_TRUE(failed_with(bucket_left_by(directory.generation + 1), Code::stale));
}

TEST(NameRules, AFileBearsANameOnlyIfItsInodeSaysSo) {
  const Geometry geometry{};
  const Name name{directory, hash_name(geometry, directory, "disk")};
  const FileId earlier_directory{directory.index, directory.generation - 1};
  EXPECT_TRUE(bears(geometry, {.linked = true, .parent = directory, .name = "disk"}, name));
  EXPECT_FALSE(bears(geometry, {.linked = false, .parent = directory, .name = "disk"}, name));
  EXPECT_FALSE(bears(geometry, {.linked = true, .parent = directory, .name = "other"}, name));
  EXPECT_FALSE(
      bears(geometry, {.linked = true, .parent = earlier_directory, .name = "disk"}, name));
}

TEST(NameRules, TheIncomingFileOutranksTheSettledOne) {
  EXPECT_FALSE(owner_of_name(nobody, nobody));
  EXPECT_EQ(owner_of_name(old_bearer, nobody).value().id, old_file);
  EXPECT_EQ(owner_of_name(nobody, new_bearer).value().id, new_file);
  EXPECT_EQ(owner_of_name(old_bearer, new_bearer).value().id, new_file);
}

TEST(NameRules, AnUnlockBelievesOnlyTheInodes) {
  const auto damaged = fail(Code::damaged, "bad checksum"), unread = fail(Code::io, "no answer");
  const struct {
    const char* story;
    NameEntry entry;
    Result<std::optional<Named>> settled;
    std::optional<Named> incoming;
    Answer<SettledEntry> expected;
  } rows[] = {
      {"a create that did not commit", {.incoming = 4}, nobody, nobody, SettledEntry{}},
      {"a create that did", {.incoming = 4}, nobody, new_bearer, SettledEntry{4}},
      {"an unlink that did not commit", {.file = 3}, old_bearer, nobody, SettledEntry{3}},
      {"an unlink that did", {.file = 3}, nobody, nobody, SettledEntry{}},
      {"a replacement that did not",
       {.file = 3, .incoming = 4},
       old_bearer,
       nobody,
       SettledEntry{3}},
      {"one that did",
       {.file = 3, .incoming = 4},
       old_bearer,
       new_bearer,
       SettledEntry{4, old_file}},
      {"one half settled", {.file = 3, .incoming = 4}, nobody, new_bearer, SettledEntry{4}},
      {"no file outranks itself",
       {.file = 4, .incoming = 4},
       new_bearer,
       new_bearer,
       SettledEntry{4}},
      {"damage keeps its entry", {.file = 3}, damaged, nobody, SettledEntry{3}},
      {"damage cannot be unlinked", {.file = 3, .incoming = 4}, damaged, new_bearer, Code::damaged},
      {"a failed read decides nothing", {.file = 3}, unread, nobody, Code::io},
  };
  for (const auto& [story, entry, settled, incoming, expected] : rows) {
    EXPECT_EQ(answer(settlement_of(entry, settled, incoming)), expected) << story;
  }
}

TEST(NameRules, OppositeMovesLockInTheSameOrder) {
  const Name ascending[] = {{root_directory, {9}}, {directory, {1}}, {directory, {2}}};
  for (auto low = std::begin(ascending); low != std::end(ascending); ++low) {
    EXPECT_EQ(in_lock_order(std::nullopt, *low), std::vector{*low});
    for (auto high = low + 1; high != std::end(ascending); ++high) {
      EXPECT_EQ(in_lock_order(*low, *high), (std::vector{*low, *high}));
      EXPECT_EQ(in_lock_order(*high, *low), (std::vector{*low, *high}));
    }
  }
}

TEST(NameRules, AMoveReplacesOnlyTheFileWhoseLeaseItHolds) {
  using enum RenameMode;
  const struct {
    const char *story, *text;
    RenameMode mode;
    std::optional<Named> owner;
    std::optional<FileId> outgoing;
    Answer<bool> expected;
  } rows[] = {
      {"a free name", "disk", no_replace, nobody, {}, true},
      {"a taken name", "disk", no_replace, old_bearer, {}, Code::exists},
      {"nothing to replace", "disk", replace, nobody, {}, true},
      {"the file that was seen", "disk", replace, old_bearer, old_file, true},
      {"a file has come since", "disk", replace, old_bearer, {}, false},
      {"the file has gone since", "disk", replace, nobody, old_file, false},
      {"another has replaced it since", "disk", replace, new_bearer, old_file, false},
      {"its index has a later file", "disk", replace, old_bearer, FileId{old_file.index, 0}, false},
      {"only the hash is the same", "other", replace, old_bearer, old_file, Code::no_space},
  };
  for (const auto& [story, text, mode, owner, outgoing, expected] : rows) {
    EXPECT_EQ(answer(may_take_name(text, mode, owner, outgoing)), expected) << story;
  }
}

TEST(TreeRules, ANewNameWaitsOnlyForALiveForegroundWriterOfItsDirectory) {
  const struct {
    const char* story;
    LeaseRecord lease;
    bool writer_has_ended, expected;
  } rows[] = {
      {"a remover", {.generation = directory.generation}, false, true},
      {"a dead remover, or nobody", {.generation = directory.generation}, true, false},
      {"a tidier", {.generation = directory.generation, .background = true}, false, false},
      {"the writer of a later file", {.generation = directory.generation + 1}, false, false},
  };
  for (const auto& [story, lease, writer_has_ended, expected] : rows) {
    EXPECT_EQ(may_be_in_removal(directory, lease, writer_has_ended), expected) << story;
  }
}

TEST(TreeRules, ARenameThereAndBackShowsInTheTimeOfChange) {
  const InodeRecord before{.parent = directory, .name = "disk"};
  EXPECT_FALSE(may_have_been_renamed(before, before));
  EXPECT_TRUE(may_have_been_renamed(before, {.parent = root_directory, .name = "disk"}));
  EXPECT_TRUE(may_have_been_renamed(before, {.parent = directory, .name = "other"}));
  InodeRecord back = before;
  back.changed += 1s;
  EXPECT_TRUE(may_have_been_renamed(before, back));
}

}  // namespace
}  // namespace atsfs
