#include <sstream>
#include <tuple>

#include "foundation/base/types.h"
#include "store/supervisor/etcd_database.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  std::istringstream file{std::string(to_string_view({data, size}))};
  std::ignore = store_supervisor::read_database_summary(file);
  return 0;
}
