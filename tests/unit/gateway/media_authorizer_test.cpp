#include "gateway/media_authorizer.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/permissive_authorizer.h"

namespace privacy_relay::gateway {
namespace {

using testing::_;
using testing::Field;
using testing::VariantWith;

class MediaAuthorizerTest : public testing::Test {
 protected:
  MediaAuthorizerTest() { config.video.policy = MaskingPolicy::kStrangers; }

  // `changes` replaces fields of an RTMP phone's request.
  [[nodiscard]] MediaAuthorizer::Decision authorize_request(MediaSide side,
                                                            const nlohmann::json& changes) const {
    nlohmann::json request = {{"action", "publish"},
                              {"path", "live/42"},
                              {"protocol", "rtmp"},
                              {"id", "1"},
                              {"query", "token=valid"}};
    request.update(changes);
    return authorizer.authorize_request(side, request.dump());
  }

  PermissiveAuthorizer tokens;
  Config config;
  MediaAuthorizer authorizer{tokens, config};
};

TEST_F(MediaAuthorizerTest, QueryAndSrtOnlyNarrowThePolicy) {
  const auto has_policy = [](MaskingPolicy policy) {
    return VariantWith<PhoneRequest>(Field(&PhoneRequest::policy, policy));
  };
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"id", "2"}}), has_policy(MaskingPolicy::kStrangers));
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"query", "token=valid&policy=creator_only"}}),
              has_policy(MaskingPolicy::kCreatorOnly));
  EXPECT_THAT(
      authorize_request(MediaSide::kPhones, {{"protocol", "srt"}, {"query", "token=valid&policy=strangers"}}),
      has_policy(MaskingPolicy::kCreatorOnly));
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"query", "token=valid&policy=none"}}),
              VariantWith<Denial>(_));
}

TEST_F(MediaAuthorizerTest, EachSecretOpensOnlyItsOwnServer) {
  for (const MediaSide side : {MediaSide::kPhones, MediaSide::kViewers}) {
    for (const MediaSide secret_side : {MediaSide::kPhones, MediaSide::kViewers}) {
      const auto decision =
          authorize_request(side, {{"action", side == MediaSide::kPhones ? "read" : "publish"},
                                   {"query", "token=" + authorizer.get_secret(secret_side)}});
      EXPECT_EQ(std::holds_alternative<Permission>(decision), side == secret_side);
    }
  }
}

TEST_F(MediaAuthorizerTest, PublicStreamsOpenOnlyTheViewersServer) {
  const nlohmann::json read = {{"action", "read"},
                               {"query", std::string("token=") + PermissiveAuthorizer::kDeniedToken}};
  EXPECT_THAT(authorize_request(MediaSide::kViewers, read), VariantWith<Denial>(_));
  config.gateway.are_streams_public = true;
  EXPECT_THAT(authorize_request(MediaSide::kViewers, read), VariantWith<Permission>(_));
  EXPECT_THAT(authorize_request(MediaSide::kPhones, read), VariantWith<Denial>(_));
}

TEST_F(MediaAuthorizerTest, MalformedRequestsAndOtherPathsAreDenied) {
  for (const char* body : {"", "[]", R"({"path": 42})"}) {
    EXPECT_THAT(authorizer.authorize_request(MediaSide::kPhones, body), VariantWith<Denial>(_));
  }
  for (const char* path : {"live", "live/", "live/042", "live/42/x", "evil/42", "live/9223372036854775808"}) {
    EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"path", path}}), VariantWith<Denial>(_)) << path;
  }
}

}  // namespace
}  // namespace privacy_relay::gateway
