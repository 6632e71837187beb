// A gateway's two codec processes, which exchange the records of codec_record.h with it.
#pragma once

#include "media/codec/decoder.h"

namespace privacy_relay {

// Writes the input's pictures, and with `has_sound` its sound, to standard output. Throws std::runtime_error.
void decode_to_records(DecoderOptions options, bool has_sound);

// Encodes the records of standard input, until that ends. Throws std::runtime_error.
void encode_from_records(const std::string& url, bool has_sound);

}  // namespace privacy_relay
