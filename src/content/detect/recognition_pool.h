#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "content/detect/face_embedder.h"

namespace privacy_relay {

struct RecognitionJob {
  std::vector<std::uint8_t> picture;
  std::vector<Box> faces;
  RecognitionModelId model_id{};
  // One for each face, with an empty outline if it has no embedding. Read them only once is_done() is true.
  std::vector<FaceDescription> results;
  std::atomic<std::size_t> finished_count = 0;

  [[nodiscard]] bool is_done() const { return finished_count == faces.size(); }
};

// Runs FaceEmbedder::embed_face() outside of a relay's event loop, for a picture's faces in parallel.
class RecognitionPool {
 public:
  // Throws std::runtime_error if the plugin cannot load its models or a thread cannot be started.
  RecognitionPool(const PrivacyRelayDetector& plugin, const std::filesystem::path& model_directory,
                  std::size_t thread_count);

  // A job that the caller has released before its start is skipped.
  [[nodiscard]] std::shared_ptr<const RecognitionJob> start_job(ByteView picture, std::vector<Box> faces,
                                                                RecognitionModelId model_id);

 private:
  void run_jobs(const std::stop_token& stop_token, FaceEmbedder& embedder);

  std::mutex mutex_;
  std::condition_variable_any has_job_;
  std::deque<std::pair<std::weak_ptr<RecognitionJob>, std::size_t>> jobs_;  // With the index of a face.
  std::vector<std::jthread> threads_;
};

}  // namespace privacy_relay
