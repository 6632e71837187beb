// Combines the cells' answers to one GET. Each item gets its `cell`, and `missing_cells` lists the failures.
#pragma once

#include "controller/api/cells/cell_client.h"

namespace privacy_relay::controller {

// `collection` is "workers" or "relays".
[[nodiscard]] nlohmann::ordered_json merge_nodes(const std::vector<CellView>& views,
                                                 const std::string& collection);
[[nodiscard]] nlohmann::ordered_json merge_streams(const std::vector<CellView>& views, std::size_t limit);
[[nodiscard]] nlohmann::ordered_json merge_overrides(const std::vector<CellView>& views);
// `search` is the creator whose stream comes first.
[[nodiscard]] nlohmann::ordered_json merge_overviews(const std::vector<CellView>& views, CellId own_cell,
                                                     const std::string& search);

// Each cell has its own version of the overrides. That of the deployment is a list such as "0:17,1:5".
[[nodiscard]] std::string format_cell_version(CellId cell, const std::string& version);
// Returns the entry of `cell`, or `version` if it is no such list.
[[nodiscard]] std::optional<std::string> find_cell_version(const std::string& version, CellId cell);

}  // namespace privacy_relay::controller
