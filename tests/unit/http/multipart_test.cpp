#include "foundation/http/multipart.h"

#include <gmock/gmock.h>

#include "foundation/http/api_request.h"

namespace privacy_relay {
namespace {

using testing::ElementsAre;

std::vector<std::string> split_body(const std::string& content_type, const std::string& body) {
  const HttpRequest request{.headers = {{"content-type", content_type}}, .body = body};
  const std::vector<std::string_view> parts = split_body_parts(request);
  return {parts.begin(), parts.end()};
}

TEST(MultipartTest, PartsKeepTheirBytes) {
  EXPECT_THAT(split_body("multipart/form-data; boundary=b",
                         "--b\r\nname: x\r\n\r\n\r\n--b\r\n\r\n1\r\n--b\r\n\r\n2\r\n--b--"),
              ElementsAre("", "1", "2"));
}

TEST(MultipartTest, QuotedBoundaryPreambleAndEpilogueAreAccepted) {
  EXPECT_THAT(split_body(R"(Multipart/Form-Data; Boundary="a B"; charset=utf-8)",
                         "text\r\n--a B \r\nname: x\r\n\r\n\r\n\r\nx--a B\r\n--a B--\r\ntext"),
              ElementsAre("\r\n\r\nx--a B"));
  EXPECT_THAT(split_body("image/jpeg", "--b"), ElementsAre("--b"));
  EXPECT_THAT(split_body("image/jpeg", ""), ElementsAre());
}

TEST(MultipartTest, EveryTruncationIsRefused) {
  const std::string body = "--b\r\nname: x\r\n\r\n1\r\n--b--";
  EXPECT_THAT(split_body("multipart/form-data; boundary=b", body), ElementsAre("1"));
  for (std::size_t size = 0; size < body.size(); ++size) {
    EXPECT_THROW(split_body("multipart/form-data; boundary=b", body.substr(0, size)), RequestError) << size;
  }
  EXPECT_THROW(split_body("multipart/form-data", body), RequestError);
}

}  // namespace
}  // namespace privacy_relay
