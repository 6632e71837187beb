// Replaces stored values under a running registry, with arbitrary bytes or with authentic ciphertexts of
// arbitrary plaintexts. Every request must be answered, and no unauthenticated value may become a face.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "controller/registry/registry.h"
#include "controller/registry/store_format.h"
#include "support/memory_store.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

constexpr CreatorId kCreator{1};
constexpr const char* kFaceKey = "face key";
constexpr const char* kReference = "the registered reference face";

class RegistryHost {
 public:
  RegistryHost() { restart_registry(); }

  // Empties the cache, so that the next request decodes the stored record.
  void restart_registry() {
    registry_.reset();
    store_ = backend.create_client(runtime);
    const registry::RegistryOptions options{
        .controller_addresses = {"controller:1"}, .lease = 1s, .face_key = kFaceKey};
    registry_ = std::make_unique<registry::Registry>(runtime, *store_, options, metrics_);
  }

  FaceResult read_face() {
    registry_->read_face(kCreator, [this](FaceResult result) { result_ = std::move(result); });
    return wait_for_result();
  }

  FaceResult write_face(FaceVersion expected_version) {
    registry_->write_face({kCreator, kReference, expected_version, "request"},
                          [this](FaceResult result) { result_ = std::move(result); });
    return wait_for_result();
  }

  SimulatedNetwork network;
  SimulatedRuntime& runtime = network.add_node("controller", Role::kController);
  MemoryStoreBackend backend{runtime};

 private:
  FaceResult wait_for_result() {
    if (!network.run_until([this] { return result_.has_value(); }, 60s)) {
      std::abort();
    }
    return std::exchange(result_, std::nullopt).value();
  }

  Metrics metrics_;
  std::optional<FaceResult> result_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<registry::Registry> registry_;
};

// Returns the puts of a batch that follows the head, but whose record is arbitrary.
std::vector<store::StoreTransaction::Put> encode_next_batch(RegistryHost& host,
                                                            registry::RecordCipher& cipher,
                                                            const std::string& record_bytes) {
  const auto heads = host.backend.apply_transaction({.reads = {{registry::get_head_key()}}}).ranges.at(0);
  std::string error;
  wire::LogBatch batch;
  *batch.mutable_previous() = registry::decode_head(cipher, heads.at(0), error).value_or(wire::LogPosition());
  wire::FaceRecord& record = *batch.add_records();
  record.set_creator_id(to_integer(kCreator));
  record.set_version(batch.previous().revision() + 1);
  std::ignore = record.MergeFromString(record_bytes);
  return registry::encode_batch(cipher, batch);
}

void run_registry(FuzzedDataProvider& input) {
  RegistryHost host;
  registry::RecordCipher cipher(host.runtime, kFaceKey);
  if (host.write_face(FaceVersion{}).status != FaceStatus::kOk) {
    std::abort();
  }
  const std::array keys = {registry::get_head_key(), registry::get_record_key(kCreator),
                           registry::get_log_key(2), registry::get_lease_key(0)};
  const bool is_authentic = input.ConsumeBool();
  for (int step = 0; step < 3 && input.remaining_bytes() > 0; ++step) {
    const std::string& key = keys.at(input.ConsumeIntegralInRange<std::size_t>(0, keys.size() - 1));
    const std::string bytes = input.ConsumeRandomLengthString();
    const std::string ciphertext = cipher.encrypt_value(key, bytes);
    if (cipher.decrypt_value(key, ciphertext) != bytes || cipher.decrypt_value("another key", ciphertext)) {
      std::abort();
    }
    std::vector<store::StoreTransaction::Put> puts = {{key, is_authentic ? ciphertext : bytes}};
    if (is_authentic && key == registry::get_head_key()) {
      puts = encode_next_batch(host, cipher, bytes);
    }
    host.backend.apply_transaction({.puts = std::move(puts)});
    if (input.ConsumeBool()) {
      host.restart_registry();
    }
    const FaceResult result = host.read_face();
    if (!is_authentic && result.status == FaceStatus::kOk && result.reference != kReference) {
      std::abort();
    }
    host.write_face(input.ConsumeBool() ? result.version : FaceVersion{});
  }
}

}  // namespace
}  // namespace privacy_relay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  privacy_relay::run_registry(input);
  return 0;
}
