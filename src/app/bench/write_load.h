#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "app/bench/load_context.h"
#include "app/bench/load_plan.h"
#include "protocol/face_request.h"

namespace privacy_relay::bench {

// The face API as the load uses it. Each callback runs once, after a bounded time and never from inside a
// method. No callback may run after the Load is destroyed.
class FaceApi {
 public:
  virtual ~FaceApi() = default;
  // An empty `reference` deletes the face. Without `expected_version` it replaces the current version.
  virtual void write_face(CreatorId creator, std::string reference,
                          std::optional<FaceVersion> expected_version, FaceResultCallback on_result) = 0;
  virtual void read_face(CreatorId creator, FaceResultCallback on_result) = 0;
};

// Sends one shard's registry writes, and reads them back after the run. A creator's writes are sent one at
// a time and retried until acknowledged; time spent behind an earlier write counts as write time.
class WriteLoad {
 public:
  WriteLoad(LoadContext& context, const LoadPlan& plan, FaceApi& faces);

  [[nodiscard]] bool is_finished() const {
    return has_read_back_started_ && unread_creators_.empty() && active_read_count_ == 0;
  }

 private:
  struct Writer {
    std::deque<const PlannedWrite*> queue;  // The first one is in flight.
    std::optional<FaceVersion> version;     // The newest that the registry has reported.
    std::unique_ptr<Timer> retry_timer;
  };

  void handle_timer();
  void begin_write(std::uint32_t creator_index);
  void send_write(std::uint32_t creator_index);
  void handle_write_result(std::uint32_t creator_index, const FaceResult& result);
  void record_write_time(const PlannedWrite& write);
  void start_read_back();
  void send_reads();
  void handle_read_result(std::uint32_t creator_index, const FaceResult& result);

  LoadContext& context_;
  const LoadPlan& plan_;
  FaceApi& faces_;
  std::size_t next_write_index_ = 0;
  std::map<std::uint32_t, Writer> writers_;
  bool has_read_back_started_ = false;
  std::vector<std::uint32_t> unread_creators_;
  std::size_t active_read_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace privacy_relay::bench
