#include "relay/audit/report.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "content/frame/frame.h"
#include "protocol/black_reason.h"
#include "relay/audit/stream_timeline.h"

namespace privacy_relay::audit {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kValuesPerRegion = 4;

std::string format_time(std::uint64_t unix_nanoseconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ",
                          absl::FromUnixNanos(static_cast<std::int64_t>(unix_nanoseconds)),
                          absl::UTCTimeZone());
}

Json describe_disclosure(const Disclosure& disclosure) {
  Json faces = Json::array();
  for (const RevealedFace& face : disclosure.faces()) {
    Json& entry = faces.emplace_back(Json{{"region", face.outline()},
                                          {"person", face.guest_id().empty() ? "creator" : "guest"},
                                          {"distance", std::round(face.distance() * 1e4) / 1e4}});
    if (!face.guest_id().empty()) {
      entry["guest_id"] = face.guest_id();
    }
  }
  return {{"scene", disclosure.shows_scene()}, {"faces", faces}};
}

void describe_verification(const Record& record, const std::string& verifier, Json& line) {
  std::array<Hash128, 2> hashes;
  record.hashes().copy(reinterpret_cast<char*>(hashes.data()), sizeof(hashes));
  const std::vector<std::string> names = absl::StrSplit(record.worker_names(), '\0');
  line["worker"] = names.front();
  line["face_version"] = std::to_string(record.face_version());
  line["input_hash"] = format_hash(hashes[0]);
  line["output_hash"] = format_hash(hashes[1]);
  if (verifier.empty()) {
    return;
  }
  line["verifier"] = verifier;
  line["transform_version"] = std::to_string(record.transform_version());
  line["confirming_workers"] = std::vector<std::string>(names.begin() + 1, names.end());
  Json& regions = line["regions"] = Json::array();
  for (int index = 0; index + kValuesPerRegion <= record.regions_size(); index += kValuesPerRegion) {
    const auto first = record.regions().begin() + index;
    regions.push_back(std::vector<std::uint32_t>(first, first + kValuesPerRegion));
  }
  if (record.has_disclosure()) {
    line["revealed"] = describe_disclosure(record.disclosure());
  }
}

}  // namespace

Report::Report(Query query, std::optional<SealKey> key)
    : query_(std::move(query)), context_query_(query_), key_(std::move(key)) {
  const auto margin = static_cast<std::uint64_t>(kContextPeriod.count());
  context_query_.set_accepts_excerpts(true);
  context_query_.set_first_unix_nanoseconds(std::max(query_.first_unix_nanoseconds(), margin) - margin);
  context_query_.set_last_unix_nanoseconds(std::min(query_.last_unix_nanoseconds(), INT64_MAX - margin) +
                                           margin);
}

void Report::add_evidence(const Evidence& evidence, const std::string& holder) {
  const std::optional<Records> matches = find_matching_records(evidence.block().records(), context_query_);
  const Records& records = matches ? *matches : Records::default_instance();
  const Integrity integrity =
      check_evidence(evidence, key_ ? &*key_ : nullptr, matches ? &records : nullptr, query_);
  BlockHeader header;
  const bool is_readable = header.ParseFromString(evidence.block().header()) && matches;
  if (!is_readable || integrity == Integrity::kAltered) {
    alterations_.push_back(fmt::format("block {} of {:?} in {} does not match its hashes or its seal",
                                       header.index(), header.log_name(), holder));
  }
  for (const auto* list : {&records.records(), &records.events()}) {
    for (const Record& record : *list) {
      add_frame({record, header.verifier(), integrity}, header.log_name(), header.chain_id());
    }
  }
}

void Report::add_segment_record(const Record& record, const std::string& log_name) {
  // A restarted relay may have emitted the frame again; its time tells the records apart.
  add_frame({record}, log_name, record.unix_nanoseconds());
}

void Report::add_frame(Frame frame, const std::string& log_name, std::uint64_t chain_id) {
  if (!matches_query(frame.record, context_query_)) {
    return;
  }
  const Record& record = frame.record;
  const auto [entry, is_new] =
      record.event() == EVENT_NONE
          ? frames_.try_emplace({record.stream_id(), record.sequence(), log_name, chain_id}, frame)
          : events_.try_emplace({record.stream_id(), record.unix_nanoseconds(), log_name, chain_id}, frame);
  Frame& known = entry->second;
  if (!is_new && std::max(known.integrity, frame.integrity) != Integrity::kAltered &&
      known.record.SerializeAsString() != frame.record.SerializeAsString()) {
    alterations_.push_back(
        fmt::format("the copies of frame {} of {:?} differ", frame.record.sequence(), log_name));
  }
  if (frame.integrity < known.integrity) {
    known = std::move(frame);
  }
}

std::uint64_t Report::get_first_record_time() const {
  std::uint64_t time = kUnboundedTime;
  for (const auto& [key, frame] : frames_) {
    time = std::min(time, frame.record.unix_nanoseconds());
  }
  return time;
}

