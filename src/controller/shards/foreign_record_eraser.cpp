#include "controller/shards/foreign_record_eraser.h"

#include "controller/registry/shard_ownership.h"
#include "controller/registry/store_format.h"
#include "controller/shards/shard_writer.h"

namespace privacy_relay::controller {
namespace {

constexpr std::size_t kMinBatchRecordCount = 250;

}  // namespace

ForeignRecordEraser::ForeignRecordEraser(const ShardContext& context, registry::RecordCipher& cipher)
    : context_(context),
      cipher_(cipher),
      erasure_id_(context.registry.find_shard_table()->get_moves().erasure_id()),
      start_revision_(context.registry.get_revision()),
      scanner_(registry::kRecordPrefix) {
  run_step();
}

void ForeignRecordEraser::resume() {
  if (std::exchange(has_failed_, false)) {
    run_step();
  }
}

void ForeignRecordEraser::run_step() {
  if (erasures_.size() >= kMinBatchRecordCount || (scanner_.is_finished() && !erasures_.empty())) {
    context_.registry.transfer_records({.records = erasures_},
                                       guard_.guard_callback([this](const auto& result) {
                                         has_failed_ = result.status != FaceStatus::kOk;
                                         if (!has_failed_) {
                                           erasures_.clear();
                                           run_step();
                                         }
                                       }));
  } else if (!scanner_.is_finished()) {
    context_.store.execute({.reads = {{registry::get_head_key()}, scanner_.get_range()}},
                           guard_.guard_callback([this](const auto& result) { add_page(result); }));
  } else {
    update_shard_table(
        context_.registry,
        [erasure_id = erasure_id_](ShardTable& table, wire::OverrideList&) -> std::string {
          if (table.get_moves().erasure_id() != erasure_id) {
            return "further shards have become foreign";
          }
          table.get_moves().clear_erasure_id();
          return {};
        },
        guard_.guard_callback([this](const FaceResult&) { is_finished_ = true; }));
  }
}

void ForeignRecordEraser::add_page(const store::StoreResult& result) {
  std::string error;
  const std::optional<wire::LogPosition> head =
      !result.error.empty() || result.ranges[0].empty()
          ? std::nullopt
          : registry::decode_head(cipher_, result.ranges[0][0], error);
  // A store member that is behind may lack a record.
  has_failed_ = !head || head->revision() < start_revision_;
  if (has_failed_) {
    return;
  }
  const ShardTable& table = *context_.registry.find_shard_table();
  for (const store::StoreEntry& entry : result.ranges[1]) {
    const std::optional<CreatorId> id = registry::parse_record_key(entry.key);
    if (id && id != kOverridesRecordId &&
        table.get_state(registry::get_record_shard(*id)) == wire::SHARD_FOREIGN) {
      erasures_.emplace_back().set_creator_id(to_integer(*id));
    }
  }
  scanner_.advance(result.ranges[1]);
  run_step();
}

}  // namespace privacy_relay::controller
