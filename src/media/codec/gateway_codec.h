// A gateway's decoder process, which writes the records of codec_record.h.
#pragma once

#include "media/codec/decoder.h"

namespace privacy_relay {

// Writes the input's pictures, and with `has_sound` its sound, to standard output. Throws std::runtime_error.
void decode_to_records(DecoderOptions options, bool has_sound);

}  // namespace privacy_relay
