#include "controller/shards/shard_receiver.h"

#include <fmt/format.h>

namespace privacy_relay::controller {
namespace {

// By then the source has trimmed its log, and would scan again anyway.
constexpr Duration kSourceTimeout = 60s;

// Returns why the cell accepts no copy now, or an empty string.
std::string accept_copy(ShardTable& table, const wire::OpenTransfer& open, std::uint64_t token) {
  wire::MoveState& moves = table.get_moves();
  if (moves.has_incoming() && moves.incoming().move_id() != open.move_id()) {
    if (moves.incoming().peer_cell_id() != open.source_cell_id()) {
      return fmt::format("is receiving shards from cell {}", moves.incoming().peer_cell_id());
    }
    table.abandon_copy(token);
  }
  // Each move raises its target's term above its source's, so a cycle of moves would elect leaders forever.
  if (!moves.has_incoming() && moves.has_outgoing() && to_integer(table.get_cell()) > open.source_cell_id()) {
    return fmt::format("is sending shards to cell {}", moves.outgoing().peer_cell_id());
  }
  // The scan does not name the records that the source lacks, so it must begin without any.
  if (!moves.has_incoming() && moves.erasure_id() != 0) {
    return "is erasing the records of other cells' shards";
  }
  const wire::ShardState expected_state = moves.has_incoming() ? wire::SHARD_ARRIVING : wire::SHARD_FOREIGN;
  for (const wire::MovingShard& moving : open.shards()) {
    const ShardId shard{moving.shard_id()};
    if (table.get_state(shard) != expected_state || table.get_owner(shard).epoch > moving.epoch()) {
      return fmt::format("has shard {} in the state {} with epoch {}", moving.shard_id(),
                         wire::ShardState_Name(table.get_state(shard)), table.get_owner(shard).epoch);
    }
  }
  for (const wire::MovingShard& moving : open.shards()) {
    table.set_state(ShardId{moving.shard_id()}, wire::SHARD_ARRIVING);
  }
  moves.mutable_incoming()->set_peer_cell_id(open.source_cell_id());
  moves.mutable_incoming()->set_move_id(open.move_id());
  moves.mutable_incoming()->set_token(token);
  table.remove_finished_moves();
  return {};
}

std::string activate_shards(ShardTable& table, wire::OverrideList& overrides,
                            const wire::ActivateShards& activation, bool was_restored) {
  for (const wire::MovingShard& moving : activation.shards()) {
    const ShardId shard{moving.shard_id()};
    if (table.get_state(shard) != wire::SHARD_ARRIVING) {
      return fmt::format("shard {} has not been copied", moving.shard_id());
    }
    table.set_state(shard, wire::SHARD_SERVED);
    table.set_owner(shard, {table.get_cell(), moving.epoch() + 1});
    if (was_restored || moving.restore().first_stream_id() != 0 || !table.get_moves().restores().empty()) {
      table.set_inherited_restore(shard, moving.restore());
    }
  }
  table.get_moves().set_min_revision(std::max(table.get_moves().min_revision(), activation.min_revision()));
  table.remove_finished_moves();
  import_entries(activation.overrides(), overrides);
  return {};
}

bool has_valid_shards(const wire::TransferRequest& request) {
  const auto is_valid = [](const wire::MovingShard& moving) { return moving.shard_id() < kShardCount; };
  return std::ranges::all_of(request.open().shards(), is_valid) &&
         std::ranges::all_of(request.activation().shards(), is_valid);
}

void raise_min_term(ShardTable& table, const wire::TransferRequest& request) {
  table.get_moves().set_min_term(std::max(table.get_moves().min_term(), request.min_term()));
}

}  // namespace

void ShardReceiver::handle_request(const wire::TransferRequest& request, const Respond& respond) {
  if (request.token() == context_.registry.find_shard_table()->get_moves().incoming().token()) {
    request_time_ = context_.runtime.now();
  }
  if (!has_valid_shards(request) || request.operation_case() == wire::TransferRequest::OPERATION_NOT_SET) {
    create_responder(respond)(FaceResult{.error = "the request is malformed"});
  } else if (request.has_open()) {
    open_transfer(request, respond);
  } else if (request.has_import()) {
    context_.registry.transfer_records(
        {request.token(), {request.import().records().begin(), request.import().records().end()}},
        create_responder(respond));
  } else if (request.has_checkpoint()) {
    update_table(
        request,
        [position = request.checkpoint()](ShardTable& table, wire::OverrideList&) {
          *table.get_moves().mutable_incoming()->mutable_position() = position;
          return std::string();
        },
        respond);
  } else {
    update_table(
        request,
        [activation = request.activation(), was_restored = context_.registry.was_restored()](
            ShardTable& table, wire::OverrideList& overrides) {
          return activate_shards(table, overrides, activation, was_restored);
        },
        respond);
  }
}

// A refusal is written too, because the source releases shards on the strength of the epochs.
void ShardReceiver::open_transfer(const wire::TransferRequest& request, const Respond& respond) {
  const auto opening = std::make_shared<wire::TransferResponse>();
  update_shard_table(
      context_.registry,
      [request, opening, token = generate_move_id(context_.runtime)](ShardTable& table, wire::OverrideList&) {
        opening->Clear();
        opening->set_refusal(accept_copy(table, request.open(), token));
        if (opening->refusal().empty()) {
          *opening->mutable_move() = table.get_moves().incoming();
          raise_min_term(table, request);
        }
        for (const ShardId shard : list_all_shards()) {
          opening->add_epochs(table.get_owner(shard).epoch);
        }
        return std::string();
      },
      create_responder([opening, respond](const wire::TransferResponse& response) {
        respond(response.error().empty() ? *opening : response);
      }));
}

void ShardReceiver::update_table(const wire::TransferRequest& request, ShardChange change,
                                 const Respond& respond) {
  update_shard_table(
      context_.registry,
      [request, change = std::move(change)](ShardTable& table, wire::OverrideList& overrides) -> std::string {
        if (!table.has_token(request.token())) {
          return "the transfer has been opened again, or abandoned";
        }
        raise_min_term(table, request);
        return change(table, overrides);
      },
      create_responder(respond));
}

FaceResultCallback ShardReceiver::create_responder(Respond respond) const {
  return [&context = context_, respond = std::move(respond)](const FaceResult& result) {
    wire::TransferResponse response;
    response.set_error(result.error);
    const StreamRooms rooms = context.count_room();
    response.mutable_rooms()->insert(rooms.begin(), rooms.end());
    respond(response);
  };
}

void ShardReceiver::expire_copy() {
  const wire::MoveState& moves = context_.registry.find_shard_table()->get_moves();
  const TimePoint now = context_.runtime.now();
  if (moves.has_incoming() && now < request_time_ + kSourceTimeout) {
    return;
  }
  request_time_ = now;
  if (moves.has_incoming()) {
    update_shard_table(
        context_.registry,
        [erasure_id = generate_move_id(context_.runtime)](ShardTable& table, wire::OverrideList&) {
          table.abandon_copy(erasure_id);
          return std::string();
        },
        [](const FaceResult&) {});
  }
}

}  // namespace privacy_relay::controller
