#pragma once

#include <curl/curl.h>

#include <array>

#include "foundation/http/http_client.h"
#include "foundation/net/socket.h"
#include "foundation/security/openssl_support.h"

namespace privacy_relay {

// The libcurl handle and the buffers of one HttpCall.
class Transfer {
 public:
  Transfer(HttpCall call, const TlsContext& tls_context, Role server_role);
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;

  [[nodiscard]] CURL* get_handle() const { return handle_.get(); }
  [[nodiscard]] const HttpCall& get_call() const { return call_; }
  // Not empty if the call cannot be sent.
  [[nodiscard]] const std::string& get_validation_error() const { return validation_error_; }
  // What the host of the call resolves to. libcurl tries every address.
  void set_server_addresses(const std::vector<SocketAddress>& addresses);
  // Returns and removes the body bytes received so far.
  [[nodiscard]] std::string take_body() { return std::exchange(response_.body, {}); }
  [[nodiscard]] HttpResult take_result(CURLcode code);
  [[nodiscard]] HttpResult make_failure(std::string_view cause) const;

 private:
  void add_header(const std::string& name, const std::string& value);
  static CURLcode configure_tls(CURL* handle, void* ssl_context, void* transfer);
  static int refuse_repetition(void* transfer, char* server_address, char* local_address, int server_port,
                               int local_port);
  static std::size_t append_body(char* data, std::size_t element_size, std::size_t size, void* transfer);

  HttpCall call_;
  const TlsContext& tls_context_;
  Role server_role_;
  bool is_sent_ = false;
  HttpResponse response_;
  std::string validation_error_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  Owned<curl_slist, curl_slist_free_all> headers_;
  Owned<curl_slist, curl_slist_free_all> resolved_names_;
  Owned<CURL, curl_easy_cleanup> handle_{curl_easy_init()};
};

}  // namespace privacy_relay