std::vector<std::string> Report::format_frames() const {
  std::multimap<std::uint64_t, std::string> lines;
  for (const auto& [key, frame] : frames_) {
    const Record& record = frame.record;
    if (!matches_query(record, query_)) {
      continue;
    }
    Json line = {{"time", format_time(record.unix_nanoseconds())},
                 {"relay", std::get<std::string>(key)},
                 {"stream_id", std::to_string(record.stream_id())},
                 {"creator_id", std::to_string(record.creator_id())},
                 {"sequence", record.sequence()},
                 {"column_count", record.column_count()},
                 {"row_count", record.row_count()},
                 {"delay_us", record.delay_microseconds()},
                 {"outcome", record.has_black_reason() ? "black" : "verified"}};
    if (record.is_hedged()) {
      line["is_hedged"] = true;
    }
    if (record.has_black_reason()) {
      line["reason"] = get_name(static_cast<BlackReason>(record.black_reason()));
    } else {
      describe_verification(record, frame.verifier, line);
    }
    line["integrity"] = std::array{"sealed", "unsealed", "altered"}.at(to_integer(frame.integrity));
    lines.emplace(record.unix_nanoseconds(), line.dump(-1, ' ', false, Json::error_handler_t::replace));
  }
  std::vector<std::string> sorted_lines;
  for (auto& [time, line] : lines) {
    sorted_lines.push_back(std::move(line));
  }
  return sorted_lines;
}

void Report::visit_frames(const std::function<void(std::span<const Record* const>)>& on_frame) const {
  std::vector<const Record*> copies;
  for (auto entry = frames_.begin(); entry != frames_.end();) {
    const Record& record = *copies.emplace_back(&entry->second.record);
    if (++entry == frames_.end() || entry->second.record.stream_id() != record.stream_id() ||
        entry->second.record.sequence() != record.sequence()) {
      std::ranges::sort(copies, {}, &Record::unix_nanoseconds);
      if (matches_query(*copies.front(), query_)) {
        on_frame(copies);
      }
      copies.clear();
    }
  }
}

Report::Summary Report::summarize_frames() const {
  Summary summary{.alterations = alterations_};
  std::uint64_t first_time = UINT64_MAX;
  std::uint64_t last_time = 0;
  for (const auto& [key, frame] : frames_) {
    const Record& record = frame.record;
    if (!matches_query(record, query_)) {
      continue;
    }
    ++summary.frame_count;
    summary.black_count += record.has_black_reason() ? 1 : 0;
    summary.unchanged_count +=
        !record.has_black_reason() && !frame.verifier.empty() && record.regions().empty() ? 1 : 0;
    summary.scene_count += record.disclosure().shows_scene() ? 1 : 0;
    summary.revealed_face_count += record.disclosure().faces().empty() ? 0 : 1;
    for (const RevealedFace& face : record.disclosure().faces()) {
      summary.max_distance = std::max(summary.max_distance, face.distance());
    }
    summary.unsealed_count += frame.integrity == Integrity::kSealed ? 0 : 1;
    first_time = std::min(first_time, record.unix_nanoseconds());
    last_time = std::max(last_time, record.unix_nanoseconds());
  }
  if (summary.frame_count > 0) {
    summary.period = fmt::format(" from {} to {}", format_time(first_time), format_time(last_time));
  }
  check_continuity(summary);
  return summary;
}

void Report::check_continuity(Summary& summary) const {
  const Record* previous = nullptr;
  for (const auto& [key, frame] : frames_) {
    const Record& record = frame.record;
    if (previous != nullptr && previous->stream_id() == record.stream_id() &&
        record.sequence() > previous->sequence() &&
        record.unix_nanoseconds() >= query_.first_unix_nanoseconds() &&
        previous->unix_nanoseconds() <= query_.last_unix_nanoseconds()) {
      summary.missing_count += record.sequence() - previous->sequence() - 1;
    }
    previous = &record;
  }
  std::map<std::uint64_t, StreamTimeline> timelines;
  for (const auto* records : {&frames_, &events_}) {
    for (const auto& [key, frame] : *records) {
      const auto& [stream_id, position, log_name, chain_id] = key;
      // A record of release 0.2.0 has no chain.
      timelines[stream_id].add_record(frame.record, log_name, frame.verifier.empty() ? 0 : chain_id,
                                      frame.integrity == Integrity::kSealed);
    }
  }
  for (const auto& [stream_id, timeline] : timelines) {
    for (std::string& log_name : timeline.list_incomplete_logs(query_)) {
      summary.incomplete_log_names.insert(std::move(log_name));
    }
    summary.unsealed_count += timeline.count_unsealed_boundaries(query_);
    summary.has_unrecorded_relay |= timeline.has_unrecorded_relay(query_);
    summary.is_period_covered |= timeline.spans_period(query_);
  }
}

std::vector<std::string> list_unconfirmed_reasons(const Report::Summary& summary,
                                                  const std::vector<std::string>& incomplete_sources) {
  std::vector<std::string> reasons = summary.alterations;
  if (summary.missing_count > 0) {
    reasons.push_back(fmt::format("{} frames in between have no record", summary.missing_count));
  }
  for (const std::string& log_name : summary.incomplete_log_names) {
    reasons.push_back(
        fmt::format("{:?} may have emitted frames without a record: the stream's records there have a gap, "
                    "or no start or end yet",
                    log_name));
  }
  if (summary.has_unrecorded_relay) {
    reasons.emplace_back("a stream moved from or to a relay of which no record was found");
  }
  if (!incomplete_sources.empty() && !summary.is_period_covered) {
    reasons.push_back(
        fmt::format("the records do not span the period, and these sources are unavailable or incomplete: {}",
                    fmt::join(incomplete_sources, ", ")));
  } else if (!incomplete_sources.empty()) {
    // A relay that was cut off still emits a replaced stream, or the delayed frames of a publisher that has
    // left.
    reasons.push_back(fmt::format(
        "the records span the period, but a simultaneous stream or connection may have left none, "
        "because these sources are unavailable or incomplete: {}",
        fmt::join(incomplete_sources, ", ")));
  }
  if (summary.unsealed_count > 0) {
    reasons.push_back(
        fmt::format("{} records have no seal that this host can check, or none yet", summary.unsealed_count));
  }
  return reasons;
}

}  // namespace privacy_relay::audit
