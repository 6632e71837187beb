#include "relay/audit/seal_service.h"

#include <algorithm>
#include <ctime>

#include "relay/audit/http_messages.h"

namespace privacy_relay::audit {
namespace {

constexpr Duration kRingPeriod = 500ms;
// A relay asks one of at most 9 controllers every 2 s, in turn.
constexpr Duration kMaxSilence = 20s;
constexpr std::size_t kMaxContactCount = 20'000;
constexpr std::size_t kMaxContactBytes = 1024;
constexpr int kMaxHashCount = 1024;
constexpr int kCopyCandidateCount = 3;
// A scale-in stops many relays at once.
constexpr int kHandoverCandidateCount = 256;

}  // namespace

SealService::SealService(Runtime& runtime, HttpServer& server, SealKey key,
                         std::filesystem::path history_path, Duration max_lease_duration)
    : runtime_(runtime),
      key_(std::move(key)),
      history_(std::move(history_path), max_lease_duration),
      ring_timer_(runtime, kRingPeriod, [this] {
        update_ring();
        history_.save_changes();
      }) {
  server.add_route("POST", kSealsPath, [this](const HttpRequest& http_request) {
    SealRequest request;
    if (std::optional<HttpResponse> refusal = find_refusal(http_request, Role::kRelay, request)) {
      return *refusal;
    }
    if (request.block_hashes_size() > kMaxHashCount || request.relay().ByteSizeLong() > kMaxContactBytes) {
      return make_error_response(400, "the request has too many hashes, or too long a name");
    }
    return make_response(handle_request(request));
  });
  server.add_route("POST", kRelaysPath, [this](const HttpRequest& http_request) {
    if (RelayList body;
        std::optional<HttpResponse> refusal = find_refusal(http_request, Role::kAdmin, body)) {
      return *refusal;
    }
    return make_response(history_.get_list());
  });
}

SealResponse SealService::handle_request(const SealRequest& request) {
  const RelayAddress& relay = request.relay();
  history_.record_request(relay);
  if (relay.has_stopped()) {
    contacts_.erase(relay.name());
  } else if (!relay.http_address().empty() &&
             (contacts_.size() < kMaxContactCount || contacts_.contains(relay.name()))) {
    contacts_[relay.name()] = {relay, runtime_.now()};
  }
  SealResponse response;
  for (const std::string& hash : request.block_hashes()) {
    *response.add_seals() = key_.create_seal(hash, static_cast<std::uint64_t>(std::time(nullptr)));
  }
  // The ring's order from the opposite relay spreads the copies evenly. Other failure domains come first.
  const auto position = static_cast<std::size_t>(
      std::ranges::lower_bound(ring_, std::array{relay.failure_domain(), relay.name(), std::string()}) -
      ring_.begin());
  const int candidate_count = relay.has_stopped() ? kHandoverCandidateCount : kCopyCandidateCount;
  for (const bool is_same_domain : {false, true}) {
    for (std::size_t offset = 0; offset < ring_.size() && response.copy_addresses_size() < candidate_count;
         ++offset) {
      const auto& [failure_domain, name, address] =
          ring_[(position + ring_.size() / 2 + offset) % ring_.size()];
      if (name != relay.name() && (failure_domain == relay.failure_domain()) == is_same_domain) {
        response.add_copy_addresses(address);
      }
    }
  }
  return response;
}

void SealService::update_ring() {
  const TimePoint now = runtime_.now();
  std::erase_if(contacts_, [now](const auto& entry) { return now - entry.second.time > kMaxSilence; });
  ring_.clear();
  for (const auto& [name, contact] : contacts_) {
    ring_.push_back({contact.relay.failure_domain(), name, contact.relay.http_address()});
  }
  std::ranges::sort(ring_);
}

}  // namespace privacy_relay::audit
