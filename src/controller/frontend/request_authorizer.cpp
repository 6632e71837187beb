#include "controller/frontend/request_authorizer.h"

#include "controller/admission/placement_errors.h"
#include "controller/admission/ticket.h"
#include "protocol/stream_token.h"

namespace privacy_relay::controller {
namespace {

// For one token and creator. Thousands of viewers may share a token, and locate their stream together.
constexpr double kRequestsPerSecond = 1000;
constexpr Duration kRequestBurst = 5s;

}  // namespace

RequestAuthorizer::RequestAuthorizer(const Authorizer& authorizer, std::string ticket_key,
                                     RequestCounters& counters)
    : authorizer_(authorizer),
      ticket_key_(std::move(ticket_key)),
      counters_(counters),
      quotas_(kRequestsPerSecond, 1, kRequestBurst) {}

std::optional<wire::PlacementResponse> RequestAuthorizer::authorize_request(ClientRequest& request,
                                                                            TimePoint now) {
  const std::optional<wire::Error> error = find_request_error(request, now);
  if (!error) {
    return std::nullopt;
  }
  wire::PlacementResponse response = make_refusal(*error);
  response.set_request_id(request.get_request_id());
  counters_.count_response(request.get_type(), response);
  return response;
}

std::optional<wire::Error> RequestAuthorizer::find_request_error(ClientRequest& request, TimePoint now) {
  Claim claim;
  if (const auto* admission = std::get_if<wire::AdmitRequest>(&request.message)) {
    claim = {Action::kPublish, CreatorId{admission->creator_id()}, admission->token()};
  } else if (const auto* lookup = std::get_if<wire::LocateRequest>(&request.message)) {
    claim = {Action::kSubscribe, CreatorId{lookup->creator_id()}, lookup->token(),
             StreamId{lookup->stream_id()}, lookup->stream_token()};
  } else {
    const auto& resume = std::get<wire::ResumeRequest>(request.message);
    std::optional<wire::TicketContent> ticket = verify_ticket(resume.ticket(), ticket_key_);
    if (!ticket) {
      return make_error(wire::UNAUTHORIZED, "the ticket's signature is invalid");
    }
    request.ticket = std::move(*ticket);
    claim = {Action::kPublish, CreatorId{request.ticket.creator_id()}, resume.token(),
             StreamId{request.ticket.stream_id()}, resume.stream_token()};
  }
  if (is_canary_id(claim.creator)) {
    return make_error(wire::MALFORMED,
                      fmt::format("creator_id is {}; it must be below 2^63", to_integer(claim.creator)));
  }
  return request.credential == Credential::kNone ? check_claim(claim, request.credential, now) : std::nullopt;
}

std::optional<wire::Error> RequestAuthorizer::check_claim(const Claim& claim, Credential& credential,
                                                          TimePoint now) {
  const auto& [action, creator, token, stream, stream_token] = claim;
  const std::optional<std::string> denial = authorizer_.find_denial(token, action, creator);
  if (denial &&
      !is_same_stream_token(derive_stream_token(action, stream, creator, ticket_key_), stream_token)) {
    return make_error(wire::UNAUTHORIZED, *denial);
  }
  const std::lock_guard lock(quota_mutex_);
  RateLimiter& quota = quotas_.get_limiter(
      get_quota_key(identifies_client(denial) ? token : stream_token, to_integer(creator)), now);
  if (!quota.has_tokens(now)) {
    return make_unavailable_error("the token has sent too many requests for this creator");
  }
  quota.consume_tokens(1, 0);
  credential = denial ? Credential::kStreamToken : Credential::kToken;
  return std::nullopt;
}

}  // namespace privacy_relay::controller
