#include "relay/audit/adopted_archive.h"

#include "relay/audit/evidence.h"
#include "relay/audit/http_messages.h"

namespace privacy_relay::audit {

prometheus::Gauge& get_file_failure_gauge(const Metrics& metrics) {
  return metrics.add_gauge("audit_file_failed", "1 if the audit file is unwritable, or was found damaged.");
}

AdoptedArchive::AdoptedArchive(std::filesystem::path path, std::uint64_t max_bytes, const Metrics& metrics)
    : file_(std::move(path), get_file_failure_gauge(metrics.with_label("file", "adopted")), max_bytes,
            kMinFreeBytes, Archive::DeletionOrder::kByTime),
      receiver_id_(read_unix_nanoseconds()) {}

HttpResponse AdoptedArchive::store_handover(const Handover& request) {
  if (request.receiver_id() != 0 && request.receiver_id() != receiver_id_) {
    return make_error_response(409, "the earlier blocks of this handover may have been lost");
  }
  bool has_space = false;
  const bool is_stored = file_.try_operation([&](Archive& archive) {
    has_space = std::filesystem::space(file_.get_path()).available >= kMinFreeBytes;
    if (has_space) {
      archive.add_handover(request);
    }
    if (request.requires_sync()) {
      Database::sync_log(file_.get_path());
    }
  });
  if (!is_stored) {
    file_.close_file();  // Rolls the transaction back.
    receiver_id_ = read_unix_nanoseconds();
  }
  if (!is_stored || !has_space) {
    return make_error_response(507, "the audit directory is unwritable, or has less than 2 GiB free");
  }
  Handover response;
  response.set_receiver_id(receiver_id_);
  return make_response(response);
}

Archive* AdoptedArchive::find_archive() {
  if (std::error_code ignored_error; exists(file_.get_path(), ignored_error)) {
    file_.try_operation([](const Archive&) {});
  }
  return file_.find_open_file();
}

}  // namespace privacy_relay::audit
