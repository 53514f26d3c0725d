#include "volume/snapshot_mail.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

using State = SnapshotRequest::State;

constexpr Duration look_interval = 20ms;
constexpr int looks_at_anothers_answer = 25;  // its asker has had time to read it by then
constexpr uint64_t changes_to_post_take_and_remove = 3;

Error holder_has_changed() { return {Code::busy, "the file keeps moving between hosts"}; }

bool is_same(const std::optional<SnapshotRequest>& found, const SnapshotRequest& request) {
  return found && found->id == request.id && found->asker == request.asker &&
         found->operation == request.operation && found->holder == request.holder &&
         found->tenure == request.tenure;
}

bool is_answered(const SnapshotRequest& request) { return request.state >= State::done; }

// `cp -a` may have brought another file's along, and root can write anything there.
std::optional<SnapshotRequest> find_request(const XattrRecord& record, FileId file,
                                            const Geometry& geometry) {
  const auto found = std::ranges::find(record.xattrs, std::string(request_xattr), &Xattr::name);
  if (record.generation != file.generation || found == record.xattrs.end()) return std::nullopt;
  const Result<SnapshotRequest> request = decode_request(found->value, geometry);
  return request && request->files[0] == file ? std::optional(*request) : std::nullopt;
}

// A failure says as much as there is room for.
Status store(SnapshotRequest request, XattrRecord& record, const Geometry& geometry) {
  for (record.xattrs.push_back({request_xattr});; request.message.pop_back()) {
    record.xattrs.back().value = encode_request(request, geometry);
    if (fits_in_sector(record)) return ok();
    if (request.message.empty()) break;
  }
  return fail(Code::too_large,
              "the image's extended attributes leave no room for a request; run this on the host "
              "that holds it");
}

}  // namespace

SnapshotMail::SnapshotMail(ImageContext& context, Images& images, Directories& directories,
                           SnapshotWorker& worker)
    : context_(context),
      session_(context.session),
      images_(images),
      directories_(directories),
      worker_(worker) {}

void SnapshotMail::start() { session_.background().spawn(heed_notices()); }

Task<Result<SnapshotMail::Letter>> SnapshotMail::read(FileId file) {
  Letter found;
  CO_TRY(co_await edit(file, [&](Letter& letter) {
    found = letter;
    return false;
  }));
  co_return found;
}

// Unlike a user's change of an attribute, this leaves the file's times alone.
Task<Status> SnapshotMail::edit(FileId file, std::function<bool(Letter&)> change,
                                uint64_t* version) {
  const Geometry& geometry = context_.geometry();
  Claim<XattrRecord> claim(session_, xattr_address(geometry, file.index, request_xattr));
  co_return co_await claim.load_and_update([&](XattrRecord& next) -> Result<Decision> {
    if (next.generation > file.generation) return fail(file_is_gone());
    Letter letter = find_request(next, file, geometry);
    if (version) *version = claim.version();
    if (!change(letter)) return Decision::leave;
    if (next.generation < file.generation) next = {file.generation};
    std::erase_if(next.xattrs, [](const Xattr& xattr) { return xattr.name == request_xattr; });
    if (letter) TRY(store(*letter, next, geometry));
    return Decision::write;
  });
}

Task<SnapshotMail::Reply> SnapshotMail::ask(SnapshotRequest request, Duration deadline) {
  request.asker = session_.self();
  bool may_have_gone = false;
  Status waited = co_await post(request, deadline, may_have_gone);
  if (may_have_gone) co_return {fail(Code::busy, "other commands keep coming first"), true};
  if (failed_with(waited, Code::busy) || failed_with(waited, Code::too_large)) co_return {waited};
  if (waited) waited = co_await await_answer(request, deadline);

  Letter last;
  const Status withdrawn = co_await edit(request.files[0], [&](Letter& letter) {
    if (!is_same(letter, request)) {
      if (last && !is_answered(*last)) last.reset();  // our removal may not have been the one
      return false;
    }
    last = std::exchange(letter, std::nullopt);
    return true;
  });
  if (last && last->state == State::done) co_return {};
  if (last && last->state == State::failed) co_return {fail(last->failure())};
  const bool was_untaken = withdrawn && last && last->state == State::asked;
  if (!was_untaken) reached("snapshot_request_left_in_doubt");
  const Status status = waited ? fail(holder_has_changed()) : waited;
  const bool is_in_doubt = !was_untaken && guard("unanswered_request_may_have_been_done");
  co_return {status, is_in_doubt, is_in_doubt && !failed_with(status, Code::busy)};
}

Task<Result<bool>> SnapshotMail::is_still_the_holder(const SnapshotRequest& request) {
  CO_ASSIGN(const FileRecords records, co_await read_file(session_, request.files[0]));
  co_return records.lease.writer == request.holder&& records.lease.tenure == request.tenure &&
      !context_.registry.has_ended(request.holder);
}

// Between two looks at the attribute.
Task<Status> SnapshotMail::pause(const SnapshotRequest& request, Duration deadline) {
  context_.notices.post(request.files[0]);
  context_.registry.need(request.holder);
  CO_TRY(co_await session_.sleep(look_interval));
  CO_ASSIGN(const bool is_holder, co_await is_still_the_holder(request));
  if (!is_holder) co_return fail(holder_has_changed());
  if (context_.closing || context_.is_hurried) co_return fail(being_unmounted());
  if (!context_.has_passed(deadline)) co_return ok();
  co_return fail(Code::not_ready, "{} holds the file, and has not answered",
                 context_.registry.name_of(request.holder));
}

