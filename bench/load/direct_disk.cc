#include "bench/load/disk.h"
#include "device/open.h"

namespace atsfs::bench {
namespace {

class DirectDisk final : public Disk {
 public:
  explicit DirectDisk(Device& device) : device_(device) {}

  Task<Status> read(uint64_t offset, std::span<uint8_t> into) override {
    iovec buffer = as_iovec(into);
    co_return co_await device_.read({offset / sector_bytes}, {&buffer, 1}, Lane::data);
  }
  Task<Status> write(uint64_t offset, std::span<const uint8_t> from) override {
    iovec buffer = as_iovec(from);
    co_return co_await device_.write({offset / sector_bytes}, {&buffer, 1}, Lane::data);
  }
  Task<Status> flush() override { return device_.flush(Lane::data); }
  Task<Status> discard(uint64_t, uint64_t) override {
    co_return fail(Code::invalid, "the bare LUN is sent no discards");
  }
  bool has_write_cache() const override { return device_.info().volatile_cache; }

 private:
  Device& device_;
};

class Session final : public FrontEnd {
 public:
  explicit Session(std::unique_ptr<Device> device) : device_(std::move(device)) {}

  Task<Result<std::unique_ptr<Disk>>> open(DiskPlan) override {
    co_return std::make_unique<DirectDisk>(*device_);
  }
  Task<> close() override { return device_->close(); }

 private:
  std::unique_ptr<Device> device_;
};

}  // namespace

Task<Result<std::unique_ptr<FrontEnd>>> direct_front_end(EventLoop& loop, std::string url,
                                                         std::string host) {
  OpenOptions options{.url = url, .host_name = host};
  CO_ASSIGN(auto device, co_await open_device(loop, options));
  co_return std::make_unique<Session>(std::move(device));
}

}  // namespace atsfs::bench
