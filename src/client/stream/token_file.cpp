#include "client/stream/token_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "foundation/base/read_file.h"

namespace privacy_relay {
namespace {

std::string read_token(const std::filesystem::path& path) {
  const std::string text = read_file(path, kMaxUnauthenticatedMessageBytes);
  const absl::string_view token = absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF"));
  if (token.empty()) {
    throw std::runtime_error(fmt::format("the token file {} is empty", path.string()));
  }
  return std::string(token);
}

}  // namespace

TokenProvider create_token_file_reader(const std::filesystem::path& path) {
  return [path, token = read_token(path)](CreatorId /*creator*/) mutable {
    try {
      token = read_token(path);
    } catch (const std::runtime_error& error) {
      spdlog::warn("using the previous token: {}", error.what());
    }
    return token;
  };
}

}  // namespace privacy_relay
