#include "controller/admission/admitted_streams.h"

namespace privacy_relay::controller {

StreamRecord& AdmittedStreams::insert(const wire::Assignment& assignment) {
  StreamRecord& stream = streams_[StreamId{assignment.placement().stream_id()}];
  stream.assignment = assignment;
  streams_by_creator_[stream.get_creator()] = &stream;
  total_load_ += stream.get_load();
  if (is_shed(stream.get_id())) {
    shed_load_ += stream.get_load();
  }
  return stream;
}

void AdmittedStreams::erase(const StreamRecord& stream) {
  total_load_ += -stream.get_load();
  if (is_shed(stream.get_id())) {
    shed_load_ += -stream.get_load();
  }
  streams_by_creator_.erase(stream.get_creator());
  streams_.erase(stream.get_id());
  if (streams_.empty()) {
    total_load_ = {};
  }
}

StreamRecord* AdmittedStreams::find_stream(StreamId id) {
  const auto entry = streams_.find(id);
  return entry == streams_.end() ? nullptr : &entry->second;
}

StreamRecord* AdmittedStreams::find_creator_stream(CreatorId creator) {
  const auto entry = streams_by_creator_.find(creator);
  return entry == streams_by_creator_.end() ? nullptr : entry->second;
}

void AdmittedStreams::shed_down_to(double frames_per_second) {
  auto first_shed = first_shed_id_ ? streams_.lower_bound(*first_shed_id_) : streams_.end();
  while (first_shed != streams_.begin() && get_kept_frames_per_second() > frames_per_second) {
    --first_shed;
    shed_load_ += first_shed->second.get_load();
  }
  while (first_shed != streams_.end() &&
         get_kept_frames_per_second() + first_shed->second.get_load().frames_per_second <=
             frames_per_second) {
    shed_load_ += -first_shed->second.get_load();
    ++first_shed;
  }
  if (first_shed == streams_.end()) {
    first_shed_id_.reset();
    shed_load_ = {};
  } else {
    first_shed_id_ = first_shed->first;
  }
}

}  // namespace privacy_relay::controller
