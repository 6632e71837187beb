#pragma once

namespace privacy_relay {

// When the pictures of an input are due. The codec process passes it to its parent as one byte.
enum class InputPacing : char {
  kRecording = 'r',  // At their timestamps. The sender waits for the reader, so no picture is dropped.
  kScheduled = 's',  // At their timestamps, and a backlog is dropped. The input may be live or a recording.
  kArrival = 'a',    // At once, and a backlog is dropped.
};

}  // namespace privacy_relay
