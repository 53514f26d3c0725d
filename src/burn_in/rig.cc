#include "burn_in/trials.h"
#include "check/views/survey.h"

namespace atsfs::burn_in {
namespace {

Task<Status> write_zeros(Handle& handle) {
  const Bytes zeros(block_bytes);
  const iovec from = as_iovec(zeros);
  co_return co_await handle.write(0, {&from, 1});
}

Task<Status> find_first_sector(Runtime* runtime, FileId file, Json* sector, Life life) {
  CO_ASSIGN(const check::Reader reader, co_await check::Reader::open(*runtime, *life.device));
  const std::set<FileIndex> wanted{file.index};
  CO_ASSIGN(const std::vector<check::FileView> views, co_await examine_files(reader, wanted));
  if (views.size() != 1 || views[0].id != file || views[0].first_block == Block{})
    co_return fail(Code::not_found, "a new file has no block");
  *sector = first_sector(views[0].first_block).value;
  co_return ok();
}

}  // namespace

Task<Result<StampedImage>> Rig::create(Shape shape) const {
  CO_ASSIGN(const FileId file, co_await board.create(shape.file_bytes()));
  co_return image_of(file, shape);
}

Task<Status> Rig::write_all(StampedImage& image, Generation generation) const {
  co_return co_await member.persist(image.file(),
                                    std::bind_front(&StampedImage::write_all, &image, generation));
}

Task<Status> Rig::verify_all(StampedImage& image, Check check) const {
  co_return co_await member.persist(image.file(),
                                    std::bind_front(&StampedImage::verify_all, &image, check));
}

Task<Status> Rig::share_a_block() {
  Json sector;
  if (board.own() == 0) {
    CO_ASSIGN(const FileId file, co_await board.create(block_bytes));
    CO_TRY(co_await member.persist(file, write_zeros));
    CO_TRY(co_await member.persist(std::bind_front(find_first_sector, &loop, file, &sector)));
  }
  CO_ASSIGN(const std::vector<Json> notes, co_await board.exchange(sector));
  shared_block = {notes[0].get<uint64_t>()};
  co_return ok();
}

}  // namespace atsfs::burn_in
