#pragma once

#include <map>
#include <string>

#include "protocol/admission.pb.h"
#include "support/recording_peer.h"

namespace privacy_relay::relay {

// A minimal admission leader. It places streams on the ready relays with the lowest addresses, follows the
// highest epoch, and replaces a relay that disconnects or stops being ready.
class FakeLeader {
 public:
  FakeLeader(Runtime& runtime, const std::string& address);

  // These two also tell the relays.
  wire::Placement admit_stream(const wire::AdmitRequest& request);
  // Asks the relay at `address` to hand every stream over.
  void request_hand_over(const std::string& address);

  [[nodiscard]] RecordingConnection& get_relay_connection(const std::string& address) {
    return *relays_.at(address).connection;
  }
  [[nodiscard]] std::size_t get_stream_count() const { return streams_.size(); }

  bool is_answering_clients = true;
  bool is_storing_ends = true;

 private:
  struct RelayEntry {
    RecordingConnection* connection = nullptr;
    bool is_ready = false;
  };
  struct StreamEntry {
    wire::Assignment assignment;
    std::uint32_t epoch = 0;
  };

  void handle_message(RecordingConnection& sender, const Message& message);
  void record_end(std::uint64_t stream_id, std::uint64_t end_sequence);
  void handle_status(const std::string& relay, const wire::StreamStatus& status);
  [[nodiscard]] wire::PlacementResponse answer_request(const Message& message);
  void replace_standbys();
  // Returns an empty string if there is no other ready relay.
  [[nodiscard]] std::string select_relay(const std::string& excluded_address) const;
  [[nodiscard]] bool is_usable(const std::string& address) const;
  void place_stream(StreamEntry& stream, const std::string& primary, const std::string& standby);
  void send_assignment(const StreamEntry& stream);
  void release_stream(std::uint64_t stream_id, wire::ReleaseReason reason);
  void send_to_relay(const std::string& address, MessageType type,
                     const google::protobuf::MessageLite& proto);

  Runtime& runtime_;
  RecordingPeer peer_;
  PeriodicTimer repair_timer_;
  std::map<std::string, RelayEntry> relays_;
  std::map<const RecordingConnection*, std::string> relay_addresses_;
  std::map<std::uint64_t, StreamEntry> streams_;
  std::map<std::uint64_t, std::pair<wire::Placement, TimePoint>> ended_streams_;  // With their expiry.
  std::uint64_t last_stream_id_ = 0;
};

}  // namespace privacy_relay::relay
