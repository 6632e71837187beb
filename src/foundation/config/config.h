// The TOML configuration that all nodes and command-line clients of a cluster share.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "foundation/base/frame_format.h"
#include "foundation/base/shard.h"
#include "foundation/base/types.h"

namespace privacy_relay {

enum class VerifierKind : std::uint8_t { kChecker, kWitness, kRegions };
inline constexpr auto kVerifierKindNames = std::to_array<std::string_view>({"checker", "witness", "regions"});

// The format of every stream in a cluster with this verifier.
[[nodiscard]] constexpr FrameFormat get_frame_format(VerifierKind kind) {
  return kind == VerifierKind::kRegions ? FrameFormat::kPicture : FrameFormat::kSynthetic;
}

enum class MaskingPolicy : std::uint8_t {
  kCreatorOnly,  // Obscures everything except the creator's face.
  kStrangers,    // Obscures the detected faces except the creator's.
};

// [[controllers]]
struct ControllerAddresses {
  std::string address;       // Wire protocol.
  std::string http_address;  // HTTPS API, status page, metrics and health checks.
};

// [[stores]]
struct StoreAddresses {
  std::string client_address;  // etcd client port.
  std::string peer_address;    // etcd peer port.
  std::string http_address;    // Supervisor: metrics, health checks and recovery.
};

// [[worker_pools]]: zones that share their workers. Raw frames never leave them.
struct WorkerPoolConfig {
  std::string name;
  std::vector<std::string> zones;
};

// [[cells]]. The same keys at the top level describe cell 0.
struct CellConfig {
  CellId id{};
  std::vector<ControllerAddresses> controllers;
  std::vector<StoreAddresses> stores;
  std::vector<std::string> relay_addresses;
};

// [relay]
struct RelayConfig {
  // Event loops. Loop i listens on the node's port + i.
  std::uint32_t thread_count = 1;
  // Capacity of each event loop.
  double max_frames_per_second = 12'000;
  double max_ingress_bytes_per_second = 200e6;
  double max_egress_bytes_per_second = 600e6;
  // Subscriptions and watches of one stream that one token may hold on each event loop.
  std::uint32_t max_subscriptions_per_token = 10'000;
  // See EventLoop::set_coalescing_interval() (coalescing_interval_ms).
  Duration coalescing_interval = 750us;
  // How long verified output is kept for subscribers that resume (retention_ms).
  Duration retention = 500ms;
  // Empty selects "audit" in the state directory.
  std::filesystem::path audit_directory;
  std::uint64_t audit_max_bytes = std::uint64_t{8} << 30U;  // 0 disables the audit log.
};

// [worker]
struct WorkerConfig {
  std::uint32_t slot_count = 8;
  // Synthetic log-normal service time that occupies a slot in addition to the transform (keys end in _ms).
  Duration service_median{};
  Duration service_p99{};
  Duration reference_load{};
  bool is_patching_enabled = true;  // patch_results
};

// [admission]
struct AdmissionConfig {
  // The share of the workers whose loss must shed no stream.
  double reserve = 0.1;
};

// [registry]
struct RegistryConfig {
  Duration lease = 4s;         // lease_ms
  Duration max_outage = 180s;  // max_outage_ms
  std::string deployment_id;
};

// [video], for VerifierKind::kRegions.
struct VideoConfig {
  MaskingPolicy policy = MaskingPolicy::kCreatorOnly;
  // The detector's model files. Empty makes the dlib detector run without recognition.
  std::filesystem::path model_directory;
  // Workers receive pictures with at most the area of a 16:9 picture of this height.
  std::uint32_t detection_height = 360;
};

// [gateway], for a gateway and its two media servers.
struct GatewayConfig {
  static constexpr int kLoopbackPortCount = 4;

