#pragma once

#include "content/detect/detector.h"

namespace privacy_relay {

// Throws EnrollmentError unless `face` is evidently the subject of `photograph`. The only face that a
// detector finds may be a bystander's, if it misses that of the subject.
void require_main_face(Detector& detector, ByteView photograph, const FaceDescription& face);

}  // namespace privacy_relay
