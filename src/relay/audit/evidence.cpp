#include "relay/audit/evidence.h"

#include <fmt/format.h>
#include <google/protobuf/wire_format_lite.h>
#include <openssl/evp.h>

#include "foundation/base/types.h"
#include "foundation/security/hmac.h"
#include "foundation/security/openssl_support.h"
#include "relay/audit/bucket_index.h"

namespace privacy_relay::audit {
namespace {

constexpr std::size_t kKeyIdBytes = 4;
constexpr std::uint64_t kNanosecondsPerSecond = 1'000'000'000;

}  // namespace

std::string compute_sha256(std::string_view bytes) {
  std::string hash(kHashBytes, '\0');
  // SHA256() would look the algorithm up for each call, which takes longer than hashing a header.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  check_openssl(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(hash.data()), nullptr,
                           algorithm, nullptr) == 1,
                "compute a SHA-256");
  return hash;
}

// A derived key, so that a relay cannot obtain the signature of a token by asking for a seal.
SealKey::SealKey(std::string_view secret) : key_(compute_hmac(secret, "audit seal")) {}

Seal SealKey::create_seal(std::string_view block_hash, std::uint64_t unix_seconds) const {
  Seal seal;
  seal.set_unix_seconds(unix_seconds);
  seal.set_key_id(compute_sha256(key_).substr(0, kKeyIdBytes));
  seal.set_signature(compute_hmac(key_, fmt::format("{} {}", unix_seconds, block_hash)));
  return seal;
}

Integrity check_evidence(const Evidence& evidence, const SealKey* key, const Records* records,
                         const Query& query) {
  BlockHeader header;
  if (!header.ParseFromString(evidence.block().header()) ||
      !(evidence.is_excerpt()
            ? query.has_creator_id() && verify_excerpt(evidence.block().records(), header, query.creator_id())
            : header.records_hash() == compute_sha256(evidence.block().records()))) {
    return Integrity::kAltered;
  }
  std::string hash = compute_sha256(evidence.block().header());
  for (const std::string& bytes : evidence.later_headers()) {
    if (BlockHeader later; !later.ParseFromString(bytes) || later.previous_hash() != hash) {
      return Integrity::kAltered;
    }
    hash = compute_sha256(bytes);
  }
  if (key == nullptr) {
    return Integrity::kUnsealed;
  }
  const Seal& seal = evidence.seal();
  const Seal expected = key->create_seal(hash, seal.unix_seconds());
  if (seal.key_id() != expected.key_id()) {
    return Integrity::kUnsealed;
  }
  if (seal.signature() != expected.signature()) {
    return Integrity::kAltered;
  }
  // The records' own times count, because a forged header could claim a recent one.
  Records all_records;
  const Records& checked = records != nullptr ? *records : all_records;
  const auto is_recent = [&seal](const Record& record) {
    return seal.unix_seconds() <= record.unix_nanoseconds() / kNanosecondsPerSecond + kMaxSealDelaySeconds;
  };
  const bool is_timely = (records != nullptr || all_records.ParseFromString(evidence.block().records())) &&
                         std::ranges::all_of(checked.records(), is_recent) &&
                         std::ranges::all_of(checked.events(), is_recent);
  return is_timely ? Integrity::kSealed : Integrity::kUnsealed;
}

bool matches_query(const Record& record, const Query& query) {
  return (query.has_stream_id() ? record.stream_id() == query.stream_id()
                                : record.creator_id() == query.creator_id()) &&
         record.unix_nanoseconds() >= query.first_unix_nanoseconds() &&
         record.unix_nanoseconds() <= query.last_unix_nanoseconds();
}

// A block has the records of hundreds of streams, so only those that contain the subject's encoded field are
// parsed.
std::optional<Records> find_matching_records(std::string_view bytes, const Query& query) {
  using google::protobuf::internal::WireFormatLite;
  Record subject;
  subject.set_stream_id(query.stream_id());
  subject.set_creator_id(query.creator_id());
  const std::string subject_field = subject.SerializeAsString();
  Records matches;
  google::protobuf::io::CodedInputStream input(to_bytes(bytes).data(), static_cast<int>(bytes.size()));
  while (const std::uint32_t tag = input.ReadTag()) {
    std::uint32_t size = 0;
    if (WireFormatLite::GetTagWireType(tag) != WireFormatLite::WIRETYPE_LENGTH_DELIMITED ||
        !input.ReadVarint32(&size) || !input.Skip(static_cast<int>(size))) {
      return std::nullopt;
    }
    const std::string_view content = bytes.substr(input.CurrentPosition() - size, size);
    const int number = WireFormatLite::GetTagFieldNumber(tag);
    if (number > Records::kEventsFieldNumber || content.find(subject_field) == std::string_view::npos) {
      continue;
    }
    Record record;
    if (!record.ParseFromArray(content.data(), static_cast<int>(size))) {
      return std::nullopt;
    }
    if (matches_query(record, query)) {
      *(number == Records::kEventsFieldNumber ? matches.add_events() : matches.add_records()) =
          std::move(record);
    }
  }
  return input.ConsumedEntireMessage() ? std::optional(std::move(matches)) : std::nullopt;
}

}  // namespace privacy_relay::audit
