// `atsfs receive` into an image that exists, cut off at every step. See volume/receiving.h.
#include "volume/receiving.h"

#include "image/image.h"
#include "layout/backup_stream.h"
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

constexpr uint64_t old_size = 3 * page_bytes + 17;
constexpr std::array<uint64_t, 3> new_sizes{page_bytes + 5, old_size, 6 * page_bytes};

// Host 0 holds the image and the stream, as the command would.
class ReceivingStage : public Stage {
 public:
  ReceivingStage(uint64_t seed, uint64_t new_size)
      : Stage(small_cluster(seed, 3)), new_(new_size, 0x82) {
    image_ = make("disk", old_);
    must(image_->set_access(Access::exclusive));
    spool_ = make("spool", stream());
    order = {.image = image_->id(), .spool = spool_->id(), .size_before = old_size, .request = {7}};
  }

  Task<Status> receive(size_t host) { return receive_stream(cluster.volume(host), order); }
  // As that host finds it with no lease.
  bool is_received(size_t host) {
    const auto handle = must(cluster.volume(host).open(order.image));
    const Bytes found = read(*handle);
    must(handle->close());
    require(found == old_ || found == new_, "P11", "it has {} bytes, and neither content",
            found.size());
    return found == new_;
  }
  // It also grows the file, which must neither change the outcome nor uncover any data.
  bool is_received_for_good() {
    const bool is_new = is_received(1);
    const auto handle = must(cluster.volume(1).open(order.image));
    Bytes expected = is_new ? new_ : old_;
    expected.resize(std::max(old_.size(), new_.size()));
    must(handle->truncate(expected.size()));
    must(handle->close());
    const auto reader = must(cluster.volume(2).open(order.image));
    require(read(*reader) == expected, "P11", "a growth has changed it");
    must(reader->close());
    const auto made = must(cluster.volume(2).snapshots().aim_at_all({order.image}, "new"));
    require(made.empty() != is_new, "P11", "it has only one of the content and the snapshot");
    return is_new;
  }
  void let_go() {
    for (auto* handle : {&image_, &spool_}) {
      std::ignore = cluster.run((*handle)->close());
      handle->reset();
    }
  }
  void end() {
    delete_snapshots_of(*this, 2, "disk");
    for (const char* name : {"disk", "spool"}) must(cluster.volume(2).unlink(root_directory, name));
    finish({});
  }

  ReceiveOrder order;

 private:
  std::unique_ptr<Handle> make(const char* name, const Bytes& bytes) {
    auto handle = must(cluster.volume(0).create(root_directory, name, {0644})).handle;
    const iovec from = as_iovec(bytes);
    must(handle->write(0, {&from, 1}));
    must(handle->sync());
    return handle;
  }
  Bytes read(Handle& handle) {
    Bytes bytes(8 * page_bytes);
    const iovec into = as_iovec(bytes);
    bytes.resize(must(handle.read(0, {&into, 1})));
    return bytes;
  }
  Bytes stream() const {
    StreamEncoder encoder;
    Bytes all;
    for (const Bytes& part :
         {encoder.encode(StreamHeader{.size = new_.size(), .identity = {9}, .name = "new"}),
          encoder.encode(StreamRecord::of_data(0, new_)), new_, encoder.encode(StreamRecord{})})
      all.insert(all.end(), part.begin(), part.end());
    return all;
  }

  const Bytes old_ = Bytes(old_size, 0x81), new_;
  std::unique_ptr<Handle> image_, spool_;
};

SCENARIO(a_crash_anywhere_in_a_receive_leaves_one_whole_image) {
  for (const uint64_t new_size : new_sizes) {
    for (uint64_t step = 0, struck = 1; struck; ++step) {
      ReceivingStage stage(seed, new_size);
      Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
      stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
      const auto& outcome = stage.begin(stage.receive(0));
      struck = interruption.wait(stage.window() / 2);
      stage.tripwire.disarm();
      stage.is_received(2);
      if (struck) interruption.wait_for_recovery();
      stage.let_go();
      const bool is_received = stage.is_received_for_good();
      require(is_received || !outcome || !*outcome, "P11", "step {} lost what was received", step);
      if (is_received && step % 2 == 0)
        stage.must(stage.cluster.volume(2).snapshots().remove(stage.order.image, "new"));
      stage.order.is_repeated = true;
      require(stage.cluster.run(stage.receive(1)).has_value() == is_received, "P11",
              "after step {}, a repetition gave the wrong answer", step);
      stage.end();
    }
  }
}

// The array refuses every write of a root or a table from some one on.
void refuse_pages_after(Stage& stage, uint64_t writes, bool& has_refused) {
  stage.tripwire.arm(
      [](Life&, const auto& command) {
        return writes_a(SnapshotTable::magic, command) || writes_a(RootPage::magic, command);
      },
      writes,
      [&stage, &has_refused](Life&, const san::CommandView&) {
        has_refused = true;
        refuse_pages_after(stage, 0, has_refused);
        return refusal;
      });
}

SCENARIO(a_receive_whose_writes_fail_leaves_one_whole_image) {
  for (const uint64_t new_size : new_sizes) {
    bool has_refused = true;
    for (uint64_t writes = 0; std::exchange(has_refused, false); ++writes) {
      ReceivingStage stage(seed, new_size);
      stage.referee.note_failing_commands();
      refuse_pages_after(stage, writes, has_refused);
      const Status status = stage.cluster.run(stage.receive(0));
      stage.is_received(2);
      stage.tripwire.disarm();
      stage.let_go();
      const bool is_in_doubt = !status && status.error().message.contains("may have been received");
      require(stage.is_received_for_good() == status.has_value() || is_in_doubt, "P11",
              "after {} writes it gave the wrong answer", writes);
      stage.end();
    }
  }
}

}  // namespace
}  // namespace atsfs::sim
