// Message framing and type numbers. docs/reference/protocol.md is the specification.
#pragma once

#include <cstddef>
#include <cstdint>

namespace privacy_relay {

inline constexpr std::uint16_t kProtocolVersion = 1;
// Holds the largest frame (16,384 tiles) with decoys and a message header.
inline constexpr std::size_t kMaxMessageBytes = std::size_t{8} << 20U;
inline constexpr std::size_t kMaxUnauthenticatedMessageBytes = std::size_t{16} << 10U;

// The high byte selects the group. A body is the protobuf message or fixed-width header of the same name.
enum class MessageType : std::uint16_t {
  // common.proto
  kError = 0x0001,
  kRelayIdentity = 0x0002,  // A RelayEndpoint: the first message from one relay to another.

  // Client and relay: client.proto and client_messages.h
  kPing = 0x0101,
  kPong = 0x0102,
  kPublishOpen = 0x0103,
  kPublishUpdate = 0x0104,
  kInputFrame = 0x0105,
  kAcknowledgment = 0x0106,
  kPublishMoved = 0x0107,
  kPublishEnd = 0x0108,
  kSubscribe = 0x0109,
  kUnsubscribe = 0x010a,
  kSubscriptionUpdate = 0x010b,
  kOutputFrame = 0x010c,
  kVerifiedAcknowledgment = 0x010d,
  kHedgedFrame = 0x010e,
  kHedgeResult = 0x010f,
  kSubstreamOpen = 0x0121,  // substreams.h
  kSubstreamCredit = 0x0122,
  kSubstreamMessage = 0x0123,
  kSubstreamClose = 0x0124,

  // Relay and worker: worker_messages.h
  kWorkerGreeting = 0x0201,
  kLoadFace = 0x0202,
  kFaceLoaded = 0x0203,
  kUnloadFace = 0x0204,
  kDispatch = 0x0205,
  kCancel = 0x0206,
  kResult = 0x0207,

  // Membership and worker health: health.proto
  kRelayHello = 0x0301,
  kWorkerHello = 0x0302,
  kWorkerHeartbeat = 0x0303,
  kHealthReport = 0x0304,
  kHealthUpdate = 0x0305,
  // 0x0306 is reserved: earlier controllers send it, and relays ignore it.
  kPeerReport = 0x0307,

  // Admission and placement: admission.proto
  kAdmitRequest = 0x0401,
  kResumeRequest = 0x0402,
  kLocateRequest = 0x0403,
  kPlacementResponse = 0x0404,
  kLeaderAnnouncement = 0x0405,
  kRelayInventory = 0x0406,
  kAssignStream = 0x0407,
  kReleaseStream = 0x0408,
  kStreamStatus = 0x0409,
  kRelayLoad = 0x040a,
  kStreamEnd = 0x040b,
  kStreamEnds = 0x040c,
  kReleaseConfirmation = 0x040d,
  kPlacementReportRequest = 0x040e,  // It has no body.
  kPlacementReport = 0x040f,
  kForwardedRequest = 0x0411,  // controller/admission/request_forwarder.h
  kForwardedResponse = 0x0412,

  // Face registry and leases: registry.proto
  kLeaseRequest = 0x0501,
  kLeaseGrant = 0x0502,
  kFaceSubscribe = 0x0503,
  kFaceUnsubscribe = 0x0504,
  kFaceUpdate = 0x0505,
  kFaceApplied = 0x0506,
  kSessionReset = 0x0507,
  kGroupFence = 0x0508,
  kGroupFenceResponse = 0x0509,
  kDirectOverrideList = 0x050a,
  kRelayLeave = 0x050b,
  kRegistryHello = 0x0511,
  kCommittedBatch = 0x0512,
  kConfirmation = 0x0513,
  kRecordRequest = 0x0514,
  kRecordResponse = 0x0515,
  kForwardedWrite = 0x0516,
  kGroupLeaseRequest = 0x0521,
  kGroupLeaseGrant = 0x0522,
  kDirectOverride = 0x0531,
  kDirectOverrideStatus = 0x0532,
};

enum class MessageGroup : std::uint8_t { kCommon, kClient, kWorker, kHealth, kAdmission, kRegistry };

[[nodiscard]] constexpr MessageGroup get_message_group(MessageType type) {
  return static_cast<MessageGroup>(static_cast<std::uint16_t>(type) >> 8U);
}

// Precedes every message body. All integers on the wire are little-endian.
struct MessageHeader {
  std::uint32_t body_bytes = 0;
  MessageType type{};
  std::uint16_t protocol_version = kProtocolVersion;
};
static_assert(sizeof(MessageHeader) == 8);

}  // namespace privacy_relay
