#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <string>

#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

// Every relay that has contacted this controller, and so may hold records. A file keeps them across restarts.
// Without a readable file the history starts anew, which RelayList.start_unix_nanoseconds shows.
class RelayHistory {
 public:
  // A relay holds this controller's lease for at most `max_lease_duration` after its last recorded contact.
  RelayHistory(std::filesystem::path path, std::chrono::nanoseconds max_lease_duration);
  RelayHistory(const RelayHistory&) = delete;
  RelayHistory& operator=(const RelayHistory&) = delete;
  ~RelayHistory();

  // Completes a new history: since `unix_nanoseconds`, no lease of an earlier process has counted.
  void set_earlier_leases_ended(std::uint64_t unix_nanoseconds);
  void record_request(const RelayAddress& request);
  // Every relay that emits a visible frame sends these. `disk_id` is that of RelayEndpoint.
  void record_lease_request(const std::string& name, std::uint64_t disk_id,
                            const std::string& lease_identity);
  // For a relay on the wire protocol, which may emit frames without ever requesting a seal.
  void record_connection(const std::string& name, bool is_ready);
  // Call it periodically. It writes the file on another thread if the file is outdated.
  void save_changes();
  [[nodiscard]] RelayList get_list() const;

 private:
  void record_contact(RelayAddress relay);
  // Sets the end of `holder` to that of a lease that starts now.
  void add_holder(RelayAddress& relay, NameHolder holder);
  void restore_holders(RelayAddress& relay) const;
  [[nodiscard]] RelayList get_stored_list() const;
  [[nodiscard]] std::uint64_t get_lease_end(const RelayAddress& relay, std::uint64_t contact_time) const;
  // If the relay makes no further contact.
  [[nodiscard]] std::uint64_t get_downtime_start(const RelayAddress& relay) const;

  std::filesystem::path path_;
  std::uint64_t start_time_;
  std::uint64_t process_start_time_;
  std::uint64_t max_lease_nanoseconds_;
  std::map<std::string, RelayAddress> relays_;  // By name.
  std::uint64_t next_save_time_ = 0;
  bool has_write_failed_ = false;
  std::future<void> write_;  // Its destructor waits for the write.
};

}  // namespace privacy_relay::audit
