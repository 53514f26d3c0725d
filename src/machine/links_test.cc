#include "machine/links.h"

#include <gtest/gtest.h>
#include <netdb.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <set>

#include "base/event_loop.h"
#include "base/file_descriptor.h"

namespace atsfs {
namespace {

class Links : public testing::Test {
 protected:
  ~Links() override {
    for (const Process child : children_) {
      EXPECT_TRUE(end_process(child));
      waitpid(child.id, nullptr, 0);
    }
  }

  // A new process that has connected to `address`, and has nothing else open.
  Process connect_a_child(const FileDescriptor& listener, const void* address, socklen_t size) {
    const pid_t id = fork();
    if (id == 0) {
      close_range(0, ~0U, 0);
      const auto* where = static_cast<const sockaddr*>(address);
      _exit(connect(socket(where->sa_family, SOCK_STREAM, 0), where, size) + int(sleep(60)));
    }
    accepted_.emplace_back(accept(listener.number(), nullptr, nullptr));
    return children_.emplace_back(process_of(id));
  }

  std::set<uint64_t> links_of(Process process) {
    LinkReader reader(loop_, process);
    const auto links = loop_.run(reader.read());
    EXPECT_TRUE(links);
    std::set<uint64_t> hashes;
    for (const ProcessLink& link : links.value_or(std::vector<ProcessLink>()))
      hashes.insert(link.hash);
    return hashes;
  }

  void expect_a_link_for_each_child(const FileDescriptor& listener, const void* address,
                                    socklen_t size) {
    std::set<uint64_t> expected = links_of(process_of(getpid()));
    ASSERT_EQ(listen(listener.number(), 1), 0);
    for (int child = 0; child < 2; ++child) {
      const std::set<uint64_t> its_own = links_of(connect_a_child(listener, address, size));
      ASSERT_EQ(its_own.size(), 1U);
      EXPECT_TRUE(expected.insert(*its_own.begin()).second);
      EXPECT_EQ(links_of(process_of(getpid())), expected);
    }
  }

  EventLoop loop_;
  std::vector<FileDescriptor> accepted_;
  std::vector<Process> children_;
};

TEST_F(Links, BothEndsOfTcpAgreeAlsoIfOneSpeaksIpv6) {
  for (const int family : {AF_INET, AF_INET6}) {
    const FileDescriptor listener(socket(family, SOCK_STREAM, 0));
    if (!listener) GTEST_SKIP() << "this machine has no IPv6";
    ASSERT_EQ(listen(listener.number(), 1), 0);
    sockaddr_in6 bound{};
    socklen_t size = sizeof bound;
    ASSERT_EQ(getsockname(listener.number(), reinterpret_cast<sockaddr*>(&bound), &size), 0);
    const sockaddr_in address{AF_INET, bound.sin6_port, {htonl(INADDR_LOOPBACK)}};
    expect_a_link_for_each_child(listener, &address, sizeof address);
  }
}

TEST_F(Links, BothEndsOfAUnixSocketAgree) {
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
  sockaddr_un address{AF_UNIX};
  auto* const generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener.number(), generic, sizeof address.sun_family), 0);  // to any free name
  ASSERT_EQ(getsockname(listener.number(), generic, &size), 0);
  expect_a_link_for_each_child(listener, &address, size);
}

TEST_F(Links, AUnixSocketNamesItsPeerButNoLaterProcessWithThatId) {
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
  sockaddr_un address{AF_UNIX};
  auto* const generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener.number(), generic, sizeof address.sun_family), 0);
  ASSERT_EQ(getsockname(listener.number(), generic, &size), 0);
  ASSERT_EQ(listen(listener.number(), 1), 0);
  LinkReader reader(loop_, connect_a_child(listener, &address, size));
  const auto links = loop_.run(reader.read());
  ASSERT_TRUE(links && links->size() == 1);
  const Process self = process_of(getpid());
  EXPECT_EQ(links->front().peers_own, own_link_of(self));
  EXPECT_NE(links->front().peers_own, own_link_of({self.id, self.birth + 1}));
}

TEST_F(Links, AHiddenProcessGivesNoAnswer) {
  LinkReader reader(loop_, {});
  EXPECT_FALSE(loop_.run(reader.read()));
}

}  // namespace
}  // namespace atsfs
