#include "relay/audit/recorder.h"

#include <fmt/format.h>

#include "foundation/base/write_file.h"
#include "relay/audit/evidence.h"
#include "relay/audit/handover_sender.h"
#include "relay/audit/http_messages.h"

namespace privacy_relay::audit {
namespace {

constexpr Duration kBlockPeriod = 100ms;
// A request costs about the same CPU time whatever its size (journal/audit-log.md).
constexpr std::size_t kBlockPeriodsPerCopy = 4;
constexpr Duration kExitTimeout = 300ms;
constexpr std::size_t kMaxWaitingTasks = 64;
// Of handed-over records. Their other holder may be stopping too, so it does not count.
constexpr std::size_t kHolderCount = 2;

const HttpResponse& get_busy_response() {
  static const HttpResponse kResponse =
      make_error_response(503, "the audit log's disk is too slow, or the relay is stopping");
  return kResponse;
}

std::filesystem::path get_archive_path(const Config& config, const RelayAddress& relay,
                                       const char* subdirectory = "") {
  const std::filesystem::path& directory = config.relay.audit_directory;
  return (directory.empty() ? config.state_directory / "audit" : directory) / subdirectory /
         (relay.name() + std::string(kArchiveExtension));
}

}  // namespace

Recorder::Recorder(EventLoop& own_loop, EventLoop& server_loop, HttpServer& server, const Config& config,
                   RelayAddress relay, const Metrics& metrics)
    : loop_(own_loop),
      relay_(std::move(relay)),
      controllers_(config.controllers),
      written_counter_(metrics.add_counter("audit_records_total", "Audit records written.")),
      dropped_counter_(get_dropped_record_counter(metrics)),
      archive_(get_archive_path(config, relay_), get_file_failure_gauge(metrics),
               config.relay.audit_max_bytes),
      adopted_archive_(get_archive_path(config, relay_, "adopted"), config.relay.audit_max_bytes, metrics),
      coverage_time_(read_unix_nanoseconds()),
      copy_sender_(loop_, metrics),
      controller_client_(loop_, Role::kController),
      stall_timer_(server_loop, kStalledWriteDuration / 3, [this] {
        archive_.set_stalled(read_boot_clock() > progress_time_.load() + kStalledWriteDuration);
      }) {
  relay_.set_start_unix_nanoseconds(coverage_time_);
  for (std::uint32_t index = 0; index < config.relay.thread_count; ++index) {
    BlockHeader identity;
    identity.set_log_name(fmt::format("{}.{}", relay_.name(), index));
    identity.set_verifier(std::string(kVerifierKindNames.at(to_integer(config.verifier))));
    identity.set_chain_id(loop_.generate_random());
    builders_.emplace_back(std::move(identity), metrics);
  }
  // The second attempt creates the replacement of a damaged file.
  const auto open_archive = [this] { return archive_.try_operation([](const Archive&) {}); };
  is_archive_writable_ = open_archive();
  if (!is_archive_writable_) {
    is_archive_writable_ = open_archive();
  }
  add_routes(server_loop, server);
  thread_ = std::thread([this] { run_loop(); });
}

Recorder::~Recorder() {
  is_destroyed_ = true;
  loop_.post([this] { stop_recording(); });
  thread_.join();
}

// The task follows those of every request that was accepted, so the handover includes their blocks.
void Recorder::start_handover(std::function<void()> on_done) {
  is_stopping_ = true;
  loop_.post([this, on_done = std::move(on_done)] {
    on_handover_done_ = on_done;
    stop_recording();
  });
}

void Recorder::stop_recording() {
  if (std::exchange(is_recording_, false)) {
    loop_.stop();
  }
}

void Recorder::add_routes(EventLoop& server_loop, HttpServer& server) {
  server.add_route("POST", kBlocksPath, [this](const HttpRequest& request) {
    BlockList list;
    if (std::optional<HttpResponse> refusal = find_refusal(request, Role::kRelay, list)) {
      return *refusal;
    }
    if (!std::ranges::all_of(list.blocks(), [](const Block& block) {
          return BlockHeader().ParseFromString(block.header());
        })) {
      return make_error_response(400, "a block's header is malformed");
    }
    const bool is_queued =
        !is_stopping_ && post_task([this, list = std::move(list)] { archive_copies(list); });
    // A refusal sends the later blocks to another relay.
    return is_queued && is_archive_writable_ ? HttpResponse{} : get_busy_response();
  });
  server.add_deferred_route(
      "POST", kQueryPath, [this, &server_loop](const HttpRequest& request, HttpReply reply) {
        Query query;
        if (const std::optional<HttpResponse> refusal = find_refusal(request, Role::kAdmin, query)) {
          reply(*refusal);
          return;
        }
        post_request(server_loop, std::move(reply), [this, query] { return answer_query(query); });
      });
  server.add_deferred_route(
      "POST", kHandoverPath, [this, &server_loop](const HttpRequest& request, HttpReply reply) {
        const auto handover = std::make_shared<Handover>();
        if (const std::optional<HttpResponse> refusal = find_refusal(request, Role::kRelay, *handover)) {
          reply(*refusal);
        } else if (is_stopping_) {
          reply(get_busy_response());
        } else {
          post_request(server_loop, std::move(reply),
                       [this, handover] { return adopted_archive_.store_handover(*handover); });
        }
      });
}

void Recorder::post_request(EventLoop& server_loop, HttpReply reply,
                            std::function<HttpResponse()> get_response) {
  // The reply stays on the server's thread, because destroying it also sends a response.
  const std::uint64_t id = ++last_request_id_;
  pending_replies_[id] = std::move(reply);
  const auto finish_request = [this, id](const HttpResponse& response) {
    pending_replies_.extract(id).mapped()(response);
  };
  if (!post_task([&server_loop, get_response = std::move(get_response), finish_request] {
        server_loop.post([finish_request, response = get_response()] { finish_request(response); });
      })) {
    finish_request(get_busy_response());
  }
}

bool Recorder::post_task(std::function<void()> task) {
  if (waiting_task_count_ >= kMaxWaitingTasks) {
    return false;
  }
  ++waiting_task_count_;
  loop_.post([this, task = std::move(task)] {
    task();
    --waiting_task_count_;
  });
  return true;
}

void Recorder::run_loop() {
  record_frames();
  report_stop();
  if (on_handover_done_) {
    hand_over_archives();
    on_handover_done_();
  }
}

void Recorder::record_frames() {
  const PeriodicTimer block_timer(loop_, kBlockPeriod, [this, period_count = std::size_t{0}]() mutable {
    archive_own_blocks(kSealPeriod);
    if (++period_count % kBlockPeriodsPerCopy == 0) {
      copy_sender_.send_blocks();
      start_sync();
    }
  });
  const PeriodicTimer seal_timer(loop_, kSealPeriod, [this] { request_seals(); });
  contact_every_controller();
  loop_.run();
}

void Recorder::contact_every_controller() {
  for (std::size_t index = 0; index < controllers_.size(); ++index) {
    request_seals();
  }
}

void Recorder::report_stop() {
  relay_.set_has_stopped(true);
  relay_.set_stop_unix_nanoseconds(read_unix_nanoseconds());
  archive_own_blocks(0s);
  copy_sender_.send_blocks();
  contact_every_controller();
  loop_.run_until(
      [this] {
        return copy_sender_.is_idle() && list_unsealed_blocks().empty() &&
               stop_report_count_ >= controllers_.size();
      },
      kExitTimeout);
}

void Recorder::hand_over_archives() {
  std::vector<Archive*> archives = {archive_.find_open_file(), adopted_archive_.find_archive()};
  if (archives.front() == nullptr) {
    spdlog::warn("keep {}, which cannot be opened and so is not handed over", archive_.get_path().string());
  }
  std::erase(archives, nullptr);
  HandoverSender sender(loop_, relay_.name(), archives, [this] { return is_destroyed_.load(); });
  std::string error = "no other relay is known";
  std::size_t holder_count = 0;
  for (const std::string& address : std::vector(copy_sender_.get_candidates())) {
    try {
      spdlog::info("handed {} audit blocks over to {}", sender.send_archives(address), address);
      if (++holder_count == kHolderCount) {
        return;
      }
    } catch (const std::runtime_error& exception) {
      error = fmt::format("{}: {}", address, exception.what());
    }
  }
  spdlog::warn("keep {}, because {} relay has taken over its audit records: {}",
               archive_.get_path().parent_path().string(), holder_count == 0 ? "no" : "only one", error);
}

void Recorder::archive_block(const Block& block) {
  is_archive_writable_ = archive_.try_operation([&block](Archive& archive) { archive.add_block(block); });
  has_unsynced_writes_ = has_unsynced_writes_ || is_archive_writable_;
}

void Recorder::archive_copies(const BlockList& list) {
  bool has_all_blocks = true;
  for (const Block& block : list.blocks()) {
    archive_block(block);
    has_all_blocks = has_all_blocks && is_archive_writable_;
  }
  if (has_all_blocks && !list.coverage().empty()) {
    archive_.try_operation([&list](Archive& archive) {
      for (const Interval& interval : list.coverage()) {
        archive.add_copy_coverage(interval);
      }
    });
  }
}

// Syncs on another thread, because a slow fsync must not delay the next blocks and their copies.
void Recorder::start_sync() {
  if (sync_result_.valid()) {
    if (sync_result_.wait_for(0s) != std::future_status::ready) {
      return;
    }
    archive_.try_operation([this](const Archive&) { sync_result_.get(); });
  }
  progress_time_ = read_boot_clock();
  if (!has_unsynced_writes_) {
    return;
  }
  try {
    sync_result_ = std::async(std::launch::async, Database::sync_log, archive_.get_path());
    has_unsynced_writes_ = false;
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread to sync {}: {}", archive_.get_path().string(), error.what());
  }
}

std::map<std::string, Archive::BlockId> Recorder::list_unsealed_blocks() {
  if (const Archive* archive = archive_.find_open_file()) {
    return archive->get_unsealed_blocks();
  }
  return {};
}

void Recorder::archive_own_blocks(Duration max_coverage_age) {
  const std::uint64_t time = read_unix_nanoseconds();
  bool is_coverage_due = std::cmp_greater_equal(time - coverage_time_, max_coverage_age / 1ns);
  BlockList copies;
  std::size_t unwritten_count = 0;
  for (BlockBuilder& builder : builders_) {
    for (BlockBuilder::FinishedBlock& finished : builder.take_blocks()) {
      archive_block(finished.block);
      (is_archive_writable_ ? written_counter_ : dropped_counter_)
          .Increment(static_cast<double>(finished.record_count));
      unwritten_count += is_archive_writable_ ? 0 : finished.record_count;
      *copies.add_blocks() = std::move(finished.block);
      is_coverage_due = true;
    }
  }
  const double dropped_count = dropped_counter_.Value();
  // The copy also has the records that this relay could not write, but not those that a builder dropped.
  const bool is_copy_complete = dropped_count == dropped_count_ + static_cast<double>(unwritten_count);
  if (is_coverage_due) {
    if (is_copy_complete) {
      Interval& interval = *copies.add_coverage();
      interval.set_relay_name(relay_.name());
      interval.set_first_unix_nanoseconds(coverage_time_);
      interval.set_last_unix_nanoseconds(time);
    }
    copy_sender_.add_blocks(std::move(copies));
  }
  if (std::exchange(dropped_count_, dropped_count) != dropped_count) {
    coverage_time_ = is_copy_complete ? time : read_unix_nanoseconds();
  } else if (is_coverage_due) {
    archive_.try_operation([&](Archive& archive) {
      archive.add_coverage(relay_.start_unix_nanoseconds(), coverage_time_, time);
    });
    coverage_time_ = time;
  }
}

// The holder of a copy has it sealed too, so the last blocks of a relay that crashes still get a seal.
void Recorder::request_seals() {
  SealRequest request;
  *request.mutable_relay() = relay_;
  for (const auto& [hash, block] : list_unsealed_blocks()) {
    request.add_block_hashes(hash);
  }
  const std::string& address = controllers_[seal_request_count_++ % controllers_.size()].http_address;
  controller_client_.send(
      make_call(address, kSealsPath, request, kSealPeriod),
      [this, blocks = list_unsealed_blocks(), has_stopped = relay_.has_stopped()](const HttpResult& result) {
        SealResponse response;
        if (!parse_response(result, response) || std::cmp_not_equal(response.seals_size(), blocks.size())) {
          return;
        }
        stop_report_count_ += has_stopped ? 1 : 0;
        copy_sender_.set_candidates({response.copy_addresses().begin(), response.copy_addresses().end()});
        auto seal = response.seals().begin();
        for (const auto& entry : blocks) {
          has_unsynced_writes_ |= archive_.try_operation(
              [&](Archive& archive) { archive.add_seal(entry.first, entry.second, *seal); });
          ++seal;
        }
      });
}

HttpResponse Recorder::answer_query(const Query& query) {
  constexpr Duration kMaxPeriod = kMaxQueryPeriod + 2 * kContextPeriod;
  if (query.last_unix_nanoseconds() - query.first_unix_nanoseconds() >
      static_cast<std::uint64_t>(kMaxPeriod / 1ns)) {
    return make_error_response(400, fmt::format("a query may cover at most {} s", kMaxPeriod / 1s));
  }
  try {
    archive_own_blocks(0s);
    EvidenceList list;
    list.set_relay_name(relay_.name());
    const auto add_evidence = [&list](Evidence evidence) { *list.add_items() = std::move(evidence); };
    // A full disk can prevent opening the archive for writing.
    Archive* archive = archive_.find_open_file();
    std::optional<Database> reader;
    find_evidence(archive != nullptr ? archive->get_database()
                                     : reader.emplace(archive_.get_path(), Database::Access::kReadOnly),
                  query, add_evidence);
    for (Interval& interval : archive != nullptr ? archive->list_coverage() : std::vector<Interval>()) {
      if (interval.last_unix_nanoseconds() == kUnboundedTime) {
        continue;  // See Archive::add_coverage(). No write of this process has succeeded.
      }
      if (interval.last_unix_nanoseconds() == coverage_time_) {
        interval.set_last_unix_nanoseconds(kUnboundedTime);  // The query's period may end in the future.
      }
      *list.add_coverage() = interval;
    }
    Archive* adopted = adopted_archive_.find_archive();
    if (adopted != nullptr) {
      find_evidence(adopted->get_database(), query, add_evidence);
    }
    for (Archive* holder : {archive, adopted}) {
      const std::vector<Interval> intervals =
          holder != nullptr ? holder->list_copy_coverage(query) : std::vector<Interval>();
      list.mutable_copy_coverage()->Add(intervals.begin(), intervals.end());
    }
    return make_response(list);
  } catch (const std::runtime_error& error) {
    return make_error_response(500, error.what());
  }
}

}  // namespace privacy_relay::audit
