#include "unit/registry/cell_fixture.h"

#include "controller/registry/shard_ownership.h"
#include "controller/registry/store_format.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kLatency = 500us;
constexpr Duration kRequestTimeout = 2 * kShortLease;

}  // namespace

std::map<CreatorId, wire::FaceRecord> MovingCell::read_records() {
  RecordCipher cipher(controllers[0].node, controllers[0].options.face_key);
  std::map<CreatorId, wire::FaceRecord> records;
  for (const store::StoreEntry& entry : read_store_entries(std::string(kRecordPrefix))) {
    records[parse_record_key(entry.key).value()] =
        decode_value<wire::FaceRecord>(cipher, entry.key, entry.value).value();
  }
  records.erase(kOverridesRecordId);
  return records;
}

ShardTable MovingCell::read_table() {
  RecordCipher cipher(controllers[0].node, controllers[0].options.face_key);
  const std::vector<store::StoreEntry> entries = read_store_entries(get_record_key(kOverridesRecordId));
  const CellId cell = controllers[0].options.cell;
  return decode_shard_table(entries.empty()
                                ? ""
                                : decode_value<wire::FaceRecord>(cipher, entries[0].key, entries[0].value)
                                      .value()
                                      .reference(),
                            cell, cell == CellId{})
      .value();
}

CellDeployment::CellDeployment(std::uint64_t seed, std::uint32_t cell_count) : network(seed), random(seed) {
  for (std::uint32_t id = 0; id < cell_count; ++id) {
    MovingCell& cell = cells.emplace_back(network, RegistryOptions{.lease = kShortLease,
                                                                   .max_outage = 30s,
                                                                   .max_idle_cache_bytes = 2000,
                                                                   .cell = CellId{id},
                                                                   .has_other_cells = id != 0});
    for (RegistryController& controller : cell.controllers) {
      controller.create_extension = [this, &cell, &controller] { return create_service(cell, controller); };
      controller.extension = controller.create_extension();
    }
    if (id != 0) {
      submit_change(id, 0, [](ShardTable& table, wire::OverrideList&) {
        table.merge_hints(ShardTable::create_for_single_cell().get_map());
        return std::string();
      });
    }
  }
  network.run_for(100ms);
}

std::shared_ptr<void> CellDeployment::create_service(MovingCell& cell, RegistryController& controller) {
  const auto service = std::make_shared<controller::ShardService>(
      controller::ShardContext{
          controller.node, *controller.store, *controller.registry, *controller.overrides,
          [&cell, &controller] { return cell.leads.at(controller.options.controller_index); },
          [] { return 1; },
          [&cell] {
            return controller::StreamCounts{{"", cell.stream_counts}, {"east", cell.east_stream_counts}};
          },
          [&cell] {
            return controller::StreamRooms{{"", cell.room_stream_count},
                                           {"east", cell.east_room_stream_count}};
          }},
      controller.options.face_key, create_transport(controller.node));
  controller.registry->set_shard_observer([observer = service.get()] { observer->update_tasks(); });
  return service;
}

controller::ShardTransport CellDeployment::create_transport(SimulatedRuntime& sender) {
  return [this, &sender](CellId cell_id, std::size_t controller_index, std::string body, auto on_result) {
    const auto pending = std::make_shared<decltype(on_result)>(std::move(on_result));
    const auto complete = [pending](const std::string& error, const std::string& response) {
      if (*pending) {
        std::exchange(*pending, nullptr)(error, response);
      }
    };
    sender.post_task(kRequestTimeout, [complete] { complete("timed out", ""); });
    if (!are_cells_connected || draw_event(loss_probability)) {
      return;
    }
    transferred_byte_count += body.size();
    MovingCell& cell = cells.at(to_integer(cell_id));
    const std::size_t index = controller_index % cell.controllers.size();
    const auto respond = [this, &sender, complete](const std::string& response) {
      if (!draw_event(loss_probability)) {
        sender.post_task(kLatency, [complete, response] { complete("", response); });
      }
    };
    wire_.post_task(
        draw_event(late_probability) ? kRequestTimeout + static_cast<int>(random() % 2000) * 1ms : kLatency,
        [&cell, index, body = std::move(body), respond] {
          if (cell.find_service(index) != nullptr) {
            cell.controllers[index].node.post_task({}, [&cell, index, body, respond] {
              EXPECT_TRUE(cell.find_service(index)->handle_transfer(body, respond));
            });
          }
        });
  };
}

void CellDeployment::submit_change(std::size_t cell_index, std::size_t controller_index,
                                   const controller::ShardChange& change) {
  if (Registry* registry = cells[cell_index].controllers[controller_index].registry.get()) {
    controller::update_shard_table(*registry, change, [](const FaceResult&) {});
  }
}

void CellDeployment::start_move(std::size_t source_index, std::size_t target_index,
                                const std::vector<ShardId>& shards) {
  submit_change(source_index, 1,
                controller::create_move_start(static_cast<CellId>(target_index), shards, random()));
  EXPECT_TRUE(
      network.run_until([&] { return cells[source_index].read_table().get_moves().has_outgoing(); }, 1s));
}

bool CellDeployment::is_idle() {
  return std::ranges::none_of(cells, [](MovingCell& cell) {
    const ShardTable table = cell.read_table();
    return table.get_moves().has_outgoing() || table.get_moves().has_incoming() ||
           table.get_moves().erasure_id() != 0;
  });
}

bool CellDeployment::run_until_idle(Duration timeout) {
  for (const TimePoint deadline = network.now() + timeout; network.now() < deadline;) {
    network.run_for(50ms);
    if (is_idle()) {
      return true;
    }
  }
  return false;
}

}  // namespace privacy_relay::registry
