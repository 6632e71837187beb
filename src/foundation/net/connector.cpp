#include "foundation/net/connector.h"

#include <system_error>

#include "foundation/net/loop_core.h"

namespace privacy_relay {
namespace {

constexpr Duration kAttemptDelay = 250ms;

}  // namespace

Connector::Connector(LoopCore& core, const std::string& address, Callback callback)
    : core_(core),
      callback_(std::move(callback)),
      timer_(core.timers.create_timer([this] { collect_attempts(); })) {
  try {
    resolution_ = core.resolver.resolve(parse_address(address), [this](const Resolver::Result& result) {
      addresses_ = result.addresses;
      error_ = result.error;
      start_attempt();
    });
  } catch (const std::exception& error) {
    error_ = error.what();
    timer_->arm_at(TimePoint{});
  }
}

void Connector::start_attempt() {
  while (next_index_ < addresses_.size()) {
    try {
      Attempt& attempt =
          attempts_.emplace_back(start_connecting(addresses_[next_index_++], core_.source_address));
      // A watcher must not be destroyed while it runs, so the timer collects the result in the same
      // iteration.
      attempt.watcher.emplace(core_.poller, attempt.socket.get(), EV_WRITE, [this, &attempt] {
        attempt.has_ended = true;
        timer_->arm_at(TimePoint{});
      });
      attempt.watcher->set_enabled(true);
      if (next_index_ < addresses_.size()) {
        timer_->arm_at(read_boot_clock() + kAttemptDelay);
      }
      return;
    } catch (const std::system_error& error) {
      error_ = error.what();
    }
  }
  if (attempts_.empty()) {
    timer_->arm_at(TimePoint{});
  }
}

void Connector::collect_attempts() {
  FileDescriptor socket;
  attempts_.remove_if([&](Attempt& attempt) {
    if (attempt.has_ended && !socket) {
      attempt.watcher.reset();
      if (const int error_number = get_socket_error(attempt.socket); error_number != 0) {
        error_ = "cannot connect: " + std::generic_category().message(error_number);
      } else {
        socket = std::move(attempt.socket);
      }
    }
    return attempt.has_ended;
  });
  if (socket || (attempts_.empty() && next_index_ == addresses_.size())) {
    // Copies, because the callback may destroy this object.
    const Callback callback = callback_;
    callback(std::move(socket), std::string(error_));
  } else {
    start_attempt();
  }
}

}  // namespace privacy_relay
