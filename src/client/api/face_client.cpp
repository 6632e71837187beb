#include "client/api/face_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "client/api/failover_http_client.h"
#include "foundation/http/http_server.h"

namespace privacy_relay {
namespace {

using nlohmann::json;

// Far above the normal latency of each kind of call.
constexpr Duration kHedgeDelay = 300ms;
constexpr Duration kImportHedgeDelay = 3s;
constexpr std::size_t kMaxConcurrentImportCalls = 4;
constexpr std::size_t kMaxFacesPerImportCall = 1000;
// Leaves room for one more face of the maximum size.
constexpr std::size_t kImportBodyBytes = kMaxHttpRequestBodyBytes - 2 * kMaxReferenceBytes;

std::string get_string_field(const json& body, const char* name) {
  return body.contains(name) && body[name].is_string() ? body[name].get<std::string>() : "";
}

FaceResult parse_face_result(const HttpResult& result, bool is_read) {
  const int status = result.response.status;
  const json body = json::parse(result.response.body, nullptr, /*allow_exceptions=*/false);
  std::uint64_t version = 0;
  FaceResult face;
  const bool is_valid = absl::SimpleAtoi(get_string_field(body, "version"), &version) &&
                        absl::Base64Unescape(get_string_field(body, "reference_base64"), &face.reference);
  face.version = FaceVersion{version};
  if (is_valid && (status == 200 || (is_read && status == 404))) {
    face.status = FaceStatus::kOk;
    return face;
  }
  if (is_valid && status == 409 && result.has_other_attempts && body.contains("may_have_applied")) {
    face.error = fmt::format(
        "an attempt without an answer may have been applied, and later writes have since created version {}",
        version);
    return face;
  }
  if (is_valid && status == 409) {
    face.status = FaceStatus::kConflict;
  } else if (status >= 400) {
    face.status = FaceStatus::kInvalid;
  }
  face.error = describe_http_error(result);
  return face;
}

}  // namespace

class FaceClient::Implementation {
 public:
  struct Import {
    std::string token;
    std::function<std::optional<ImportedFace>()> get_next_face;
    std::function<void(ImportResult)> on_result;
    ImportResult result;
    std::size_t call_count = 0;  // In flight.
    bool is_exhausted = false;
  };

  Implementation(EventLoop& loop, const auto& addresses, Duration timeout)
      : loop_(loop), timeout_(timeout), client_(loop, addresses) {}

  [[nodiscard]] TimePoint get_deadline() const { return loop_.now() + timeout_; }
  [[nodiscard]] std::string generate_request_id() { return fmt::format("{:016x}", loop_.generate_random()); }

  // A conflict proves that no attempt with that expected version has committed or can commit, so an
  // unconditional write can safely continue with the version that the conflict reports.
  void send_write(const std::string& token, const FaceWrite& write, bool is_unconditional, TimePoint deadline,
                  FaceResultCallback on_result) {
    client_.send({.method = write.reference.empty() ? "DELETE" : "PUT",
                  .target = fmt::format("/v1/faces/{}?expected_version={}&request_id={}&stale_conflict={}",
                                        to_integer(write.creator), to_integer(write.expected_version),
                                        write.request_id, is_unconditional),
                  .body = write.reference,
                  .bearer_token = token,
                  .headers = {{"content-type", "application/octet-stream"}}},
                 kHedgeDelay, deadline,
                 [=, this, on_result = std::move(on_result)](const HttpResult& response) {
                   FaceResult result = parse_face_result(response, /*is_read=*/false);
                   if (is_unconditional && result.status == FaceStatus::kConflict) {
                     FaceWrite next_write = write;
                     next_write.expected_version = result.version;
                     send_write(token, next_write, is_unconditional, deadline, on_result);
                   } else {
                     on_result(std::move(result));
                   }
                 });
  }

  void send_read(const std::string& token, CreatorId creator, FaceResultCallback on_result) {
    client_.send({.target = fmt::format("/v1/faces/{}", to_integer(creator)), .bearer_token = token},
                 kHedgeDelay, get_deadline(), [on_result = std::move(on_result)](const HttpResult& response) {
                   on_result(parse_face_result(response, /*is_read=*/true));
                 });
  }

  void continue_import(const std::shared_ptr<Import>& import) {
    while (!import->is_exhausted && import->result.error.empty() &&
           import->call_count < kMaxConcurrentImportCalls) {
      ++import->call_count;
      client_.send({.method = "POST",
                    .target = "/v1/faces/import?request_id=" + generate_request_id(),
                    .body = build_import_body(*import),
                    .bearer_token = import->token},
                   kImportHedgeDelay, get_deadline(), [this, import](const HttpResult& response) {
                     --import->call_count;
                     add_import_response(import->result, response);
                     continue_import(import);
                   });
    }
    if (import->call_count == 0) {
      import->on_result(import->result);
    }
  }

 private:
  static std::string build_import_body(Import& import) {
    std::string body = R"({"faces":[)";
    for (std::size_t count = 0; count < kMaxFacesPerImportCall && body.size() < kImportBodyBytes; ++count) {
      const std::optional<ImportedFace> face = import.get_next_face();
      if (!face) {
        import.is_exhausted = true;
        break;
      }
      body += fmt::format(R"({}{{"creator_id":"{}","reference_base64":"{}"}})", count == 0 ? "" : ",",
                          to_integer(face->creator), absl::Base64Escape(face->reference));
    }
    return body + "]}";
  }

  static void add_import_response(ImportResult& result, const HttpResult& response) {
    const json body = json::parse(response.response.body, nullptr, /*allow_exceptions=*/false);
    if (response.response.status == 200 && body.is_object()) {
      result.imported_count += body.value("imported_count", std::uint64_t{0});
      result.skipped_count += body.value("skipped_count", std::uint64_t{0});
    } else {
      result.error = describe_http_error(response);
    }
  }

  EventLoop& loop_;
  Duration timeout_;
  FailoverHttpClient client_;
};

FaceClient::FaceClient(EventLoop& loop, const std::vector<std::string>& controller_http_addresses,
                       Duration timeout)
    : implementation_(std::make_unique<Implementation>(loop, controller_http_addresses, timeout)) {}

FaceClient::FaceClient(EventLoop& loop, std::span<const CellAddresses> cells, Duration timeout)
    : implementation_(std::make_unique<Implementation>(loop, cells, timeout)) {}

FaceClient::~FaceClient() = default;

void FaceClient::write_face(const std::string& token, CreatorId creator, std::string reference,
                            std::optional<FaceVersion> expected_version, FaceResultCallback on_result) {
  implementation_->send_write(token,
                              {.creator = creator,
                               .reference = std::move(reference),
                               .expected_version = expected_version.value_or(FaceVersion{}),
                               .request_id = implementation_->generate_request_id()},
                              !expected_version, implementation_->get_deadline(), std::move(on_result));
}

void FaceClient::read_face(const std::string& token, CreatorId creator, FaceResultCallback on_result) {
  implementation_->send_read(token, creator, std::move(on_result));
}

void FaceClient::import_faces(const std::string& admin_token,
                              std::function<std::optional<ImportedFace>()> get_next_face,
                              std::function<void(ImportResult)> on_result) {
  implementation_->continue_import(std::make_shared<Implementation::Import>(Implementation::Import{
      .token = admin_token, .get_next_face = std::move(get_next_face), .on_result = std::move(on_result)}));
}

}  // namespace privacy_relay
