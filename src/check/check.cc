#include "check/check.h"

#include <algorithm>

#include "base/hooks.h"
#include "check/records_check.h"
#include "check/space_check.h"

namespace atsfs::check {
namespace {

Task<Result<Reader>> open_volume(Runtime& runtime, Device& device) {
  CO_ASSIGN(const Reader reader, co_await Reader::open(runtime, device));
  co_return co_await reader.with_noted_settings();
}

// Each look opens the volume afresh, because it may have grown.
Task<Result<Findings>> check_records(Runtime& runtime, Device& device, Report& report) {
  CO_ASSIGN(Reader reader, co_await open_volume(runtime, device));
  CO_ASSIGN(const Findings first, co_await look_at_records(reader, report));
  const bool needs_a_second_look = !first.empty() && guard("check_looks_twice");
  if (!needs_a_second_look) co_return first;

  CO_ASSIGN(reader, co_await open_volume(runtime, device));
  CO_ASSIGN(Findings second, co_await look_at_records(reader, report));
  second.keep_those_also_in(first);
  co_return second;
}

Task<Result<SpaceLook>> check_space(Runtime& runtime, Device& device, const Progress& progress) {
  CO_ASSIGN(Reader reader, co_await Reader::open(runtime, device));
  CO_ASSIGN(SpaceLook first, co_await look_at_space(reader, nullptr, progress));
  if (first.is_clean()) co_return first;

  reached("check_looks_again");
  CO_ASSIGN(reader, co_await Reader::open(runtime, device));
  CO_ASSIGN(SpaceLook second, co_await look_at_space(reader, &first, progress));
  second.findings.keep_those_also_in(first.findings);
  co_return second;
}

}  // namespace

bool Report::is_consistent() const {
  return std::ranges::all_of(findings, is_warning, &Finding::problem);
}

Task<Result<Report>> check_volume(Runtime& runtime, Device& device, Progress progress) {
  Report report;
  if (progress) progress("names", 0, 1);
  CO_ASSIGN(Findings findings, co_await check_records(runtime, device, report));
  CO_ASSIGN(const SpaceLook space, co_await check_space(runtime, device, progress));
  findings.merge(space.about_blocks);
  findings.merge(space.findings);
  report.findings = findings.list();
  report.blocks = space.blocks;
  report.journal_records = space.journal_records;
  co_return report;
}

}  // namespace atsfs::check
