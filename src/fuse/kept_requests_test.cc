#include "fuse/kept_requests.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "base/buffers.h"
#include "base/file_descriptor.h"

namespace atsfs::fuse {
namespace {

using Kept = KeptRequests::Kept;
constexpr Party party{Party::Kind::user, 0};

class KeptRequestsTest : public testing::Test {
 protected:
  KeptRequestsTest() {
    ATSFS_ASSERT(ftruncate(file_.number(), KeptRequests::of_the_mount.bytes()) == 0);
    start_ = static_cast<uint8_t*>(mmap(nullptr, KeptRequests::of_the_mount.bytes(),
                                        PROT_READ | PROT_WRITE, MAP_SHARED, file_.number(), 0));
    int ends[2];
    ATSFS_ASSERT(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends) == 0);
    kernel_ = FileDescriptor(ends[0]), device_ = FileDescriptor(ends[1]);
  }
  ~KeptRequestsTest() { munmap(start_, KeptRequests::of_the_mount.bytes()); }

  SharedMemory memory() const {
    return {file_.number(), 0, {start_, KeptRequests::of_the_mount.bytes()}};
  }
  uint64_t present_bytes() const {
    struct stat status{};
    fstat(file_.number(), &status);
    return status.st_blocks * 512;
  }

  static Bytes write_request(uint64_t id, uint32_t bytes) {
    Bytes request(KeptRequests::Buffer::write_header_bytes + bytes, uint8_t(id % 255 + 1));
    const fuse_in_header header{
        .len = uint32_t(request.size()), .opcode = FUSE_WRITE, .unique = id};
    std::memcpy(request.data(), &header, sizeof header);
    return request;
  }
  Kept receive(KeptRequests& requests, uint64_t id, uint32_t bytes) {
    const Bytes request = write_request(id, bytes);
    ATSFS_ASSERT(write(kernel_.number(), request.data(), request.size()) > 0);
    ATSFS_ASSERT(requests.read(device_.number(), the_core));
    return requests.keep(the_core, party);
  }
  static bool is_intact(const Kept& kept, uint32_t bytes) {
    const Bytes expected = write_request(kept->header.unique, bytes);
    return std::memcmp(&kept->header, expected.data(), expected.size()) == 0;
  }

  FileDescriptor file_{memfd_create("requests", 0)}, kernel_, device_;
  uint8_t* start_;
};

TEST_F(KeptRequestsTest, SmallWritesSharePagesAndGiveThemBackInAnyOrder) {
  constexpr uint64_t count = 10000;
  KeptRequests requests(memory());
  std::vector<Kept> kept;
  for (uint64_t id = 1; id <= count; ++id) kept.push_back(receive(requests, id, 4 * KiB));
  EXPECT_LT(present_bytes(), count * 5 * KiB);

  std::ranges::shuffle(kept, std::mt19937(1));
  for (; !kept.empty(); kept.pop_back()) ASSERT_TRUE(is_intact(kept.back(), 4 * KiB));
  EXPECT_LT(present_bytes(), 6 * MiB);  // the landing, and the idle ones
}

TEST_F(KeptRequestsTest, ASuccessorInheritsRequestsOfEverySizeAndOverwritesNone) {
  constexpr uint32_t sizes[] = {1, 4 * KiB, 4 * KiB + 1, 32 * KiB, 100 * KiB};
  constexpr uint64_t count = 100;
  auto size_of = [&](uint64_t id) { return sizes[id % std::size(sizes)]; };
  {
    KeptRequests earlier(memory());
    std::vector<Kept> kept;
    for (uint64_t id = 0; id < 2 * count; ++id) kept.push_back(receive(earlier, id, size_of(id)));
    for (uint64_t id = 0; id < 2 * count; id += 2) std::ignore = kept[id].release();
  }
  KeptRequests successor(memory());
  std::vector<Kept> kept =
      successor.inherit([&](auto) { return device_.number(); }, [](auto&) { return party; });
  ASSERT_EQ(kept.size(), count);
  for (uint64_t id = 1000; id < 1200; ++id) kept.push_back(receive(successor, id, size_of(id)));
  for (const Kept& request : kept) EXPECT_TRUE(is_intact(request, size_of(request->header.unique)));
}

}  // namespace
}  // namespace atsfs::fuse
