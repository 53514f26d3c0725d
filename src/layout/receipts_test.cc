#include "layout/receipts.h"

#include <gtest/gtest.h>

#include <random>

namespace atsfs {
namespace {

// A record's life, with the receipts passing through `room` bytes at each write.
struct History {
  void write(uint16_t host, size_t room) {
    if (!versions.empty()) receipts.add(versions.back());
    versions.push_back({versions.size() + 1, {{host}, 1}, 7});
    std::vector<uint8_t> bytes(room);
    Encoder encoder(bytes);
    receipts.store(encoder);
    ASSERT_TRUE(encoder.fits());
    Decoder decoder(bytes);
    receipts = Receipts::load(decoder);
  }
  std::optional<bool> has_been(Receipt attempt) const {
    return receipts.has_been(attempt, versions.back());
  }

  std::vector<Receipt> versions;
  Receipts receipts;
};

TEST(Receipts, NeverGiveAWrongAnswer) {
  std::mt19937 dice(1);
  History history;
  for (int step = 0; step < 500; ++step) {
    history.write(dice() % 6, dice() % 20 == 0 ? dice() % 60 : 100);
    for (const Receipt& winner : history.versions) {
      ASSERT_NE(history.has_been(winner), false);
      ASSERT_NE(history.has_been({winner.version, winner.author, 8}), true);
    }
  }
}

TEST(Receipts, TellInTheFullestInodeWhileSevenOtherHostsWrite) {
  constexpr size_t room = 155;
  std::mt19937 dice(1);
  History history;
  for (uint16_t host = 0; host < 20; ++host) history.write(host, room);
  const Receipt won = history.versions.back(), lost{won.version + 1, won.author, 7};
  for (int step = 0; step < 500; ++step) {
    history.write(dice() % 7, room);
    ASSERT_EQ(history.has_been(won), true);
    ASSERT_EQ(history.has_been(lost), false);
  }
}

}  // namespace
}  // namespace atsfs
