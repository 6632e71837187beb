#include "controller/admission/admitted_streams.h"

namespace privacy_relay::controller {

AdmittedStream& AdmittedStreams::insert(const wire::Assignment& assignment) {
  const StreamId id{assignment.placement().stream_id()};
  AdmittedStream& stream = streams_.try_emplace(streams_.end(), id)->second;
  streams_by_id_[id] = &stream;
  stream.assignment = assignment;
  CreatorStreams& streams = streams_by_creator_[stream.get_creator()];
  const bool is_successor = streams.current != nullptr && streams.current->get_id() < stream.get_id();
  streams =
      is_successor ? CreatorStreams{streams.current, &stream} : CreatorStreams{&stream, streams.current};
  update_pool_loads(streams);
  return stream;
}

void AdmittedStreams::erase(AdmittedStream& stream) {
  set_pool_load(stream, {});
  CreatorStreams& streams = streams_by_creator_.at(stream.get_creator());
  if (streams.successor == nullptr) {
    streams_by_creator_.erase(stream.get_creator());
  } else {
    streams = {&stream == streams.current ? streams.successor : streams.current};
    update_pool_loads(streams);
  }
  streams_by_id_.erase(stream.get_id());
  streams_.erase(stream.get_id());
  if (streams_.empty()) {
    total_loads_.clear();
  }
}

AdmittedStream* AdmittedStreams::find_stream(StreamId id) {
  const auto entry = streams_by_id_.find(id);
  return entry == streams_by_id_.end() ? nullptr : entry->second;
}

CreatorStreams AdmittedStreams::get_creator_streams(CreatorId creator) const {
  const auto entry = streams_by_creator_.find(creator);
  return entry == streams_by_creator_.end() ? CreatorStreams{} : entry->second;
}

void AdmittedStreams::update_pool_loads(CreatorStreams streams) {
  const StreamLoad load = streams.current->get_load();
  set_pool_load(*streams.current, load);
  if (streams.successor != nullptr) {
    const std::string& pool = streams.successor->get_worker_pool();
    set_pool_load(*streams.successor, {streams.get_frames_per_second(pool) -
                                       CreatorStreams{streams.current}.get_frames_per_second(pool)});
  }
}

void AdmittedStreams::set_pool_load(AdmittedStream& stream, const StreamLoad& load) {
  total_loads_[stream.get_worker_pool()] += load + -stream.pool_load;
  stream.pool_load = load;
}

}  // namespace privacy_relay::controller
