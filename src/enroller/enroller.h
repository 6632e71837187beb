#pragma once

#include <map>

#include "client/api/failover_http_client.h"
#include "enroller/enrollment.h"
#include "foundation/base/metrics.h"
#include "foundation/config/config.h"
#include "foundation/http/http_server.h"
#include "foundation/process/job_threads.h"

namespace privacy_relay::enroller {

inline constexpr std::size_t kMaxRequestBodyBytes = std::size_t{24} << 20U;

// Serves the face API's two PUT routes with photographs as the body. It replaces them with a reference face
// and passes the request on to a controller, with the client's token, so it holds no secret and decides no
// write.
class Enroller {
 public:
  // All arguments must outlive it. Throws std::runtime_error unless the detector can recognize faces.
  Enroller(EventLoop& loop, HttpServer& server, const Config& config, std::size_t thread_count,
           const Metrics& metrics);

 private:
  struct Enrollment {
    HttpCall call;  // To the controllers.
    HttpReply reply;
    std::string digest;  // Of the photographs.
    std::vector<std::string> photographs;
  };
  struct CachedReference {
    std::string reference;
    TimePoint expiry;
  };

  void handle_request(const HttpRequest& request, const HttpReply& reply);
  void start_enrollment(std::uint64_t id);
  void write_reference(std::uint64_t id, const std::string& reference);
  void finish_request(std::uint64_t id, const HttpResponse& response);
  void count_outcome(const std::string& outcome) const;

  EventLoop& loop_;
  Metrics metrics_;
  FailoverHttpClient controllers_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Enrollment> enrollments_;
  // By digest. A redirect makes the client send the same photographs again.
  std::map<std::string, CachedReference> recent_references_;
  PeriodicTimer expiry_timer_;
  std::vector<Detector> detectors_;  // One for each thread.
  JobThreads threads_;
};

}  // namespace privacy_relay::enroller
