#include "gateway/media_authorizer.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "gateway/srt_credential.h"
#include "support/loopback.h"

namespace privacy_relay::gateway {
namespace {

using testing::_;
using testing::Field;
using testing::HasSubstr;
using testing::VariantWith;

constexpr CreatorId kCreator{42};

class MediaAuthorizerTest : public testing::Test {
 protected:
  MediaAuthorizerTest() { config.video.policy = MaskingPolicy::kStrangers; }

  // `changes` replaces fields of an RTMP phone's request.
  [[nodiscard]] Decision authorize_request(MediaSide side, const nlohmann::json& changes) const {
    nlohmann::json request = {
        {"action", "publish"}, {"path", "live/42"}, {"protocol", "rtmp"}, {"id", "1"}, {"query", query}};
    request.update(changes);
    return side == MediaSide::kPhones
               ? authorize_phone_side(request.dump(), tokens, config, secrets[0])
               : authorize_viewer_side(request.dump(), tokens, config, [this] { return secrets[1]; });
  }

  [[nodiscard]] Decision authorize_srt(const std::string& identifier) const {
    return authorize_request(MediaSide::kPhones, {{"protocol", "srt"}, {"query", "token=" + identifier}});
  }

  TokenAuthority tokens{get_shared_key_directory()};
  std::string token = tokens.issue_token(Action::kPublish, kCreator);
  std::string query = "token=" + token;
  std::array<std::string, 2> secrets = {generate_codec_secret(), generate_codec_secret()};
  Config config;
};

TEST_F(MediaAuthorizerTest, QueryOnlyNarrowsThePolicy) {
  const auto has_policy = [](MaskingPolicy policy) {
    return VariantWith<PhoneRequest>(Field(&PhoneRequest::policy, policy));
  };
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"id", "2"}}), has_policy(MaskingPolicy::kStrangers));
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"query", query + "&policy=creator_only"}}),
              has_policy(MaskingPolicy::kCreatorOnly));
  EXPECT_THAT(authorize_srt(derive_srt_credential(token).identifier), has_policy(MaskingPolicy::kStrangers));
  EXPECT_THAT(authorize_srt(derive_srt_credential(token).identifier + "&policy=creator_only"),
              has_policy(MaskingPolicy::kCreatorOnly));
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"query", query + "&policy=none"}}),
              VariantWith<Denial>(_));
  config.video.policy = MaskingPolicy::kCreatorOnly;
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"id", "2"}}), has_policy(MaskingPolicy::kCreatorOnly));
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"query", query + "&policy=strangers"}}),
              VariantWith<Denial>(_));
}

TEST_F(MediaAuthorizerTest, ClaimOfTheTokenLimitsThePolicy) {
  for (const nlohmann::json& claim :
       {nlohmann::json("strangers"), nlohmann::json("creator_only"), nlohmann::json(7)}) {
    const nlohmann::json claims = {{"sub", "42"}, {"action", "publish"}, {"exp", 1e12}, {"policy", claim}};
    query =
        "token=" + tokens.append_signature(Action::kPublish, token.substr(0, token.find('.') + 1) +
                                                                 absl::WebSafeBase64Escape(claims.dump()));
    const bool is_permitted = claim == "strangers";
    EXPECT_EQ(std::get<PhoneRequest>(authorize_request(MediaSide::kPhones, {{"id", "2"}})).policy,
              is_permitted ? MaskingPolicy::kStrangers : MaskingPolicy::kCreatorOnly);
    EXPECT_EQ(std::holds_alternative<PhoneRequest>(
                  authorize_request(MediaSide::kPhones, {{"query", query + "&policy=strangers"}})),
              is_permitted);
  }
}

TEST_F(MediaAuthorizerTest, SrtStreamIdRevealsNoCredential) {
  const SrtCredential credential = derive_srt_credential(token);
  EXPECT_THAT(authorize_srt(credential.identifier),
              VariantWith<PhoneRequest>(Field(&PhoneRequest::srt_passphrase, credential.passphrase)));
  EXPECT_THAT(credential.identifier, testing::Not(HasSubstr(credential.passphrase)));
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"query", "token=" + credential.identifier}}),
              VariantWith<Denial>(_));
  EXPECT_THAT(authorize_srt(token), VariantWith<Denial>(_));
}

TEST_F(MediaAuthorizerTest, SrtStreamIdNeedsAValidPublishToken) {
  const std::string content = token.substr(0, token.rfind('.'));
  for (const std::string& invalid_token :
       {content + ".unsigned", tokens.issue_token(Action::kSubscribe, kCreator),
        tokens.issue_token(Action::kPublish, CreatorId{43}),
        tokens.issue_token(Action::kPublish, kCreator, -1s), std::string()}) {
    EXPECT_THAT(authorize_srt(derive_srt_credential(invalid_token).identifier), VariantWith<Denial>(_));
  }
}

TEST_F(MediaAuthorizerTest, EachSecretOpensOnlyItsOwnServer) {
  for (const MediaSide side : {MediaSide::kPhones, MediaSide::kViewers}) {
    const char* action = side == MediaSide::kPhones ? "read" : "publish";
    for (const MediaSide secret_side : {MediaSide::kPhones, MediaSide::kViewers}) {
      const auto decision = authorize_request(
          side, {{"action", action}, {"query", "token=" + secrets.at(to_integer(secret_side))}});
      EXPECT_EQ(std::holds_alternative<Permission>(decision), side == secret_side);
    }
    EXPECT_THAT(authorize_request(side, {{"action", action}}), VariantWith<Denial>(_));
  }
  secrets[1].clear();
  EXPECT_THAT(authorize_request(MediaSide::kViewers, {{"query", ""}}), VariantWith<Denial>(_));
}

TEST_F(MediaAuthorizerTest, PublicStreamsOpenOnlyTheViewersServer) {
  const nlohmann::json read = {{"action", "read"}, {"query", ""}};
  EXPECT_THAT(authorize_request(MediaSide::kViewers, read), VariantWith<Denial>(_));
  config.gateway.are_streams_public = true;
  EXPECT_THAT(authorize_request(MediaSide::kViewers, read), VariantWith<Permission>(_));
  EXPECT_THAT(authorize_request(MediaSide::kViewers, {{"action", "publish"}}), VariantWith<Denial>(_));
  EXPECT_THAT(authorize_request(MediaSide::kPhones, read), VariantWith<Denial>(_));
}

TEST_F(MediaAuthorizerTest, MalformedRequestsAndOtherPathsAreDenied) {
  for (const char* body : {"", "[]", R"({"path": 42})"}) {
    EXPECT_THAT(authorize_phone_side(body, tokens, config, secrets[0]), VariantWith<Denial>(_));
  }
  EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"protocol", "rtsp"}}), VariantWith<Denial>(_));
  for (const char* path : {"live", "live/", "live/042", "live/42/x", "evil/42", "live/9223372036854775808"}) {
    EXPECT_THAT(authorize_request(MediaSide::kPhones, {{"path", path}}), VariantWith<Denial>(_)) << path;
  }
}

}  // namespace
}  // namespace privacy_relay::gateway
