#include "check/census.h"
#include "mend/rebuild.h"

namespace atsfs::mend {

// Nobody owns these regions, so none of their blocks changes hands while the maps are read, and
// every host has written its maps since it last owned one. So no journal needs to be read.
Task<Status> rebuild_regions(Job job) {
  const Geometry& geometry = job.geometry();
  CO_ASSIGN(const auto catalog, co_await check::Catalog::read(job.reader));
  for (const auto& [index, file] : catalog.files()) {
    if (!file.lease) co_return fail(more_is_damaged());
  }
  const check::Journals no_records(job.reader);
  const check::BlockSet nothing;
  check::Census census(job.reader, no_records, nothing);
  CO_TRY(co_await census.read_maps(catalog, {}));
  for (const auto& [index, file] : census.files) {
    if (file.has(check::Mirror::lost)) co_return fail(more_is_damaged());
  }
  for (Sector address : job.drafts.addresses()) {
    const RegionIndex index{uint32_t(address - geometry.region_table)};
    if (index.value >= geometry.regions) co_return fail(more_is_damaged());
    // A replay that starts too early must not take an old record for one of a new tenure.
    const Tenure tenure{uint32_t((1 << 30) + job.session().runtime().random() % (1 << 30))};
    const RegionRecord region{.tenure = tenure, .used = census.mapped.bitmap_of(geometry, index)};
    CO_TRY(co_await job.drafts.finish(address, region));
  }
  co_return ok();
}

}  // namespace atsfs::mend
