#pragma once

#include <functional>

namespace privacy_relay::worker {

// Runs plugin calls away from the thread of a Runtime.
class TaskExecutor {
 public:
  virtual ~TaskExecutor() = default;
  // Runs `task` on another thread, then `on_complete` on the Runtime's thread, never inside this call.
  // `task` must not copy or destroy a Buffer.
  virtual void execute(std::function<void()> task, std::function<void()> on_complete) = 0;
};

}  // namespace privacy_relay::worker
