#include "foundation/http/transfer.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxResponseBodyBytes = std::size_t{256} << 20U;

std::string format_url(const HttpCall& call) {
  return fmt::format("{}://{}{}", call.socket_path.empty() ? "https" : "http", call.address, call.target);
}

}  // namespace

Transfer::Transfer(HttpCall call, const TlsContext& tls_context, Role server_role)
    : call_(std::move(call)), tls_context_(tls_context), server_role_(server_role) {
  CURL* handle = handle_.get();
  if (handle == nullptr) {
    throw std::bad_alloc();
  }
  if (!call_.bearer_token.empty()) {
    call_.headers["authorization"] = "Bearer " + call_.bearer_token;
  }
  // An empty value removes libcurl's own header; "Expect: 100-continue" would cost a round trip.
  call_.headers.insert({{"expect", ""}, {"content-type", call_.body.empty() ? "" : "application/json"}});
  for (const auto& [name, value] : call_.headers) {
    add_header(name, value);
  }
  curl_easy_setopt(handle, CURLOPT_URL, format_url(call_).c_str());
  if (!call_.socket_path.empty()) {
    curl_easy_setopt(handle, CURLOPT_UNIX_SOCKET_PATH, call_.socket_path.c_str());
  }
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, call_.method.c_str());
  curl_easy_setopt(handle, CURLOPT_NOBODY, call_.method == "HEAD" ? 1L : 0L);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers_.get());
  if (!call_.body.empty() || call_.method == "POST" || call_.method == "PUT") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call_.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, call_.body.data());
  }
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION,
                   static_cast<long>(call_.uses_http2 ? CURL_HTTP_VERSION_2 : CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPIDLE, 10L);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPINTVL, 5L);
  // Shorter than HttpServer's idle timeout.
  curl_easy_setopt(handle, CURLOPT_MAXAGE_CONN, 30L);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text_.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, this);
  if (call_.method != "GET" && call_.method != "HEAD") {
    curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, refuse_repetition);
    curl_easy_setopt(handle, CURLOPT_PREREQDATA, this);
  }
  // configure_tls() makes the handshake itself verify the server's CA and role. That replaces libcurl's
  // checks, which would use the system's CAs and the host name.
  curl_easy_setopt(handle, CURLOPT_SSL_VERIFYPEER, 0L);
  curl_easy_setopt(handle, CURLOPT_SSL_VERIFYHOST, 0L);
  curl_easy_setopt(handle, CURLOPT_SSL_SESSIONID_CACHE, 0L);
  if (curl_easy_setopt(handle, CURLOPT_SSL_CTX_FUNCTION, configure_tls) != CURLE_OK ||
      curl_easy_setopt(handle, CURLOPT_SSL_CTX_DATA, this) != CURLE_OK) {
    validation_error_ = "libcurl is not built with OpenSSL";
  }
}

void Transfer::set_server_addresses(const std::vector<SocketAddress>& addresses) {
  if (parse_numeric_address(parse_address(call_.address))) {
    return;
  }
  std::vector<std::string> hosts;
  for (const SocketAddress& address : addresses) {
    const std::string text = format_socket_address(address);
    hosts.push_back(text.substr(0, text.rfind(':')));
  }
  resolved_names_.reset(
      curl_slist_append(nullptr, fmt::format("{}:{}", call_.address, fmt::join(hosts, ",")).c_str()));
  curl_easy_setopt(handle_.get(), CURLOPT_RESOLVE, resolved_names_.get());
}

void Transfer::add_header(const std::string& name, const std::string& value) {
  const std::string line = name + ":" + (value.empty() ? "" : " ") + value;
  if (line.find_first_of("\r\n") != std::string::npos) {
    validation_error_ = fmt::format("the header {:?} contains a line break", name);
    return;
  }
  headers_.reset(curl_slist_append(headers_.release(), line.c_str()));
}

CURLcode Transfer::configure_tls(CURL* /*handle*/, void* ssl_context, void* transfer) {
  const auto& self = *static_cast<Transfer*>(transfer);
  try {
    self.tls_context_.configure_client_context(static_cast<SSL_CTX*>(ssl_context), self.server_role_);
    return CURLE_OK;
  } catch (const std::exception&) {
    return CURLE_SSL_CERTPROBLEM;
  }
}

// libcurl repeats a request whose reused connection has closed without a response. The server may have
// applied the first one, and the answer to the second would then report a conflict or a refusal for an
// applied write.
int Transfer::refuse_repetition(void* transfer, char* /*server_address*/, char* /*local_address*/,
                                int /*server_port*/, int /*local_port*/) {
  return std::exchange(static_cast<Transfer*>(transfer)->is_sent_, true) ? CURL_PREREQFUNC_ABORT
                                                                         : CURL_PREREQFUNC_OK;
}

std::size_t Transfer::append_body(char* data, std::size_t /*element_size*/, std::size_t size,
                                  void* transfer) {
  std::string& body = static_cast<Transfer*>(transfer)->response_.body;
  if (body.size() + size > kMaxResponseBodyBytes) {
    return 0;
  }
  body.append(data, size);
  return size;
}

HttpResult Transfer::take_result(CURLcode code) {
  if (code == CURLE_WRITE_ERROR) {
    return make_failure(fmt::format("the response body exceeds {} bytes", kMaxResponseBodyBytes));
  }
  if (code == CURLE_ABORTED_BY_CALLBACK) {
    return make_failure("the connection was closed without a response");
  }
  if (code != CURLE_OK) {
    return make_failure(error_text_[0] == '\0' ? curl_easy_strerror(code) : error_text_.data());
  }
  long status = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
  response_.status = static_cast<int>(status);
  for (curl_header* header = nullptr;
       (header = curl_easy_nextheader(handle_.get(), CURLH_HEADER | CURLH_TRAILER, -1, header)) != nullptr;) {
    response_.headers.emplace(absl::AsciiStrToLower(header->name), header->value);
  }
  const auto content_type = response_.headers.find("content-type");
  response_.content_type = content_type == response_.headers.end() ? "" : content_type->second;
  return {.response = std::move(response_)};
}

HttpResult Transfer::make_failure(std::string_view cause) const {
  return {.error = fmt::format("{} {}: {}", call_.method, format_url(call_), cause),
          .response = {.status = 0}};
}

}  // namespace privacy_relay
