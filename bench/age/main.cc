#include <CLI/CLI.hpp>

#include "bench/age/age.h"
#include "device/open.h"

namespace atsfs::bench {
namespace {

Task<Result<AgeSummary>> register_and_age(Runtime& runtime, Device& device, AgeOptions options) {
  CO_TRY(co_await device.register_key(make_key(KeyKind::observer, runtime.random())));
  Result<AgeSummary> summary = co_await age_volume(runtime, device, options);
  CO_TRY(co_await device.unregister_key());
  co_return summary;
}

Task<Result<AgeSummary>> open_and_age(EventLoop& loop, OpenOptions open, AgeOptions options) {
  CO_ASSIGN(std::unique_ptr<Device> device, co_await open_device(loop, open));
  Result<AgeSummary> summary = co_await register_and_age(loop, *device, options);
  co_await device->close();
  co_return summary;
}

}  // namespace
}  // namespace atsfs::bench

int main(int argument_count, char** arguments) {
  using namespace atsfs;
  CLI::App app("Fills a new atsfs volume on a blank LUN with fragmented images and no data");
  OpenOptions open;
  bench::AgeOptions options;
  app.add_option("URL", open.url, "The LUN, formatted and never mounted")->required();
  app.add_option("--fill", options.fill_percent, "Percent of the volume to use")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  app.add_option("--images", options.images, "They are named image-0000.raw and so on")
      ->check(CLI::Range(2, 65535))
      ->capture_default_str();
  app.footer("Example:\n  atsfs-age iscsi://san/iqn.2027-01.com.example:vms/0 --fill 99");
  CLI11_PARSE(app, argument_count, arguments);

  EventLoop loop;
  const auto summary = loop.run(bench::open_and_age(loop, open, options));
  if (!summary) {
    fmt::print(stderr, "atsfs-age: {}\n", summary.error().message);
    return 1;
  }
  fmt::print("{} images, {} provisioned, {} blocks used\n", options.images,
             format_size(summary->provisioned_bytes), summary->used_blocks);
}
