#include "fuse/fenced_links.h"

#include <spdlog/spdlog.h>

#include "image/image.h"

namespace atsfs::fuse {

// It takes no lease, so the guest can still be resumed.
Task<Status> publish_links_after_a_fence(Request request, Opening& opening) {
  if (!opening.handle->is_suspended()) co_return ok();
  const Token token = opening.handle->token();
  const GuestState& guest = token.guest;
  if (!guest.has_held || guest.drawn != Ticket{} || guest.credential.ticket == Ticket{} ||
      guest.links == LinkHashes{})
    co_return ok();
  const std::shared_ptr<Volume> volume = co_await request.volume();
  if (volume->is_fenced()) {
    spdlog::warn("process {} has left before this host could rejoin, so its target may be refused",
                 token.process.id);
  }
  if (volume->lineage().history != token.lineage.history) co_return ok();
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await volume->open(token.file));
  const Status published =
      co_await handle->image().lease_holder().publish_links(guest.credential.ticket, guest.links);
  (void)co_await handle->close();  // it has changed no content
  co_return published;
}

}  // namespace atsfs::fuse
