#include "media/ingest/process/rtmps_listener.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <thread>

#include "foundation/net/event_loop.h"
#include "foundation/net/socket.h"
#include "foundation/security/openssl_support.h"
#include "media/ingest/control_socket.h"
#include "media/ingest/rtmp_connection.h"
#include "media/video/codec_record.h"

namespace privacy_relay::ingest {
namespace {

// From a connection to its admission, and for a silent phone.
constexpr std::chrono::seconds kTimeout = 10s;
// Each has a thread, which counts against the task limit that the gateway's codecs share. Beyond it, the host
// with the most connections loses its oldest, so that it cannot keep a phone out.
constexpr std::size_t kMaxAnonymousConnectionCount = 128;

struct Disconnection : std::exception {};

RtmpConnection::Transport create_transport(SSL* session) {
  return {[session](std::span<char> bytes) {
            for (std::size_t count = 0; !bytes.empty(); bytes = bytes.subspan(count)) {
              if (SSL_read_ex(session, bytes.data(), bytes.size(), &count) != 1) {
                throw Disconnection();
              }
            }
          },
          [session](std::string_view bytes) {
            if (SSL_write(session, bytes.data(), static_cast<int>(bytes.size())) <= 0) {
              throw Disconnection();
            }
          }};
}

// `anonymous_token` shares the ownership of `socket`.
void serve_phone(SSL_CTX* context, const FileDescriptor& socket, const std::string& address,
                 std::shared_ptr<FileDescriptor>& anonymous_token) {
  const timeval timeout{.tv_sec = kTimeout.count()};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(socket.get(), SOL_SOCKET, option, &timeout, sizeof(timeout));
  }
  const Owned<SSL, SSL_free> session(SSL_new(context));
  check_openssl(session && SSL_set_fd(session.get(), socket.get()) == 1, "create a TLS session");
  if (SSL_accept(session.get()) != 1) {
    // A load balancer's health check closes its connection without an error.
    check_openssl(ERR_peek_error() == 0, "complete the TLS handshake");
    return;
  }
  RtmpConnection connection(create_transport(session.get()));
  const RtmpTarget target = connection.read_target();
  const GatewayRequest request("rtmp", address, target.path, target.query);
  if (request.answer.status != Answer::kAccepted) {
    connection.refuse_publisher(request.answer.text);
    SSL_shutdown(session.get());
    return;
  }
  anonymous_token.reset();
  connection.accept_publisher();
  while (const std::optional<RtmpMessage> message = connection.read_media()) {
    const CodecRecordHeader header{.kind = message->type == RtmpMessageType::kVideo
                                               ? CodecRecordKind::kPicture
                                               : CodecRecordKind::kSound,
                                   .timestamp = std::chrono::milliseconds(message->timestamp)};
    if (!write_codec_record(request.socket.get(), header, to_bytes(message->body))) {
      return;
    }
  }
}

}  // namespace

RtmpsListener::RtmpsListener(const std::string& address) : socket_(create_listening_socket(address)) {}

void RtmpsListener::set_certificate(const std::string& pem) {
  const auto open_pem = [&pem] {
    return Owned<BIO, BIO_free>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  };
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  // librtmp with GnuTLS takes a session ticket for a failed read.
  SSL_CTX_set_num_tickets(context.get(), 0);
  const auto certificates = open_pem();
  const auto read_certificate = [&] {
    return CertificatePointer(PEM_read_bio_X509(certificates.get(), nullptr, nullptr, nullptr));
  };
  check_openssl(SSL_CTX_use_certificate(context.get(), read_certificate().get()) == 1,
                "use gateway.certificate_path");
  while (const CertificatePointer issuer = read_certificate()) {
    SSL_CTX_add1_chain_cert(context.get(), issuer.get());
  }
  ERR_clear_error();
  const PrivateKeyPointer key(
      PEM_read_bio_PrivateKey(open_pem().get(), nullptr, nullptr, const_cast<char*>("")));
  check_openssl(
      SSL_CTX_use_PrivateKey(context.get(), key.get()) == 1 && SSL_CTX_check_private_key(context.get()) == 1,
      "use the key of gateway.certificate_path");
  const std::lock_guard lock(mutex_);
  context_ = context;
}

void RtmpsListener::accept_connections() {
  while (true) {
    pollfd request{.fd = socket_.get(), .events = POLLIN};
    poll(&request, 1, 1000);
    try {
      accept_connection();
    } catch (const std::system_error& error) {
      spdlog::warn("closed an RTMPS connection, for which no thread can be started: {}", error.what());
    }
    close_anonymous_connections();
  }
}

void RtmpsListener::accept_connection() {
  SocketAddress peer{};
  socklen_t peer_bytes = sizeof(peer);
  auto socket =
      std::make_shared<FileDescriptor>(accept4(socket_.get(), &peer.generic, &peer_bytes, SOCK_CLOEXEC));
  if (!*socket) {
    return;
  }
  const std::string address = format_socket_address(peer);
  std::shared_ptr<FileDescriptor> token(socket.get(),
                                        [socket](FileDescriptor* /*same*/) mutable { socket = {}; });
  anonymous_connections_.push_back({read_boot_clock() + kTimeout, parse_address(address).host, token});
  const std::lock_guard lock(mutex_);
  std::thread([context = context_, socket, address, token = std::move(token)]() mutable {
    try {
      serve_phone(context.get(), *socket, address, token);
    } catch (const Disconnection&) {  // NOLINT(bugprone-empty-catch): the gateway logs the stream's end.
    } catch (const std::exception& error) {
      spdlog::warn("closed the RTMPS connection of {}: {}", address, error.what());
    }
  }).detach();
}

void RtmpsListener::close_anonymous_connections() {
  std::erase_if(anonymous_connections_, [](const auto& connection) { return connection.socket.expired(); });
  if (anonymous_connections_.size() > kMaxAnonymousConnectionCount) {
    std::map<std::string_view, int> counts;
    for (const AnonymousConnection& connection : anonymous_connections_) {
      ++counts[connection.host];
    }
    const auto count_connections = [&counts](const auto& connection) { return counts[connection.host]; };
    std::ranges::max_element(anonymous_connections_, {}, count_connections)->deadline = {};
  }
  std::erase_if(anonymous_connections_, [now = read_boot_clock()](const AnonymousConnection& connection) {
    const std::shared_ptr<FileDescriptor> socket = connection.socket.lock();
    if (socket && connection.deadline < now) {
      shutdown(socket->get(), SHUT_RDWR);
    }
    return connection.deadline < now;
  });
}

}  // namespace privacy_relay::ingest
