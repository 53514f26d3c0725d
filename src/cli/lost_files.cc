#include "cli/lost_files.h"

#include <algorithm>

#include "check/reading/catalog.h"
#include "check/views/survey.h"
#include "lease/lease_rules.h"

namespace atsfs::cli {

Task<Result<std::map<FileIndex, Ticket>>> find_lost_files(const check::Reader& reader,
                                                          std::string host) {
  CO_ASSIGN(const check::Catalog catalog, co_await check::Catalog::read(reader));
  CO_ASSIGN(const check::HostSurvey survey, co_await check::survey_hosts(reader));
  auto is_answering = [&](Incarnation life) {
    return std::ranges::any_of(survey.hosts, [&](const check::HostView& view) {
      return view.incarnation == life && view.slot.state == SlotState::live && !view.is_silent;
    });
  };
  const HostTag tag = tag_of_host(reader.geometry(), host);
  std::map<FileIndex, Ticket> lost;
  for (const auto& [index, entry] : catalog.files()) {
    if (!entry.is_in_use()) continue;
    const LeaseRecord& lease = entry.lease->record;
    if (lease.last_holder == tag && is_unreleased(lease) &&
        (lease.is_abandoned || !is_answering(lease.writer)))
      lost[index] = lease.ticket;
  }
  co_return lost;
}

Task<Result<std::map<FileIndex, Ticket>>> find_last_tickets(const check::Reader& reader) {
  CO_ASSIGN(const check::Catalog catalog, co_await check::Catalog::read(reader));
  std::map<FileIndex, Ticket> tickets;
  for (const auto& [index, entry] : catalog.files())
    if (entry.is_in_use()) tickets[index] = entry.lease->record.ticket;
  co_return tickets;
}

}  // namespace atsfs::cli
