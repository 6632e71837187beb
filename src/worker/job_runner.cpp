#include "worker/job_runner.h"

#include "content/frame/patch.h"

namespace privacy_relay::worker {

void encode_patch(Job& job) {
  if (job.status != ResultStatus::kOk || (job.attempt.header.flags & kDispatchAllowPatch) == 0) {
    return;
  }
  if (std::optional<Buffer> patch = create_patch(job.attempt.input.view(), job.output.frame.view())) {
    job.status = ResultStatus::kPatch;
    job.output.frame = std::move(*patch);
  }
}

}  // namespace privacy_relay::worker
