#include "bench/load/disk.h"
#include "device/open.h"

namespace atsfs::bench {
namespace {

class DirectDisk final : public Disk {
 public:
  DirectDisk(Device& device, uint64_t start) : device_(device), start_(start) {}

  Task<Status> read(uint64_t offset, std::span<uint8_t> into) override {
    iovec buffer = as_iovec(into);
    co_return co_await device_.read(sector_at(offset), {&buffer, 1}, Lane::data);
  }
  Task<Status> write(uint64_t offset, std::span<const uint8_t> from) override {
    iovec buffer = as_iovec(from);
    co_return co_await device_.write(sector_at(offset), {&buffer, 1}, Lane::data);
  }
  Task<Status> flush() override { return device_.flush(Lane::data); }

 private:
  Sector sector_at(uint64_t offset) const { return {(start_ + offset) / sector_bytes}; }

  Device& device_;
  uint64_t start_;
};

class Session final : public FrontEnd {
 public:
  explicit Session(std::unique_ptr<Device> device) : device_(std::move(device)) {}

  Task<Result<std::unique_ptr<Disk>>> open(std::string address) override {
    CO_ASSIGN(uint64_t start, parse_size(address));
    co_return std::make_unique<DirectDisk>(*device_, start);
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
