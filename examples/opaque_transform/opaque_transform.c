/* An example transform plugin without a checker. It blurs strangers as the stand-in does, and then
 * re-encodes each tile so that every byte changes. Build it with:
 *
 *   cc -O2 -shared -fPIC -DREVISION=1 -I src/content/transform opaque_transform.c -o libopaque_v1.so */
#include <stdlib.h>
#include <string.h>

#include "plugin.h"

#define QUOTE(text) #text
#define VERSION_NAME(revision) "opaque/" QUOTE(revision)

enum { kTileBytes = PRIVACY_RELAY_TILE_BYTES, kMarkerBytes = 8, kIdentityBytes = 16 };

static const uint8_t kFaceMarker[kMarkerBytes] = {0xff, 'F', 'A', 'C', 'E', 0x00, 0xff, 0x00};

static void copy_bytes(uint8_t* restrict target, const uint8_t* restrict source, size_t size) {
  for (size_t index = 0; index < size; ++index) {
    target[index] = source[index];
  }
}

/* Each sample is combined with an odd key that depends on the sample above it in the output. */
static void encode_tile(const uint8_t* restrict tile, bool is_blurred, uint8_t* restrict output) {
  unsigned sum = 0;
  for (size_t index = 0; index < kTileBytes; ++index) {
    sum += tile[index];
  }
  for (size_t index = 0; index < kTileBytes; ++index) {
    const uint8_t sample = is_blurred ? (uint8_t)(sum / kTileBytes) : tile[index];
    const size_t above = index < 16 ? 0 : output[index - 16];
    output[index] = sample ^ (uint8_t)(2 * (above + index + REVISION) + 1);
  }
}

static void* load_face(PrivacyRelayReference reference) {
  uint8_t* identity = reference.size >= kIdentityBytes ? malloc(kIdentityBytes) : NULL;
  if (identity != NULL) {
    copy_bytes(identity, reference.data, kIdentityBytes);
  }
  return identity;
}

static bool process_frame(const void* face, PrivacyRelayFrame input, uint8_t* output_tiles) {
  const size_t byte_count = (size_t)input.column_count * input.row_count * kTileBytes;
  for (size_t offset = 0; offset < byte_count; offset += kTileBytes) {
    const uint8_t* tile = input.tiles + offset;
    const bool is_face = memcmp(tile, kFaceMarker, kMarkerBytes) == 0;
    const bool is_creator = face != NULL && memcmp(tile + kMarkerBytes, face, kIdentityBytes) == 0;
    encode_tile(tile, is_face && !is_creator, output_tiles + offset);
  }
  return true;
}

/* The high bytes of Knuth's MMIX linear congruential generator. */
static void fill_random(uint64_t seed, uint8_t* bytes, size_t size) {
  for (size_t index = 0; index < size; ++index) {
    seed = seed * 6364136223846793005U + 1442695040888963407U;
    bytes[index] = (uint8_t)(seed >> 56U);
  }
}

static size_t create_reference(uint64_t seed, uint8_t* reference) {
  fill_random(seed, reference, kIdentityBytes);
  return kIdentityBytes;
}

static void create_known_tile(uint64_t seed, PrivacyRelayTileKind kind, PrivacyRelayReference reference,
                              uint8_t* input_tile, uint8_t* expected_tile) {
  fill_random(seed, input_tile, kTileBytes);
  if (kind != PRIVACY_RELAY_TILE_BACKGROUND) {
    copy_bytes(input_tile, kFaceMarker, kMarkerBytes);
  }
  if (kind == PRIVACY_RELAY_TILE_CREATOR && reference.size >= kIdentityBytes) {
    copy_bytes(input_tile + kMarkerBytes, reference.data, kIdentityBytes);
  }
  encode_tile(input_tile, kind == PRIVACY_RELAY_TILE_STRANGER, expected_tile);
}

const PrivacyRelayPlugin* privacy_relay_get_plugin(void) {
  static const PrivacyRelayPlugin kPlugin = {
      .abi_version = PRIVACY_RELAY_ABI_VERSION,
      .version = VERSION_NAME(REVISION),
      .load_face = load_face,
      .free_face = free,
      .process_frame = process_frame,
      .create_reference = create_reference,
      .create_known_tile = create_known_tile,
      .check_frame = NULL,
  };
  return &kPlugin;
}
