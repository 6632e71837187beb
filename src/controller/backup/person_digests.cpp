#include "controller/backup/person_digests.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "content/detect/face_reference.h"
#include "foundation/base/buffer.h"

namespace privacy_relay::backup {
namespace {

constexpr std::size_t kDigestBytes = 12;

// It covers the guest ID and the expiry too.
std::string compute_digest(RecognitionModelId model_id, const RegisteredPerson& person) {
  const std::string bytes = encode_reference({model_id, {person}});
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(to_bytes(bytes).data(), bytes.size(), hash.data());
  return {hash.begin(), hash.begin() + kDigestBytes};
}

}  // namespace

std::string compute_person_digests(std::string_view reference) {
  const FaceReference decoded = decode_reference(reference).value_or(FaceReference());
  std::string digests;
  for (const RegisteredPerson& person : decoded.persons) {
    digests += compute_digest(decoded.model_id, person);
  }
  return digests;
}

UnchangedPersons select_unchanged_persons(std::string_view old_reference, std::string_view digests) {
  FaceReference reference = decode_reference(old_reference).value_or(FaceReference());
  std::erase_if(reference.persons, [&](const RegisteredPerson& person) {
    return digests.find(compute_digest(reference.model_id, person)) == std::string_view::npos;
  });
  if (std::ranges::count(reference.persons, "", &RegisteredPerson::guest_id) == 0) {
    return {};
  }
  return {encode_reference(reference), reference.persons.size() * kDigestBytes == digests.size()};
}

}  // namespace privacy_relay::backup
