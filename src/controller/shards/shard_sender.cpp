#include "controller/shards/shard_sender.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace privacy_relay::controller {
namespace {

// A group's streams resume together, and a failure of either cell can leave one group frozen.
constexpr std::size_t kMaxGroupShardCount = 32;
constexpr std::uint64_t kMaxGroupStreamCount = 256;
// A new leader repeats the copying of this time. The log reaches back 30 s.
constexpr Duration kCheckpointPeriod = 2s;
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kRoomPollPeriod = 250ms;
constexpr Duration kReportPollPeriod = 1ms;
constexpr Duration kReportTimeout = 2s;
constexpr Duration kLogPeriod = 5s;
constexpr const char* kNoRelayReport = "the relays have not reported their streams and direct overrides";

wire::MovingShard describe_shard(const registry::Registry& registry, ShardId shard) {
  wire::MovingShard moving;
  moving.set_shard_id(to_integer(shard));
  moving.set_epoch(registry.find_shard_table()->get_owner(shard).epoch);
  *moving.mutable_restore() = registry.get_last_restore(shard);
  return moving;
}

}  // namespace

ShardSender::ShardSender(const ShardContext& context, registry::RecordCipher& cipher,
                         const wire::ShardMove& move, Send send)
    : context_(context),
      cipher_(cipher),
      move_(move),
      send_(std::move(send)),
      backoff_(kMinRetryDelay, kMaxRetryDelay),
      timer_(context.runtime.create_timer([this] { std::exchange(continuation_, nullptr)(); })) {
  schedule_continuation({}, [this] { open_transfer(); });
}

MoveProgress ShardSender::get_progress() const {
  return {exporter_ ? exporter_->get_position().record_count() : 0, wait_};
}

void ShardSender::open_transfer() {
  wire::TransferRequest request;
  wire::OpenTransfer& open = *request.mutable_open();
  open.set_source_cell_id(to_integer(get_table().get_cell()));
  open.set_move_id(move_.move_id());
  for (const ShardId shard : list_all_shards()) {
    if (get_table().is_outgoing(shard)) {
      *open.add_shards() = describe_shard(context_.registry, shard);
    }
  }
  send_request(std::move(request), [this](const auto& response) { handle_opening(response); });
}

void ShardSender::handle_opening(const wire::TransferResponse& response) {
  std::vector<ShardId> activated_shards = get_table().list_shards(wire::SHARD_FROZEN);
  std::erase_if(activated_shards, [&](ShardId shard) {
    return response.epochs_size() != kShardCount ||
           response.epochs(static_cast<int>(shard)) <= get_table().get_owner(shard).epoch;
  });
  if (!activated_shards.empty()) {
    release_shards(activated_shards, [this] { open_transfer(); });
  } else if (!response.has_move()) {
    retry_later(fmt::format("cell {} {}", move_.peer_cell_id(), response.refusal()));
  } else {
    token_ = response.move().token();
    checkpoint_time_ = context_.runtime.now();
    exporter_.emplace(
        context_, cipher_,
        response.move().has_position() ? std::optional(response.move().position()) : std::nullopt);
    start_group();
  }
}

void ShardSender::copy_records(std::uint64_t revision, const Continuation& on_done) {
  RecordExporter& exporter = exporter_.value();
  const bool is_checkpoint_due = context_.runtime.now() >= checkpoint_time_ + kCheckpointPeriod;
  const auto repeat = [this, revision, on_done](const auto&...) { copy_records(revision, on_done); };
  const auto repeat_after_progress = [this, repeat](const wire::TransferResponse&) {
    if (!exporter_.value().has_reached(0)) {
      wait_.clear();  // After the scan, only a group that has moved is progress.
    }
    repeat();
  };
  if (exporter.has_full_batch() ||
      (exporter.has_records() && (is_checkpoint_due || exporter.has_reached(revision)))) {
    wire::TransferRequest request;
    *request.mutable_import() = exporter.take_batch();
    send_request(std::move(request), repeat_after_progress);
  } else if (exporter.has_reached(revision)) {
    on_done();
  } else if (is_checkpoint_due) {
    store_checkpoint(repeat_after_progress);
  } else {
    exporter.read_records([this, repeat](const std::string& error) {
      if (error.empty()) {
        repeat();
      } else {
        retry_later(error);
      }
    });
  }
}

void ShardSender::store_checkpoint(ResponseCallback on_response) {
  wire::TransferRequest request;
  *request.mutable_checkpoint() = exporter_.value().get_position();
  send_request(std::move(request), [this, on_response = std::move(on_response)](const auto& response) {
    checkpoint_time_ = context_.runtime.now();
    on_response(response);
  });
}

void ShardSender::start_group() {
  copy_records(context_.registry.get_revision(), [this] {
    store_checkpoint([this](const wire::TransferResponse& response) {
      std::vector<ShardId> group = get_table().list_shards(wire::SHARD_FROZEN);
      const std::optional<StreamCounts> counts = context_.count_streams();
      if (group.empty() && counts) {
        group = select_group(*counts, {response.rooms().begin(), response.rooms().end()});
      }
      if (!group.empty() && context_.registry.has_relay_overrides()) {
        // A write waits for the lease of a failed relay, so this one keeps that wait out of the freeze.
        update_table([](ShardTable&, wire::OverrideList&) { return std::string(); },
                     [this, group](FaceVersion) { freeze_shards(group); });
        return;
      }
      wait_ =
          group.empty() && counts
              ? fmt::format("cell {} has no room for the streams of any further shard", move_.peer_cell_id())
              : kNoRelayReport;
      schedule_continuation(kRoomPollPeriod, [this] { start_group(); });
    });
  });
}

