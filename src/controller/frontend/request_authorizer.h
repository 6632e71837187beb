#pragma once

#include <mutex>

#include "controller/frontend/client_request.h"
#include "foundation/base/request_quotas.h"
#include "foundation/security/authorizer.h"

namespace privacy_relay::controller {

// Checks the tokens and tickets of placement requests, and charges the tokens' quotas. Thread-safe.
class RequestAuthorizer {
 public:
  RequestAuthorizer(const Authorizer& authorizer, std::string ticket_key, RequestCounters& counters);

  // Sets the request's ticket and credential, or returns its refusal. It accepts the credential that a
  // forwarded request already has.
  [[nodiscard]] std::optional<wire::PlacementResponse> authorize_request(ClientRequest& request,
                                                                         TimePoint now);

 private:
  // What a request offers for one action on one creator.
  struct Claim {
    Action action{};
    CreatorId creator{};
    std::string_view token;
    StreamId stream{};
    std::string_view stream_token;
  };

  [[nodiscard]] std::optional<wire::Error> find_request_error(ClientRequest& request, TimePoint now);
  [[nodiscard]] std::optional<wire::Error> check_claim(const Claim& claim, Credential& credential,
                                                       TimePoint now);

  const Authorizer& authorizer_;
  std::string ticket_key_;
  RequestCounters& counters_;
  std::mutex quota_mutex_;
  RequestQuotas quotas_;
};

}  // namespace privacy_relay::controller
