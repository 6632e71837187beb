#include "relay/audit/copy_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "relay/audit/http_messages.h"

namespace privacy_relay::audit {
namespace {

constexpr Duration kCopyTimeout = 2s;
constexpr std::size_t kMaxQueuedLists = 200;

}  // namespace

CopySender::CopySender(EventLoop& loop, const Metrics& metrics)
    : dropped_counter_(
          metrics.add_counter("audit_uncopied_blocks_total", "Audit blocks that no other relay accepted.")),
      client_(loop, Role::kRelay) {}

void CopySender::set_candidates(std::vector<std::string> http_addresses) {
  if (http_addresses.empty()) {
    return;  // A restarted controller knows no other relay yet.
  }
  const auto holder =
      std::ranges::find(http_addresses, candidates_.empty() ? "" : candidates_[candidate_index_]);
  candidate_index_ = static_cast<std::size_t>(holder - http_addresses.begin()) % http_addresses.size();
  candidates_ = std::move(http_addresses);
  for (std::size_t index = 0; index < candidate_index_; ++index) {
    probe_candidate(candidates_[index]);
  }
}

// The request is empty, so that an unreachable relay delays no block.
void CopySender::probe_candidate(const std::string& address) {
  client_.send(
      make_call(address, kBlocksPath, BlockList(), kCopyTimeout), [this, address](const HttpResult& result) {
        if (result.response.status == 200) {
          const auto index =
              static_cast<std::size_t>(std::ranges::find(candidates_, address) - candidates_.begin());
          candidate_index_ = std::min(candidate_index_, index);
        }
      });
}

void CopySender::add_blocks(BlockList list) {
  if (list.ByteSizeLong() <= kMaxMessageBodyBytes) {
    enqueue_list(std::move(list));
    return;
  }
  // The blocks may reach different holders, so none of them gets the coverage.
  for (Block& block : *list.mutable_blocks()) {
    BlockList part;
    *part.add_blocks() = std::move(block);
    enqueue_list(std::move(part));
  }
}

void CopySender::enqueue_list(BlockList list) {
  if (queue_.size() >= kMaxQueuedLists) {
    dropped_counter_.Increment(queue_.front().blocks_size());
    queue_.pop_front();
  }
  queue_.push_back(std::move(list));
}

void CopySender::send_blocks() {
  if (is_sending_ || candidates_.empty()) {
    return;
  }
  while (!queue_.empty() && request_.ByteSizeLong() + queue_.front().ByteSizeLong() <= kMaxMessageBodyBytes) {
    request_.MergeFrom(queue_.front());
    queue_.pop_front();
  }
  if (request_.blocks().empty() && request_.coverage().empty()) {
    return;
  }
  is_sending_ = true;
  client_.send(make_call(candidates_[candidate_index_], kBlocksPath, request_, kCopyTimeout),
               [this](const HttpResult& result) {
                 is_sending_ = false;
                 if (result.response.status != 200) {
                   spdlog::debug("audit blocks were not copied: {} {}", result.response.status, result.error);
                   candidate_index_ = (candidate_index_ + 1) % candidates_.size();
                   return;
                 }
                 request_ = {};
                 send_blocks();
               });
}

}  // namespace privacy_relay::audit
