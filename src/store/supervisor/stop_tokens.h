#pragma once

#include <fmt/format.h>

#include <mutex>
#include <string>
#include <vector>

#include "store/supervisor/etcd_log.h"

namespace privacy_relay::store_supervisor {

// A *stop token* names the end of the log with which a member has stopped. That member gives it to one voter,
// and proves by consuming it that its disk is current. Each token can be consumed once, because the disk is
// outdated as soon as the member runs again.
[[nodiscard]] inline std::string make_stop_token(std::size_t member_index, const LogSummary& log) {
  return fmt::format("{}-{}-{}-{}-{}", member_index, log.cluster_id, log.current_term, log.last_position.term,
                     log.last_position.index);
}

// The tokens that this member holds for the others. Thread-safe.
class StopTokens {
 public:
  void add_token(const std::string& token) {
    const std::scoped_lock lock(mutex_);
    tokens_.push_back(token);
    if (tokens_.size() > kMaxTokenCount) {
      tokens_.erase(tokens_.begin());
    }
  }

  [[nodiscard]] bool consume_token(const std::string& token) {
    const std::scoped_lock lock(mutex_);
    return std::erase(tokens_, token) > 0 && is_voting_;
  }

  // A recovery can exclude any log once this member has stopped voting, so each change discards the tokens.
  void set_voting(bool is_voting) {
    const std::scoped_lock lock(mutex_);
    is_voting_ = is_voting;
    tokens_.clear();
  }

 private:
  static constexpr std::size_t kMaxTokenCount = 16;

  std::mutex mutex_;
  bool is_voting_ = false;
  std::vector<std::string> tokens_;
};

}  // namespace privacy_relay::store_supervisor
