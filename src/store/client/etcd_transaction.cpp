#include "store/client/etcd_transaction.h"

#include <endian.h>
#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

#include "store/client/etcd.pb.h"

namespace privacy_relay::store {
namespace {

// A gRPC message follows a compression flag and a big-endian 32-bit length.
constexpr std::size_t kPrefixBytes = 5;

std::string encode_prefix(std::size_t message_bytes) {
  std::string prefix(kPrefixBytes, '\0');
  const std::uint32_t length = htobe32(static_cast<std::uint32_t>(message_bytes));
  std::memcpy(prefix.data() + 1, &length, sizeof(length));
  return prefix;
}

void encode_keys(const StoreRange& range, etcd::RangeRequest& request) {
  request.set_key(range.begin_key);
  request.set_range_end(range.end_key);
}

HttpCall make_grpc_call(const std::string& address, const char* method_path,
                        const google::protobuf::MessageLite& request, Duration timeout) {
  std::string body = encode_prefix(request.ByteSizeLong());
  request.AppendToString(&body);
  return {.method = "POST",
          .address = address,
          .target = method_path,
          .body = std::move(body),
          .headers = {{"content-type", "application/grpc"}, {"te", "trailers"}},
          .timeout = timeout,
          .uses_http2 = true};
}

// A failed call has no message, and its cause is in a header or trailer.
template <typename Response>
Response decode_response(const HttpResult& result) {
  if (!result.error.empty()) {
    throw std::runtime_error(result.error);
  }
  const std::string& body = result.response.body;
  Response response;
  if (result.response.status != 200 || body.size() < kPrefixBytes ||
      !body.starts_with(encode_prefix(body.size() - kPrefixBytes)) ||
      !response.ParseFromArray(body.data() + kPrefixBytes, static_cast<int>(body.size() - kPrefixBytes))) {
    const auto cause = result.response.headers.find("grpc-message");
    throw std::runtime_error(cause != result.response.headers.end() && !cause->second.empty()
                                 ? cause->second
                                 : fmt::format("HTTP status {} and {} bytes that are not a gRPC response",
                                               result.response.status, body.size()));
  }
  return response;
}

}  // namespace

HttpCall make_transaction_call(const std::string& address, const StoreTransaction& transaction,
                               Duration timeout) {
  etcd::TxnRequest request;
  for (const StoreTransaction::Condition& condition : transaction.conditions) {
    etcd::Compare& compare = *request.add_compare();
    compare.set_key(condition.key);
    compare.set_target(etcd::Compare::MOD);
    compare.set_mod_revision(condition.modification_revision);
  }
  for (const StoreRange& range : transaction.deletions) {
    encode_keys(range, *request.add_success()->mutable_request_delete_range());
  }
  for (const StoreTransaction::Put& put : transaction.puts) {
    etcd::PutRequest& put_request = *request.add_success()->mutable_request_put();
    put_request.set_key(put.key);
    put_request.set_value(put.value);
  }
  for (const StoreRange& range : transaction.reads) {
    etcd::RangeRequest& read = *request.add_success()->mutable_request_range();
    encode_keys(range, read);
    read.set_limit(range.limit);
    read.set_revision(range.revision);
    *request.add_failure()->mutable_request_range() = read;
  }
  return make_grpc_call(address, "/etcdserverpb.KV/Txn", request, timeout);
}

HttpCall make_hash_call(const std::string& address, std::int64_t revision, Duration timeout) {
  etcd::HashKVRequest request;
  request.set_revision(revision);
  return make_grpc_call(address, "/etcdserverpb.Maintenance/HashKV", request, timeout);
}

DatabaseHash decode_hash_result(const HttpResult& result) {
  const auto response = decode_response<etcd::HashKVResponse>(result);
  return {response.compact_revision(), response.hash()};
}

StoreResult decode_transaction_result(const HttpResult& result, std::size_t read_count) {
  auto response = decode_response<etcd::TxnResponse>(result);
  StoreResult decoded{.conditions_held = response.succeeded(), .revision = response.header().revision()};
  for (etcd::ResponseOp& operation : *response.mutable_responses()) {
    if (!operation.has_response_range()) {
      continue;
    }
    std::vector<StoreEntry>& entries = decoded.ranges.emplace_back();
    for (etcd::KeyValue& entry : *operation.mutable_response_range()->mutable_kvs()) {
      entries.push_back(
          {std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.mod_revision()});
    }
  }
  if (decoded.ranges.size() != read_count) {
    throw std::runtime_error(
        fmt::format("etcd returned {} ranges for {} reads", decoded.ranges.size(), read_count));
  }
  return decoded;
}

}  // namespace privacy_relay::store
