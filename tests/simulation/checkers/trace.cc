#include "tests/simulation/checkers/trace.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

namespace atsfs::sim {
namespace {

Detail chosen_detail = Detail::none;

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const VirtualTime& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:11.6f} {}\n", double(world_.elapsed().count()) / 1e9, message.payload);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }

  const VirtualTime& world_;
};

std::string describe(const Geometry& geometry, san::SectorRange range) {
  struct Table {
    const char* name;
    Sector first;
    uint64_t entry_sectors;
  };
  const Table tables[] = {
      {"block", first_sector(geometry.first_data_block), block_sectors},
      {"xattrs", geometry.xattr_table, xattr_sectors_per_file},
      {"bucket", geometry.name_table, 1},
      {"directory", geometry.directory_table, 1},
      {"root", geometry.root_table, 2 * page_sectors},
      {"file", geometry.file_table, 2},
      {"region", geometry.region_table, 1},
      {"journal", geometry.journal_area, page_sectors * geometry.journal_capacity},
      {"event", geometry.event_table, 1},
      {"slot", geometry.slot_table, 1}};
  for (const Table& table : tables) {
    if (geometry.volume_id == 0 || range.first < table.first.value) continue;
    uint64_t offset = range.first - table.first.value;
    if (&table == tables) offset = range.first;  // blocks count from the start of the LUN
    return fmt::format(" {} {}+{} x{}", table.name, offset / table.entry_sectors,
                       offset % table.entry_sectors, range.count);
  }
  return fmt::format(" sector {} x{}", range.first, range.count);
}

}  // namespace

void set_trace_detail(Detail detail) { chosen_detail = detail; }
Detail trace_detail() { return chosen_detail; }

TraceScope::TraceScope(const VirtualTime& world) : previous_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("sim", std::make_shared<VirtualTimeSink>(world));
  logger->set_level(chosen_detail == Detail::none ? spdlog::level::off : spdlog::level::debug);
  spdlog::set_default_logger(logger);
}

TraceScope::~TraceScope() { spdlog::set_default_logger(previous_); }

void trace_event(const san::AuditEvent& event, const Geometry& geometry, std::string_view sender) {
  if (chosen_detail != Detail::commands) return;
  constexpr const char* kinds[] = {"executed", "refused",    "aborted",  "drained",
                                   "login",    "disconnect", "power cut"};
  std::string text = kinds[int(event.kind)];
  if (event.command) {
    text += fmt::format(" {}", name_of(event.command->operation));
    for (san::SectorRange range : event.command->ranges) text += describe(geometry, range);
  }
  if (event.reply && !event.reply->good()) {
    text += fmt::format(" status {:x} sense {:x}/{:04x}", int(event.reply->status),
                        event.reply->sense.key, event.reply->sense.code);
  }
  trace("    array: {} {}{}", sender, text, event.torn ? " TORN" : "");
}

}  // namespace atsfs::sim
