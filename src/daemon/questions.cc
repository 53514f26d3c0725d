#include "daemon/questions.h"

#include "share/scheduler.h"

namespace atsfs {
namespace {

constexpr int beats_of_a_question = 2;

}  // namespace

Task<Result<Json>> Questions::ask(Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const FileId file = FileId::from_inode_number(inode);
  const std::shared_ptr<Volume> volume = host_.volume();
  if (!volume->features().has(Feature::diagnoses))
    co_return fail(Code::unsupported, "this needs a newer format; run 'atsfs upgrade' first");
  const Instant now = host_.loop().now();
  const bool is_its_turn = !asked_ || asked_ == file || now >= asked_until_;
  if (is_its_turn) {
    asked_ = file;
    asked_until_ = now + beats_of_a_question * volume->deadlines().beat_interval();
    volume->scheduler().ask_about(question_about(file.index));
  }
  co_return Json{{"is_asking", is_its_turn}};
}

std::vector<FileId> Questions::review() {
  Scheduler& scheduler = host_.volume()->scheduler();
  if (asked_ && host_.loop().now() >= asked_until_) {
    asked_.reset();
    scheduler.ask_about(0);
  }
  std::set<uint16_t> questions = scheduler.fleet().questions;
  if (asked_) questions.insert(question_about(asked_->index));
  std::vector<FileId> files;
  if (questions.empty()) return files;
  for (const auto& [file, meter] : host_.activity().meters()) {
    if (questions.contains(question_about(file.index))) files.push_back(file);
  }
  return files;
}

}  // namespace atsfs
