// The command line of atsfs-san. docs/san.md is its manual.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/parsed_option.h"
#include "san/server/control.h"
#include "san/server/serve.h"

namespace atsfs::san {
namespace {

constexpr auto fault_kinds = R"(Kinds:
  stall         queue commands, and execute them afterwards in any order
  lose-reply    execute a command, then drop its connection
  tear          land some sectors of a write, and fail it
  tear-aborted  land some sectors of a write that is aborted
  medium-error  fail reads and writes
  bad-sector    lose the 4 KiB under --sectors, unreadable until one write covers it
  flip-bit      corrupt one bit of a read or write, and report success
  forget-write  answer a write with success, and store nothing
  ignore-fua    keep a write in the cache, although it has FUA
  ignore-keys   let a write pass the reservation with no key
  ignore-compare  let a compare-and-write win whatever the sector holds
  no-space      fail writes as a full thin array does
  reject-halfway  do half of a WRITE SAME, and reject it
  recovered-error succeed, with CHECK CONDITION and a remark
  deferred-error  refuse a command with the sense of an earlier one's failure
  cut-sense     cut the sense short, or fail a command that has succeeded with no sense at all
  abort-late    execute a command, and fail it with ABORTED COMMAND
  fail-late     execute a change, and fail it with HARDWARE ERROR
  not-ready     answer NOT READY
  allocating    answer changes with SPACE ALLOCATION IN PROGRESS
  write-protected  refuse changes
  reconfigure   change --cache or --limit, for all hosts and with a unit attention
  busy          answer BUSY
  aca-active    answer ACA ACTIVE
  notice        answer with a unit attention of any kind
  non-optimised, standby, unavailable, transitioning
                put a port into that state; give --portal, and serve with --alua
  short-keys    send less of the list of keys than is announced
  target-failure  fail a command in the transport, beside status GOOD; it may run all the same
  short-transfer  move only part of a command's data, and answer GOOD with a residual
  port-failure  fail whatever needs the medium with 2/08/00; give --portal
  no-lun        take logins, and show no LUN; give --portal
  new-firmware  report another revision, and one more name for the LUN
  slow          delay each command by --delay
  slow-abort    make aborting these hosts' commands take --delay; the commands land meanwhile
  cut-off       drop connections and refuse logins
  drop          drop connections once
  foreign-reset reset the LUN once, as some other initiator might
  foreign-clear likewise, with CLEAR TASK SET
  power-cut     end every session, and lose writes that were not flushed
  release ID    let one held command go on (status lists them)
  clear [ID]    end one fault, or all

A fault that lasts prints its id.)";

template <typename T>
void add_choice(CLI::App& app, const std::string& name, T& into,
                const std::vector<std::pair<std::string, T>>& choices, const std::string& help) {
  auto store = [&into, choices](const std::string& text) {
    into = std::ranges::find(choices, text, &std::pair<std::string, T>::first)->second;
  };
  app.add_option_function<std::string>(name, store, help)->check(CLI::IsMember(choices));
}

Result<Credentials> parse_credentials(const std::string& text) {
  size_t colon = text.find(':');
  if (colon == text.npos) return fail(Code::invalid, "give USER:SECRET");
  return Credentials{text.substr(0, colon), text.substr(colon + 1)};
}

Result<Delay> parse_delay(std::string_view text) {
  size_t dash = text.find('-');
  ASSIGN(Duration least, parse_duration(text.substr(0, dash)));
  ASSIGN(Duration most, parse_duration(text.substr(dash + 1)));  // npos + 1 is 0
  return Delay{least, most};
}

void add_personality(CLI::App& serve, Options& array) {
  // Options take effect in the order in which they are added, so the others override this one.
  serve
      .add_option_function<std::string>(
          "--preset", [&array](const std::string&) { array = limited_array(array); },
          "limited: 256 keys, 100,000 commands a second, slow logins and changes of keys, and a "
          "preemption that does not drain")
      ->check(CLI::IsMember({"limited"}));
  add_choice(serve, "--reservations", array.reservations,
             {{"nexus", Reservations::by_nexus},
              {"name", Reservations::by_name},
              {"port", Reservations::by_port},
              {"initiator", Reservations::by_initiator},
              {"none", Reservations::none}},
             "What a registration belongs to; name is as on Linux LIO (default nexus)");
  serve.add_option("--max-registrations", array.max_registrations)->capture_default_str();
  add_parsed(serve, "--key-change-time", array.key_change_time, parse_duration,
             "Each PERSISTENT RESERVE OUT holds up all later commands for this long");
  serve.add_option("--max-room-for-keys", array.max_room_for_keys,
                   "Reject a READ KEYS that offers more bytes");
  serve.add_option("--max-sessions", array.max_sessions, "Refuse a login beyond so many");
  serve.add_option("--max-sessions-of-a-name", array.max_sessions_of_a_name,
                   "Likewise, for each initiator name and portal");
  serve.add_option("--task-set", array.task_set_size,
                   "Answer TASK SET FULL beyond so many commands, of all hosts together");
  serve.add_option("--command-rate", array.commands_per_second,
                   "The most commands that it begins in a second, for all hosts together");
  add_parsed(serve, "--link-rate", array.link_bytes_per_second, parse_size,
             "The most that moves each way in a second, for all hosts together");
  add_parsed(serve, "--zeroing-time", array.zeroing_per_mib, parse_duration,
             "Added time of UNMAP and WRITE SAME, for each MiB");
  add_parsed(serve, "--zeroing-rate", array.zeroing_bytes_per_second, parse_size,
             "The most that UNMAP and WRITE SAME cover in a second, for all hosts together");
  serve.add_flag("!--no-unmap-zeroes", array.unmap_zeroes, "LBPRZ=0: UNMAP leaves the old data");
  serve.add_flag("--strict-unmap", array.strict_unmap, "UNMAP ignores parts of a 4 KiB granule");
  serve.add_flag("--advisory-unmap", array.advisory_unmap, "One UNMAP in three does nothing");
  add_choice(serve, "--write-same", array.write_same,
             {{"unmapping", WriteSame::unmapping},
              {"no-unmap-bit", WriteSame::no_unmap_bit},
              {"none", WriteSame::none}},
             "What it offers of WRITE SAME (default unmapping)");
  add_parsed(serve, "--write-same-limit", array.write_same_limit, parse_size,
             "The longest WRITE SAME (default 256M)");
  add_parsed(serve, "--transfer-limit", array.transfer_limit, parse_size,
             "The longest READ or WRITE (default 32M, which is the most)");
  serve.add_flag("--long-pages", array.long_pages, "Name the port at length before the LUN");
  serve.add_flag("--descriptor-sense", array.descriptor_sense,
                 "D_SENSE=1: sense in descriptor format");
  serve.add_flag("--loose-compare-and-write", array.loose_compare_and_write,
                 "Let a plain write land between the compare and the write");
  add_parsed(serve, "--compare-lock-time", array.compare_lock_time, parse_duration,
             "Run one COMPARE AND WRITE at a time, each for this long");
  serve.add_flag("--refusal-ends-atomicity", array.refusal_ends_atomicity,
                 "Like LIO, let two COMPARE AND WRITEs win once one has been refused");
  serve.add_flag("--placeholder", array.placeholder,
                 "Show a disk named LUNZ where there is no LUN");
  serve.add_option("--company", array.company, "The number of the company in its NAA name");
  serve.add_flag("--terse", array.terse, "Have no pages on limits, provisioning or the cache");
  serve.add_flag("!--no-compare-and-write", array.compare_and_write,
                 "Advertise COMPARE AND WRITE but reject it");
  serve.add_flag("!--no-fua", array.force_unit_access, "DPOFUA=0: only a flush makes data durable");
  serve.add_flag("--lio-preemption", array.lio_preemption,
                 "Like LIO, abort nothing in PREEMPT AND ABORT");
  serve.add_flag("--silent-aborts", array.silent_aborts, "TAS=0: aborted commands get no status");
  serve.add_flag("!--no-login-attention", array.login_attention,
                 "Do not tell a new session that the power was cut");
  add_choice(serve, "--login-wait", array.login_wait,
             {{"login", LoginWait::login},
              {"commands", LoginWait::commands},
              {"medium", LoginWait::medium_access}},
             "What waits for an old session's commands; commands is as on SCST (default login)");
  add_parsed(serve, "--old-session-lingers", array.old_session_lingers, parse_duration,
             "If the login does not wait, how long after it the old session's commands land");
  add_parsed(serve, "--login-time", array.login_time, parse_duration,
             "Serve logins one at a time, each in this long");
  add_parsed(serve, "--key-handover", array.key_handover, parse_duration,
             "How long a new session cannot use its path's key, as on SCST");
  add_choice(serve, "--alua", array.alua,
             {{"none", Alua::none}, {"announced", Alua::announced}, {"quiet", Alua::quiet}},
             "Report the state of each port, with or without notice of a change (default none)");
  serve.add_flag("--vague-resets", array.vague_resets, "Announce a reset like a power loss");
  serve.add_flag("--one-notice", array.one_notice, "Keep only the most urgent unit attention");
  serve.add_flag("--eager-conflicts", array.eager_conflicts,
                 "Put a conflict before a unit attention, and give it to TEST UNIT READY too");
  serve.add_flag("--repeated-keys", array.repeated_keys, "List each key twice");
  serve.add_flag("--shifting-designators", array.shifting_designators,
                 "List the LUN's names in another order on every second portal");
}

CLI::App* add_serve(CLI::App& app, ServeOptions& options) {
  CLI::App& serve = *app.add_subcommand("serve", "Serve a LUN, and print its URL on each portal");
  serve.add_option("SANDIR", options.directory, "Where the LUN lives")->required();
  add_parsed(serve, "--size", options.bytes, parse_size, "Up to 1P (default: as before, or 200T)");
  serve.add_option("--listen", options.listen, "ADDRESS:PORT; repeat it for more paths")
      ->allow_extra_args(false)
      ->capture_default_str();
  serve.add_option("--target-name", options.target.name, "Its IQN")->capture_default_str();
  add_parsed(serve, "--latency", options.array.service_delay, parse_delay,
             "Service time of every command: 200us, or a range such as 100us-5ms");
  add_choice(serve, "--cache", options.array.volatile_cache,
             {{"volatile", true}, {"protected", false}},
             "Whether a power cut loses unflushed writes (default volatile)");
  add_parsed(serve, "--in-memory", options.memory_bytes, parse_size,
             "Keep the data in memory until the process ends, and have this much ready");
  add_choice(serve, "--audit", options.audit.level,
             {{"off", AuditLevel::off}, {"changes", AuditLevel::changes}, {"all", AuditLevel::all}},
             "What goes into SANDIR/audit.log (default changes)");
  add_parsed(serve, "--audit-limit", options.audit.limit_bytes, parse_size,
             "Disk space for the audit log (default 1G)");
  serve.add_flag("--audit-at-once", options.audit.at_once,
                 "Log each command before answering it, so that a kill loses no line");
  add_parsed(serve, "--chap", options.target.initiator_credentials, parse_credentials,
             "USER:SECRET that initiators must prove")
      ->envname("ATSFS_SAN_CHAP");
  add_parsed(serve, "--mutual-chap", options.target.target_credentials, parse_credentials,
             "USER:SECRET that the target proves when asked")
      ->envname("ATSFS_SAN_MUTUAL_CHAP");
  add_choice(serve, "--strangers", options.target.strangers,
             {{"refuse", Strangers::refuse},
              {"hang-up", Strangers::hang_up},
              {"no-lun", Strangers::no_lun},
              {"default-lun", Strangers::default_lun}},
             "What a name that is not admitted meets (default refuse)");
  serve.add_option("--admit", options.target.admitted, "Admit only these initiator names");
  serve.add_option("--vendor", options.vendor, "What INQUIRY gives")->capture_default_str();
  serve.add_option("--product", options.product, "Likewise")->capture_default_str();
  add_parsed(serve, "--rejects-over", options.target.rejects_over_bytes, parse_size,
             "Answer a longer command with a Reject PDU");
  serve.add_flag("--drops-high-byte-of-lun", options.target.drops_high_byte_of_lun,
                 "Take LUN 256 for LUN 0");
  options.target.allows_digests = true;
  serve.add_flag(
      "--allow-digests,!--no-digests", options.target.allows_digests,
      "Use digests if the initiator prefers them, as LIO does (default), or none, as tgt");
  serve.add_flag("--varied-manner", options.target.varied_manner,
                 "Each connection draws its iSCSI terms and ways at random");
  serve.add_flag("--polls", options.target.polls_under_load,
                 "A session's thread does not sleep while it has eight commands or more");
  add_personality(serve, options.array);
  return &serve;
}

void add_fault_options(CLI::App& fault, Order& order) {
  fault.footer(fault_kinds);
  fault.add_option("KIND", order.kind, "See below")->required();
  fault.add_option("ID", order.subject, "For clear and release");
  fault.add_option("--host", order.host, "Only this host");
  fault.add_flag("--all", order.all, "Every host");
  fault.add_option("--portal", order.portal, "Only paths to this portal, counted from 1");
  fault.add_flag("--existing", order.existing, "Only sessions that have logged in by now");
  fault
      .add_option("--op", order.operations,
                  fmt::format("Only {}", fmt::join(operation_names, ", ")))
      ->delimiter(',')
      ->allow_extra_args(false);
  fault.add_option("--sectors", order.sectors, "Only commands that touch FIRST[+COUNT]");
  fault.add_option("--skip", order.skip, "Let so many commands pass first");
  fault.add_option("--count", order.count, "Only so many commands")->check(CLI::PositiveNumber);
  fault.add_option("--for", order.duration, "How long it lasts (default: until cleared)");
  fault.add_option("--where", order.where, "stall: fabric, inside, reply or connection")
      ->capture_default_str();
  fault.add_option("--delay", order.delay,
                   "slow, slow-abort: how long a command or an abort takes");
  fault.add_option("--lose", order.loss, "power-cut: random, everything or nothing")
      ->capture_default_str();
  fault.add_option("--cache", order.cache, "reconfigure: volatile or protected")
      ->check(CLI::IsMember({"volatile", "protected"}));
  fault.add_option("--limit", order.size, "reconfigure: the longest READ, WRITE and WRITE SAME");
  fault.add_flag("--garbage", order.garbage,
                 "Tears and power-cut: fill physical sectors with noise");
}

Status give_order(const std::filesystem::path& directory, const Order& order) {
  ASSIGN(nlohmann::json answer, send_order(directory, order));
  if (!answer.is_null()) fmt::print("{}\n", answer.dump(2));
  return ok();
}

int run(int count, char** arguments) {
  CLI::App app("A simulated SAN: an iSCSI target that misbehaves on request", "atsfs-san");
  app.require_subcommand(1);
  ServeOptions options;
  Order order;
  CLI::App* serving = add_serve(app, options);
  auto add_order = [&](const char* name, const char* help) -> CLI::App& {
    CLI::App& command = *app.add_subcommand(name, help);
    command.add_option("SANDIR", options.directory, "The directory being served")->required();
    return *command.callback([&order, name] { order.command = name; });
  };
  add_fault_options(add_order("fault", "Start or end a fault; returns at once"), order);
  add_order("status", "Registrations, faults and held commands, as JSON");
  add_order("counters", "Commands by host and operation, as JSON");
  add_order("grow", "Enlarge the LUN").add_option("--size", order.size, "New size")->required();
  CLI11_PARSE(app, count, arguments);

  spdlog::set_default_logger(spdlog::stderr_logger_mt("atsfs-san"));
  Status outcome = *serving ? serve(options) : give_order(options.directory, order);
  if (!outcome) fmt::print(stderr, "atsfs-san: {}\n", outcome.error().message);
  return outcome ? 0 : 1;
}

}  // namespace
}  // namespace atsfs::san

int main(int count, char** arguments) { return atsfs::san::run(count, arguments); }
