#include <fmt/format.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "app/cli/command.h"
#include "client/api/backend_client.h"
#include "client/api/face_client.h"
#include "enroller/enrollment.h"
#include "foundation/base/read_file.h"
#include "foundation/config/config.h"
#include "foundation/http/api_request.h"
#include "foundation/security/tokens.h"
#include "media/video/codec_process.h"

namespace privacy_relay {
namespace {

constexpr int kConflictExitCode = 2;
constexpr int kNoFaceExitCode = 3;

struct FaceFlags : BackendFlags {
  std::optional<std::string> expected_version;
  std::vector<std::string> input_paths;
  std::string output_path;
  std::string guest_id;
  std::optional<std::string> expiry;
};

std::uint64_t parse_number(std::string_view flag, const std::string& text) {
  const std::optional<CreatorId> number = parse_creator_id(text);
  if (!number) {
    throw std::invalid_argument(fmt::format("{} {:?} is not a decimal integer below 2^63", flag, text));
  }
  return to_integer(*number);
}

// Of a photograph, only the embedding leaves this process.
std::string enroll_photographs(const Config& config, const std::vector<std::string>& paths) {
  enroller::check_photograph_count(paths.size());
  Detector detector(Detector::load_plugin(config.transforms.at(0)), config.video.model_directory);
  try {
    return enroller::enroll_photographs(detector, paths.size(),
                                        [&](std::size_t index) { return decode_photograph(paths[index]); });
  } catch (const EnrollmentError& error) {
    throw std::runtime_error(
        fmt::format("{:?}: {}", paths.at(error.photograph_index.value_or(0)), error.what()));
  }
}

std::string read_reference(const FaceFlags& flags) {
  if (const Config config = load_config(flags.config_path); config.verifier == VerifierKind::kRegions) {
    return enroll_photographs(config, flags.input_paths);
  }
  if (flags.input_paths.size() > 1) {
    throw std::invalid_argument(
        fmt::format("got {} files, expected 1; only verifier = \"regions\" takes several photographs",
                    flags.input_paths.size()));
  }
  const std::string& path = flags.input_paths.front();
  std::string reference =
      path == "-" ? read_standard_input(kMaxReferenceBytes) : read_file(path, kMaxReferenceBytes);
  if (const std::optional<std::string> error = find_reference_error(reference)) {
    throw std::invalid_argument(fmt::format("{:?}: {}", path, *error));
  }
  return reference;
}

// Reads the face if `new_reference` is nullopt, and writes it otherwise. Throws unless that succeeds.
FaceResult execute_request(const FaceFlags& flags, std::optional<std::string> new_reference) {
  const CreatorId creator{parse_number("--creator", flags.creator)};
  std::optional<FaceVersion> expected_version;
  if (flags.expected_version) {
    expected_version = FaceVersion{parse_number("--expected-version", *flags.expected_version)};
  }
  const Config config = load_config(flags.config_path);
  const std::string token =
      flags.token.empty()
          ? TokenAuthority(config.key_directory, {Action::kFace}).issue_token(Action::kFace, creator)
          : flags.token;
  EventLoop loop(config.key_directory, Role::kClient);
  FaceClient client(loop, config.get_cell_http_addresses(), from_seconds(flags.timeout_seconds));
  FaceResult result;
  const auto on_result = [&](FaceResult received) {
    result = std::move(received);
    loop.stop();
  };
  if (new_reference) {
    client.write_face(token, creator, *new_reference, expected_version, on_result);
  } else {
    client.read_face(token, creator, on_result);
  }
  loop.run();
  if (result.status == FaceStatus::kConflict) {
    fmt::print(stderr, "privacy-relay: {}\n", result.error);
    throw CLI::RuntimeError(kConflictExitCode);
  }
  if (result.status != FaceStatus::kOk) {
    const bool is_undecided = new_reference && result.status == FaceStatus::kUnavailable;
    throw std::runtime_error(result.error + (is_undecided ? "; the write may still take effect" : ""));
  }
  return result;
}

void print_result(const FaceFlags& flags, FaceVersion version, std::size_t reference_bytes) {
  const nlohmann::ordered_json result = {{"creator_id", flags.creator},
                                         {"version", std::to_string(to_integer(version))},
                                         {"is_registered", reference_bytes > 0},
                                         {"reference_bytes", reference_bytes}};
  fmt::print("{}\n", result.dump());
}

void write_face(const FaceFlags& flags, const std::string& reference) {
  print_result(flags, execute_request(flags, reference).version, reference.size());
}

void get_face(const FaceFlags& flags) {
  const FaceResult result = execute_request(flags, std::nullopt);
  if (!flags.output_path.empty() && !result.reference.empty()) {
    umask(S_IRWXG | S_IRWXO);
    std::ofstream file(flags.output_path, std::ios::binary);
    if (!(file << result.reference).flush()) {
      throw std::system_error(errno, std::generic_category(),
                              fmt::format("cannot write {:?}", flags.output_path));
    }
  }
  print_result(flags, result.version, result.reference.size());
  if (result.reference.empty()) {
    throw CLI::RuntimeError(kNoFaceExitCode);
  }
}

// An empty `reference` revokes the guest.
void change_guest(const FaceFlags& flags, const std::string& reference) {
  std::random_device random;
  std::map<std::string, std::string> parameters = {
      {"request_id", fmt::format("{:08x}{:08x}", random(), random())}};
  if (flags.expiry) {
    parameters["expires_at"] = *flags.expiry;
  }
  const std::string target = format_target("/guests/" + encode_path_segment(flags.guest_id), parameters);
  fmt::print("{}\n", BackendClient(flags, "faces")
                         .send_request(reference.empty() ? "DELETE" : "PUT", target, reference)
                         .dump());
}

void list_guests(const FaceFlags& flags) {
  const nlohmann::ordered_json body = BackendClient(flags, "faces").send_request("GET", "/guests");
  for (const nlohmann::ordered_json& guest : body.at("guests")) {
    fmt::print("{}\n", guest.dump());
  }
}

CLI::App& add_face_subcommand(CLI::App& parent, const char* name, const char* description, FaceFlags& flags) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_backend_flags(command, flags);
  return command;
}

void add_guest_command(CLI::App& app) {
  const auto flags = std::make_shared<FaceFlags>();
  CLI::App& guest =
      *app.add_subcommand("guest", "Add, list or revoke the guests who are shown with a creator");
  guest.require_subcommand(1);
  CLI::App& add_command = add_face_subcommand(guest, "add", "Add or replace a guest", *flags);
  add_command.add_option("file", flags->input_paths, "1 to 5 photographs of the guest")->required();
  add_command.add_option("--expires-at", flags->expiry, "RFC 3339 or Unix seconds. Default: never");
  add_command.callback([flags] { change_guest(*flags, read_reference(*flags)); });
  CLI::App& revoke_command = add_face_subcommand(guest, "revoke", "Revoke a guest", *flags);
  revoke_command.callback([flags] { change_guest(*flags, ""); });
  for (CLI::App* command : {&add_command, &revoke_command}) {
    command->add_option("--guest", flags->guest_id, "Guest ID")->required()->type_name("ID");
  }
  add_face_subcommand(guest, "list", "Print the guests who have not expired", *flags).callback([flags] {
    list_guests(*flags);
  });
}

void add_face_command(CLI::App& app) {
  const auto flags = std::make_shared<FaceFlags>();
  CLI::App& face = *app.add_subcommand("face", "Register, read or delete a creator's reference face");
  face.require_subcommand(1);

  CLI::App& register_command = add_face_subcommand(face, "register", "Register or replace a face", *flags);
  register_command
      .add_option("file", flags->input_paths,
                  "The reference face, or for a cluster that carries video 1 to 5 photographs of the "
                  "creator; '-' reads standard input")
      ->required();
  register_command.callback([flags] { write_face(*flags, read_reference(*flags)); });

  CLI::App& get_command =
      add_face_subcommand(face, "get", "Print a face's version; exit with 3 if there is no face", *flags);
  get_command.add_option("--output", flags->output_path, "Also write the reference face to this file");
  get_command.callback([flags] { get_face(*flags); });

  CLI::App& delete_command = add_face_subcommand(face, "delete", "Delete a face", *flags);
  delete_command.callback([flags] { write_face(*flags, ""); });

  for (CLI::App* command : {&register_command, &delete_command}) {
    command
        ->add_option("--expected-version", flags->expected_version,
                     "Exit with 2 unless this is the current version; 0 means never written")
        ->type_name("VERSION");
  }
}

const CommandRegistration kRegistration("face", add_face_command);
const CommandRegistration kGuestRegistration("guest", add_guest_command);

}  // namespace
}  // namespace privacy_relay
