#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <mutex>
#include <utility>
#include <vector>

#include "foundation/base/file_descriptor.h"

namespace privacy_relay {

// Passes tasks from any thread to an event loop, which watches the descriptor in edge-triggered mode.
class Mailbox {
 public:
  using Task = std::function<void()>;

  void post(Task task) {
    const std::lock_guard lock(mutex_);
    if (tasks_.empty()) {
      eventfd_write(descriptor_.get(), 1);
    }
    tasks_.push_back(std::move(task));
  }

  [[nodiscard]] std::vector<Task> take_tasks() {
    const std::lock_guard lock(mutex_);
    return std::exchange(tasks_, {});
  }

  [[nodiscard]] const FileDescriptor& get_descriptor() const { return descriptor_; }

 private:
  FileDescriptor descriptor_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::mutex mutex_;
  std::vector<Task> tasks_;
};

}  // namespace privacy_relay
