#include "content/transform/transform.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "content/frame/frame.h"
#include "content/transform/stand_in.h"

namespace privacy_relay {
namespace {

static_assert(kTileBytes == PRIVACY_RELAY_TILE_BYTES);

PrivacyRelayReference to_plugin_reference(std::string_view reference) {
  return {to_bytes(reference).data(), reference.size()};
}

PrivacyRelayFrame to_plugin_frame(ByteView frame, Dimensions dimensions) {
  return {&frame[kFrameHeaderBytes], dimensions.column_count, dimensions.row_count};
}

}  // namespace

Transform Transform::load(const std::string& name) {
  if (name == "stand-in") {
    return Transform(get_stand_in_plugin());
  }
  // dlopen() would search the library path for a name without a slash.
  if (name.find('/') == std::string::npos) {
    throw std::runtime_error(fmt::format(
        "unknown transform \"{0}\": expected \"stand-in\" or the path of a plugin, such as ./{0}", name));
  }
  void* library = dlopen(name.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* symbol = library != nullptr ? dlsym(library, "privacy_relay_get_plugin") : nullptr;
  if (symbol == nullptr) {
    throw std::runtime_error(fmt::format("cannot load the transform plugin: {}", dlerror()));
  }
  const PrivacyRelayPlugin* plugin = reinterpret_cast<decltype(&privacy_relay_get_plugin)>(symbol)();
  if (plugin == nullptr) {
    throw std::runtime_error(fmt::format("privacy_relay_get_plugin() of {} returned NULL", name));
  }
  return Transform(*plugin);
}

Transform::Transform(const PrivacyRelayPlugin& plugin) : plugin_(&plugin) {
  if (plugin.abi_version != PRIVACY_RELAY_ABI_VERSION) {
    throw std::runtime_error(fmt::format("the transform plugin has abi_version {}, expected {}",
                                         plugin.abi_version, int{PRIVACY_RELAY_ABI_VERSION}));
  }
  for (const auto& [member, is_present] :
       {std::pair{"version", plugin.version != nullptr && *plugin.version != '\0'},
        {"load_face", plugin.load_face != nullptr},
        {"free_face", plugin.free_face != nullptr},
        {"process_frame", plugin.process_frame != nullptr},
        {"create_reference", plugin.create_reference != nullptr},
        {"create_known_tile", plugin.create_known_tile != nullptr}}) {
    if (!is_present) {
      throw std::runtime_error(fmt::format("the transform plugin lacks the required member {}", member));
    }
  }
  version_ = TransformVersion{compute_hash(to_bytes(plugin.version)).low};
}

bool Transform::is_built_in() const {
  return plugin_ == &get_stand_in_plugin();
}

LoadedFace Transform::load_face(std::string_view reference) const {
  void* face = reference.empty() ? nullptr : plugin_->load_face(to_plugin_reference(reference));
  return face != nullptr ? LoadedFace(face, plugin_->free_face) : nullptr;
}

bool Transform::process_frame(const void* face, ByteView input, MutableByteView output) const {
  const std::optional<Dimensions> dimensions = validate_frame(input, kMaxDispatchedTileCount);
  if (!dimensions ||
      !plugin_->process_frame(face, to_plugin_frame(input, *dimensions), &output[kFrameHeaderBytes])) {
    return false;
  }
  write_frame_header(output, *dimensions);
  return true;
}

std::string Transform::create_reference(std::uint64_t seed) const {
  std::array<std::uint8_t, PRIVACY_RELAY_MAX_REFERENCE_BYTES> reference{};
  const std::size_t size = plugin_->create_reference(seed, reference.data());
  return std::string(to_string_view(reference).substr(0, size));
}

void Transform::create_known_tile(std::uint64_t seed, PrivacyRelayTileKind kind, std::string_view reference,
                                  MutableByteView input_tile, MutableByteView expected_tile) const {
  if (kind == PRIVACY_RELAY_TILE_CREATOR && reference.empty()) {
    kind = PRIVACY_RELAY_TILE_STRANGER;
  }
  plugin_->create_known_tile(seed, kind, to_plugin_reference(reference), input_tile.data(),
                             expected_tile.data());
}

bool Transform::check_tiles(std::string_view reference, ByteView input, ByteView output) const {
  const Dimensions dimensions = parse_dimensions(input, kMaxDispatchedTileCount).value();
  return plugin_->check_frame(to_plugin_reference(reference), to_plugin_frame(input, dimensions),
                              &output[kFrameHeaderBytes]);
}

}  // namespace privacy_relay
