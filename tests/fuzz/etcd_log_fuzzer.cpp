#include <cstdlib>

#include "foundation/base/types.h"
#include "store/supervisor/etcd_log_segment.h"

// Whatever prefix is valid, a record that recovery appends to it must be read back.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  const std::string_view bytes = to_string_view({data, size});
  store_supervisor::LogSegment segment = store_supervisor::parse_log_segment(bytes);
  etcd_log::Entry entry;
  entry.set_term(7);
  entry.set_index(9);
  const std::string extended =
      std::string(bytes.substr(0, segment.valid_byte_count)) +
      store_supervisor::encode_log_record(etcd_log::Record::ENTRY, entry, segment.checksum);
  if (store_supervisor::parse_log_segment(extended).last_entry != store_supervisor::LogPosition{7, 9}) {
    std::abort();
  }
  return 0;
}
