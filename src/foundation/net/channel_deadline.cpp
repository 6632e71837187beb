// How a Channel discards output that is not delivered in time, and how it drops packets for fault injection.
#include "foundation/net/channel.h"
#include "foundation/net/loop_core.h"

namespace privacy_relay {

void Channel::limit_retransmission(Duration timeout) {
  if (socket_) {
    enable_abortive_close(socket_, timeout);
  }
}

void Channel::set_delivery_deadline(TimePoint deadline) {
  delivery_.time = deadline;
  delivery_.is_output_queued = get_queued_bytes() > 0;
  delivery_.later_byte_count = 0;
  // The timer is not moved with each deadline; it follows when it expires.
  if (!std::exchange(delivery_.is_timer_armed, true)) {
    if (!delivery_.timer) {
      delivery_.timer = core_.timers.create_timer([this] { check_delivery(); });
    }
    delivery_.timer->arm_at(deadline);
  }
}

void Channel::check_delivery() {
  delivery_.is_timer_armed = read_boot_clock() < delivery_.time;
  if (delivery_.is_timer_armed) {
    delivery_.timer->arm_at(delivery_.time);
  } else if (socket_ && !delivery_.is_delivered(count_unacknowledged_bytes(socket_))) {
    abort_output();
  }
}

void Channel::abort_output() {
  has_output_ended_ = true;
  close(ConnectionFailure::kTimeout, "output was not delivered before its deadline");
}

// Elsewhere an injected partition only suspends the channel, and the kernel keeps acknowledging input. A
// relay would then consider its frames delivered, and the worker would read them after the partition.
void Channel::apply_partition() {
  if (socket_ && core_.tls_context->get_role() == Role::kWorker && peer_role_ == Role::kRelay) {
    set_dropping_packets(socket_, is_suspended());
  }
  schedule_service();
}

}  // namespace privacy_relay
