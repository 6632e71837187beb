#include "foundation/http/http_connection.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/beast/http/status.hpp>

namespace privacy_relay {
namespace {

constexpr Duration kIdleTimeout = 60s;
// From the first byte of a request to its last.
constexpr Duration kRequestTimeout = 30s;

std::string format_response_header(const HttpResponse& response, bool is_persistent) {
  HttpHeaders headers = response.headers;
  headers.insert({{"content-type", response.content_type},
                  {"cache-control", "no-store"},
                  {"x-content-type-options", "nosniff"},
                  {"date", fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(std::time(nullptr)))},
                  {"connection", is_persistent ? "keep-alive" : "close"}});
  if (response.status == 401) {
    headers.emplace("www-authenticate", R"(Bearer realm="privacy-relay")");
  }
  if (response.status != 204) {
    headers["content-length"] = std::to_string(response.body.size());
  }
  const auto reason = boost::beast::http::obsolete_reason(boost::beast::http::int_to_status(response.status));
  std::string text = fmt::format("HTTP/1.1 {} {}\r\n", response.status, std::string(reason));
  for (const auto& [name, value] : headers) {
    if (value.find_first_of(std::string_view("\r\n\0", 3)) == std::string::npos) {
      text += fmt::format("{}: {}\r\n", name, value);
    }
  }
  return text + "\r\n";
}

}  // namespace

HttpConnection::HttpConnection(Runtime& runtime, std::unique_ptr<ByteStream> stream,
                               std::size_t max_body_bytes, RequestCallback on_request,
                               std::function<void()> on_closed)
    : runtime_(runtime),
      stream_(std::move(stream)),
      max_body_bytes_(max_body_bytes),
      on_request_(std::move(on_request)),
      on_closed_(std::move(on_closed)),
      timer_(runtime.create_timer([this] { handle_timeout(); })) {
  stream_->set_stream_handler(*this);
  timer_->arm_at(runtime.now() + kIdleTimeout);
}

void HttpConnection::on_input(Buffer& input) {
  if (!reader_) {
    reader_.emplace(max_body_bytes_);
    is_persistent_ = false;
    timer_->arm_at(runtime_.now() + kRequestTimeout);
  }
  const RequestReader::Status status = reader_->consume(input);
  is_head_request_ = reader_->get_request().method == "HEAD";
  if (status == RequestReader::Status::kAwaitsContinue) {
    stream_->send_bytes(Buffer::copy_from(to_bytes("HTTP/1.1 100 Continue\r\n\r\n")));
  } else if (status == RequestReader::Status::kInvalid) {
    send_response(HttpResponse(reader_->get_error_response()));
  } else if (status == RequestReader::Status::kComplete) {
    HttpRequest request = std::move(reader_->get_request());
    request.peer_role = stream_->get_peer_role();
    is_persistent_ = reader_->is_persistent();
    reader_.reset();
    timer_->cancel();
    stream_->set_reading_enabled(false);
    on_request_(request);
  }
}

void HttpConnection::send_response(const HttpResponse& response) {
  stream_->send_bytes(Buffer::copy_from(to_bytes(format_response_header(response, is_persistent_))));
  if (!is_head_request_ && response.status != 204) {
    stream_->send_bytes(Buffer::copy_from(to_bytes(response.body)));
  }
  reader_.reset();
  stream_->set_reading_enabled(is_persistent_);
  timer_->arm_at(runtime_.now() + (is_persistent_ ? kIdleTimeout : Duration::zero()));
}

void HttpConnection::handle_timeout() {
  if (reader_) {
    send_response(make_error_response(
        408, fmt::format("the request was not complete within {} s", to_seconds(kRequestTimeout))));
  } else {
    on_closed(*stream_, "idle");
  }
}

void HttpConnection::on_closed(Connection& /*connection*/, const std::string& /*reason*/) {
  // A copy, because it destroys this object.
  const std::function<void()> callback = on_closed_;
  callback();
}

}  // namespace privacy_relay
