#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>

#include "base/semaphore.h"
#include "bench/load/disk.h"
#include "tests/support/vhost_client.h"

namespace atsfs::bench {
namespace {

class VhostDisk final : public Disk {
 public:
  VhostDisk(EventLoop& loop, std::unique_ptr<VhostClient> client, uint32_t slots, bool write_cache)
      : loop_(loop),
        client_(std::move(client)),
        interrupt_(loop.context(), dup(client_->completion_event())),
        room_(loop, slots),
        waiting_(slots),
        write_cache_(write_cache) {
    // Neighbouring slots are on different queues, so a steady depth is spread evenly over them.
    for (uint32_t slot = 0; slot < slots; ++slot) free_slots_.push_back(slot);
    watch();
  }

  Task<Status> read(uint64_t offset, std::span<uint8_t> into) override {
    return perform({.type = VIRTIO_BLK_T_IN, .offset = offset, .bytes = into.size()}, {}, into);
  }
  Task<Status> write(uint64_t offset, std::span<const uint8_t> from) override {
    return perform({.type = VIRTIO_BLK_T_OUT, .offset = offset, .bytes = from.size()}, from, {});
  }
  Task<Status> flush() override { return perform({.type = VIRTIO_BLK_T_FLUSH}, {}, {}); }
  Task<Status> discard(uint64_t offset, uint64_t bytes) override {
    return perform({.type = VIRTIO_BLK_T_DISCARD, .offset = offset, .bytes = bytes}, {}, {});
  }
  Task<Status> read_blindly(uint64_t offset, uint64_t bytes) override {
    return perform({.offset = offset, .bytes = bytes, .uses_common_buffer = true}, {}, {});
  }
  bool has_write_cache() const override { return write_cache_; }

 private:
  struct Completion : std::suspend_always {
    std::coroutine_handle<> waiter;
    uint8_t status = 0;

    void await_suspend(std::coroutine_handle<> self) { waiter = self; }
  };

  Task<Status> perform(VhostRequest request, std::span<const uint8_t> from,
                       std::span<uint8_t> into) {
    auto permit = co_await room_.acquire();
    request.slot = free_slots_.back();
    free_slots_.pop_back();
    std::span<uint8_t> shared = client_->buffer(request.slot);
    std::ranges::copy(from, shared.begin());
    if (!into.empty()) shared[0] = into[0];
    client_->submit(request);
    kick_soon();

    Completion completion;
    waiting_[request.slot] = &completion;
    co_await completion;
    std::ranges::copy(shared.first(into.size()), into.begin());
    free_slots_.push_back(request.slot);
    if (completion.status != VIRTIO_BLK_S_OK) {
      co_return fail(Code::io, "virtio status {}", completion.status);
    }
    co_return ok();
  }

  // Requests that become ready together share one kick.
  void kick_soon() {
    if (std::exchange(kick_posted_, true)) return;
    asio::post(loop_.context(), [this] {
      kick_posted_ = false;
      client_->kick();
    });
  }

  void watch() {
    interrupt_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code closed) {
      if (closed) return;
      std::vector<VhostCompletion> completed = client_->collect();
      watch();
      for (auto [slot, status] : completed) {
        waiting_[slot]->status = status;
        waiting_[slot]->waiter.resume();
      }
    });
  }

  EventLoop& loop_;
  std::unique_ptr<VhostClient> client_;
  asio::posix::stream_descriptor interrupt_;
  Semaphore room_;
  std::vector<uint32_t> free_slots_;
  std::vector<Completion*> waiting_;  // by slot
  const bool write_cache_;
  bool kick_posted_ = false;
};

class Sockets final : public FrontEnd {
 public:
  explicit Sockets(EventLoop& loop) : loop_(loop) {}

  Task<Result<std::unique_ptr<Disk>>> open(DiskPlan plan) override {
    VhostClientOptions options{.queues = plan.queues,
                               .depth = plan.queue_depth,
                               .common_bytes = max_blind_bytes,
                               .sealed_memory = plan.sealed_memory};
    CO_ASSIGN(auto client, VhostClient::connect(plan.address, options));
    if (plan.switch_cache_on) CO_TRY(client->set_write_cache(true));
    CO_ASSIGN(bool write_cache, client->sees_write_cache());
    co_return std::make_unique<VhostDisk>(loop_, std::move(client), plan.queues * plan.queue_depth,
                                          write_cache);
  }

 private:
  EventLoop& loop_;
};

}  // namespace

std::unique_ptr<FrontEnd> vhost_front_end(EventLoop& loop) {
  return std::make_unique<Sockets>(loop);
}

}  // namespace atsfs::bench
