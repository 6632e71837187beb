// The input is read as a file of frames and as an audit segment. Both readers must account for every byte.
#include <cstdlib>
#include <fstream>

#include "client/stream/frame_reader.h"
#include "relay/audit/report.h"
#include "relay/audit/segment_reader.h"
#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

void check_frame_reader(const std::filesystem::path& path, std::string_view content) {
  FrameReader reader(path);
  try {
    while (const std::optional<Buffer> frame = reader.read_frame()) {
      if (!content.starts_with(to_string_view(frame->view()))) {
        std::abort();
      }
      content.remove_prefix(frame->size());
    }
  } catch (const std::runtime_error&) {
    if (content.empty()) {
      std::abort();
    }
    return;
  }
  if (!content.empty() || !reader.is_at_end()) {
    std::abort();
  }
}

void check_audit_reader(const std::filesystem::path& path, std::size_t byte_count) {
  std::size_t intact_count = 0;
  const std::uint64_t damaged_count =
      audit::read_segment(path, [&](const audit::Record& /*record*/) { ++intact_count; });
  if (intact_count + damaged_count != byte_count / audit::kSegmentRecordBytes) {
    std::abort();
  }
}

// A relay's answer may hold anything.
void format_audit_evidence(std::string_view content) {
  audit::Query query;
  query.set_last_unix_nanoseconds(UINT64_MAX);
  audit::Report report(query, audit::SealKey("key"));
  if (audit::Evidence evidence; evidence.ParseFromString(std::string(content))) {
    report.add_evidence(evidence, "relay");
  }
  if (report.format_frames().size() != report.summarize_frames().frame_count) {
    std::abort();
  }
}

}  // namespace
}  // namespace privacy_relay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  static const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "0.audit";
  const std::string_view content = to_string_view({data, size});
  std::ofstream(path, std::ios::binary) << content;
  check_frame_reader(path, content);
  check_audit_reader(path, size);
  format_audit_evidence(content);
  return 0;
}
