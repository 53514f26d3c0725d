#include "burn_in/stamped_image.h"

#include <xxhash.h>

#include "check/reading/reader.h"

namespace atsfs::burn_in {
namespace {

constexpr uint64_t magic = 0x6E'69'2D'6E'72'75'62'21;

struct Stamp {
  uint64_t mark = magic, run = 0, inode = 0, page = 0;
  Generation generation = 0;
};

// An array can neither compress it nor find it twice.
Bytes page_of(const Stamp& stamp) {
  Bytes bytes(page_bytes);
  std::memcpy(bytes.data(), &stamp, sizeof stamp);
  const uint64_t seed = XXH3_64bits(&stamp, sizeof stamp);
  for (uint64_t offset = sizeof stamp; offset < page_bytes; offset += sizeof seed) {
    const uint64_t word = XXH3_64bits_withSeed(&offset, sizeof offset, seed);
    std::memcpy(&bytes[offset], &word, sizeof word);
  }
  return bytes;
}

}  // namespace

StampedImage::StampedImage(Runtime& runtime, Logbook& log, uint64_t run, FileId file, Shape shape)
    : pages(shape.pages), runtime_(&runtime), log_(&log), run_(run), file_(file), shape_(shape) {}

Task<Status> StampedImage::for_each_page(std::function<Task<Status>(uint64_t)> work) {
  co_return co_await check::for_each_index(*runtime_, pages.size(), work, lanes);
}

Task<Status> StampedImage::write(Handle& handle, uint64_t page, Generation generation) {
  CO_TRY(log_->check_goes_on());
  ATSFS_ASSERT(generation > pages[page].synced && generation >= pages[page].sent);
  const Bytes bytes = page_of({magic, run_, file_.inode_number(), page, generation});
  const iovec from = as_iovec(bytes);
  pages[page].sent = generation;
  CO_TRY(co_await handle.write(shape_.offset_of(page), {&from, 1}));
  pages[page].synced = generation;
  co_return ok();
}

Task<Status> StampedImage::catch_up(Handle* handle, Generation generation, uint64_t page) {
  if (pages[page].synced == generation) co_return ok();
  co_return co_await write(*handle, page, generation);
}

Task<Status> StampedImage::write_all(Generation generation, Handle& handle) {
  CO_TRY(
      co_await for_each_page(std::bind_front(&StampedImage::catch_up, this, &handle, generation)));
  co_return co_await handle.sync();
}

void StampedImage::expect(Generation generation) {
  std::ranges::fill(pages, PageState{generation, generation});
}

Task<Status> StampedImage::sight(Handle& handle, Sighting* into, uint64_t page) {
  CO_TRY(log_->check_goes_on());
  Bytes bytes(page_bytes);  // beyond the file's end it stays zeros
  const iovec buffer = as_iovec(bytes);
  CO_TRY(co_await handle.read(shape_.offset_of(page), {&buffer, 1}));
  Stamp stamp;
  std::memcpy(&stamp, bytes.data(), sizeof stamp);
  if (is_all_zeros(bytes)) {
    *into = {};
  } else if (stamp.mark != magic || bytes != page_of(stamp)) {
    *into = {Sighting::Kind::garbage};
  } else if (stamp.run != run_ || stamp.inode != file_.inode_number() || stamp.page != page) {
    *into = {Sighting::Kind::foreign};
  } else {
    *into = {Sighting::Kind::own, stamp.generation};
  }
  co_return ok();
}

Status StampedImage::judge(Check check, uint64_t page, Sighting found) {
  const PageState& state = pages[page];
  if (found.kind == Sighting::Kind::foreign) {
    log_->violate(Check::new_blocks, "a file had a page that was written for another place");
  } else if (found.kind == Sighting::Kind::garbage) {
    if (state.sent == state.synced)
      log_->violate(check,
                    "a page had bytes that nobody wrote, although no write of it had failed");
  } else if (found.generation < state.synced) {
    log_->violate(check, fmt::format("a page had {} in place of a write that was synced",
                                     found.generation == 0 ? "zeros" : "an older write"));
  } else if (found.generation > state.sent) {
    log_->violate(check, "a page had a later write than any that its writer had sent");
  }
  return log_->check_goes_on();
}

Task<Status> StampedImage::verify(Handle& handle, Check check, uint64_t page) {
  Sighting found;
  CO_TRY(co_await sight(handle, &found, page));
  co_return judge(check, page, found);
}

Task<Status> StampedImage::verify_all(Check check, Handle& handle) {
  co_return co_await for_each_page(
      std::bind_front(&StampedImage::verify, this, std::ref(handle), check));
}

Task<Status> StampedImage::sight_all(std::vector<Sighting>* into, Handle& handle) {
  into->resize(pages.size());
  co_return co_await for_each_page(
      [&](uint64_t page) { return sight(handle, &(*into)[page], page); });
}

}  // namespace atsfs::burn_in
