// libav's log, which may quote a URL's secrets, and which is its only report of some kinds of data loss.
#pragma once

#include <string>

namespace privacy_relay {

// Prints libav's errors to standard error, without the words that quote the credentials, path or query of
// `url`.
void install_log_handler(const std::string& url);

// True if libav has logged lost or invalid data since the previous call.
[[nodiscard]] bool take_damage_report();

}  // namespace privacy_relay
