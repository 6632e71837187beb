#include "foundation/security/keys.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <fstream>

#include "foundation/security/certificates.h"
#include "foundation/security/tls_context.h"
#include "support/loopback.h"
#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

class KeysTest : public testing::Test {
 protected:
  KeysTest() { generate_keys(keys_, HostsByRole{{Role::kRelay, {"relay.example", "192.0.2.1"}}}); }

  std::vector<std::string> export_file_names(Role role) {
    const fs::path output_directory = directory_.get_path() / get_role_name(role);
    export_keys(keys_, role, output_directory);
    EXPECT_NO_THROW(TlsContext(output_directory, role));
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(output_directory)) {
      names.push_back(entry.path().filename());
    }
    return names;
  }

  void install_relay_identity(const fs::path& issuer_directory, const std::string& name,
                              std::chrono::seconds lifetime) {
    const Identity issuer{read_certificate(issuer_directory / "node-ca.crt"),
                          read_private_key(issuer_directory / "node-ca.key")};
    const Identity identity = issue_identity(issuer, name, {"localhost"}, lifetime);
    std::ofstream(keys_ / "relay.crt") << identity.format_certificate();
    std::ofstream(keys_ / "relay.key") << identity.format_private_key();
  }

  TemporaryDirectory directory_;
  fs::path keys_ = directory_.get_path() / "keys";
};

TEST_F(KeysTest, FilesArePrivate) {
  EXPECT_EQ(fs::status(keys_).permissions(), fs::perms::owner_all);
  for (const auto& entry : fs::directory_iterator(keys_)) {
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry.path();
  }
}

TEST_F(KeysTest, ACertificateNamesOnlyTheHostsOfItsRole) {
  const CertificatePointer certificate = read_certificate(keys_ / "relay.crt");
  EXPECT_EQ(X509_check_host(read_certificate(keys_ / "worker.crt").get(), "relay.example", 0, 0, nullptr), 0);
  EXPECT_EQ(X509_check_host(certificate.get(), "relay.example", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "192.0.2.1", 0), 1);
  EXPECT_THAT(
      [&] {
        renew_certificates(keys_, {{Role::kStore, {"a,DNS:b"}}});
      },
      ThrowsMessage<std::invalid_argument>(HasSubstr("a,DNS:b")));
}

TEST_F(KeysTest, ACertificateLastsLessThan825Days) {
  const CertificatePointer certificate = read_certificate(keys_ / "relay.crt");
  int day_count = 0;
  int second_count = 0;
  ASSERT_EQ(ASN1_TIME_diff(&day_count, &second_count, X509_get0_notBefore(certificate.get()),
                           X509_get0_notAfter(certificate.get())),
            1);
  EXPECT_LT(day_count, 825);
}

TEST_F(KeysTest, TheExpiryTimeCoversEveryAuthority) {
  const Identity authority = create_authority("expires soon");
  X509_gmtime_adj(X509_getm_notAfter(authority.certificate.get()), 3600);
  ASSERT_GT(X509_sign(authority.certificate.get(), authority.private_key.get(), EVP_sha256()), 0);
  std::ofstream(keys_ / "ca.crt", std::ios::app) << authority.format_certificate();
  EXPECT_NEAR(TlsContext(keys_, Role::kRelay).get_expiry_time(), std::time(nullptr) + 3600, 600);
}

