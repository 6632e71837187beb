#include "media/codec/libav_log.h"

#include <poll.h>
#include <srt/srt.h>

#include <atomic>
#include <mutex>
#include <sstream>

#include "media/codec/libav.h"

namespace privacy_relay {
namespace {

// A message may truncate or escape a secret, so a word is redacted if it shares this many characters with
// one.
constexpr std::size_t kSecretSubstringLength = 4;

// libav's callback has no context parameter.
std::mutex secret_mutex;
std::string secret_text;  // Of every URL so far.
std::atomic<bool> is_inside_chunked_response = false;

// Returns all of `url` but its scheme, host and port.
std::string get_secret_text(std::string url) {
  url.erase(0, url.find_first_not_of(":/", url.find(':')));
  const std::size_t host_start = url.rfind('@') + 1;
  const std::size_t path_start = url.find_first_of("/?");
  // An '@' after path_start is in the query or ends a password with a '/', so the host is ambiguous.
  return host_start > path_start ? url : url.erase(host_start, path_start - host_start);
}

bool is_secret(std::string_view word) {
  const std::scoped_lock lock(secret_mutex);
  for (std::size_t index = 0; index + kSecretSubstringLength <= word.size(); ++index) {
    if (secret_text.find(word.substr(index, kSecretSubstringLength)) != std::string::npos) {
      return true;
    }
  }
  return word.find("://") != std::string_view::npos;  // A redirection has secrets of its own.
}

void write_redacted_line(std::string line, const char* message) {
  std::istringstream words(message);
  for (std::string word; words >> word;) {
    line += " " + (is_secret(word) ? "[redacted]" : word);
  }
  write_log_line(line);
}

void handle_srt_message(void* /*context*/, int /*level*/, const char* /*file*/, int /*line*/,
                        const char* /*area*/, const char* message) {
  write_redacted_line("libsrt:", message);
}

void handle_message(void* /*context*/, int level, const char* format, va_list arguments) {
  if (level == AV_LOG_TRACE && std::string_view(format).starts_with("Chunked encoding data size")) {
    is_inside_chunked_response = va_arg(arguments, std::uint64_t) != 0;
  } else if (level <= AV_LOG_ERROR) {
    std::array<char, 1024> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    write_redacted_line("libav:", message.data());
  }
}

}  // namespace

void install_log_handler(const std::string& url) {
  const std::scoped_lock lock(secret_mutex);
  secret_text += is_network_url(url) ? get_secret_text(url) + " " : "";
  av_log_set_callback(handle_message);
  srt_setloghandler(nullptr, handle_srt_message);
}

bool is_last_chunk_outstanding() {
  return is_inside_chunked_response;
}

void write_log_line(std::string_view line, std::chrono::milliseconds timeout) {
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&request, 1, static_cast<int>(timeout.count())) == 1) {
    const char* prefix = std::getenv("PRIVACY_RELAY_LOG_PREFIX");  // NOLINT(concurrency-mt-unsafe)
    std::fputs(fmt::format("{}{}\n", prefix != nullptr ? prefix : "", line).c_str(), stderr);
  }
}

}  // namespace privacy_relay
