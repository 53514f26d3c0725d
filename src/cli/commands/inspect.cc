#include "check/views/inspect.h"

#include "cli/report.h"

namespace atsfs::cli {
namespace {

struct Options : ReportOptions {
  std::vector<std::string> words;
};

void print_fields(const OrderedJson& fields, size_t indent) {
  for (const auto& [name, value] : fields.items()) {
    const std::string line = value.dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
    if (value.is_structured() && line.size() > 60) {
      say("{:{}}{}:\n", "", indent, name);
      print_fields(value, indent + 2);
    } else {
      say("{:{}}{}: {}\n", "", indent, name, line);
    }
  }
}

Task<Result<int>> show(const Options& options, const check::Reader& reader) {
  CO_ASSIGN(const OrderedJson records, co_await check::inspect(reader, options.words));
  if (options.json) {
    print_json({{"records", records}});
    co_return 0;
  }
  if (records.empty()) say("There are no records.\n");
  for (OrderedJson record : records) {
    say("sector {}: {}\n", record["sector"].get<uint64_t>(), record["state"].get<std::string>());
    record.erase("sector");
    record.erase("state");
    print_fields(record, 2);
  }
  co_return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_report_options(app, *options);
  app.add_option("WHAT", options->words, std::string(check::inspect_usage))->required();
  add_examples(app, {"atsfs inspect /srv/vms superblock", "atsfs inspect /srv/vms slot kvm17",
                     "atsfs inspect /srv/vms lease /web.raw --json"});
  return [options] { return report_on(options->target, std::bind_front(show, *options)); };
}

const Command command("inspect", "For developers: decode a record on the LUN", define);

}  // namespace
}  // namespace atsfs::cli
