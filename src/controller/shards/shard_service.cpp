#include "controller/shards/shard_service.h"

#include <fmt/format.h>

#include "controller/registry/store_format.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kTickPeriod = 50ms;

wire::TransferResponse make_failure(const std::string& error) {
  wire::TransferResponse response;
  response.set_error(error);
  return response;
}

}  // namespace

ShardService::ShardService(ShardContext context, std::string_view face_key, ShardTransport transport)
    : context_(std::move(context)),
      cipher_(context_.runtime, face_key),
      transport_(std::move(transport)),
      tick_timer_(context_.runtime, kTickPeriod, [this] { update_tasks(); }) {}

void ShardService::update_tasks() {
  const ShardTable* table = context_.registry.find_shard_table();
  if (table == nullptr || !context_.is_leader() || context_.registry.has_alarm()) {
    sender_.reset();
    receiver_.reset();
    eraser_.reset();
    return;
  }
  const wire::MoveState& moves = table->get_moves();
  if (!moves.has_outgoing()) {
    sender_.reset();
  } else if (!sender_ || sender_->get_move_id() != moves.outgoing().move_id()) {
    sender_.emplace(
        context_, cipher_, moves.outgoing(),
        std::bind_front(&ShardService::send_request, this, CellId{moves.outgoing().peer_cell_id()}));
  }
  if (!receiver_) {
    receiver_.emplace(context_);
  }
  receiver_->expire_copy();
  if (moves.erasure_id() == 0) {
    eraser_.reset();
  } else if (!eraser_ || eraser_->is_finished()) {
    eraser_.emplace(context_, cipher_);
  } else {
    eraser_->resume();
  }
}

void ShardService::send_request(CellId cell, std::size_t controller_index,
                                const wire::TransferRequest& request,
                                ShardSender::ResponseCallback on_response) {
  transport_(cell, controller_index,
             cipher_.encrypt_value(kTransferRequestLabel, request.SerializeAsString()),
             guard_.guard_callback([this, on_response = std::move(on_response)](const std::string& error,
                                                                                const std::string& body) {
               on_response(!error.empty() ? make_failure(error)
                                          : registry::decode_value<wire::TransferResponse>(
                                                cipher_, kTransferResponseLabel, body)
                                                .value_or(make_failure("the response cannot be decrypted")));
             }));
}

bool ShardService::handle_transfer(const std::string& body, std::function<void(std::string)> respond) {
  const auto request = registry::decode_value<wire::TransferRequest>(cipher_, kTransferRequestLabel, body);
  if (!request) {
    return false;
  }
  const auto send_response = [this, respond = std::move(respond)](const wire::TransferResponse& response) {
    respond(cipher_.encrypt_value(kTransferResponseLabel, response.SerializeAsString()));
  };
  update_tasks();
  if (const CellId cell = context_.registry.get_cell(); CellId{request->target_cell_id()} != cell) {
    send_response(
        make_failure(fmt::format("the controller at its address belongs to cell {}", to_integer(cell))));
  } else if (receiver_) {
    receiver_->handle_request(*request, send_response);
  } else {
    wire::TransferResponse response =
        make_failure("the controller is not the leader, or has not verified its store");
    response.set_is_not_leader(true);
    send_response(response);
  }
  return true;
}

std::optional<MoveProgress> ShardService::get_progress() const {
  return sender_ ? std::optional(sender_->get_progress()) : std::nullopt;
}

}  // namespace privacy_relay::controller
