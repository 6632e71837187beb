#include "content/detect/recognition_pool.h"

#include "content/picture/drawing.h"

namespace privacy_relay {

RecognitionPool::RecognitionPool(const PrivacyRelayDetector& plugin,
                                 const std::filesystem::path& model_directory, std::size_t thread_count) {
  const Buffer picture =
      create_picture({.size = {80, 80}}, [](const MutablePictureView& view) { fill_picture(view, kGray); });
  while (threads_.size() < thread_count) {
    Detector detector(plugin, model_directory);
    // A detector's first call is several times slower.
    std::ignore = detector.describe_face(picture.view(), {0, 0, 80, 80});
    threads_.emplace_back([this, detector = std::move(detector)](const std::stop_token& stop_token) mutable {
      run_jobs(stop_token, detector);
    });
  }
}

std::shared_ptr<const RecognitionJob> RecognitionPool::start_job(ByteView picture, const Box& face) {
  auto job = std::make_shared<RecognitionJob>();
  job->picture.assign(picture.begin(), picture.end());
  job->face = face;
  const std::lock_guard lock(mutex_);
  jobs_.push_back(job);
  has_job_.notify_one();
  return job;
}

void RecognitionPool::run_jobs(const std::stop_token& stop_token, Detector& detector) {
  std::unique_lock lock(mutex_);
  while (has_job_.wait(lock, stop_token, [this] { return !jobs_.empty(); }) && !stop_token.stop_requested()) {
    const std::shared_ptr<RecognitionJob> job = jobs_.front().lock();
    jobs_.pop_front();
    if (job) {
      lock.unlock();
      job->result = detector.describe_face(job->picture, job->face);
      job->is_done = true;
      lock.lock();
    }
  }
}

}  // namespace privacy_relay
