#include "enroller/enrollment.h"

#include <fmt/format.h>

#include "content/detect/face_reference.h"

namespace privacy_relay::enroller {

void check_photograph_count(std::size_t photograph_count) {
  if (photograph_count == 0 || photograph_count > kMaxPhotographCount) {
    throw EnrollmentError("photograph_count", fmt::format("got {} photographs, expected 1 to {}",
                                                          photograph_count, kMaxPhotographCount));
  }
}

std::string enroll_photographs(Detector& detector, std::size_t photograph_count,
                               const std::function<Buffer(std::size_t)>& get_picture) {
  check_photograph_count(photograph_count);
  std::vector<Embedding> embeddings;
  for (std::size_t index = 0; index < photograph_count; ++index) {
    try {
      embeddings.push_back(detector.enroll_face(get_picture(index).view()));
    } catch (EnrollmentError& error) {
      error.photograph_index = index;
      throw;
    }
  }
  if (const auto indices = detector.get_model().find_different_persons(embeddings)) {
    const auto [first, second] = std::minmax(indices->first, indices->second);
    throw EnrollmentError("different_persons",
                          fmt::format("this photograph and the one with index {} seem to show different "
                                      "people, expected photographs of one person; omit one of them",
                                      first),
                          second);
  }
  return encode_reference(detector.get_model(), std::move(embeddings));
}

}  // namespace privacy_relay::enroller
