#pragma once

#include <memory>
#include <utility>

#include "content/verify/changed_regions.h"
#include "content/verify/disclosure.h"
#include "foundation/base/buffer.h"
#include "protocol/black_reason.h"
#include "protocol/worker_messages.h"

namespace privacy_relay::relay {
class Egress;
}

namespace privacy_relay::verify {

// Read-only bytes. A copy of a Buffer is writable, so only Egress gets one, to share it with a connection.
class VerifiedPayload {
 public:
  [[nodiscard]] ByteView view() const { return buffer_.view(); }
  [[nodiscard]] std::size_t size() const { return buffer_.size(); }
  [[nodiscard]] const void* get_reference_count_address() const {
    return buffer_.get_reference_count_address();
  }

 private:
  friend class relay::Egress;
  friend class Verifier;
  explicit VerifiedPayload(Buffer buffer) : buffer_(std::move(buffer)) {}

  Buffer buffer_;
};

// Processed output that has passed the binding check and a content check. Only a Verifier constructs one.
class VerifiedFrame {
 public:
  [[nodiscard]] const Binding& get_binding() const { return binding_; }
  [[nodiscard]] const VerifiedPayload& get_payload() const { return payload_; }
  // The XXH3-128 of the payload, as the relay computed it.
  [[nodiscard]] Hash128 get_output_hash() const { return output_hash_; }
  [[nodiscard]] const ChangedRegions& get_changed_regions() const { return changed_regions_; }
  // Null unless the frame is a picture.
  [[nodiscard]] const Disclosure* get_disclosure() const { return disclosure_.get(); }

 private:
  friend class Verifier;
  VerifiedFrame(const Binding& binding, VerifiedPayload payload, Hash128 output_hash,
                const ChangedRegions& regions, std::shared_ptr<const Disclosure> disclosure)
      : binding_(binding),
        payload_(std::move(payload)),
        output_hash_(output_hash),
        changed_regions_(regions),
        disclosure_(std::move(disclosure)) {}

  Binding binding_;
  VerifiedPayload payload_;
  Hash128 output_hash_;
  ChangedRegions changed_regions_;
  std::shared_ptr<const Disclosure> disclosure_;
};

// An output slot without payload bytes. Clients render it.
struct BlackFrame {
  Dimensions dimensions;
  BlackReason reason = BlackReason::kDeadline;
};

}  // namespace privacy_relay::verify
