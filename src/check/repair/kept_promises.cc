#include "check/repair/kept_promises.h"

#include "layout/promises.h"

namespace atsfs::check {
namespace {

constexpr int reads_that_must_agree = 3, max_reads = 8;

// Empty if they cannot be read.
Task<Result<Bytes>> read_steadily(const Reader& reader, const JournalRecord& promise) {
  Bytes last;
  for (int read = 0, agreeing = 0; read < max_reads; ++read) {
    Bytes data(promised_bytes(promise));
    const iovec buffer = as_iovec(data);
    const Status status = co_await reader.device().read(first_promised_sector(promise),
                                                        {&buffer, 1}, Lane::background);
    if (failed_with(status, Code::io)) continue;
    CO_TRY(status);
    agreeing = data == last ? agreeing + 1 : 1;
    if (agreeing == reads_that_must_agree) co_return data;
    last = std::move(data);
  }
  co_return Bytes();
}

}  // namespace

Task<Result<SettledRecords>> settle_promises(const Reader& reader, Records records) {
  SettledRecords settled{{records.begin(), records.end()}};
  for (const size_t place : find_open_promises(records)) {
    JournalRecord& promise = settled.records[place].record;
    CO_ASSIGN(const Bytes data, co_await read_steadily(reader, promise));
    settled.is_in_doubt |= data.empty();
    if (!data.empty() && is_as_promised(promise, data)) promise = closing_of(promise, Change::own);
  }
  co_return settled;
}

}  // namespace atsfs::check
