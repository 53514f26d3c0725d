#include "layout/backup_stream.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include "layout/planes.h"
#include "tests/support/stream_in_memory.h"

namespace atsfs {
namespace {

using enum StreamRecord::Kind;

const StreamHeader header{.mode = 0640,
                          .size = 3 * MiB + 5,
                          .time = WallTime(1700s),
                          .identity = {7},
                          .base_identity = {6},
                          .name = std::string(max_snapshot_name_bytes, 'n'),
                          .base_name = "old"};

StreamEntry data_at(uint64_t offset, size_t length) {
  Bytes bytes(length, uint8_t(offset + 1));
  return {StreamRecord::of_data(offset, bytes), bytes};
}

const WholeStream sample{header, {data_at(0, 9), {{zeros, 9, 2 * MiB}}, data_at(3 * MiB, 5), {}}};

TEST(BackupStream, ComesBackAsItWasSent) {
  EXPECT_EQ(decode_stream(encode_stream(sample)), sample);
}

TEST(BackupStream, OfAClonesChangesHasAVersionOfItsOwnAndABase) {
  WholeStream clone = sample;
  clone.header.is_of_a_clone = true;
  EXPECT_EQ(encode_stream(clone)[8], 2);
  EXPECT_EQ(decode_stream(encode_stream(clone)), clone);
  clone = {{.size = 1, .name = "n", .is_of_a_clone = true}, {{}}};
  EXPECT_FALSE(decode_stream(encode_stream(clone)));
}

TEST(BackupStream, HasTheDocumentedBytes) {
  const Bytes bytes = encode_stream({header, {{}}});
  ASSERT_EQ(bytes.size(), 184 + 40);
  auto word = [&](size_t at) {
    uint64_t value = 0;
    std::memcpy(&value, &bytes[at], sizeof value);
    return value;
  };
  EXPECT_EQ(std::string(bytes.begin(), bytes.begin() + 8), "ATSFSSND");
  EXPECT_EQ(word(8), uint64_t(0640) << 32 | 1);
  EXPECT_EQ(word(16), header.size);
  EXPECT_EQ(word(24), 1'700'000'000'000);
  EXPECT_EQ(std::pair(word(32), word(40)), std::pair(7UL, 6UL));
  EXPECT_EQ(std::pair(bytes[48], bytes[112]), std::pair(uint8_t('n'), uint8_t('o')));
  EXPECT_EQ(word(176), XXH3_64bits(bytes.data(), 176));
  EXPECT_EQ(word(184), 3);
  EXPECT_EQ(word(216), XXH3_64bits_withSeed(&bytes[184], 32, word(176)));
}

TEST(BackupStream, IsRefusedWhereverItIsCutOrOneBitIsWrong) {
  const Bytes whole = encode_stream(sample);
  for (size_t at = 0; at < whole.size(); ++at) {
    EXPECT_FALSE(decode_stream(std::span(whole).first(at))) << at;
    for (int bit = 0; bit < 8; ++bit) {
      Bytes spoiled = whole;
      spoiled[at] ^= 1 << bit;
      EXPECT_FALSE(decode_stream(spoiled)) << at;
    }
  }
}

TEST(BackupStream, IsRefusedWithARecordMissingOrAnythingAfterIt) {
  Bytes longer = encode_stream(sample), shorter = longer;
  longer.push_back(0);
  EXPECT_FALSE(decode_stream(longer));
  shorter.erase(shorter.begin() + 184 + 49, shorter.begin() + 184 + 49 + 40);
  EXPECT_FALSE(decode_stream(shorter));
}

TEST(BackupStream, IsRefusedIfItsChecksumsAreRightAndItsRecordsAreNot) {
  const std::vector<std::vector<StreamEntry>> cases{{data_at(8, 8), data_at(15, 1), {}},
                                                    {data_at(header.size - 1, 2), {}},
                                                    {data_at(0, MiB + 1), {}},
                                                    {data_at(0, 0), {}},
                                                    {{{zeros, 8, UINT64_MAX - 3}}, {}},
                                                    {{{StreamRecord::Kind{9}, 0, 1}}, {}},
                                                    {{{end, 0, 1}}}};
  for (const auto& entries : cases) EXPECT_FALSE(decode_stream(encode_stream({header, entries})));
}

TEST(BackupStream, IsRefusedWithASenselessHeader) {
  std::vector<StreamHeader> cases(5, header);
  cases[0].size = max_versioned_bytes + 1;
  cases[1].name = "../x";
  cases[2].name = "";
  cases[3].base_name = "";
  cases[4].mode = 04755;
  for (const StreamHeader& each : cases) EXPECT_FALSE(decode_stream(encode_stream({each, {{}}})));
}

}  // namespace
}  // namespace atsfs
