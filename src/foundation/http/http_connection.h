#pragma once

#include "foundation/http/request_reader.h"
#include "foundation/net/byte_stream.h"

namespace privacy_relay {

// One client of an HttpServer. It handles one request at a time, and reads nothing until it has the response.
class HttpConnection final : public ByteStreamHandler {
 public:
  // Must lead to exactly one send_response(), during the call or later.
  using RequestCallback = std::function<void(HttpRequest&)>;

  // `on_closed` runs from a timer or from the transport, and must destroy this object.
  HttpConnection(Runtime& runtime, std::unique_ptr<ByteStream> stream, std::size_t max_body_bytes,
                 RequestCallback on_request, std::function<void()> on_closed);

  void send_response(const HttpResponse& response);

  void on_input(Buffer& input) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  [[nodiscard]] std::size_t get_memory_bytes() const override {
    return reader_ ? reader_->get_memory_bytes() : 0;
  }

 private:
  void handle_timeout();

  Runtime& runtime_;
  std::unique_ptr<ByteStream> stream_;
  std::size_t max_body_bytes_;
  RequestCallback on_request_;
  std::function<void()> on_closed_;
  // Set while a part of a request has been read.
  std::optional<RequestReader> reader_;
  // Of the request that is being read or handled.
  bool is_head_request_ = false;
  bool is_persistent_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace privacy_relay