std::vector<ShardId> ShardSender::select_group(StreamCounts counts, StreamRooms rooms) const {
  std::vector<ShardId> group;
  std::uint64_t stream_count = 0;
  for (const ShardId shard : get_table().list_shards(wire::SHARD_LEAVING)) {
    const std::size_t index = to_integer(shard);
    const std::uint64_t total_count = stream_count + counts[""][index];
    if (group.size() == kMaxGroupShardCount || (!group.empty() && total_count > kMaxGroupStreamCount) ||
        std::ranges::any_of(counts,
                            [&](const auto& pool) { return pool.second[index] > rooms[pool.first]; })) {
      continue;
    }
    for (const auto& [pool_name, pool_counts] : counts) {
      rooms[pool_name] -= pool_counts[index];
    }
    group.push_back(shard);
    stream_count = total_count;
  }
  return group;
}

void ShardSender::freeze_shards(const std::vector<ShardId>& shards) {
  const ShardChange freeze = [shards](ShardTable& table, wire::OverrideList&) -> std::string {
    for (const ShardId shard : shards) {
      if (!table.is_outgoing(shard)) {
        return fmt::format("shard {} is no longer part of the move", to_integer(shard));
      }
      table.set_state(shard, wire::SHARD_FROZEN);
    }
    return {};
  };
  frozen_shards_ = shards;
  // A relay that restarts can lose the first write until it is confirmed, and accept a direct override again.
  // One that has applied the second write cannot.
  update_table(freeze, [this, freeze](FaceVersion) {
    update_table(freeze, [this](FaceVersion version) {
      await_relay_report(to_integer(version), context_.runtime.now() + kReportTimeout);
    });
  });
}

void ShardSender::await_relay_report(std::uint64_t version, TimePoint deadline) {
  if (context_.registry.has_relay_overrides_at(version)) {
    copy_records(version, [this] { activate_shards(); });
  } else if (context_.runtime.now() >= deadline) {
    retry_later(kNoRelayReport);
  } else {
    schedule_continuation(kReportPollPeriod,
                          [this, version, deadline] { await_relay_report(version, deadline); });
  }
}

void ShardSender::activate_shards() {
  // A leader that has been replaced may have seen their release since, which removes their overrides.
  const auto is_frozen = [this](ShardId shard) { return get_table().get_state(shard) == wire::SHARD_FROZEN; };
  if (!std::ranges::all_of(frozen_shards_, is_frozen)) {
    retry_later("another leader has continued the move");
    return;
  }
  wire::TransferRequest request;
  wire::ActivateShards& activation = *request.mutable_activation();
  for (const ShardId shard : frozen_shards_) {
    *activation.add_shards() = describe_shard(context_.registry, shard);
  }
  *activation.mutable_overrides() = context_.overrides.export_entries(frozen_shards_);
  activation.set_min_revision(context_.registry.get_revision());
  send_request(std::move(request),
               [this](const auto&) { release_shards(frozen_shards_, [this] { start_group(); }); });
}

void ShardSender::release_shards(const std::vector<ShardId>& shards, const Continuation& on_done) {
  const CellId target{move_.peer_cell_id()};
  update_table(
      [shards, target, erasure_id = generate_move_id(context_.runtime)](ShardTable& table,
                                                                        wire::OverrideList& overrides) {
        for (const ShardId shard : shards) {
          if (table.get_state(shard) == wire::SHARD_FROZEN) {
            table.set_state(shard, wire::SHARD_FOREIGN);
            table.set_owner(shard, {target, table.get_owner(shard).epoch + 1});
          }
        }
        table.get_moves().set_erasure_id(erasure_id);
        table.remove_finished_moves();
        remove_foreign_entries(table, overrides);
        return std::string();
      },
      [this, on_done, count = shards.size()](FaceVersion) {
        spdlog::info("{} shards have moved to cell {}", count, move_.peer_cell_id());
        wait_.clear();
        backoff_.reset();
        on_done();
      });
}

void ShardSender::send_request(wire::TransferRequest request, ResponseCallback on_response) {
  request.set_target_cell_id(move_.peer_cell_id());
  request.set_token(token_);
  request.set_min_term(context_.get_term() + 1);
  send_(controller_index_, request,
        guard_.guard_callback([this, on_response = std::move(on_response)](const auto& response) {
          if (response.error().empty()) {
            on_response(response);
          } else {
            ++controller_index_;
            // The leader's answer says more than those of the followers.
            retry_later(response.is_not_leader() && !wait_.empty()
                            ? wait_
                            : fmt::format("cell {}: {}", move_.peer_cell_id(), response.error()));
          }
        }));
}

void ShardSender::update_table(ShardChange change, std::function<void(FaceVersion)> on_stored) {
  update_shard_table(
      context_.registry,
      [move_id = move_.move_id(), change = std::move(change)](ShardTable& table,
                                                              wire::OverrideList& overrides) {
        return table.get_moves().outgoing().move_id() == move_id ? change(table, overrides)
                                                                 : "the move has ended";
      },
      guard_.guard_callback([this, on_stored = std::move(on_stored)](const FaceResult& result) {
        if (result.status == FaceStatus::kOk) {
          on_stored(result.version);
        } else {
          retry_later(result.error);
        }
      }));
}

void ShardSender::retry_later(std::string cause) {
  if (context_.runtime.now() >= next_log_time_) {
    next_log_time_ = context_.runtime.now() + kLogPeriod;
    spdlog::info("the move to cell {} starts again: {}", move_.peer_cell_id(), cause);
  }
  wait_ = std::move(cause);
  schedule_continuation(backoff_.take_delay(), [this] { open_transfer(); });
}

void ShardSender::schedule_continuation(Duration delay, Continuation continuation) {
  continuation_ = std::move(continuation);
  timer_->arm_at(context_.runtime.now() + delay);
}

}  // namespace privacy_relay::controller
