#pragma once

#include "foundation/database/recovering_file.h"
#include "foundation/http/http_message.h"
#include "relay/audit/archive.h"

namespace privacy_relay::audit {

// What stopped relays have handed over to this one. It is a file of its own, so that their old blocks never
// displace this relay's newer ones. The first handover creates it.
class AdoptedArchive {
 public:
  AdoptedArchive(std::filesystem::path path, std::uint64_t max_bytes, const Metrics& metrics);

  [[nodiscard]] HttpResponse store_handover(const Handover& request);
  // Null if there is no file, or it cannot be opened.
  [[nodiscard]] Archive* find_archive();

 private:
  RecoveringFile<Archive> file_;
  // It changes whenever blocks of a running handover may have been lost, whose coverage is then refused.
  std::uint64_t receiver_id_;
};

[[nodiscard]] prometheus::Gauge& get_file_failure_gauge(const Metrics& metrics);

}  // namespace privacy_relay::audit
