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
  job->results.resize(job->faces.size());
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < job->faces.size(); ++index) {
    jobs_.emplace_back(job, index);
    has_job_.notify_one();
  }
  return job;
}

void RecognitionPool::run_jobs(const std::stop_token& stop_token, FaceEmbedder& embedder) {
  std::unique_lock lock(mutex_);
  while (has_job_.wait(lock, stop_token, [this] { return !jobs_.empty(); }) && !stop_token.stop_requested()) {
    const std::shared_ptr<RecognitionJob> job = jobs_.front().first.lock();
    const std::size_t index = jobs_.front().second;
    jobs_.pop_front();
    if (job) {
      lock.unlock();
      job->results[index] =
          embedder.embed_face(job->picture, job->faces[index], job->model_id).value_or(FaceDescription());
      ++job->finished_count;
      lock.lock();
    }
  }
}

}  // namespace privacy_relay
