/* The C ABI of a transform plugin. docs/reference/plugins.md is the manual.
 *
 * A plugin is a shared library that exports privacy_relay_get_plugin(). The host validates and writes
 * frame headers, so a plugin sees only tiles. Every function must be thread-safe and deterministic.
 * No function may keep a pointer to its arguments. */
#ifndef PRIVACY_RELAY_PLUGIN_H
#define PRIVACY_RELAY_PLUGIN_H

/* NOLINTBEGIN: this header is C. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum {
  PRIVACY_RELAY_ABI_VERSION = 1,
  PRIVACY_RELAY_TILE_BYTES = 256,
  PRIVACY_RELAY_MAX_REFERENCE_BYTES = 4096
};

/* A creator's reference face. If `size` is 0, the creator has none and every face is a stranger. */
typedef struct {
  const uint8_t* data;
  size_t size;
} PrivacyRelayReference;

/* column_count * row_count tiles in row order. */
typedef struct {
  const uint8_t* tiles;
  uint32_t column_count;
  uint32_t row_count;
} PrivacyRelayFrame;

typedef enum {
  PRIVACY_RELAY_TILE_BACKGROUND,
  PRIVACY_RELAY_TILE_STRANGER,
  PRIVACY_RELAY_TILE_CREATOR /* Never requested with an empty reference. */
} PrivacyRelayTileKind;

typedef struct {
  uint32_t abi_version; /* PRIVACY_RELAY_ABI_VERSION */
  /* Names the transform and its exact output, such as "stand-in/1". It must change whenever the output
   * for any input changes. Results of different versions are never compared. */
  const char* version;

  /* Workers call these. */

  /* Returns NULL if `reference`, which is not empty, is invalid. */
  void* (*load_face)(PrivacyRelayReference reference);
  void (*free_face)(void* face);
  /* Writes every byte of as many output tiles as `input` has, or returns false. `face` is NULL if the
   * creator has no reference face. */
  bool (*process_frame)(const void* face, PrivacyRelayFrame input, uint8_t* output_tiles);

  /* Relays call these on their event loop, so each must take microseconds. */

  /* Writes a valid reference face derived from `seed`, of at most PRIVACY_RELAY_MAX_REFERENCE_BYTES,
   * and returns its size. */
  size_t (*create_reference)(uint64_t seed, uint8_t* reference);
  /* Writes one tile derived from `seed`, and the output that process_frame() produces for it at any
   * position of any frame. Canaries and decoys consist of these tiles. It must tolerate a reference that
   * load_face() rejects, and should not call process_frame(). */
  void (*create_known_tile)(uint64_t seed, PrivacyRelayTileKind kind, PrivacyRelayReference reference,
                            uint8_t* input_tile, uint8_t* expected_tile);
  /* Optional. Returns true only if `output_tiles` is the correct output for `input`. If it is NULL, the
   * transform runs only with the witness verifier. */
  bool (*check_frame)(PrivacyRelayReference reference, PrivacyRelayFrame input, const uint8_t* output_tiles);
} PrivacyRelayPlugin;

/* The result must stay valid until the process exits. */
__attribute__((visibility("default"))) const PrivacyRelayPlugin* privacy_relay_get_plugin(void);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif
