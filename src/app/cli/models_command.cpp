#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "foundation/base/model_files.h"
#include "foundation/base/read_file.h"
#include "foundation/base/write_file.h"
#include "relay/audit/evidence.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxModelBytes = std::size_t{64} << 20U;
constexpr std::int64_t kStallTimeoutSeconds = 30;

struct DownloadFlags {
  std::filesystem::path directory;
  std::string mirror_url;
};

std::string compute_digest(std::string_view bytes) {
  return absl::BytesToHexString(audit::compute_sha256(bytes));
}

// HttpClient reaches only the cluster's own nodes.
std::string download_url(const std::string& url) {
  const std::unique_ptr<CURL, void (*)(CURL*)> handle(curl_easy_init(), curl_easy_cleanup);
  std::string body;
  std::array<char, CURL_ERROR_SIZE> error{};
  const curl_write_callback append_bytes = [](char* bytes, std::size_t, std::size_t count, void* output) {
    return static_cast<std::string*>(output)->append(bytes, count).size() <= kMaxModelBytes ? count : 0;
  };
  curl_easy_setopt(handle.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle.get(), CURLOPT_FOLLOWLOCATION, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_MAXREDIRS, 10L);
  curl_easy_setopt(handle.get(), CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_CONNECTTIMEOUT, kStallTimeoutSeconds);
  curl_easy_setopt(handle.get(), CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  curl_easy_setopt(handle.get(), CURLOPT_ERRORBUFFER, error.data());
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_bytes);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &body);
  if (curl_easy_perform(handle.get()) != CURLE_OK) {
    throw std::runtime_error(fmt::format(
        "cannot download {}: {}", url,
        body.size() > kMaxModelBytes ? fmt::format("it has over {} bytes", kMaxModelBytes) : error.data()));
  }
  return body;
}

void download_model(const ModelFile& file, const DownloadFlags& flags) {
  const std::filesystem::path path = flags.directory / file.name;
  if (exists(path) && file_size(path) <= kMaxModelBytes &&
      compute_digest(read_file(path, kMaxModelBytes)) == file.sha256) {
    fmt::print("{} is up to date\n", path.string());
    return;
  }
  const std::string_view base_url = flags.mirror_url.empty() ? file.base_url : flags.mirror_url;
  const std::string url = fmt::format("{}{}{}", base_url, base_url.ends_with('/') ? "" : "/", file.name);
  const std::string bytes = download_url(url);
  if (const std::string digest = compute_digest(bytes); digest != file.sha256) {
    throw std::runtime_error(
        fmt::format("{} has the SHA-256 {}, expected {}; it was not saved", url, digest, file.sha256));
  }
  write_private_file(path, bytes);
  // The nodes run as another user.
  permissions(path, std::filesystem::perms{S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH});
  fmt::print("downloaded {} from {}\n", path.string(), url);
}

void download_models(const DownloadFlags& flags) {
  fmt::print(stderr,
             "YuNet is under the BSD 3-Clause license, and SFace under Apache 2.0. SFace's training data is "
             "undocumented, and may be for research only: get a legal review before you use it.\n");
  create_directories(flags.directory);
  for (const ModelFile& file : kModelFiles) {
    download_model(file, flags);
  }
}

void add_models_command(CLI::App& app) {
  const auto flags = std::make_shared<DownloadFlags>();
  CLI::App& models = *app.add_subcommand("models", "Get the face models for real video");
  models.require_subcommand(1);
  CLI::App& download = *models.add_subcommand(
      "download",
      "Download YuNet and SFace from their publishers and check their hashes. SFace's training data is "
      "undocumented and needs legal review");
  download.add_option("--directory", flags->directory, "The video.model_directory to fill")->required();
  download
      .add_option("--mirror", flags->mirror_url, "Download from this directory of an HTTP server instead")
      ->type_name("URL");
  download.callback([flags] { download_models(*flags); });
}

const CommandRegistration kRegistration("models", add_models_command);

}  // namespace
}  // namespace privacy_relay