  bool is_sound_enabled = false;       // sound
  bool are_streams_public = false;     // public_streams: viewers need no token.
  double core_count = 0;               // 0 is every core that the process may use.
  std::uint32_t max_stream_count = 0;  // 0 leaves it to the measured load.
  std::uint32_t drain_seconds = 20;
  std::uint32_t max_height = 720;  // That of limit_picture_size().
  double max_frames_per_second = 30;
  std::filesystem::path mediamtx_path;  // Empty searches PATH.
  // For phones and viewers. Its private key is the .key file of the same name.
  std::filesystem::path certificate_path;
  std::string listen_host = "127.0.0.1";
  std::uint16_t phone_rtmps_port = 1937;
  std::uint16_t phone_whip_port = 8887;  // TCP and UDP.
  std::uint16_t phone_srt_port = 8890;
  std::uint16_t viewer_rtmp_port = 0;  // 0 turns it off, because it sends the token unencrypted.
  std::uint16_t viewer_rtmps_port = 1936;
  std::uint16_t viewer_hls_port = 8888;
  std::uint16_t viewer_webrtc_port = 8889;  // TCP and UDP.
  // Names or addresses that WebRTC offers besides those of listen_host, as behind NAT.
  std::vector<std::string> webrtc_hosts;
  // The first of kLoopbackPortCount ports between the gateway and its media servers.
  std::uint16_t loopback_port = 7190;
  std::string zone;  // From --zone, not from the file.
};

// [events], for the controllers' webhooks.
struct EventsConfig {
  std::string url;  // Empty turns them off.
  std::filesystem::path secret_path;
  std::filesystem::path ca_path;  // Empty selects the system's certificate authorities.
  std::uint32_t max_queue_size = 500'000;
  std::uint32_t max_batch_size = 250;
};

struct Config {
  // Relative paths in the file are resolved against the file's directory.
  std::filesystem::path key_directory;
  // For controllers' change records and relays' audit logs. The default is systemd's $STATE_DIRECTORY, or
  // "data".
  std::filesystem::path state_directory;
  VerifierKind verifier = VerifierKind::kChecker;
  // Built-in names or plugin paths. A worker runs the first; a relay verifies all of them.
  std::vector<std::string> transforms = {"stand-in"};
  // The cell to which state_directory, controllers, stores and relay_addresses belong. See select_cell().
  CellId cell{};
  std::vector<CellConfig> other_cells;
  std::vector<ControllerAddresses> controllers;
  std::vector<StoreAddresses> stores;
  std::vector<WorkerPoolConfig> worker_pools;
  // Any relays, for `admin force-black` while no controller answers.
  std::vector<std::string> relay_addresses;
  // The enrollers' HTTP addresses, for clients and for the host names in their certificate.
  std::vector<std::string> enroller_addresses;
  RelayConfig relay;
  WorkerConfig worker;
  AdmissionConfig admission;
  RegistryConfig registry;
  EventsConfig events;
  VideoConfig video;
  GatewayConfig gateway;

  [[nodiscard]] std::vector<std::string> get_controller_addresses() const;
  [[nodiscard]] std::vector<std::string> get_controller_http_addresses() const;
  // Returns the pool of a node with this --zone, which is empty without `worker_pools`. Throws
  // std::invalid_argument if no pool lists `zone`.
  [[nodiscard]] std::string get_worker_pool(const std::string& zone) const;

  // Returns the same deployment as seen from cell `id`. Throws std::invalid_argument if there is no such
  // cell.
  [[nodiscard]] Config select_cell(CellId id) const;
  // These three cover every cell, in the order of the IDs.
  [[nodiscard]] std::vector<CellId> get_cell_ids() const;
  [[nodiscard]] std::vector<CellAddresses> get_cell_addresses() const;
  [[nodiscard]] std::vector<CellAddresses> get_cell_http_addresses() const;
};

// Throws std::runtime_error that names the file, line and key of an unknown key or an invalid value.
[[nodiscard]] Config load_config(const std::filesystem::path& path);
// Like load_config(), but the file need not have key_directory or controllers.
[[nodiscard]] Config load_settings(const std::filesystem::path& path);
// Like load_settings(), for the content of the file at `path`.
[[nodiscard]] Config parse_settings(std::string_view text, const std::filesystem::path& path);
// Like load_config(), for the content of the file at `path`.
[[nodiscard]] Config parse_config(std::string_view text, const std::filesystem::path& path);

// Returns TOML that load_config() reads as an equal Config. Requires that cell 0 is selected.
[[nodiscard]] std::string format_config(const Config& config);
// For the file at `path`. A program of an earlier release refuses a key that it does not know.
[[nodiscard]] std::string format_config_without_defaults(const Config& config,
                                                         const std::filesystem::path& path);

}  // namespace privacy_relay
