#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "content/transform/plugin.h"
#include "foundation/base/types.h"

namespace privacy_relay {

// A reference face in the plugin's own representation. Null stands for "no reference face".
using LoadedFace = std::shared_ptr<const void>;

// Applies a plugin to whole frames. It is a copyable handle, and all methods are thread-safe.
class Transform {
 public:
  // `name` is "stand-in" or the path of a shared library, which is never unloaded.
  // Throws std::runtime_error that names the cause.
  [[nodiscard]] static Transform load(const std::string& name);
  // Throws std::runtime_error if `plugin` has another ABI version or lacks a required member.
  explicit Transform(const PrivacyRelayPlugin& plugin);

  [[nodiscard]] std::string_view get_version_name() const { return plugin_->version; }
  // The low 64 bits of the XXH3-128 of get_version_name().
  [[nodiscard]] TransformVersion get_version() const { return version_; }
  [[nodiscard]] bool is_built_in() const;
  [[nodiscard]] bool has_checker() const { return plugin_->check_frame != nullptr; }

  // Returns null if `reference` is empty or invalid.
  [[nodiscard]] LoadedFace load_face(std::string_view reference) const;
  // Returns false if `input` is invalid. Requires output.size() == input.size().
  [[nodiscard]] bool process_frame(const void* face, ByteView input, MutableByteView output) const;

  [[nodiscard]] std::string create_reference(std::uint64_t seed) const;
  // Both tiles have kTileBytes. Without a reference, a creator tile is a stranger tile.
  void create_known_tile(std::uint64_t seed, PrivacyRelayTileKind kind, std::string_view reference,
                         MutableByteView input_tile, MutableByteView expected_tile) const;
  // Requires has_checker(), and that `input` and `output` are valid frames with equal dimensions.
  [[nodiscard]] bool check_tiles(std::string_view reference, ByteView input, ByteView output) const;

 private:
  const PrivacyRelayPlugin* plugin_;
  TransformVersion version_{};
};

}  // namespace privacy_relay
