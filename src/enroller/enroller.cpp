#include "enroller/enroller.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "content/transform/reference_format.h"
#include "foundation/http/api_request.h"
#include "foundation/http/multipart.h"
#include "media/video/codec_process.h"

namespace privacy_relay::enroller {
namespace {

constexpr Duration kHedgeDelay = 300ms;
constexpr Duration kAuthorizationTimeout = 5s;
// A write can wait for a lease.
constexpr Duration kWriteTimeout = 15s;
constexpr Duration kCacheDuration = 30s;
constexpr std::size_t kMaxEnrollmentCount = 32;

HttpResponse make_refusal(const EnrollmentError& error) {
  nlohmann::ordered_json body = {{"error", error.what()}, {"cause", error.cause}};
  if (error.photograph_index) {
    body["photograph_index"] = *error.photograph_index;
  }
  return make_json_response(body, 422);
}

HttpResponse copy_response(const HttpResult& result) {
  if (!result.error.empty()) {
    return make_error_response(503, result.error);
  }
  HttpResponse response{.status = result.response.status, .body = result.response.body};
  if (const auto location = result.response.headers.find("location");
      location != result.response.headers.end()) {
    response.headers.insert(*location);
  }
  return response;
}

// The decoder also reads hundreds of other formats, which nobody should be able to send to it.
void check_formats(const std::vector<std::string_view>& photographs) {
  for (std::size_t index = 0; index < photographs.size(); ++index) {
    const std::string_view file = photographs[index];
    const std::string_view brand = file.substr(std::min<std::size_t>(4, file.size()), 8);
    if (!file.starts_with("\xff\xd8\xff") && !file.starts_with("\x89PNG") &&
        !(file.starts_with("RIFF") && brand.ends_with("WEBP")) && brand != "ftypheic" &&
        brand != "ftypheix" && brand != "ftypmif1" && brand != "ftypavif") {
      throw EnrollmentError(
          "unsupported_format",
          fmt::format("the photograph's format is {}, expected JPEG, PNG, WebP, HEIC or AVIF",
                      find_file_format(file).value_or("unknown")),
          index);
    }
  }
}

std::string compute_digest(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(to_bytes(bytes).data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

Buffer decode_uploaded_photograph(const std::string& file) {
  try {
    return decode_photograph_bytes(file);
  } catch (const UndecodablePhotograph& error) {
    throw EnrollmentError("undecodable", error.what());
  }
}

}  // namespace

Enroller::Enroller(EventLoop& loop, HttpServer& server, const Config& config, std::size_t thread_count,
                   const Metrics& metrics)
    : loop_(loop),
      metrics_(metrics),
      controllers_(loop, config.get_cell_http_addresses()),
      expiry_timer_(loop, 1s,
                    [this] {
                      std::erase_if(recent_references_,
                                    [this](const auto& entry) { return entry.second.expiry <= loop_.now(); });
                    }),
      threads_(thread_count) {
  threads_.set_idle_priority();
  while (detectors_.size() < thread_count) {
    detectors_.emplace_back(Detector::load_plugin(config.transforms.at(0)), config.video.model_directory)
        .require_recognition();
  }
  server.set_max_body_bytes(kMaxRequestBodyBytes);
  for (const char* pattern : {"/v1/faces/{creator}", "/v1/faces/{creator}/guests/{guest}"}) {
    server.add_deferred_route("PUT", pattern, std::bind_front(&Enroller::handle_request, this));
  }
}

void Enroller::handle_request(const HttpRequest& request, const HttpReply& reply) {
  const CreatorId creator = parse_creator(request.path_parameters.at("creator"));
  check_query_parameters(
      request, {"expected_version", "request_id", "stale_conflict", "redirect_on_conflict", "expires_at"});
  const std::vector<std::string_view> photographs = split_body_parts(request);
  if (request.get_bearer_token().empty()) {
    throw RequestError(401, "the header 'Authorization: Bearer <token>' is missing");
  }
  try {
    check_photograph_count(photographs.size());
    check_formats(photographs);
  } catch (const EnrollmentError& error) {
    count_outcome(error.cause);
    reply(make_refusal(error));
    return;
  }
  if (enrollments_.size() >= kMaxEnrollmentCount) {
    throw RequestError(503, fmt::format("{} enrollments are in progress; retry", enrollments_.size()));
  }
  // The attempts on several controllers must be one write.
  std::map<std::string, std::string> parameters = request.query_parameters;
  parameters.try_emplace("request_id", fmt::format("{:016x}", loop_.generate_random()));
  const std::uint64_t id = ++last_id_;
  Enrollment& enrollment = enrollments_[id] = {.call = {.method = "PUT",
                                                        .target = format_target(request.path, parameters),
                                                        .bearer_token = request.get_bearer_token()},
                                               .reply = reply,
                                               .digest = std::to_string(to_integer(creator)),
                                               .photographs = {photographs.begin(), photographs.end()}};
  for (const std::string_view photograph : photographs) {
    enrollment.digest += compute_digest(photograph);
  }
  // Nothing is decoded until a controller has accepted the token.
  controllers_.send({.target = fmt::format("/v1/faces/{}", to_integer(creator)),
                     .bearer_token = enrollment.call.bearer_token},
                    kHedgeDelay, loop_.now() + kAuthorizationTimeout, [this, id](const HttpResult& result) {
                      if (result.response.status == 200 || result.response.status == 404) {
                        start_enrollment(id);
                      } else {
                        finish_request(id, copy_response(result));
                      }
                    });
}

void Enroller::start_enrollment(std::uint64_t id) {
  Enrollment& enrollment = enrollments_.at(id);
  std::vector<std::string> photographs = std::exchange(enrollment.photographs, {});
  if (const auto cached = recent_references_.find(enrollment.digest); cached != recent_references_.end()) {
    write_reference(id, cached->second.reference);
    return;
  }
  threads_.add_job(
      [this, id, photographs = std::move(photographs)](std::size_t thread_index, const std::stop_token&) {
        try {
          const std::string reference = enroll_photographs(
              detectors_[thread_index], photographs.size(),
              [&](std::size_t index) { return decode_uploaded_photograph(photographs[index]); });
          count_outcome("accepted");
          loop_.post([this, id, reference] {
            recent_references_[enrollments_.at(id).digest] = {reference, loop_.now() + kCacheDuration};
            write_reference(id, reference);
          });
        } catch (const EnrollmentError& error) {
          count_outcome(error.cause);
          loop_.post([this, id, response = make_refusal(error)] { finish_request(id, response); });
        } catch (const std::exception& error) {
          count_outcome("failed");
          spdlog::error("an enrollment has failed: {}", error.what());
          loop_.post([this, id, response = make_error_response(503, error.what())] {
            finish_request(id, response);
          });
        }
      });
}

void Enroller::write_reference(std::uint64_t id, const std::string& reference) {
  HttpCall call = enrollments_.at(id).call;
  call.body = reference;
  controllers_.send(std::move(call), kHedgeDelay, loop_.now() + kWriteTimeout,
                    [this, id](const HttpResult& result) { finish_request(id, copy_response(result)); });
}

void Enroller::finish_request(std::uint64_t id, const HttpResponse& response) {
  enrollments_.extract(id).mapped().reply(response);
}

void Enroller::count_outcome(const std::string& outcome) const {
  metrics_
      .add_counter("enrollments_total", "Sets of photographs: accepted, failed, or the cause of the refusal.",
                   {{"outcome", outcome}})
      .Increment();
}

}  // namespace privacy_relay::enroller
