// From photographs of one person to a reference face.
#pragma once

#include <functional>

#include "content/detect/detector.h"
#include "content/detect/enrollment_error.h"
#include "foundation/base/buffer.h"

namespace privacy_relay::enroller {

// Throws EnrollmentError unless it is 1 to kMaxPhotographCount.
void check_photograph_count(std::size_t photograph_count);

// `get_picture` decodes the photograph with that index. Throws EnrollmentError if one is refused.
[[nodiscard]] std::string enroll_photographs(Detector& detector, std::size_t photograph_count,
                                             const std::function<Buffer(std::size_t)>& get_picture);

}  // namespace privacy_relay::enroller
