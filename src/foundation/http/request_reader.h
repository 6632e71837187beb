#pragma once

#include <memory>
#include <optional>

#include "foundation/base/buffer.h"
#include "foundation/http/http_server.h"

namespace privacy_relay {

// Parses one HTTP/1.0 or HTTP/1.1 request (RFC 9112) with Boost.Beast, in bounded memory.
class RequestReader {
 public:
  // Of the request line and header fields together, and of a chunk's size line or the trailer fields.
  static constexpr std::size_t kMaxHeaderBytes = std::size_t{16} << 10U;
  static constexpr std::ptrdiff_t kMaxFieldCount = 100;

  // kAwaitsContinue: the client sends the body after "100 Continue". It is returned at most once.
  enum class Status : std::uint8_t { kIncomplete, kAwaitsContinue, kComplete, kInvalid };

  explicit RequestReader(std::size_t max_body_bytes = kMaxHttpRequestBodyBytes);
  RequestReader(const RequestReader&) = delete;
  RequestReader& operator=(const RequestReader&) = delete;
  ~RequestReader();

  // Removes bytes from the front of `input`, up to the end of the request. It must not be called after
  // kComplete or kInvalid.
  [[nodiscard]] Status consume(Buffer& input);

  // Complete after kComplete. `method` is set as soon as the header has been read.
  [[nodiscard]] HttpRequest& get_request() { return request_; }
  // Requires kComplete.
  [[nodiscard]] bool is_persistent() const;
  // Requires kInvalid. The connection cannot be used for another request.
  [[nodiscard]] const HttpResponse& get_error_response() const { return error_response_; }
  [[nodiscard]] std::size_t get_memory_bytes() const;

 private:
  struct Parser;

  [[nodiscard]] std::optional<HttpResponse> read_header();
  [[nodiscard]] std::optional<HttpResponse> read_target();
  [[nodiscard]] Status fail(HttpResponse response);

  std::size_t max_body_bytes_;
  std::unique_ptr<Parser> parser_;
  // Input that the parser cannot consume until more follows.
  std::string unparsed_;
  std::size_t header_bytes_ = 0;
  HttpRequest request_;
  HttpResponse error_response_;
};

}  // namespace privacy_relay
