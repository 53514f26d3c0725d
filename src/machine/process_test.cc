#include "machine/process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

namespace atsfs {
namespace {

TEST(Process, IsTheSameForEachOfItsThreads) {
  const Process self = process_of(getpid());
  EXPECT_EQ(self.id, getpid());
  EXPECT_NE(self.birth, 0U);
  std::jthread([&] { EXPECT_EQ(process_of(gettid()), self); });
  EXPECT_EQ(process_of(0), Process{});
}

TEST(Process, IsEndedOnlyIfItIsTheOneMeantAndIsNotAliveAsAZombie) {
  const pid_t id = fork();
  if (id == 0) _exit(int(sleep(60)));
  const Process child = process_of(id);
  EXPECT_FALSE(end_process({id, child.birth + 1}));
  EXPECT_TRUE(is_alive(child));
  EXPECT_TRUE(end_process(child));
  siginfo_t ended{};
  ASSERT_EQ(waitid(P_PID, id, &ended, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(ended.si_status, SIGKILL);
  EXPECT_FALSE(is_alive(child));
  waitpid(id, nullptr, 0);
  EXPECT_FALSE(is_alive(child));
  EXPECT_TRUE(end_process(child));
}

}  // namespace
}  // namespace atsfs
