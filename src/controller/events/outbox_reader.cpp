#include "controller/events/outbox_reader.h"

#include <spdlog/spdlog.h>

#include "controller/registry/guarded_store_call.h"
#include "controller/registry/store_format.h"

namespace privacy_relay::events {
namespace {

constexpr Duration kPollPeriod = 50ms;
// A new leader repeats the events of this time.
constexpr Duration kCursorPeriod = 1s;
constexpr Duration kOpenStreamsPeriod = 10s;
// A range with a limit would make the store count all of a long backlog for each read.
constexpr std::uint64_t kRevisionsPerRead = 2048;
constexpr const char* kOwnerKey = "events/owner";
constexpr const char* kCursorKey = "events/cursor";
constexpr const char* kOpenStreamsKey = "events/open-streams";

std::uint64_t parse_entry_revision(const store::StoreEntry& entry) {
  return std::stoull(entry.key.substr(entry.key.rfind('/') + 1), nullptr, 16);
}

template <typename Proto>
Proto parse_entry(const std::vector<store::StoreEntry>& entries) {
  Proto proto;
  return !entries.empty() && proto.ParseFromString(entries.front().value) ? proto : Proto();
}

}  // namespace

OutboxReader::OutboxReader(Runtime& runtime, store::Store& store, registry::RecordCipher& cipher,
                           EventQueue& queue, std::function<std::uint64_t()> get_revision)
    : runtime_(runtime),
      store_(store),
      cipher_(cipher),
      queue_(queue),
      get_revision_(std::move(get_revision)),
      next_cursor_time_(runtime.now()),
      next_open_streams_time_(runtime.now() + kOpenStreamsPeriod),
      timer_(runtime, kPollPeriod, [this] { start_request(); }) {}

OutboxReader::~OutboxReader() {
  queue_.remove_events(queue_.get_end_index());
  queue_.dropped_count = 0;
}

void OutboxReader::remove_open_creator(CreatorId creator) {
  if (get_revision_() >= open_revision_) {
    open_creators_.erase(creator);
  }
}

void OutboxReader::start_request() {
  if (is_in_flight_ || is_fenced_) {
    return;
  }
  if (owner_revision_ == 0) {
    execute_transaction({.puts = {{kOwnerKey, ""}},
                         .reads = {{registry::get_head_key()},
                                   {kCursorKey},
                                   {kOpenStreamsKey},
                                   {registry::get_outbox_key(0), registry::get_outbox_key(UINT64_MAX), 1}}},
                        std::bind_front(&OutboxReader::take_over, this));
    return;
  }
  if (runtime_.now() >= next_cursor_time_) {
    next_cursor_time_ = runtime_.now() + kCursorPeriod;
    store_progress();
  }
  if (!is_in_flight_ && get_revision_() > read_revision_) {
    // A restore or an import leaves a long gap, after which only the first entry is read.
    const bool is_skipping = was_read_empty_ && get_revision_() > read_revision_ + kRevisionsPerRead;
    const std::uint64_t end_revision = is_skipping ? UINT64_MAX - 1 : read_revision_ + kRevisionsPerRead;
    execute_transaction({.reads = {{registry::get_head_key()},
                                   {registry::get_outbox_key(read_revision_ + 1),
                                    registry::get_outbox_key(end_revision + 1), is_skipping ? 1 : 0}}},
                        [this, is_skipping, end_revision](const store::StoreResult& result) {
                          was_read_empty_ = result.ranges[1].empty();
                          add_entries(result, is_skipping && !was_read_empty_
                                                  ? parse_entry_revision(result.ranges[1][0])
                                                  : end_revision);
                        });
  }
}

void OutboxReader::execute_transaction(store::StoreTransaction transaction,
                                       std::function<void(const store::StoreResult&)> on_success) {
  is_in_flight_ = true;
  registry::execute_guarded(store_, lifetime_, std::move(transaction),
                            [this, on_success = std::move(on_success)](const store::StoreResult& result) {
                              is_in_flight_ = false;
                              if (result.error.empty()) {
                                on_success(result);
                              }
                            });
}

std::optional<std::uint64_t> OutboxReader::read_head_revision(const std::vector<store::StoreEntry>& entries) {
  if (entries.empty()) {
    return 0;
  }
  std::string error;  // The registry raises its alarm for it.
  const std::optional<wire::LogPosition> head = registry::decode_head(cipher_, entries.front(), error);
  return head ? std::optional(head->revision()) : std::nullopt;
}

void OutboxReader::take_over(const store::StoreResult& result) {
  const std::optional<std::uint64_t> head_revision = read_head_revision(result.ranges[0]);
  if (!head_revision) {
    return;
  }
  owner_revision_ = result.revision;
  cursor_ = parse_entry<OutboxCursor>(result.ranges[1]);
  stored_cursor_ = cursor_.SerializeAsString();
  queue_.dropped_count = cursor_.dropped_count();
  const auto open_streams = parse_entry<OpenStreams>(result.ranges[2]);
  stored_open_revision_ = open_revision_ = open_streams.revision();
  std::uint64_t creator_id = 0;
  for (const std::uint64_t difference : open_streams.creator_id_differences()) {
    open_creators_.insert(CreatorId{creator_id += difference});
  }
  read_revision_ = result.ranges[3].empty() ? *head_revision : parse_entry_revision(result.ranges[3][0]) - 1;
  start_request();
}

// The read may be stale, so only its own head says how far it is complete.
void OutboxReader::add_entries(const store::StoreResult& result, std::uint64_t end_revision) {
  const std::uint64_t head_revision = read_head_revision(result.ranges[0]).value_or(0);
  if (head_revision <= read_revision_) {
    return;
  }
  for (const store::StoreEntry& entry : result.ranges[1]) {
    const std::uint64_t revision = parse_entry_revision(entry);
    std::optional<EventList> list = registry::decode_value<EventList>(cipher_, entry.key, entry.value);
    if (!list) {
      spdlog::error("the store key {} cannot be decrypted, so its events are dropped", entry.key);
      ++queue_.dropped_count;
      list.emplace();
    }
    for (Event& event : *list->mutable_events()) {
      if (revision > open_revision_ && event.type() != Event::ENDED) {
        open_creators_.insert(CreatorId{event.creator_id()});
      } else if (revision > open_revision_) {
        open_creators_.erase(CreatorId{event.creator_id()});
      }
      if (revision > cursor_.delivered_revision() && event.type() != Event::ARRIVED) {
        queue_.add_event(std::move(event));
      }
    }
    open_revision_ = std::max(open_revision_, revision);
    if (revision > cursor_.delivered_revision()) {
      queued_entries_.emplace_back(revision, queue_.get_end_index());
    }
  }
  read_revision_ = std::min(head_revision, end_revision);
  if (head_revision > end_revision) {
    start_request();
  }
}

void OutboxReader::store_progress() {
  for (; !queued_entries_.empty() && queued_entries_.front().second <= queue_.get_first_index();
       queued_entries_.pop_front()) {
    cursor_.set_delivered_revision(queued_entries_.front().first);
  }
  cursor_.set_dropped_count(queue_.dropped_count);
  const std::string cursor = cursor_.SerializeAsString();
  store::StoreTransaction transaction{.conditions = {{kOwnerKey, owner_revision_}},
                                      .puts = {{kCursorKey, cursor}}};
  std::uint64_t open_revision = stored_open_revision_;
  if (open_revision_ > open_revision && runtime_.now() >= next_open_streams_time_) {
    next_open_streams_time_ = runtime_.now() + kOpenStreamsPeriod;
    OpenStreams open_streams;
    open_streams.set_revision(open_revision = open_revision_);
    std::uint64_t previous_id = 0;
    for (const CreatorId creator : open_creators_) {
      open_streams.add_creator_id_differences(to_integer(creator) -
                                              std::exchange(previous_id, to_integer(creator)));
    }
    transaction.puts.push_back({kOpenStreamsKey, open_streams.SerializeAsString()});
  } else if (cursor == stored_cursor_) {
    return;
  }
  // The next leader needs the entries after either revision.
  transaction.deletions = {
      {registry::get_outbox_key(0),
       registry::get_outbox_key(std::min(cursor_.delivered_revision(), open_revision) + 1)}};
  execute_transaction(std::move(transaction),
                      [this, cursor, open_revision](const store::StoreResult& result) {
                        is_fenced_ = !result.conditions_held;
                        stored_cursor_ = cursor;
                        stored_open_revision_ = open_revision;
                      });
}

}  // namespace privacy_relay::events
