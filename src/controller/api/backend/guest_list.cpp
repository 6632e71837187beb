#include "controller/api/backend/guest_list.h"

#include <fmt/format.h>

#include <algorithm>

#include "foundation/http/api_request.h"

namespace privacy_relay::controller {
namespace {

bool is_guest(const RegisteredPerson& person) {
  return !person.guest_id.empty();
}

// Has no person if `bytes` is empty or malformed.
FaceReference decode_unexpired(const std::string& bytes, std::chrono::sys_seconds now) {
  FaceReference reference = decode_reference(bytes).value_or(FaceReference());
  std::erase_if(reference.persons, [now](const RegisteredPerson& person) {
    return is_guest(person) && person.expiry && *person.expiry <= now;
  });
  return reference;
}

void erase_guest(FaceReference& reference, const std::string& guest_id) {
  std::erase_if(reference.persons,
                [&](const RegisteredPerson& person) { return person.guest_id == guest_id; });
}

}  // namespace

std::string add_guest(const std::string& current, const FaceReference& guest, std::chrono::sys_seconds now) {
  FaceReference reference = decode_unexpired(current, now);
  if (std::ranges::all_of(reference.persons, is_guest)) {
    throw RequestError(422, "the creator has no registered face; register it before a guest",
                       "creator_not_registered");
  }
  if (reference.model_id != guest.model_id) {
    throw RequestError(422,
                       "the creator is registered with another recognition model; register the creator again",
                       "model_mismatch");
  }
  erase_guest(reference, guest.persons.at(0).guest_id);
  if (std::cmp_greater_equal(std::ranges::count_if(reference.persons, is_guest), kMaxGuestCount)) {
    throw RequestError(
        422, fmt::format("the creator has {} guests, which is the limit; revoke one", kMaxGuestCount),
        "too_many_guests");
  }
  reference.persons.push_back(guest.persons[0]);
  return encode_reference(reference);
}

std::string remove_guest(const std::string& current, const std::string& guest_id,
                         std::chrono::sys_seconds now) {
  // No delayed addition can succeed without a face, and a version would make an import skip the creator.
  if (current.empty()) {
    throw RequestError(404, "the creator has no registered face, and so no guest", "unknown_guest");
  }
  const std::vector<RegisteredPerson> persons = decode_reference(current).value_or(FaceReference()).persons;
  if (std::ranges::count(persons, guest_id, &RegisteredPerson::guest_id) == 0) {
    return current;
  }
  FaceReference reference = decode_unexpired(current, now);
  erase_guest(reference, guest_id);
  return reference.persons.empty() ? "" : encode_reference(reference);
}

std::string keep_guests(const std::string& current, const std::string& replacement,
                        std::chrono::sys_seconds now) {
  std::optional<FaceReference> reference = decode_reference(replacement);
  const FaceReference previous = decode_unexpired(current, now);
  if (!reference || reference->model_id != previous.model_id ||
      std::ranges::any_of(reference->persons, is_guest) || std::ranges::none_of(previous.persons, is_guest)) {
    return replacement;
  }
  std::ranges::copy_if(previous.persons, std::back_inserter(reference->persons), is_guest);
  return encode_reference(*reference);
}

std::vector<RegisteredPerson> list_guests(const std::string& current, std::chrono::sys_seconds now) {
  std::vector<RegisteredPerson> persons = decode_unexpired(current, now).persons;
  std::erase_if(persons, std::not_fn(is_guest));
  return persons;
}

}  // namespace privacy_relay::controller
