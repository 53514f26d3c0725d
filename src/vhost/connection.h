// One QEMU's connection to one disk: the vhost-user conversation, one message at a time.
// A message that makes no sense ends the session, and nothing else.
#pragma once

#include <map>
#include <set>

#include "vhost/kept_connection.h"
#include "vhost/queue.h"

namespace atsfs::vhost {

class Connection {
 public:
  // It goes on from the state of `kept`, and keeps that up to date.
  Connection(EventLoop& loop, Disk& disk, Descriptor socket, std::unique_ptr<KeptConnection> kept,
             WorkerPool* workers = nullptr);
  ~Connection() { close_socket(); }

  // What another Connection needs to go on unnoticed, as the next daemon's would.
  struct Remains {
    Descriptor socket;
    std::unique_ptr<KeptConnection> kept;
  };

  // Returns when the connection has ended, or its ring proxy has, and no request is running.
  Task<> run();
  // After that, if it was only the ring proxy.
  std::optional<Remains> take_remains();
  bool is_connected();
  // Ends the connection in such a way that the guest can go on with the next daemon.
  void leave();
  // Tells the guest unless it has been shown the present size on this connection. Call it often.
  void announce_size();
  // Ends the connection if its ring proxy has died, and a stuck proxy if QEMU has. It also frees
  // idle buffers. Call it often.
  void look_after_proxy();

 private:
  using Reply = std::optional<Message>;

  void close_socket();
  Task<Status> route_queues();
  Task<Status> carry_on();
  Task<Status> converse();
  Task<Status> deal_with(Message& message);
  Task<Result<Reply>> handle(Message& message);
  Result<Reply> handle_at_once(Message& message);
  Status configure_ring(Message& message);
  Task<Status> set_call(Message& message);
  Result<Queue*> queue(uint32_t index);
  std::vector<Queue*> started_queues();

  Task<Status> put_proxy_beside_qemu();
  Task<Status> set_memory_table(Message& message);
  Task<Status> start_ring(Message& message);
  Task<Result<Reply>> stop_ring(uint32_t index);
  Task<> take_repeats(Queue& ring, bool is_enabled);
  Task<Status> start(Queue& ring);
  Task<> stop(std::vector<Queue*> queues);
  Task<> claim_disk();
  Task<> settle(bool migrating);

  Result<Reply> get_config(ConfigWindow window);
  Task<Status> set_config(ConfigWindow window);
  Result<Reply> make_inflight_area(InflightDescription description);
  Task<Status> set_inflight_area(Message& message);

  BlockDevice device_;
  const std::shared_ptr<BackgroundCloser> closer_;
  asio::posix::stream_descriptor socket_{device_.loop.context()};
  std::unique_ptr<KeptConnection> kept_;
  Descriptor back_channel_;
  bool is_proxy_placed_ = false;
  Instant next_announcement_, next_trim_;
  Stations stations_{device_};
  std::map<uint32_t, Queue> queues_;
  std::set<Queue*> unsettled_;  // started since the guest last stopped
  TaskGroup claiming_{device_.loop};
};

}  // namespace atsfs::vhost
