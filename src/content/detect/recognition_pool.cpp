#include "content/detect/recognition_pool.h"

namespace privacy_relay {

RecognitionPool::RecognitionPool(const PrivacyRelayDetector& plugin,
                                 const std::filesystem::path& model_directory, std::size_t thread_count) {
  while (threads_.size() < thread_count) {
    threads_.emplace_back([this, embedder = FaceEmbedder(plugin, model_directory)](
                              const std::stop_token& stop_token) mutable { run_jobs(stop_token, embedder); });
  }
}

std::shared_ptr<const RecognitionJob> RecognitionPool::start_job(ByteView picture, std::vector<Box> faces,
                                                                 RecognitionModelId model_id) {
  auto job = std::make_shared<RecognitionJob>();
  job->picture.assign(picture.begin(), picture.end());
  job->faces = std::move(faces);
  job->model_id = model_id;
  const std::lock_guard lock(mutex_);
  jobs_.push_back(job);
  has_job_.notify_one();
  return job;
}

void RecognitionPool::run_jobs(const std::stop_token& stop_token, FaceEmbedder& embedder) {
  std::unique_lock lock(mutex_);
  while (has_job_.wait(lock, stop_token, [this] { return !jobs_.empty(); }) && !stop_token.stop_requested()) {
    const std::shared_ptr<RecognitionJob> job = jobs_.front().lock();
    jobs_.pop_front();
    if (job) {
      lock.unlock();
      for (const Box& face : job->faces) {
        if (std::optional<FaceDescription> result = embedder.embed_face(job->picture, face, job->model_id)) {
          job->results.push_back(std::move(*result));
        }
      }
      job->is_done = true;
      lock.lock();
    }
  }
}

}  // namespace privacy_relay
