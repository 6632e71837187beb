// libav's log, which may quote a URL's secrets.
#pragma once

#include <chrono>
#include <string>

namespace privacy_relay {

// Prints libav's errors to standard error, without the words that quote the credentials, path or query of
// `url`.
void install_log_handler(const std::string& url);

// True from the first chunk of an HTTP response until its last. libav has no other report of that.
[[nodiscard]] bool is_last_chunk_outstanding();

// Drops `line` if standard error is not writable within `timeout`, so that a log cannot stall the video.
void write_log_line(std::string_view line, std::chrono::milliseconds timeout = {});

}  // namespace privacy_relay
