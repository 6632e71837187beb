#include "controller/api/cells/merged_views.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace privacy_relay::controller {
namespace {

using Json = nlohmann::ordered_json;

// The most severe is first.
constexpr auto kSeverities = std::to_array<std::string_view>({"failing", "degraded", "healthy"});

std::vector<const CellView*> list_answers(const std::vector<CellView>& views) {
  std::vector<const CellView*> answers;
  for (const CellView& view : views) {
    if (view.error.empty()) {
      answers.push_back(&view);
    }
  }
  return answers;
}

Json list_missing_cells(const std::vector<CellView>& views) {
  Json cells = Json::array();
  for (const CellView& view : views) {
    if (!view.error.empty()) {
      cells.push_back({{"cell", to_integer(view.cell)}, {"error", view.error}});
    }
  }
  return cells;
}

// `pointer` names an array in each body.
Json::array_t concatenate_items(const std::vector<CellView>& views, const std::string& pointer) {
  Json::array_t items;
  for (const CellView* view : list_answers(views)) {
    for (Json item : view->body.at(Json::json_pointer(pointer))) {
      if (item.is_object()) {
        item["cell"] = to_integer(view->cell);
      }
      items.push_back(std::move(item));
    }
  }
  return items;
}

std::uint64_t parse_id(const Json& text) {
  return std::stoull(text.get<std::string>());
}

Json::array_t merge_findings(const std::vector<CellView>& views) {
  Json::array_t findings;
  for (const Json& missing : list_missing_cells(views)) {
    findings.push_back(
        {{"severity", "failing"},
         {"text", fmt::format("No controller answers, so the figures and lists lack this cell ({}).",
                              missing.at("error").get<std::string>())},
         {"cell", missing.at("cell")}});
  }
  std::ranges::move(concatenate_items(views, "/findings"), std::back_inserter(findings));
  for (Json& finding : findings) {
    finding["text"] =
        fmt::format("Cell {}: {}", finding.at("cell").dump(), finding.at("text").get<std::string>());
  }
  std::ranges::stable_sort(findings, {}, [](const Json& finding) {
    return std::ranges::find(kSeverities, finding.at("severity").get<std::string>());
  });
  return findings;
}

// The limit is that of the cell with the least room.
Json merge_admission(const std::vector<CellView>& views) {
  Json total;
  std::uint64_t least_room = UINT64_MAX;
  for (const CellView* view : list_answers(views)) {
    const Json& admission = view->body.at("admission");
    if (admission.is_null()) {
      continue;
    }
    for (const char* key : {"stream_count", "shed_stream_count", "room_stream_count"}) {
      total[key] = (total[key].is_null() ? 0 : total[key].get<std::uint64_t>()) +
                   admission.at(key).get<std::uint64_t>();
    }
    if (const std::uint64_t room = admission.at("room_stream_count"); room < least_room) {
      least_room = room;
      total["binding_limit"] = admission.at("binding_limit");
      total["binding_limit_text"] =
          fmt::format("{}, first in cell {}", admission.at("binding_limit_text").get<std::string>(),
                      to_integer(view->cell));
    }
  }
  return total;
}

Json merge_frames(const std::vector<CellView>& views) {
  double frame_rate = 0;
  double black_rate = 0;
  double p50_delay = 0;
  double p99_delay = 0;
  Json::array_t reasons;
  for (const CellView* view : list_answers(views)) {
    const Json& frames = view->body.at("frames");
    frame_rate += frames.at("frames_per_second").get<double>();
    p50_delay = std::max(p50_delay, frames.at("p50_delay_ms").get<double>());
    p99_delay = std::max(p99_delay, frames.at("p99_delay_ms").get<double>());
    for (const Json& reason : frames.at("black_reasons")) {
      const double rate = reason.at("frames_per_second");
      black_rate += rate;
      const auto known = std::ranges::find_if(
          reasons, [&reason](const Json& entry) { return entry.at("reason") == reason.at("reason"); });
      if (known == reasons.end()) {
        reasons.push_back(reason);
      } else {
        (*known)["frames_per_second"] = known->at("frames_per_second").get<double>() + rate;
      }
    }
  }
  return {{"frames_per_second", frame_rate},
          {"black_per_million", frame_rate > 0 ? 1e6 * black_rate / frame_rate : 0},
          {"black_reasons", reasons},
          {"p50_delay_ms", p50_delay},
          {"p99_delay_ms", p99_delay}};
}

}  // namespace

