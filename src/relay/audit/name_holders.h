// Several disks can use one relay name, and only one of them answers `audit`. These functions keep
// RelayAddress.holders, from which a controller knows when no single log covers the name.
#pragma once

#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

// Extends the open holder with the disk_id and lease_identity of `contact`, or adds one. Returns true if more
// than a time has changed.
bool record_holder(RelayAddress& relay, NameHolder contact);

// Ends the open holder with `disk_id` at a graceful stop.
void stop_holder(RelayAddress& relay, std::uint64_t disk_id, std::uint64_t stop_time);

// Closes the holders whose leases have ended at `now`. Returns true if there was one.
bool close_expired_holders(RelayAddress& relay, std::uint64_t now);

// Appends the times at which holders with different disks may both have run to RelayAddress.overlaps.
void append_overlaps(RelayAddress& relay);

}  // namespace privacy_relay::audit
