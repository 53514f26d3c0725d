#include "fuse/walks.h"

#include "base/hooks.h"

namespace atsfs::fuse {

std::shared_ptr<const Walks::Step> Walks::enter(uint32_t thread,
                                                const std::shared_ptr<Volume>& volume,
                                                FileId directory) {
  if (thread == 0) return nullptr;
  const auto step = std::make_shared<const Step>(
      volume, directory, runtime_.now(), volume->look_ahead(directory, likely_names(directory)));
  if (guard("each_call_has_its_own_round") || !step_of(thread, *volume, directory))
    steps_.put(thread, step);
  return step;
}

std::shared_ptr<const Walks::Step> Walks::step_of(uint32_t thread, const Volume& volume,
                                                  FileId directory) const {
  const auto* const step = steps_.find(thread);
  const bool fits = step && (*step)->directory == directory &&
                    (*step)->volume.lock().get() == &volume && guard("kernel_judges_rights");
  return fits ? *step : nullptr;
}

std::vector<std::string> Walks::likely_names(FileId directory) const {
  const std::string* const last = names_.find(directory);
  if (!last) return {};
  std::vector<std::string> names{*last};
  const uint64_t* const handle = handles_.find(directory);
  const off_t position = Listings::position_of(*last);
  if (const Listings::Listing* listing = handle ? listings_.find(*handle, position) : nullptr) {
    if (const auto next = listing->upper_bound(position); next != listing->end())
      names.push_back(next->second.name);
  }
  return names;
}

}  // namespace atsfs::fuse
