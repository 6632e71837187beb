/* The C ABI of a face detector plugin. docs/guides/video.md is the manual.
 *
 * A plugin is a shared library that exports privacy_relay_get_detector(). It only finds faces and computes
 * their embeddings. The host compares embeddings and masks the picture, so results need not be bit-exact.
 * One thread at a time uses an instance. No function may keep a pointer to its arguments. */
#ifndef PRIVACY_RELAY_DETECTOR_PLUGIN_H
#define PRIVACY_RELAY_DETECTOR_PLUGIN_H

/* NOLINTBEGIN: this header is C. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum { PRIVACY_RELAY_DETECTOR_ABI_VERSION = 1, PRIVACY_RELAY_MAX_EMBEDDING_LENGTH = 512 };

/* 8-bit BT.709 with limited range and 4:2:0 subsampling. The sides are even, and rows have no padding. */
typedef struct {
  const uint8_t* y;
  const uint8_t* u;
  const uint8_t* v;
  int32_t width;
  int32_t height;
} PrivacyRelayPicture;

/* In pixels. It may extend beyond the picture. */
typedef struct {
  int32_t left;
  int32_t top;
  int32_t width;
  int32_t height;
} PrivacyRelayBox;

typedef struct {
  /* Names the models, such as "dlib-hog-resnet/1". Embeddings are compared only if the versions are equal
   * up to their first "+". It must stay valid until the process exits. */
  const char* version;
  /* At most PRIVACY_RELAY_MAX_EMBEDDING_LENGTH, or 0 if the instance cannot recognize faces. */
  uint32_t embedding_length;
  /* Two embeddings show the same person if their Euclidean distance is below this. */
  float match_distance;
} PrivacyRelayModelInfo;

typedef struct {
  uint32_t abi_version; /* PRIVACY_RELAY_DETECTOR_ABI_VERSION */

  /* Loads the models and fills `info`. `model_directory` is "" if none is configured. On failure it writes a
   * terminated message of at most `error_size` bytes to `error` and returns NULL. */
  void* (*create_instance)(const char* model_directory, PrivacyRelayModelInfo* info, char* error,
                           size_t error_size);
  void (*destroy_instance)(void* instance);

  /* Writes at most `capacity` boxes, each from about the eyebrows to the chin. Returns the number of faces,
   * which may exceed `capacity`, or -1 on failure. It must find upright faces of 80 pixels and more. */
  int32_t (*detect_faces)(void* instance, PrivacyRelayPicture picture, PrivacyRelayBox* boxes,
                          int32_t capacity);
  /* Writes the embedding of the face in `box`, or returns false. `outline` gets the bounding box of an
   * ellipse that contains only that face: if it is the creator's, that ellipse stays visible. It is empty if
   * `box` shows no recognizable face, and `embedding` is then unused. Never called if embedding_length is 0.
   */
  bool (*compute_embedding)(void* instance, PrivacyRelayPicture picture, PrivacyRelayBox box,
                            float* embedding, PrivacyRelayBox* outline);
} PrivacyRelayDetector;

/* The result must stay valid until the process exits. */
__attribute__((visibility("default"))) const PrivacyRelayDetector* privacy_relay_get_detector(void);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif
