// Mount, takeover and every kind of request, on a volume with any records spoiled.
#include "tests/fuzz/sample_volume.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace atsfs::fuzz;
  Lun lun = SampleVolume::get().spoiled_by({data, size});
  mount_and_use(lun);
  return 0;
}
