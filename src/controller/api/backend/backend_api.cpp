#include "controller/api/backend/backend_api.h"

#include "content/verify/reference_check.h"
#include "controller/api/backend/guest_routes.h"
#include "foundation/http/api_request.h"
#include "protocol/codec.h"

namespace privacy_relay::controller {
namespace {

constexpr std::size_t kMaxRefusalBytes = 500;

}  // namespace

BackendApi::BackendApi(EventLoop& loop, HttpServer& server, const Authorizer& authorizer,
                       const Config& config)
    : loop_(loop),
      server_(server),
      authorizer_(authorizer),
      config_(config),
      stream_monitor_(loop,
                      [this](const events::Event& event) {
                        if (event_service_) {
                          event_service_->add_condition(event);
                        }
                      }),
      audit_routes_(loop, server, authorizer, config) {}

ControllerOptions BackendApi::add_observers(ControllerOptions options) {
  options.on_stream_reports = std::bind_front(&StreamMonitor::add_reports, &stream_monitor_);
  options.has_events = !config_.events.url.empty();
  options.on_refusal = std::bind_front(&BackendApi::report_refusal, this);
  return options;
}

void BackendApi::start_services(Controller& controller, store::Store& store, std::string_view face_key,
                                const Metrics& metrics) {
  stream_routes_.emplace(loop_, server_, authorizer_, controller.get_stream_records(), stream_monitor_,
                         config_.registry.lease);
  const bool has_guests = config_.verifier == VerifierKind::kRegions;
  registry::add_face_routes(
      server_, loop_, controller.get_registry(), authorizer_,
      [this](std::string_view reference) { return verify::find_reference_format_error(config_, reference); },
      has_guests ? create_guest_merge(loop_) : nullptr);
  if (has_guests) {
    add_guest_routes(server_, loop_, controller.get_registry(), authorizer_);
  }
  // For gateway::RefusalReporter.
  server_.add_route("POST", "/gateway/refusals/{creator}", [this](const HttpRequest& request) {
    if (request.peer_role != Role::kGateway) {
      throw RequestError(403, "this endpoint requires the gateway certificate");
    }
    report_refusal(parse_creator(request.path_parameters.at("creator")),
                   make_error(wire::UNAVAILABLE, request.body.substr(0, kMaxRefusalBytes)));
    return HttpResponse{.body = "{}\n"};
  });
  if (!config_.events.url.empty()) {
    event_service_.emplace(
        loop_, store, controller, config_.events, face_key,
        std::bind_front(&events::WebhookClient::send_events, &webhook_client_.emplace(loop_, config_.events)),
        metrics);
  }
}

void BackendApi::report_refusal(CreatorId creator, const wire::Error& error) {
  if (event_service_) {
    event_service_->add_refusal(creator, error);
  }
}

}  // namespace privacy_relay::controller
