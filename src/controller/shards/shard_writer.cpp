#include "controller/shards/shard_writer.h"

namespace privacy_relay::controller {

void update_shard_table(registry::Registry& registry, const ShardChange& change,
                        const FaceResultCallback& on_result) {
  const wire::FaceRecord* record = registry.find_override_record();
  wire::OverrideList list;
  if (record == nullptr || registry.find_shard_table() == nullptr ||
      !list.ParseFromString(record->reference())) {
    on_result({.error = "this controller has not read the shards from the store yet"});
    return;
  }
  ShardTable table = *registry.find_shard_table();
  if (std::string refusal = change(table, list); !refusal.empty()) {
    on_result({.status = FaceStatus::kInvalid, .error = std::move(refusal)});
    return;
  }
  list.set_shard_table(table.serialize());
  registry.write_overrides(list, FaceVersion{record->version()},
                           [&registry, change, on_result](FaceResult result) {
                             if (result.status == FaceStatus::kConflict) {
                               update_shard_table(registry, change, on_result);
                             } else {
                               on_result(std::move(result));
                             }
                           });
}

}  // namespace privacy_relay::controller
