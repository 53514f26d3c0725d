#include "map/page_io.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr size_t max_pages_per_write = 32;
constexpr int root_read_attempts = 3;

Task<Status> read_copy(HostSession& session, Sector first, uint32_t count, Lane lane, Bytes& into) {
  CO_ASSIGN(into, co_await session.read_table(first, count * page_sectors, lane));
  co_return ok();
}

Task<Status> write_run(HostSession& session, Sector first, std::vector<iovec> run, Lane lane) {
  co_return co_await session.write(first, run, lane);
}

Task<Status> write_copies(HostSession& session, std::span<const PageWrite> pages, bool spare,
                          Lane lane) {
  auto address = [&](const PageWrite& page) {
    return page.address.copies[page.spare_copy ^ !spare];
  };
  // Someone is waiting for all but a background checkpoint, which must stay out of guests' way.
  const size_t depth = lane == Lane::background ? 2 : 32;
  TaskGroup group(session.runtime());
  while (!pages.empty()) {
    const Sector first = address(pages.front());
    std::vector<iovec> run;
    while (!pages.empty() && run.size() < max_pages_per_write &&
           address(pages.front()) == first + run.size() * page_sectors) {
      run.push_back(as_iovec(pages.front().bytes));
      pages = pages.subspan(1);
    }
    co_await group.wait_until_fewer_than(depth);
    group.spawn(write_run(session, first, std::move(run), lane));
  }
  co_return co_await group.join();
}

}  // namespace

Task<Result<PageCopies>> PageCopies::read(HostSession& session, PageAddress first, uint32_t count,
                                          Lane lane) {
  PageCopies result;
  result.first_ = first;
  TaskGroup group(session.runtime());
  for (int which : {0, 1}) {
    group.spawn(read_copy(session, first.copies[which], count, lane, result.bytes_[which]));
  }
  CO_TRY(co_await group.join());
  co_return result;
}

std::span<const uint8_t> PageCopies::copy(int which, uint32_t index) const {
  auto bytes = sector_at(bytes_[which], index * page_sectors, page_sectors);
  return is_unreadable(bytes) ? std::span<const uint8_t>() : bytes;
}

bool PageCopies::are_equal(uint32_t index) const {
  return std::ranges::equal(copy(0, index), copy(1, index));
}

Task<Result<ChosenPage<RootPage>>> read_root(HostSession& session, FileId file, bool must_exist,
                                             Lane lane) {
  // Our two reads can each meet one of a peer's two writes.
  for (int attempt = 1;; ++attempt) {
    PageAddress address = root_address(session.geometry(), file.index);
    CO_ASSIGN(PageCopies copies, co_await PageCopies::read(session, address, 1, lane));
    auto root = copies.choose<RootPage>(0, session.geometry(), file);
    if (root && root->version == 0 && must_exist) {
      Status explained =
          explain_blank_root({copies.copy(0, 0), copies.copy(1, 0)}, session.geometry(), file);
      if (!explained) root = fail(explained.error());
    }
    if (root || attempt == root_read_attempts) co_return root;
  }
}

Task<Status> write_pages(HostSession& session, std::span<const PageWrite> pages, Lane lane,
                         PagesWritten& progress) {
  progress = PagesWritten::neither_copy;
  CO_TRY(co_await write_copies(session, pages, true, lane));
  CO_TRY(co_await session.barrier(lane));
  progress = PagesWritten::spare_copy;
  CO_TRY(co_await write_copies(session, pages, false, lane));
  CO_TRY(co_await session.barrier(lane));
  progress = PagesWritten::both_copies;
  co_return ok();
}

}  // namespace atsfs
