#include "content/detect/face_reference.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "content/detect/face_reference.pb.h"

namespace privacy_relay {
namespace {

constexpr std::string_view kSingleEmbeddingPrefix = "EMB1";
constexpr std::string_view kMessagePrefix = "EMB2";
constexpr float kFixedPointScale = 1 << 14;
// Of the match distance. With SFace, 1 in 150 pairs of different people is closer, at a cosine of 0.25.
constexpr float kMaxSimilarDistanceRatio = 1.2F;

void write_embedding(const Embedding& embedding, RecognitionModelId model_id, wire::StoredEmbedding& stored) {
  if (model_id != get_sface_model().get_id()) {
    stored.mutable_values()->Assign(embedding.begin(), embedding.end());
    return;
  }
  for (const float value : embedding) {
    const auto integer = static_cast<std::int16_t>(std::lround(value * kFixedPointScale));
    stored.mutable_fixed_point_values()->append(reinterpret_cast<const char*>(&integer), sizeof(integer));
  }
}

Embedding read_embedding(const wire::StoredEmbedding& stored) {
  Embedding embedding(stored.values().begin(), stored.values().end());
  const std::string& bytes = stored.fixed_point_values();
  for (std::size_t offset = 0; offset + sizeof(std::int16_t) <= bytes.size();
       offset += sizeof(std::int16_t)) {
    std::int16_t integer = 0;
    std::memcpy(&integer, &bytes[offset], sizeof(integer));
    embedding.push_back(static_cast<float>(integer) / kFixedPointScale);
  }
  return embedding;
}

bool is_single_embedding(const FaceReference& reference) {
  return reference.persons.size() == 1 && reference.persons[0].guest_id.empty() &&
         !reference.persons[0].expiry && reference.persons[0].embeddings.size() == 1;
}

std::optional<FaceReference> decode_single_embedding(std::string_view bytes) {
  FaceReference reference;
  if (bytes.size() <= sizeof(reference.model_id) || bytes.size() % sizeof(float) != 0) {
    return std::nullopt;
  }
  std::memcpy(&reference.model_id, bytes.data(), sizeof(reference.model_id));
  bytes.remove_prefix(sizeof(reference.model_id));
  Embedding embedding(bytes.size() / sizeof(float));
  std::memcpy(embedding.data(), bytes.data(), bytes.size());
  reference.persons.push_back({.embeddings = {std::move(embedding)}});
  return reference;
}

std::optional<FaceReference> decode_message(std::string_view bytes) {
  wire::StoredReference message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) || message.persons().empty()) {
    return std::nullopt;
  }
  FaceReference reference{.model_id = RecognitionModelId{message.model_id()}};
  for (const wire::StoredPerson& stored : message.persons()) {
    if (stored.embeddings().empty() || stored.embeddings_size() > int{kMaxPhotographCount}) {
      return std::nullopt;
    }
    RegisteredPerson& person = reference.persons.emplace_back();
    person.guest_id = stored.guest_id();
    if (stored.expiry_unix_seconds() != 0) {
      person.expiry.emplace(std::chrono::seconds(stored.expiry_unix_seconds()));
    }
    std::ranges::transform(stored.embeddings(), std::back_inserter(person.embeddings), read_embedding);
  }
  return reference;
}

}  // namespace

std::string encode_reference(const FaceReference& reference) {
  if (is_single_embedding(reference)) {
    const Embedding& embedding = reference.persons[0].embeddings[0];
    return std::string(kSingleEmbeddingPrefix)
        .append(reinterpret_cast<const char*>(&reference.model_id), sizeof(reference.model_id))
        .append(reinterpret_cast<const char*>(embedding.data()), embedding.size() * sizeof(float));
  }
  wire::StoredReference message;
  message.set_model_id(to_integer(reference.model_id));
  for (const RegisteredPerson& person : reference.persons) {
    wire::StoredPerson& stored = *message.add_persons();
    stored.set_guest_id(person.guest_id);
    if (person.expiry) {
      stored.set_expiry_unix_seconds(
          std::clamp<std::int64_t>(person.expiry->time_since_epoch().count(), 1, UINT32_MAX));
    }
    for (const Embedding& embedding : person.embeddings) {
      write_embedding(embedding, reference.model_id, *stored.add_embeddings());
    }
  }
  return std::string(kMessagePrefix) + message.SerializeAsString();
}

std::string encode_reference(const FaceModel& model, std::vector<Embedding> embeddings) {
  return encode_reference({model.get_id(), {{.embeddings = std::move(embeddings)}}});
}

std::optional<FaceReference> decode_reference(std::string_view bytes) {
  if (bytes.starts_with(kSingleEmbeddingPrefix)) {
    return decode_single_embedding(bytes.substr(kSingleEmbeddingPrefix.size()));
  }
  return bytes.starts_with(kMessagePrefix) ? decode_message(bytes.substr(kMessagePrefix.size()))
                                           : std::nullopt;
}

std::optional<FaceMatch> match_face(const FaceModel& model, const Embedding& face,
                                    const FaceReference& reference,
                                    std::chrono::system_clock::time_point now) {
  if (model.get_id() != reference.model_id) {
    return std::nullopt;
  }
  const RegisteredPerson* nearest = nullptr;
  float min_distance = INFINITY;
  for (const RegisteredPerson& person : reference.persons) {
    const float distance = model.compute_distance(face, person.embeddings);
    if (distance < std::min(min_distance, model.get_match_distance(person.embeddings.size()))) {
      nearest = &person;
      min_distance = distance;
    }
  }
  if (nearest == nullptr || (nearest->expiry && now >= *nearest->expiry)) {
    return std::nullopt;
  }
  return FaceMatch{nearest->guest_id, min_distance};
}

bool resembles_anyone(const FaceModel& model, const Embedding& face, const FaceReference& reference) {
  return model.get_id() == reference.model_id &&
         std::ranges::any_of(reference.persons, [&](const RegisteredPerson& person) {
           return model.compute_distance(face, person.embeddings) <
                  kMaxSimilarDistanceRatio * model.match_distance;
         });
}

}  // namespace privacy_relay
