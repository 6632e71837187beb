// What clients and controllers share to route HTTP requests among cells.
#pragma once

#include <optional>
#include <string>

#include "foundation/base/shard.h"

namespace privacy_relay {

// In the response to a forwarded request: the cell that has served it.
inline constexpr const char* kCellHeader = "privacy-relay-cell";

// Returns the creator whose cell serves `target`, which is a path with an optional query.
[[nodiscard]] std::optional<CreatorId> find_target_creator(const std::string& target);
[[nodiscard]] std::optional<CellId> parse_cell_id(const std::string& text);

}  // namespace privacy_relay
