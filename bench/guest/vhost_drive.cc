#include "bench/guest/drive.h"
#include "bench/load/pages.h"
#include "tests/support/vhost_client.h"

namespace atsfs::bench {
namespace {

class VhostDrive final : public Drive {
 public:
  explicit VhostDrive(std::unique_ptr<VhostClient> client) : client_(std::move(client)) {}

  Status arrive() override { return client_->start(); }
  Status prepare_to_leave() override { return client_->start_logging(); }
  Status leave() override { return client_->stop(); }

  Result<uint64_t> size() override {
    ASSIGN(virtio_blk_config config, client_->config());
    return config.capacity * sector_bytes;
  }
  Status read(uint64_t offset, std::span<uint8_t> into) override {
    TRY(perform({.type = VIRTIO_BLK_T_IN, .offset = offset, .bytes = into.size()}));
    std::ranges::copy(client_->buffer(0).first(into.size()), into.begin());
    return ok();
  }
  Status write(uint64_t offset, std::span<const uint8_t> from) override {
    std::ranges::copy(from, client_->buffer(0).begin());
    return perform({.type = VIRTIO_BLK_T_OUT, .offset = offset, .bytes = from.size()});
  }
  Status flush() override { return perform({.type = VIRTIO_BLK_T_FLUSH}); }
  Status discard_all() override {
    ASSIGN(virtio_blk_config config, client_->config());
    const uint64_t end = config.capacity * sector_bytes;
    const uint64_t step = uint64_t(config.max_discard_sectors) * sector_bytes;
    for (uint64_t at = 0; at < end; at += step) {
      TRY(perform({.type = VIRTIO_BLK_T_DISCARD, .offset = at, .bytes = std::min(step, end - at)}));
    }
    return ok();
  }

 private:
  Status perform(const VhostRequest& request) {
    std::optional<uint8_t> status = client_->perform(request);
    if (!status) return fail(Code::io, "a request of type {} was not answered", request.type);
    if (*status != VIRTIO_BLK_S_OK) return fail(Code::io, "virtio status {}", *status);
    return ok();
  }

  std::unique_ptr<VhostClient> client_;
};

}  // namespace

Result<std::unique_ptr<Drive>> open_vhost_drive(const std::string& socket) {
  ASSIGN(auto client,
         VhostClient::connect(socket, {.depth = 1, .buffer_bytes = page_bytes, .start = false}));
  return std::make_unique<VhostDrive>(std::move(client));
}

}  // namespace atsfs::bench
