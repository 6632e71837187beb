// The change record has no face, only a digest of each person in a reference. With those, a restore keeps the
// persons whom no later write has changed, so that a guest's revocation does not cost the creator's face.
#pragma once

#include <string>
#include <string_view>

namespace privacy_relay::backup {

// Returns an empty string unless `reference` consists of embeddings.
[[nodiscard]] std::string compute_person_digests(std::string_view reference);

struct UnchangedPersons {
  std::string reference;  // Empty if the creator is not among them.
  bool is_complete = false;
};

// Returns the persons of `old_reference` who are in `digests`.
[[nodiscard]] UnchangedPersons select_unchanged_persons(std::string_view old_reference,
                                                        std::string_view digests);

}  // namespace privacy_relay::backup
