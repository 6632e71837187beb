#pragma once

namespace privacy_relay {

// libssl allocates and frees a buffer of about 17 KiB for each record, so that idle connections hold none.
// That is too large for glibc's thread cache. This makes each thread keep the last such buffer.
//
// It replaces the allocator of OpenSSL in the whole process, so only main() should call it. It has no effect
// once OpenSSL has allocated memory.
void enable_record_buffer_cache();

}  // namespace privacy_relay
