#include "foundation/security/tokens.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <jwt/jwt.hpp>

#include "foundation/security/keys.h"
#include "support/loopback.h"

namespace privacy_relay {
namespace {

using testing::HasSubstr;

constexpr CreatorId kCreator{7};

class TokenTest : public testing::Test {
 protected:
  [[nodiscard]] std::string get_verdict(const std::string& token, Action action,
                                        CreatorId creator = kCreator) const {
    return authority_.find_denial(token, action, creator).value_or("permitted");
  }

  static std::string sign_claims(const nlohmann::json& claims, Action key_action,
                                 const char* header_name = "kid") {
    jwt::jwt_object token(jwt::params::algorithm("HS256"),
                          jwt::params::secret(load_token_key(get_shared_key_directory(), key_action)));
    for (const auto& claim : claims.items()) {
      token.add_claim(claim.key(), claim.value());
    }
    token.header().add_header(header_name, std::vector<std::string>{"extension"});
    return token.signature();
  }

  TokenAuthority authority_{get_shared_key_directory()};
};

TEST_F(TokenTest, PermitsOnlyItsActionAndCreator) {
  const std::string token = authority_.issue_token(Action::kPublish, kCreator);
  EXPECT_EQ(get_verdict(token, Action::kPublish), "permitted");
  EXPECT_THAT(get_verdict(token, Action::kPublish, CreatorId{8}), HasSubstr("creator 8"));
  for (const Action action : {Action::kSubscribe, Action::kFace, Action::kAdmin}) {
    EXPECT_THAT(get_verdict(token, action), HasSubstr("not signed"));
  }
}

TEST_F(TokenTest, WildcardSubjectServesOnlySubscribersAndAdministrators) {
  EXPECT_EQ(get_verdict(authority_.issue_token(Action::kSubscribe, std::nullopt), Action::kSubscribe),
            "permitted");
  EXPECT_EQ(get_verdict(authority_.issue_token(Action::kAdmin, std::nullopt), Action::kAdmin), "permitted");
  EXPECT_THROW(static_cast<void>(authority_.issue_token(Action::kFace, std::nullopt)), std::invalid_argument);
  EXPECT_THAT(get_verdict(sign_claims({{"sub", "*"}, {"action", "face"}, {"exp", 1e12}}, Action::kFace),
                          Action::kFace),
              HasSubstr("creator 7"));
}

TEST_F(TokenTest, RequiresAnExpiryInTheFuture) {
  EXPECT_THAT(get_verdict(authority_.issue_token(Action::kFace, kCreator, -1s), Action::kFace),
              HasSubstr("expired"));
  EXPECT_THAT(get_verdict(sign_claims({{"sub", "7"}, {"action", "face"}}, Action::kFace), Action::kFace),
              HasSubstr("claim exp"));
}

TEST_F(TokenTest, RefusesAForeignAudienceAndCriticalExtensions) {
  nlohmann::json claims = {{"sub", "7"}, {"action", "face"}, {"exp", 1e12}};
  EXPECT_THAT(get_verdict(sign_claims(claims, Action::kFace, "crit"), Action::kFace), HasSubstr("crit"));
  for (const char* audience : {R"("billing")", R"(["billing"])", "[]", "7"}) {
    claims["aud"] = nlohmann::json::parse(audience);
    EXPECT_THAT(get_verdict(sign_claims(claims, Action::kFace), Action::kFace), HasSubstr("aud")) << audience;
  }
  for (const char* audience : {R"("privacy-relay")", R"(["billing", "privacy-relay"])"}) {
    claims["aud"] = nlohmann::json::parse(audience);
    EXPECT_EQ(get_verdict(sign_claims(claims, Action::kFace), Action::kFace), "permitted") << audience;
  }
}

TEST_F(TokenTest, RefusesAnAdminTokenThatNamesACreator) {
  const nlohmann::json claims = {{"sub", "7"}, {"action", "admin"}, {"exp", 1e12}};
  EXPECT_THAT(get_verdict(sign_claims(claims, Action::kAdmin), Action::kAdmin), HasSubstr("claim sub"));
}

TEST_F(TokenTest, ToleratesAnIssuerWhoseClockIsSlightlyAhead) {
  nlohmann::json claims = {{"sub", "7"}, {"action", "face"}, {"exp", 1e12}, {"nbf", std::time(nullptr) + 5}};
  EXPECT_EQ(get_verdict(sign_claims(claims, Action::kFace), Action::kFace), "permitted");
  claims["nbf"] = std::time(nullptr) + 60;
  EXPECT_THAT(get_verdict(sign_claims(claims, Action::kFace), Action::kFace), HasSubstr("not valid yet"));
}

TEST_F(TokenTest, KeyOfARelayCannotSignAFaceToken) {
  const nlohmann::json claims = {{"sub", "7"}, {"action", "face"}, {"exp", 1e12}};
  EXPECT_EQ(get_verdict(sign_claims(claims, Action::kFace), Action::kFace), "permitted");
  EXPECT_THAT(get_verdict(sign_claims(claims, Action::kPublish), Action::kFace), HasSubstr("not signed"));
}

TEST_F(TokenTest, RefusesEveryModificationAndTruncation) {
  const std::string token = authority_.issue_token(Action::kPublish, kCreator);
  for (std::size_t index = 0; index < token.size(); ++index) {
    for (const char replacement : {token[index] == 'A' ? 'B' : 'A', '\xff'}) {
      std::string modified = token;
      modified[index] = replacement;
      EXPECT_NE(get_verdict(modified, Action::kPublish), "permitted") << index;
    }
    EXPECT_NE(get_verdict(token.substr(0, index), Action::kPublish), "permitted") << index;
  }
}

TEST(ParseCreatorId, AcceptsOnlyDecimalIntegersBelowTheCanaryBit) {
  EXPECT_EQ(parse_creator_id("9223372036854775807"), CreatorId{kCanaryIdBit - 1});
  for (const char* text :
       {"", "-1", "+1", " 1", "1 ", "0x1", "1.0", "9223372036854775808", "99999999999999999999"}) {
    EXPECT_FALSE(parse_creator_id(text)) << text;
  }
}

}  // namespace
}  // namespace privacy_relay
