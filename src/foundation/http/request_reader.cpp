#include "foundation/http/request_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "foundation/http/router.h"

namespace privacy_relay {
namespace {

namespace beast = boost::beast;

HttpResponse make_header_limit_response() {
  return make_error_response(431, fmt::format("the request's header exceeds {} bytes or {} fields",
                                              RequestReader::kMaxHeaderBytes, RequestReader::kMaxFieldCount));
}

HttpResponse make_body_limit_response(std::size_t max_body_bytes) {
  return make_error_response(413, fmt::format("the request's body exceeds {} bytes", max_body_bytes));
}

HttpResponse describe_parser_error(const beast::error_code& error, std::size_t max_body_bytes) {
  if (error == beast::http::error::header_limit) {
    return make_header_limit_response();
  }
  if (error == beast::http::error::body_limit) {
    return make_body_limit_response(max_body_bytes);
  }
  return make_error_response(400, fmt::format("invalid HTTP request: {}", error.message()));
}

}  // namespace

struct RequestReader::Parser : beast::http::request_parser<beast::http::string_body> {};

RequestReader::RequestReader(std::size_t max_body_bytes)
    : max_body_bytes_(max_body_bytes), parser_(std::make_unique<Parser>()) {
  parser_->header_limit(kMaxHeaderBytes);
  parser_->body_limit(max_body_bytes_);
}

RequestReader::~RequestReader() = default;

RequestReader::Status RequestReader::consume(Buffer& input) {
  unparsed_ += to_string_view(input.view());
  std::string_view rest = unparsed_;
  // RFC 9112, section 2.2: empty lines may precede the request line.
  while (!parser_->got_some() && !rest.empty() && (rest.front() == '\r' || rest.front() == '\n')) {
    rest.remove_prefix(1);
  }
  bool awaits_continue = false;
  for (beast::error_code error; !error && !rest.empty() && !parser_->is_done();) {
    const bool is_in_header = !parser_->is_header_done();
    const std::size_t byte_count = parser_->put(boost::asio::buffer(rest.data(), rest.size()), error);
    rest.remove_prefix(byte_count);
    if (error && error != beast::http::error::need_more) {
      return fail(describe_parser_error(error, max_body_bytes_));
    }
    // The parser applies its header limit to each call, and none to a chunk's size line or to the trailer.
    header_bytes_ += is_in_header ? byte_count : 0;
    if ((is_in_header ? header_bytes_ : 0) + (error ? rest.size() : 0) > kMaxHeaderBytes ||
        ((is_in_header || parser_->is_done()) &&
         std::distance(parser_->get().begin(), parser_->get().end()) > kMaxFieldCount)) {
      return fail(make_header_limit_response());
    }
    if (is_in_header && parser_->is_header_done()) {
      if (auto refusal = read_header()) {
        return fail(std::move(*refusal));
      }
      awaits_continue = request_.headers.contains("expect") && parser_->get().version() == 11;
    }
  }
  if (parser_->is_done()) {
    input = input.slice(input.size() - std::min(input.size(), rest.size()));
    request_.body = std::move(parser_->get().body());
    return Status::kComplete;
  }
  input = {};
  unparsed_ = std::string(rest);
  return awaits_continue ? Status::kAwaitsContinue : Status::kIncomplete;
}

std::optional<HttpResponse> RequestReader::read_header() {
  const auto& message = parser_->get();
  request_.method = std::string(message.method_string());
  for (const auto& field : message) {
    const std::string name = absl::AsciiStrToLower(std::string(field.name_string()));
    const auto [entry, is_new] = request_.headers.emplace(name, std::string(field.value()));
    if (is_new) {
      continue;
    }
    if (name == "host" || name == "authorization" || name == "content-length") {
      return make_error_response(400, fmt::format("the header field {} is repeated", name));
    }
    entry->second += ", " + std::string(field.value());
  }
  const HttpHeaders& headers = request_.headers;
  const auto has_other_value = [&headers](const char* name, const char* expected) {
    const auto entry = headers.find(name);
    return entry != headers.end() && !absl::EqualsIgnoreCase(entry->second, expected);
  };
  if (message.version() == 11 && !headers.contains("host")) {
    return make_error_response(400, "an HTTP/1.1 request requires the header field host");
  }
  if (headers.contains("transfer-encoding") &&
      (message.version() != 11 || headers.contains("content-length") || !parser_->chunked())) {
    return make_error_response(
        400, "transfer-encoding requires HTTP/1.1, chunked as the last coding, and no content-length");
  }
  if (has_other_value("transfer-encoding", "chunked")) {
    return make_error_response(501, "the only supported transfer-encoding is chunked");
  }
  // Otherwise a part of a face, or its compressed form, would be stored as the face.
  if (headers.contains("content-range")) {
    return make_error_response(400, "a request with content-range is not supported; send the whole body");
  }
  if (has_other_value("content-encoding", "identity")) {
    return make_error_response(415, "a request with content-encoding is not supported");
  }
  if (has_other_value("expect", "100-continue")) {
    return make_error_response(417, "the only supported expectation is 100-continue");
  }
  if (parser_->content_length().value_or(0) > max_body_bytes_) {
    return make_body_limit_response(max_body_bytes_);
  }
  return read_target();
}

std::optional<HttpResponse> RequestReader::read_target() {
  std::string target(parser_->get().target());
  // RFC 9112, section 3.2.2: a server must accept the absolute form.
  if (absl::StartsWithIgnoreCase(target, "https://")) {
    target.erase(0, target.find_first_of("/?", std::string_view("https://").size()));
    target.insert(0, target.starts_with('/') ? "" : "/");
  }
  if (!target.starts_with('/') && target != "*") {
    return make_error_response(400, "the request target must be a path or an https URL");
  }
  const std::size_t separator = target.find('?');
  request_.path = target.substr(0, separator);
  if (separator != std::string::npos) {
    request_.query_parameters = parse_query(target.substr(separator + 1));
  }
  return std::nullopt;
}

RequestReader::Status RequestReader::fail(HttpResponse response) {
  error_response_ = std::move(response);
  return Status::kInvalid;
}

bool RequestReader::is_persistent() const {
  return parser_->keep_alive();
}

std::size_t RequestReader::get_memory_bytes() const {
  // The parser and `request_` each hold the header, and a query parameter costs a map node.
  constexpr std::size_t kEntryBytes = 192;
  return unparsed_.capacity() + 2 * header_bytes_ + parser_->get().body().capacity() +
         (request_.headers.size() + request_.query_parameters.size()) * kEntryBytes;
}

}  // namespace privacy_relay
