#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "foundation/config/config.h"
#include "foundation/database/recovering_file.h"
#include "foundation/http/http_server.h"
#include "relay/audit/adopted_archive.h"
#include "relay/audit/block_builder.h"
#include "relay/audit/copy_sender.h"

namespace privacy_relay::audit {

// A relay's audit log. On a thread of its own it archives the blocks of every event loop, copies them to
// another relay, has them sealed, stores other relays' copies and answers queries.
class Recorder {
 public:
  // `server` runs on `server_loop`, which must have stopped before the destruction. Only the recorder may use
  // `own_loop`.
  Recorder(EventLoop& own_loop, EventLoop& server_loop, HttpServer& server, const Config& config,
           RelayAddress relay, const Metrics& metrics);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  // Archives the remaining records, and waits briefly for their copy and seal.
  ~Recorder();

  [[nodiscard]] Sink& get_sink(std::size_t loop_index) { return builders_[loop_index]; }
  // Call it on the server's thread, once no event loop emits frames. It refuses further blocks, sends
  // everything that this relay holds to two others, and invokes `on_done` on its own thread. The destructor
  // cancels that.
  void start_handover(std::function<void()> on_done);

 private:
  void add_routes(EventLoop& server_loop, HttpServer& server);
  // Returns false, and does nothing, while too many tasks are waiting.
  [[nodiscard]] bool post_task(std::function<void()> task);
  // Runs `get_response` on the recorder's thread.
  void post_request(EventLoop& server_loop, HttpReply reply, std::function<HttpResponse()> get_response);
  void run_loop();
  void record_frames();
  void stop_recording();
  void report_stop();
  void hand_over_archives();
  void archive_block(const Block& block);
  void archive_copies(const BlockList& list);
  // If there is no block, the coverage is extended only if it is older than `max_coverage_age`.
  void archive_own_blocks(Duration max_coverage_age);
  void start_sync();
  [[nodiscard]] std::map<std::string, Archive::BlockId> list_unsealed_blocks();
  void request_seals();
  void contact_every_controller();
  [[nodiscard]] HttpResponse answer_query(const Query& query);

  EventLoop& loop_;
  RelayAddress relay_;
  std::vector<ControllerAddresses> controllers_;
  std::size_t seal_request_count_ = 0;
  std::size_t stop_report_count_ = 0;  // The controllers that know of the stop.
  prometheus::Counter& written_counter_;
  prometheus::Counter& dropped_counter_;
  std::deque<BlockBuilder> builders_;
  RecoveringFile<Archive> archive_;
  AdoptedArchive adopted_archive_;
  std::uint64_t coverage_time_;  // The Unix time at which the next covered interval starts.
  double dropped_count_ = 0;     // At coverage_time_.
  bool has_unsynced_writes_ = false;
  std::future<void> sync_result_;
  CopySender copy_sender_;
  HttpClient controller_client_;
  std::atomic<std::size_t> waiting_task_count_ = 0;
  std::atomic<bool> is_archive_writable_ = true;
  std::atomic<bool> is_destroyed_ = false;
  bool is_recording_ = true;
  std::function<void()> on_handover_done_;
  // Used on the server's thread.
  std::map<std::uint64_t, HttpReply> pending_replies_;
  std::uint64_t last_request_id_ = 0;
  bool is_stopping_ = false;
  std::atomic<TimePoint> progress_time_ = read_boot_clock();  // When no write or sync was last pending.
  PeriodicTimer stall_timer_;
  std::thread thread_;
};

}  // namespace privacy_relay::audit
