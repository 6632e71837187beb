#pragma once

namespace privacy_relay {

// Returns the release and the commit of this build. cmake/write_version.cmake writes the definition.
[[nodiscard]] const char* get_version_text();

}  // namespace privacy_relay
