#include "controller/events/webhook_client.h"

#include <fmt/format.h>

#include "controller/events/webhook_message.h"

namespace privacy_relay::events {
namespace {

constexpr long kTimeoutSeconds = 15;

int check_stop_token(void* stop_token, curl_off_t /*download_bytes*/, curl_off_t /*downloaded_bytes*/,
                     curl_off_t /*upload_bytes*/, curl_off_t /*uploaded_bytes*/) {
  return static_cast<std::stop_token*>(stop_token)->stop_requested() ? 1 : 0;
}

std::size_t discard_body(char* /*data*/, std::size_t /*element_size*/, std::size_t size, void* /*context*/) {
  return size;
}

}  // namespace

WebhookClient::WebhookClient(EventLoop& loop, EventsConfig config) : loop_(loop), config_(std::move(config)) {
  std::ignore = load_webhook_keys(config_.secret_path);
  CURL* handle = handle_.get();
  curl_easy_setopt(handle, CURLOPT_URL, config_.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT, kTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "privacy-relay");
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, discard_body);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_stop_token);
  if (!config_.ca_path.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, config_.ca_path.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
}

void WebhookClient::send_events(std::vector<Event> events, std::function<void(const std::string&)> on_done) {
  thread_.add_job([this, events = std::move(events), on_done = std::move(on_done)](
                      std::size_t /*thread_index*/, const std::stop_token& stop_token) {
    std::string error;
    try {
      post_events(events, stop_token);
    } catch (const std::runtime_error& failure) {
      error = failure.what();
    }
    loop_.post([on_done, error] { on_done(error); });
  });
}

void WebhookClient::post_events(const std::vector<Event>& events, std::stop_token stop_token) {
  const WebhookMessage message = format_message(events);
  const std::int64_t now = std::time(nullptr);
  Owned<curl_slist, curl_slist_free_all> headers;
  for (const std::string& line :
       {std::string("content-type: application/json"), std::string("expect:"), "webhook-id: " + message.id,
        fmt::format("webhook-timestamp: {}", now),
        "webhook-signature: " + sign_message(message, now, load_webhook_keys(config_.secret_path))}) {
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  }
  CURL* handle = handle_.get();
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, message.body.c_str());
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &stop_token);
  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK) {
    throw std::runtime_error(curl_easy_strerror(code));
  }
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  if (status / 100 != 2) {
    throw std::runtime_error(fmt::format("the status is {}, expected 2xx", status));
  }
}

}  // namespace privacy_relay::events
