#include "relay/audit/bucket_index.h"

#include <google/protobuf/wire_format_lite.h>

#include <array>
#include <numeric>

#include "foundation/base/mix_bits.h"
#include "foundation/base/types.h"
#include "relay/audit/evidence.h"

namespace privacy_relay::audit {
namespace {

// With 200 streams, the index and a bucket then have 1.1 and 1.9 KB.
constexpr int kBucketCount = 32;

// Stored blocks depend on this function.
int get_bucket(std::uint64_t creator_id, int bucket_count) {
  return static_cast<int>(mix_bits(creator_id) % static_cast<std::uint64_t>(bucket_count));
}

struct ParsedIndex {
  BucketIndex index;
  std::string_view field;  // With its tag and length.
};

std::optional<ParsedIndex> parse_index(std::string_view records) {
  using google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(to_bytes(records).data(), static_cast<int>(records.size()));
  ParsedIndex result;
  std::string bytes;
  if (input.ReadTag() != WireFormatLite::MakeTag(Records::kBucketIndexFieldNumber,
                                                 WireFormatLite::WIRETYPE_LENGTH_DELIMITED) ||
      !WireFormatLite::ReadBytes(&input, &bytes) || !result.index.ParseFromString(bytes) ||
      result.index.hashes().empty() || result.index.hashes_size() != result.index.byte_counts_size()) {
    return std::nullopt;
  }
  result.field = records.substr(0, input.CurrentPosition());
  return result;
}

}  // namespace

std::string add_bucket_index(std::string& records, std::span<const RecordField> fields) {
  std::array<std::string, kBucketCount> buckets;
  std::size_t offset = 0;
  for (const RecordField& field : fields) {
    buckets.at(get_bucket(field.creator_id, kBucketCount)).append(records, offset, field.byte_count);
    offset += field.byte_count;
  }
  BucketIndex index;
  for (const std::string& bucket : buckets) {
    index.add_byte_counts(static_cast<std::uint32_t>(bucket.size()));
    index.add_hashes(compute_sha256(bucket));
  }
  Records prefix;
  prefix.set_bucket_index(index.SerializeAsString());
  prefix.SerializeToString(&records);
  std::string hash = compute_sha256(records);
  for (const std::string& bucket : buckets) {
    records += bucket;
  }
  return hash;
}

std::optional<std::string> create_excerpt(std::string_view records, std::uint64_t creator_id) {
  const std::optional<ParsedIndex> parsed = parse_index(records);
  if (!parsed) {
    return std::nullopt;
  }
  const auto& byte_counts = parsed->index.byte_counts();
  const int bucket = get_bucket(creator_id, byte_counts.size());
  const std::size_t offset =
      std::accumulate(byte_counts.begin(), byte_counts.begin() + bucket, parsed->field.size());
  return std::string(parsed->field)
      .append(records.substr(std::min(offset, records.size()), byte_counts[bucket]));
}

bool verify_excerpt(std::string_view excerpt, const BlockHeader& header, std::uint64_t creator_id) {
  const std::optional<ParsedIndex> parsed = parse_index(excerpt);
  return parsed && compute_sha256(parsed->field) == header.bucket_index_hash() &&
         compute_sha256(excerpt.substr(parsed->field.size())) ==
             parsed->index.hashes(get_bucket(creator_id, parsed->index.hashes_size()));
}

}  // namespace privacy_relay::audit
