#pragma once

#include "controller/api/backend/audit_routes.h"
#include "controller/api/backend/stream_routes.h"
#include "controller/events/event_service.h"
#include "controller/events/webhook_client.h"

namespace privacy_relay::controller {

// A controller's part of docs/reference/backend-api.md and docs/reference/events.md. Construct it before the
// controller, whose destructor refuses the waiting requests. All arguments must outlive the loop's last run.
class BackendApi {
 public:
  BackendApi(EventLoop& loop, HttpServer& server, const Authorizer& authorizer, const Config& config);

  // Returns `options` with this object's observers.
  [[nodiscard]] ControllerOptions add_observers(ControllerOptions options);
  // Adds the routes, and starts the events if events.url is set.
  void start_services(Controller& controller, store::Store& store, std::string_view face_key,
                      const Metrics& metrics);

 private:
  void report_refusal(CreatorId creator, const wire::Error& error);

  EventLoop& loop_;
  HttpServer& server_;
  const Authorizer& authorizer_;
  const Config& config_;
  StreamMonitor stream_monitor_;
  AuditRoutes audit_routes_;
  std::optional<StreamRoutes> stream_routes_;
  std::optional<events::WebhookClient> webhook_client_;
  std::optional<events::EventService> event_service_;
};

}  // namespace privacy_relay::controller
