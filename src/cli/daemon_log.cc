#include "cli/daemon_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "base/hooks.h"
#include "base/units.h"
#include "cli/report.h"

namespace atsfs::cli {
namespace {

constexpr size_t max_waiting_lines = 1024;
constexpr Duration longest_last_words = 2s;

}  // namespace

// Runs on the writing thread.
class DaemonLog::Outlet final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  Outlet(spdlog::sink_ptr first, spdlog::details::thread_pool& writer)
      : destination_(std::move(first)), writer_(writer) {}

  void send_to(spdlog::sink_ptr next) {
    const std::lock_guard lock(choosing_);
    destination_ = std::move(next);
  }

 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    std::unique_lock lock(choosing_);
    const spdlog::sink_ptr sink = destination_;
    lock.unlock();
    if (const size_t dropped = writer_.overrun_counter(); dropped != reported_) {
      const std::string text = fmt::format("{} lines of this log were dropped, as it was blocked",
                                           dropped - std::exchange(reported_, dropped));
      sink->log({line.time, {}, line.logger_name, spdlog::level::warn, text});
    }
    // A line may quote a name that a user has chosen.
    const std::string text = printable({line.payload.begin(), line.payload.end()});
    spdlog::details::log_msg plain = line;
    plain.payload = text;
    sink->log(plain);
  }
  void flush_() override {}

  std::mutex choosing_;
  spdlog::sink_ptr destination_;
  spdlog::details::thread_pool& writer_;
  size_t reported_ = 0;
};

DaemonLog::DaemonLog()
    : writer_(std::make_shared<spdlog::details::thread_pool>(
          max_waiting_lines, 1, [] { pthread_setname_np(pthread_self(), "log"); })),
      outlet_(std::make_shared<Outlet>(spdlog::default_logger()->sinks().at(0), *writer_)) {
  if (!guard("log_never_blocks")) return;
  auto logger = std::make_shared<spdlog::async_logger>(
      "atsfs", outlet_, writer_, spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(spdlog::default_logger()->level());
  spdlog::set_default_logger(std::move(logger));
}

bool DaemonLog::finish() {
  spdlog::default_logger()->set_level(spdlog::level::off);
  std::promise<void> written;
  const std::future<void> all_written = written.get_future();
  // The pool's destructor writes the rest, and waits for that without limit.
  std::thread([writer = std::move(writer_), written = std::move(written)]() mutable {
    writer.reset();
    written.set_value();
  }).detach();
  return all_written.wait_for(longest_last_words) == std::future_status::ready;
}

void DaemonLog::switch_to_syslog() {
  auto syslog =
      std::make_shared<spdlog::sinks::syslog_sink_st>("atsfs", LOG_PID, LOG_DAEMON, false);
  outlet_->send_to(std::move(syslog));
}

}  // namespace atsfs::cli
