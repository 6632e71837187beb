#include "foundation/http/request_reader.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

using Status = RequestReader::Status;

// Passes `text` in fragments of `fragment_bytes`, and leaves in it what follows the request.
Status feed(RequestReader& reader, std::string& text, std::size_t fragment_bytes) {
  Status status = Status::kIncomplete;
  std::size_t offset = 0;
  while (offset < text.size() && status != Status::kComplete && status != Status::kInvalid) {
    Buffer input = Buffer::copy_from(to_bytes(std::string_view(text).substr(offset, fragment_bytes)));
    offset += input.size();
    status = reader.consume(input);
    offset -= input.size();
  }
  text.erase(0, offset);
  return status;
}

std::string repeat_text(const std::string& text, std::size_t count) {
  std::string result;
  for (std::size_t index = 0; index < count; ++index) {
    result += text;
  }
  return result;
}

TEST(RequestReaderTest, ConsumesExactlyOneRequestInAnyFragmentation) {
  for (const char* request :
       {"PUT /a?b=c HTTP/1.1\r\nHost: x\r\nContent-Length: 5\r\n\r\nhello",
        "\r\nHEAD https://x:1/a?b=c HTTP/1.1\r\nHost: x\r\nContent-Length: 5\r\n\r\nhello",
        "PUT /a?b=c HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"
        "2;e=1\r\nhe\r\n3\r\nllo\r\n0\r\nAuthorization: Bearer trailer\r\n\r\n"}) {
    for (std::size_t fragment_bytes = 1; fragment_bytes < 150; ++fragment_bytes) {
      RequestReader reader;
      std::string text = request + std::string("GET /next");
      ASSERT_EQ(feed(reader, text, fragment_bytes), Status::kComplete) << request << fragment_bytes;
      EXPECT_EQ(text, "GET /next");
      EXPECT_EQ(reader.get_request().path, "/a");
      EXPECT_EQ(reader.get_request().query_parameters.at("b"), "c");
      EXPECT_EQ(reader.get_request().body, "hello");
      EXPECT_EQ(reader.get_request().get_bearer_token(), "");
    }
  }
}

TEST(RequestReaderTest, RefusesAmbiguousAndOversizedRequests) {
  const std::string start = "PUT / HTTP/1.1\r\nHost: x\r\n";
  const std::string chunked = start + "Transfer-Encoding: chunked\r\n\r\n";
  const std::vector<std::pair<std::string, int>> cases = {
      {"GET / HTTP/1.1\r\n\r\n", 400},
      {start + "Host: y\r\n\r\n", 400},
      {start + "Content-Length: 0\r\nContent-Length: 5\r\n\r\n", 400},
      {start + "Content-Length: -1\r\n\r\n", 400},
      {start + "Content-Length : 1\r\n\r\n", 400},
      {start + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n", 400},
      {start + "Transfer-Encoding: gzip\r\n\r\n", 400},
      {start + "Transfer-Encoding: gzip, chunked\r\n\r\n", 501},
      {start + "Content-Range: bytes 0-0/9\r\nContent-Length: 1\r\n\r\nx", 400},
      {start + "Content-Encoding: gzip\r\nContent-Length: 1\r\n\r\nx", 415},
      {start + "Expect: other\r\n\r\n", 417},
      {start + "Content-Length: 262145\r\n\r\n", 413},
      {chunked + repeat_text("1000\r\n" + std::string(4096, 'x') + "\r\n", 65), 413},
      {chunked + std::string(40'000, '0'), 431},
      {chunked + "0\r\n" + repeat_text("a: b\r\n", 10'000), 431},
      {start + repeat_text("a: b\r\n", 101) + "\r\n", 431},
      {start + repeat_text("a: " + std::string(1000, 'b') + "\r\n", 20) + "\r\n", 431},
      {"GET /" + std::string(40'000, 'a'), 431}};
  for (const auto& [request, expected_status] : cases) {
    for (const std::size_t fragment_bytes : {100, 16'384}) {
      RequestReader reader;
      std::string text = request;
      ASSERT_EQ(feed(reader, text, fragment_bytes), Status::kInvalid) << request.substr(0, 100);
      EXPECT_EQ(reader.get_error_response().status, expected_status) << request.substr(0, 100);
    }
  }
}

TEST(RequestReaderTest, ReportsThatTheClientAwaitsContinue) {
  RequestReader reader;
  std::string text = "PUT / HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n";
  EXPECT_EQ(feed(reader, text, 1000), Status::kAwaitsContinue);
  text = "x";
  EXPECT_EQ(feed(reader, text, 1000), Status::kComplete);
}

}  // namespace
}  // namespace privacy_relay