TEST_F(KeysTest, RevocationsAccumulateAndSpareOtherNodes) {
  for (const char* name : {"first", "second", "third"}) {
    export_node_keys(keys_, Role::kWorker, name, {}, directory_.get_path() / name);
  }
  EXPECT_EQ(revoke_node(keys_, "first"), 1);
  EXPECT_EQ(revoke_node(keys_, "second"), 1);
  const auto load_with_new_bundle = [&](const char* name) {
    fs::copy_file(keys_ / "ca.crt", directory_.get_path() / name / "ca.crt",
                  fs::copy_options::overwrite_existing);
    return TlsContext(directory_.get_path() / name, Role::kWorker).get_role();
  };
  for (const char* name : {"first", "second"}) {
    EXPECT_THAT([&] { load_with_new_bundle(name); }, ThrowsMessage<std::runtime_error>(HasSubstr("revoked")));
  }
  EXPECT_NO_THROW(load_with_new_bundle("third"));
  EXPECT_THROW(revoke_node(keys_, "absent"), std::invalid_argument);
  EXPECT_THROW(revoke_node(keys_, ".."), std::invalid_argument);
  EXPECT_THAT([&] { revoke_certificate(keys_, keys_ / "controller.crt"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("store CA")));
}

TEST_F(KeysTest, RevocationFailsWhileACertificateOfAnotherAuthorityRemainsValid) {
  const fs::path output_directory = directory_.get_path() / "node";
  export_node_keys(keys_, Role::kWorker, "node", {}, output_directory);
  const Identity authority = create_authority("another name");
  std::ofstream(keys_ / "node-ca.crt") << authority.format_certificate();
  std::ofstream(keys_ / "node-ca.key") << authority.format_private_key();
  std::ofstream(keys_ / "ca.crt", std::ios::app) << authority.format_certificate();
  export_node_keys(keys_, Role::kWorker, "node", {}, output_directory);
  EXPECT_THAT(
      [&] { revoke_node(keys_, "node"); },
      ThrowsMessage<std::invalid_argument>(HasSubstr("revoked 1 certificate(s) of \"node\", but 1 remain")));
}

TEST_F(KeysTest, RevocationReachesTheTargetOfALinkedBundle) {
  const fs::path node_directory = directory_.get_path() / "node";
  export_node_keys(keys_, Role::kWorker, "node", {}, node_directory);
  fs::remove(keys_ / "ca.crt");
  fs::create_symlink(node_directory / "ca.crt", keys_ / "ca.crt");
  revoke_node(keys_, "node");
  EXPECT_TRUE(fs::is_symlink(keys_ / "ca.crt"));
  EXPECT_THAT([&] { return TlsContext(node_directory, Role::kWorker).get_role(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("revoked")));
}

TEST_F(KeysTest, GenerationReplacesNoKeyAndDropsNoRevocationList) {
  const PrivateKeyPointer key = read_private_key(keys_ / "relay.key");
  for (const char* name : {"ca.crt", "relay.crt"}) {
    fs::rename(keys_ / name, keys_ / "moved");
    EXPECT_THAT([&] { generate_keys(keys_); },
                ThrowsMessage<std::runtime_error>(HasSubstr(std::string(name) + " is missing")));
    EXPECT_FALSE(fs::exists(keys_ / name));
    EXPECT_EQ(EVP_PKEY_eq(key.get(), read_private_key(keys_ / "relay.key").get()), 1);
    fs::rename(keys_ / "moved", keys_ / name);
  }
}

TEST_F(KeysTest, OnlyControllersAndStoresHaveTheIssuerThatEtcdTrusts) {
  const CertificatePointer issuer = read_certificate(keys_ / kStoreAuthorityFile);
  for (const Role role : {Role::kRelay, Role::kWorker, Role::kController, Role::kStore, Role::kAdmin}) {
    const CertificatePointer certificate = read_certificate(get_certificate_paths(keys_, role).certificate);
    EXPECT_EQ(X509_verify(certificate.get(), X509_get0_pubkey(issuer.get())) == 1,
              role == Role::kController || role == Role::kStore);
  }
}

TEST_F(KeysTest, NothingReplacesTheFaceKey) {
  const std::string face_key = load_face_key(keys_);
  generate_keys(keys_);
  renew_certificates(keys_);
  EXPECT_THROW(export_keys(get_shared_key_directory(), Role::kController, keys_), std::runtime_error);
  EXPECT_EQ(load_face_key(keys_), face_key);
  EXPECT_NE(load_ticket_key(keys_), face_key);
}

TEST_F(KeysTest, ExportsOnlyWhatARoleNeeds) {
  EXPECT_THAT(export_file_names(Role::kClient), UnorderedElementsAre("ca.crt"));
  EXPECT_THAT(export_file_names(Role::kWorker), UnorderedElementsAre("ca.crt", "worker.crt", "worker.key"));
  EXPECT_THAT(export_file_names(Role::kGateway),
              UnorderedElementsAre("ca.crt", "gateway.crt", "gateway.key", "token-publish.secret",
                                   "token-subscribe.secret"));
  EXPECT_THAT(export_file_names(Role::kRelay),
              UnorderedElementsAre("ca.crt", "relay.crt", "relay.key", "token-publish.secret",
                                   "token-subscribe.secret"));
}

TEST_F(KeysTest, ReadsASecretWithBomAndCrlfButNotATruncatedOne) {
  std::ofstream(keys_ / "ticket.secret") << "\xEF\xBB\xBF" << std::string(64, '4') << "\r\n";
  EXPECT_EQ(load_ticket_key(keys_), std::string(32, 'D'));
  std::ofstream(keys_ / "ticket.secret") << "44";
  EXPECT_THAT([&] { return load_ticket_key(keys_); },
              ThrowsMessage<std::runtime_error>(HasSubstr("ticket.secret")));
}

TEST_F(KeysTest, ReloadRefusesInvalidCertificatesAndKeepsThePreviousOne) {
  TlsContext context(keys_, Role::kRelay);
  const SslPointer original = context.create_server_session();
  const auto is_original_in_use = [&] {
    return X509_cmp(SSL_get_certificate(original.get()),
                    SSL_get_certificate(context.create_server_session().get())) == 0;
  };
  const auto expect_refusal = [&](const std::string& cause) {
    EXPECT_THAT([&] { context.reload(); }, ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
    EXPECT_TRUE(is_original_in_use());
  };
  install_relay_identity(keys_, "relay", -1h);
  expect_refusal("expired");
  install_relay_identity(keys_, "worker", 1h);
  expect_refusal("common name");
  install_relay_identity(get_shared_key_directory(), "relay", 1h);
  expect_refusal("not valid under");
  fs::copy_file(keys_ / "worker.key", keys_ / "relay.key", fs::copy_options::overwrite_existing);
  expect_refusal("mismatch");
  std::ofstream(keys_ / "relay.crt") << "not PEM";
  expect_refusal("relay.crt");

  renew_certificates(keys_);
  context.reload();
  EXPECT_FALSE(is_original_in_use());
}

TEST_F(KeysTest, RefusesToCompleteADirectoryWithoutAnIrreplaceableKey) {
  for (const char* name : {"face-encryption.secret", "relay.key"}) {
    fs::remove(keys_ / name);
    EXPECT_THAT([&] { generate_keys(keys_, HostsByRole{}); },
                ThrowsMessage<std::runtime_error>(HasSubstr(name)));
    EXPECT_FALSE(fs::exists(keys_ / name));
  }
}

TEST_F(KeysTest, RefusesToExportARevokedCertificate) {
  revoke_certificate(keys_, keys_ / "relay.crt");
  EXPECT_THAT([&] { export_file_names(Role::kRelay); },
              ThrowsMessage<std::runtime_error>(HasSubstr("is revoked")));
  EXPECT_FALSE(export_file_names(Role::kWorker).empty());
}

TEST_F(KeysTest, RefusesToRevokeAnAuthority) {
  EXPECT_THAT([&] { revoke_certificate(keys_, keys_ / "node-ca.crt"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("CA's own")));
}

}  // namespace
}  // namespace privacy_relay
