#include "foundation/net/poller.h"

#include <stdexcept>
#include <system_error>
#include <utility>

#include "foundation/net/event_loop.h"

namespace privacy_relay {

Poller::Poller() {
  const Owned<event_config, event_config_free> config(event_config_new());
  event_config_set_flag(config.get(), EVENT_BASE_FLAG_NOLOCK | EVENT_BASE_FLAG_IGNORE_ENV);
  event_config_require_features(config.get(), EV_FEATURE_ET);
  base_.reset(event_base_new_with_config(config.get()));
  if (!base_) {
    throw std::system_error(errno, std::generic_category(), "cannot create an event loop");
  }
}

void Poller::poll(bool may_block) {
  if (may_block) {
    block_start_time_ = read_boot_clock();
  }
  if (event_base_loop(base_.get(), may_block ? EVLOOP_ONCE : EVLOOP_ONCE | EVLOOP_NONBLOCK) < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot poll descriptors");
  }
  end_blocking();
}

void Poller::end_blocking() {
  if (block_start_time_) {
    blocked_time_ += read_boot_clock() - *block_start_time_;
    block_start_time_.reset();
  }
}

void Poller::rethrow_exception() {
  if (exception_) {
    std::rethrow_exception(std::exchange(exception_, nullptr));
  }
}

Watcher::Watcher(Poller& poller, int descriptor, int events, std::function<void()> callback)
    : poller_(poller), callback_(std::move(callback)) {
  const auto dispatch = [](int /*descriptor*/, short /*events*/, void* context) {
    auto& watcher = *static_cast<Watcher*>(context);
    watcher.poller_.end_blocking();
    watcher.poller_.invoke_guarded(watcher.callback_);
  };
  event_.reset(
      event_new(poller.get_base(), descriptor, static_cast<short>(events | EV_PERSIST), dispatch, this));
  if (!event_) {
    throw std::bad_alloc();
  }
}

void Watcher::toggle() {
  is_enabled_ = !is_enabled_;
  if ((is_enabled_ ? event_add(event_.get(), nullptr) : event_del(event_.get())) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot watch a descriptor");
  }
}

}  // namespace privacy_relay
