#pragma once

#include <string>

namespace privacy_relay {

// Encodes the records of the standard input for viewers, in real time: while the input has no picture, the
// output is black and silent. Throws std::runtime_error.
void encode_from_records(const std::string& url, bool has_sound);

}  // namespace privacy_relay