Json merge_nodes(const std::vector<CellView>& views, const std::string& collection) {
  return {{collection, concatenate_items(views, "/" + collection)},
          {"missing_cells", list_missing_cells(views)}};
}

Json merge_streams(const std::vector<CellView>& views, std::size_t limit) {
  Json::array_t streams = concatenate_items(views, "/streams");
  std::ranges::sort(streams, {}, [](const Json& stream) { return parse_id(stream.at("stream_id")); });
  // Each cell has sent its first `limit` streams, so these are the first of the deployment.
  streams.resize(std::min(streams.size(), limit));
  return {{"streams", streams},
          {"next_after", streams.size() == limit ? streams.back().at("stream_id") : Json()},
          {"missing_cells", list_missing_cells(views)}};
}

Json merge_overrides(const std::vector<CellView>& views) {
  Json overrides = Json::array();
  Json fingerprints = Json::object();
  std::vector<std::string> versions;
  bool is_complete = list_missing_cells(views).empty();
  for (const CellView* view : list_answers(views)) {
    versions.push_back(format_cell_version(view->cell, view->body.at("version")));
    fingerprints.update(view->body.at("fingerprints"));
    is_complete = is_complete && view->body.at("is_complete");
    for (Json entry : view->body.at("overrides")) {
      entry.update({{"cell", to_integer(view->cell)}, {"version", versions.back()}});
      overrides.push_back(std::move(entry));
    }
  }
  return {{"overrides", overrides},
          {"version", fmt::format("{}", fmt::join(versions, ","))},
          {"fingerprints", fingerprints},
          {"is_complete", is_complete},
          {"missing_cells", list_missing_cells(views)}};
}

Json merge_overviews(const std::vector<CellView>& views, CellId own_cell, const std::string& search) {
  const Json::array_t findings = merge_findings(views);
  Json::array_t streams = concatenate_items(views, "/streams");
  std::stable_partition(streams.begin(), streams.end(),
                        [&search](const Json& row) { return row.at("creator_id") == search; });
  Json body{{"verdict", findings.empty() ? Json("healthy") : findings.front().at("severity")},
            {"findings", findings},
            {"controller_index", nullptr},
            {"admission", merge_admission(views)},
            {"frames", merge_frames(views)},
            {"controllers", concatenate_items(views, "/controllers")},
            {"store", {{"write_error", ""}, {"members", concatenate_items(views, "/store/members")}}},
            {"missing_nodes", concatenate_items(views, "/missing_nodes")},
            {"streams", streams},
            {"ready_relays", concatenate_items(views, "/ready_relays")},
            {"relay_streams", Json::object()},
            {"cells", Json::array()},
            {"missing_cells", list_missing_cells(views)}};
  for (const CellView& view : views) {
    const bool is_answer = view.error.empty();
    body["cells"].push_back({{"cell", to_integer(view.cell)},
                             {"verdict", is_answer ? view.body.at("verdict") : Json()},
                             {"admission", is_answer ? view.body.at("admission") : Json()}});
    if (!is_answer) {
      continue;
    }
    body["relay_streams"].update(view.body.at("relay_streams"));
    if (view.cell == own_cell) {
      body["controller_index"] = view.body.at("controller_index");
    }
    if (const std::string error = view.body.at("store").at("write_error"); !error.empty()) {
      body["store"]["write_error"] = fmt::format("cell {}: {}", to_integer(view.cell), error);
    }
  }
  return body;
}

std::string format_cell_version(CellId cell, const std::string& version) {
  return fmt::format("{}:{}", to_integer(cell), version);
}

std::optional<std::string> find_cell_version(const std::string& version, CellId cell) {
  if (version.find(':') == std::string::npos) {
    return version;
  }
  const std::string prefix = format_cell_version(cell, "");
  for (const std::string& entry : std::vector<std::string>(absl::StrSplit(version, ','))) {
    if (entry.starts_with(prefix)) {
      return entry.substr(prefix.size());
    }
  }
  return std::nullopt;
}

}  // namespace privacy_relay::controller
