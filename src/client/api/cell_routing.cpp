#include "client/api/cell_routing.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "foundation/http/router.h"
#include "foundation/security/tokens.h"

namespace privacy_relay {

std::optional<CreatorId> find_target_creator(const std::string& target) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(target, absl::MaxSplits('?', 1));
  if (parts.first == "/v1/overrides") {
    return parse_creator_id(parse_query(parts.second)["creator"]);
  }
  const std::vector<std::string> segments = absl::StrSplit(parts.first, '/');
  // An audit reads the relays of every cell, because the creator may have moved.
  const bool has_creator =
      segments.size() > 3 && segments[1] == "v1" &&
      (segments[2] == "faces" || (segments[2] == "creators" && segments.back() != "audit"));
  return has_creator ? parse_creator_id(decode_path_segment(segments[3])) : std::nullopt;
}

std::optional<CellId> parse_cell_id(const std::string& text) {
  std::uint32_t id = 0;
  return absl::SimpleAtoi(text, &id) && id < kMaxCellCount ? std::optional(CellId{id}) : std::nullopt;
}

}  // namespace privacy_relay
