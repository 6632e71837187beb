#pragma once

#include <spdlog/spdlog.h>

#include <atomic>

#include "foundation/base/metrics.h"
#include "foundation/database/database.h"

namespace privacy_relay {

// A database that a node can serve without. It is opened on demand, so a full disk does not prevent a start,
// and a damaged file is renamed and replaced by an empty one. `File` owns the Database at `path`.
template <typename File>
class RecoveringFile {
 public:
  // `failure_gauge` is 1 while operations fail or are stalled, and after a damaged file has been renamed.
  RecoveringFile(std::filesystem::path path, prometheus::Gauge& failure_gauge, auto... file_arguments)
      : path_(std::move(path)),
        failure_gauge_(failure_gauge),
        create_file_(
            [path = path_, file_arguments...] { return std::make_unique<File>(path, file_arguments...); }) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Null while the file is closed.
  [[nodiscard]] File* find_open_file() { return file_.get(); }
  void close_file() { file_.reset(); }

  // Invokes `operation` with the File. Returns false if opening or `operation` threw std::runtime_error.
  bool try_operation(const auto& operation) {
    bool has_succeeded = false;
    try {
      run_operation(operation);
      has_succeeded = true;
    } catch (const std::runtime_error& error) {
      if (!is_failing_) {
        spdlog::error("serving without a writable database: {}", error.what());
      }
    }
    is_failing_ = !has_succeeded;
    update_gauge();
    return has_succeeded;
  }

  // A stalled operation blocks its own thread, so another one calls this periodically.
  void set_stalled(bool is_stalled) {
    is_stalled_ = is_stalled;
    update_gauge();
  }

 private:
  void update_gauge() { failure_gauge_.Set(is_failing_ || has_renamed_file_ || is_stalled_ ? 1 : 0); }

  void run_operation(const auto& operation) {
    try {
      if (!file_) {
        file_ = create_file_();
      }
      operation(*file_);
    } catch (const DamagedDatabaseError&) {
      file_.reset();
      spdlog::error("renamed a damaged database to {}", Database::rename_damaged_file(path_).string());
      has_renamed_file_ = true;
      throw;
    }
  }

  std::filesystem::path path_;
  prometheus::Gauge& failure_gauge_;
  std::function<std::unique_ptr<File>()> create_file_;
  std::unique_ptr<File> file_;
  std::atomic<bool> is_failing_ = false;
  std::atomic<bool> has_renamed_file_ = false;
  std::atomic<bool> is_stalled_ = false;
};

}  // namespace privacy_relay
