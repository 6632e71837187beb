// Requests and responses of etcd's JSON gateway. Decoders throw std::exception for a failed call or a
// malformed response.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "foundation/http/http_client.h"

namespace privacy_relay::store {

struct EtcdStatus {
  std::uint64_t cluster_id = 0;
  std::uint64_t member_id = 0;
  std::uint64_t leader_id = 0;  // 0 if the member knows no leader.
  std::uint64_t term = 0;
  std::uint64_t revision = 0;
  std::uint64_t database_bytes = 0;
  std::uint64_t used_database_bytes = 0;  // Without free pages.
  bool is_learner = false;
  std::string errors;  // Alarms, such as NOSPACE, and the lack of a leader.

  [[nodiscard]] bool is_leader() const { return leader_id != 0 && leader_id == member_id; }
};

[[nodiscard]] HttpCall make_etcd_call(const std::string& address, const std::string& method_path,
                                      const nlohmann::json& request, Duration timeout);
[[nodiscard]] HttpCall make_status_call(const std::string& address, Duration timeout);
// The response is an endless stream.
[[nodiscard]] HttpCall make_watch_call(const std::string& address, const std::string& key);

[[nodiscard]] nlohmann::json decode_json_response(const HttpResult& result);
// The gateway encodes 64-bit integers as strings and omits zeros.
[[nodiscard]] std::uint64_t decode_integer(const nlohmann::json& object, const char* name);
[[nodiscard]] EtcdStatus decode_status(const HttpResult& result);

}  // namespace privacy_relay::store
