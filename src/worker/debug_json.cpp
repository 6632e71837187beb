#include "worker/debug_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace privacy_relay::worker {
namespace {

constexpr double kMaxSeconds = 86'400;

double parse_number(const std::string& key, const nlohmann::json& value, double maximum) {
  if (!value.is_number() || value.get<double>() < 0 || value.get<double>() > maximum) {
    throw std::invalid_argument(fmt::format("\"{}\" must be a number from 0 to {}", key, maximum));
  }
  return value.get<double>();
}

}  // namespace

Fault parse_fault_json(const std::string& text) {
  const nlohmann::json body = nlohmann::json::parse(text, nullptr, false);
  if (!body.is_object()) {
    throw std::invalid_argument("the body must be a JSON object");
  }
  Fault fault;
  std::optional<FaultMode> mode;
  for (const auto& [key, value] : body.items()) {
    if (key == "mode") {
      mode = value.is_string() ? parse_fault_mode(value.get<std::string>()) : std::nullopt;
    } else if (key == "probability") {
      fault.probability = parse_number(key, value, 1);
    } else if (key == "delay_ms") {
      fault.delay = from_seconds(parse_number(key, value, kMaxSeconds * 1000) / 1000);
    } else if (key == "period_s") {
      fault.period = from_seconds(parse_number(key, value, kMaxSeconds));
    } else if (key == "duty") {
      fault.duty = parse_number(key, value, 1);
    } else {
      throw std::invalid_argument(fmt::format("unknown key \"{}\"", key));
    }
  }
  if (!mode) {
    throw std::invalid_argument(fmt::format("\"mode\" must be one of {}", fmt::join(kFaultModeNames, ", ")));
  }
  if (mode == FaultMode::kSlow && fault.delay == 0ns) {
    throw std::invalid_argument("mode \"slow\" requires a positive \"delay_ms\"");
  }
  fault.mode = *mode;
  return fault;
}

std::string format_statistics_json(const WorkerStatistics& statistics) {
  const auto to_nanoseconds = [](TimePoint time) { return time.time_since_epoch().count(); };
  return nlohmann::json{
      {"real_frame_count", statistics.real_frame_count},
      {"canary_count", statistics.canary_count},
      {"reference_load_count", statistics.reference_load_count},
      {"busy_slot_ns", statistics.busy_slot_time.count()},
      {"last_real_frame_ns", to_nanoseconds(statistics.last_real_frame_time)},
      {"last_real_frame_before_clear_ns", to_nanoseconds(statistics.last_real_frame_time_before_clear)},
      {"first_real_frame_after_clear_ns", to_nanoseconds(statistics.first_real_frame_time_after_clear)},
  }
      .dump();
}

}  // namespace privacy_relay::worker
