#include <absl/time/time.h>

#include <algorithm>

#include "app/cli/command.h"
#include "app/cli/stream_client.h"
#include "client/api/admin_client.h"
#include "foundation/security/keys.h"
#include "relay/audit/http_messages.h"
#include "relay/audit/sources.h"

namespace privacy_relay {
namespace {

constexpr int kUnconfirmedExitCode = 2;

struct AuditFlags {
  std::filesystem::path config_path;
  std::vector<std::filesystem::path> directories;
  std::optional<std::uint64_t> stream_id;
  std::string creator;
  std::string time;
  std::optional<CellId> cell;
  std::uint32_t window_milliseconds = 100;
};

absl::Time parse_time(const std::string& text) {
  absl::Time time;
  std::string error;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, &error) &&
      !absl::ParseTime("%s", text, &time, &error)) {
    throw std::invalid_argument(fmt::format(
        "--time {:?} is neither RFC 3339, such as 2030-01-31T20:15:00.250Z, nor whole Unix seconds", text));
  }
  return time;
}

audit::Query make_query(const AuditFlags& flags) {
  audit::Query query;
  if (flags.stream_id) {
    query.set_stream_id(*flags.stream_id);
  } else {
    query.set_creator_id(to_integer(require_creator_id(flags.creator)));
  }
  const absl::Time time = flags.time.empty() ? absl::UnixEpoch() : parse_time(flags.time);
  const absl::Duration window =
      flags.time.empty() ? absl::InfiniteDuration() : absl::Milliseconds(flags.window_milliseconds);
  query.set_first_unix_nanoseconds(std::max<std::int64_t>(0, absl::ToUnixNanos(time - window)));
  query.set_last_unix_nanoseconds(std::max<std::int64_t>(0, absl::ToUnixNanos(time + window)));
  return query;
}

// A directory can be read without a configuration or the admin key; its records are then unsealed.
std::optional<audit::SealKey> find_seal_key(const AuditFlags& flags) {
  try {
    return audit::SealKey(load_token_key(load_config(flags.config_path).key_directory, Action::kAdmin));
  } catch (const std::runtime_error&) {
    if (flags.directories.empty()) {
      throw;
    }
    return std::nullopt;
  }
}

audit::SourceErrors query_cluster(const AuditFlags& flags, audit::Report& report) {
  const Config config = load_config(flags.config_path);
  const std::optional<CellId> cell = flags.cell || flags.stream_id
                                         ? flags.cell
                                         : audit::find_only_cell(config, require_creator_id(flags.creator));
  audit::SourceErrors errors = audit::ClusterReader(config, Role::kAdmin, cell).query_relays(report);
  if (std::string cells = cell ? "" : describe_unconfigured_cells(config, get_admin_token({}, config));
      !cells.empty()) {
    errors.incomplete_sources.push_back(std::move(cells));
  }
  return errors;
}

void run_audit(const AuditFlags& flags) {
  const bool asks_cluster = flags.directories.empty();
  const auto max_window_milliseconds = audit::kMaxQueryPeriod / 2ms;
  if (asks_cluster && (flags.config_path.empty() || flags.time.empty() ||
                       flags.window_milliseconds > max_window_milliseconds)) {
    throw std::invalid_argument(
        fmt::format("without --directory, pass --config, --time and a --window-ms of at most {}",
                    max_window_milliseconds));
  }
  audit::Report report(make_query(flags), find_seal_key(flags));
  audit::SourceErrors errors = asks_cluster ? query_cluster(flags, report) : audit::SourceErrors();
  for (const std::filesystem::path& directory : flags.directories) {
    if (std::vector<std::string> failures = audit::query_directory(directory, report); !failures.empty()) {
      std::ranges::move(failures, std::back_inserter(errors.failures));
      errors.incomplete_sources.push_back(directory);
    }
  }
  for (const std::string& line : report.format_frames()) {
    fmt::print("{}\n", line);
  }
  std::fflush(stdout);
  for (const std::string& failure : errors.failures) {
    fmt::print(stderr, "{}\n", failure);
  }

  const audit::Report::Summary summary = report.summarize_frames();
  const std::vector<std::string> reasons =
      audit::list_unconfirmed_reasons(summary, errors.incomplete_sources);
  if (summary.frame_count == 0 && reasons.empty()) {
    throw std::runtime_error(
        "no record matches: the stream emitted nothing then, or its records have been deleted");
  }
  fmt::print(stderr, "{}{}: {} frames were verified, {} of them with nothing to obscure, and {} were black\n",
             reasons.empty() ? "every frame was verified or black" : "not confirmed", summary.period,
             summary.frame_count - summary.black_count, summary.unchanged_count, summary.black_count);
  for (const std::string& reason : reasons) {
    fmt::print(stderr, "  - {}\n", reason);
  }
  if (summary.revealed_face_count > 0) {
    fmt::print(stderr,
               "{} frames showed a face that matched a registered one, at a distance of at most {:.3f}\n",
               summary.revealed_face_count, summary.max_distance);
  }
  if (summary.scene_count > 0) {
    fmt::print(stderr, "{} frames showed the scene; a face that the detector missed there leaves no record\n",
               summary.scene_count);
  }
  // A directory is expected to lack other hosts' records.
  if (asks_cluster || summary.frame_count == 0 ? !reasons.empty() : !summary.alterations.empty()) {
    throw CLI::RuntimeError(kUnconfirmedExitCode);
  }
}

void add_audit_command(CLI::App& app) {
  const auto flags = std::make_shared<AuditFlags>();
  CLI::App& command =
      *app.add_subcommand("audit", "Print what a stream emitted, and whether any of it was unverified");
  add_config_flag(command, flags->config_path);
  command.get_option("--config")->required(false);
  command
      .add_option("--directory", flags->directories,
                  "Read this audit directory instead of asking the relays; may be repeated")
      ->check(CLI::ExistingDirectory);
  add_cell_flag(command, flags->cell);
  CLI::Option_group& subject = *command.add_option_group("Subject");
  subject.add_option("--stream", flags->stream_id, "Stream ID");
  subject.add_option("--creator", flags->creator, "Creator ID")->type_name("ID");
  subject.require_option(1);
  CLI::Option* time =
      command.add_option("--time", flags->time, "RFC 3339 or Unix seconds. Default: all records");
  command.add_option("--window-ms", flags->window_milliseconds, "Largest distance from --time")
      ->capture_default_str()
      ->needs(time);
  command.callback([flags] { run_audit(*flags); });
}

const CommandRegistration kRegistration("audit", add_audit_command);

}  // namespace
}  // namespace privacy_relay
