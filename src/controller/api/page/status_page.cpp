#include "controller/api/page/status_page.h"

#include <fmt/format.h>

#include "content/frame/picture.h"
#include "controller/api/admin_routes.h"
#include "status_page_assets.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kPictureTimeout = 2s;
constexpr std::size_t kMaxPictureRequestCount = 16;
constexpr std::chrono::seconds kSubscribeTokenLifetime{60};

// The page connects to other controllers to find one that answers.
constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; connect-src https:; img-src data:; frame-ancestors 'none'";

void add_asset_route(HttpServer& server, const PageAsset& asset) {
  server.add_route("GET", asset.path, [&asset](const HttpRequest& /*request*/) {
    return HttpResponse{.body = asset.body,
                        .content_type = asset.content_type,
                        .headers = {{"content-security-policy", kContentSecurityPolicy},
                                    {"x-content-type-options", "nosniff"}}};
  });
}

// A binary PGM image, which has only the luma of a picture. A black frame of unknown dimensions is one tile.
HttpResponse make_picture_response(const OutputFrame& frame) {
  const Dimensions dimensions = get_tile_count(frame.dimensions) == 0 ? Dimensions{1, 1} : frame.dimensions;
  const bool is_picture = frame.format == FrameFormat::kPicture && dimensions == frame.dimensions;
  const std::size_t width = dimensions.column_count * (is_picture ? 1 : kTileSideSamples);
  const std::size_t height = dimensions.row_count * (is_picture ? 1 : kTileSideSamples);
  HttpResponse response{.body = fmt::format("P5\n{} {}\n255\n", width, height),
                        .content_type = "image/x-portable-graymap",
                        .headers = {{"cache-control", "no-store"},
                                    {"x-sequence-number", std::to_string(to_integer(frame.sequence))}}};
  if (frame.black_reason) {
    response.headers["x-black-reason"] = get_name(*frame.black_reason);
    response.body.append(width * height, '\0');
    return response;
  }
  if (parse_dimensions(frame.format, frame.payload.view()) != dimensions) {
    return make_error_response(502, "the relay sent a frame whose size does not match its dimensions");
  }
  if (is_picture) {
    response.body += to_string_view(frame.payload.view().subspan(kPictureHeaderBytes, width * height));
    return response;
  }
  for (std::size_t row = 0; row < height; ++row) {
    for (std::size_t column = 0; column < dimensions.column_count; ++column) {
      const ByteView tile =
          get_tile(frame.payload.view(), row / kTileSideSamples * dimensions.column_count + column);
      response.body +=
          to_string_view(tile.subspan(row % kTileSideSamples * kTileSideSamples, kTileSideSamples));
    }
  }
  return response;
}

}  // namespace

class StatusPage::PictureRequest : public SubscriptionHandler {
 public:
  PictureRequest(StatusPage& page, CreatorId creator, HttpReply reply)
      : runtime_(page.runtime_),
        reply_(std::move(reply)),
        subscription_(page.subscriber_.subscribe({.creator = creator}, *this)),
        timer_(runtime_.create_timer([this, &page] {
          reply_(make_error_response(
              504, fmt::format("the stream emitted no frame within {:g} s", to_seconds(kPictureTimeout))));
          page.picture_requests_.remove_if([this](const PictureRequest& other) { return &other == this; });
        })) {
    timer_->arm_at(runtime_.now() + kPictureTimeout);
  }

 private:
  void on_frame(const OutputFrame& frame) override {
    // One message can deliver a long run of black frames before the timer ends the subscription.
    if (!std::exchange(has_frame_, true)) {
      finish_request(make_picture_response(frame));
    }
  }

  void on_protocol_violation(const OutputFrame& /*frame*/, SequenceNumber /*expected*/) override {}

  void on_finished(const std::optional<wire::Error>& error) override {
    finish_request(make_error_response(!error || error->code() == wire::UNKNOWN_STREAM ? 404 : 503,
                                       error ? error->description() : "the stream has ended"));
  }

  // Only the first reply is sent. The timer destroys the subscription, which on_frame() must not do.
  void finish_request(const HttpResponse& response) {
    reply_(response);
    timer_->arm_at(runtime_.now());
  }

  Runtime& runtime_;
  HttpReply reply_;
  std::unique_ptr<Subscription> subscription_;
  std::unique_ptr<Timer> timer_;
  bool has_frame_ = false;
};

StatusPage::StatusPage(HttpServer& server, Runtime& runtime,
                       const std::vector<std::string>& controller_addresses, const TokenAuthority& authority)
    : runtime_(runtime),
      authority_(authority),
      controllers_(runtime, controller_addresses),
      subscriber_(runtime, controllers_, [&authority](CreatorId creator) {
        return authority.issue_token(Action::kSubscribe, creator, kSubscribeTokenLifetime);
      }) {
  for (const PageAsset& asset : kPageAssets) {
    add_asset_route(server, asset);
  }
  server.add_deferred_route("GET", "/v1/creators/{creator}/picture",
                            [this](const HttpRequest& request, HttpReply reply) {
                              handle_picture_request(request, std::move(reply));
                            });
}

StatusPage::~StatusPage() = default;

void StatusPage::handle_picture_request(const HttpRequest& request, HttpReply reply) {
  const std::optional<CreatorId> creator = parse_creator_id(request.path_parameters.at("creator"));
  if (const std::optional<HttpResponse> denial = find_admin_denial(authority_, request)) {
    reply(*denial);
  } else if (!creator) {
    reply(make_error_response(400, "the creator ID must be a decimal integer below 2^63"));
  } else if (picture_requests_.size() >= kMaxPictureRequestCount) {
    reply(make_error_response(503,
                              fmt::format("{} picture requests are in progress", picture_requests_.size())));
  } else {
    picture_requests_.emplace_back(*this, *creator, std::move(reply));
  }
}

}  // namespace privacy_relay::controller