Task<Status> SnapshotMail::post(const SnapshotRequest& request, Duration deadline,
                                bool& may_have_gone) {
  for (int looks_at_an_answer = 0;;) {
    bool is_in_line = false;
    uint64_t version = 0;
    std::optional<uint64_t> sent_at;
    CO_TRY(co_await edit(
        request.files[0],
        [&](Letter& letter) {
          is_in_line = false;
          if (is_same(letter, request)) return false;
          // A write that seems to have lost may have won, long ago.
          may_have_gone = sent_at && version >= *sent_at + changes_to_post_take_and_remove;
          if (may_have_gone) return false;
          sent_at = version;
          if (letter && letter->holder == request.holder && letter->tenure == request.tenure &&
              !context_.registry.has_ended(letter->asker)) {
            looks_at_an_answer = is_answered(*letter) ? looks_at_an_answer + 1 : 0;
            is_in_line = looks_at_an_answer < looks_at_anothers_answer;
          }
          if (!is_in_line) letter = request;
          return !is_in_line;
        },
        &version));
    if (!is_in_line) break;
    reached("snapshot_request_waited_in_line");
    CO_TRY(co_await pause(request, deadline));
  }
  context_.notices.post(request.files[0]);
  context_.heartbeat.announce_soon();
  co_return ok();
}

// Also returns if somebody has removed the request.
Task<Status> SnapshotMail::await_answer(const SnapshotRequest& request, Duration deadline) {
  for (;;) {
    CO_TRY(co_await pause(request, deadline));
    CO_ASSIGN(const Letter letter, co_await read(request.files[0]));
    if (!is_same(letter, request) || is_answered(*letter)) co_return ok();
  }
}

Task<> SnapshotMail::heed_notices() {
  while (co_await context_.heartbeat.next_tick() && !context_.closing) {
    std::erase_if(unanswered_,
                  [&](const auto& each) { return !images_.all().contains(each.first); });
    for (const auto& [file, image] : images_.all()) {
      const bool is_due = context_.notices.is_heard_of(file) &&
                          image->lease_holder().state() == ImageState::writing;
      if (is_due && being_served_.insert(file).second) session_.background().spawn(serve(image));
    }
  }
}

// After a failure, the asker's notice brings us back.
Task<> SnapshotMail::serve(std::shared_ptr<Image> image) {
  for (bool has_served = true; has_served;)
    has_served = (co_await serve_one(*image)).value_or(false);
  being_served_.erase(image->id());
}

// False if there was nothing to do.
Task<Result<bool>> SnapshotMail::serve_one(Image& image) {
  CO_ASSIGN(const Letter found, co_await read(image.id()));
  if (!found || found->holder != session_.self() || is_answered(*found)) co_return false;
  const SnapshotRequest& request = *found;
  CO_TRY(co_await context_.registry.refresh(request.asker));
  std::optional<Pass> pass =
      image.lease_holder().admit(&Admits::changes, Admission::Counts::as_a_change);
  if (!pass || (*pass)->tenure() != request.tenure) co_return false;

  if (request.state == State::asked) unanswered_.erase(image.id());
  const bool is_wanted = !context_.registry.has_ended(request.asker);
  bool is_taken = false;
  CO_TRY(co_await edit(image.id(), [&](Letter& letter) {
    is_taken = false;
    if (!is_same(letter, request)) return false;
    if (letter->state < request.state) return false;  // it has been asked anew
    is_taken = is_wanted;
    letter->state = State::taken;
    if (!is_wanted) letter.reset();
    return true;
  }));
  if (!is_taken) co_return true;
  Status outcome = fail(holder_has_changed());
  if (const auto kept = unanswered_.find(image.id()); kept != unanswered_.end()) {
    outcome = kept->second;
  } else if (request.operation != SnapshotRequest::Operation::resize) {
    outcome = co_await work_on(request);
  } else if (image.lease_holder().state() == ImageState::writing) {
    pass.reset();
    outcome = co_await worker_.resize(request);
  }
  pass.reset();
  unanswered_[image.id()] = outcome;
  CO_TRY(co_await answer(request, std::move(outcome)));
  unanswered_.erase(image.id());
  co_return true;
}

Task<Status> SnapshotMail::work_on(const SnapshotRequest& request) {
  CO_ASSIGN(const std::vector<Member> members,
            co_await find_members(session_, directories_, request.files));
  co_return co_await worker_.perform(request, members);
}

Task<Status> SnapshotMail::answer(const SnapshotRequest& request, Status outcome) {
  // This host is leaving, and its asker will see the lease move.
  if (failed_with(outcome, Code::fenced)) co_return outcome;
  co_return co_await edit(request.files[0], [&](Letter& letter) {
    if (!is_same(letter, request) || letter->state != State::taken) return false;
    letter->state = State::done;
    if (!outcome) letter->fail_with(outcome.error());
    return true;
  });
}

}  // namespace atsfs
