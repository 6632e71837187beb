#include "store/supervisor/supervisor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>
#include <span>
#include <stdexcept>
#include <thread>

#include "foundation/base/backoff.h"
#include "store/supervisor/erasure_space.h"
#include "store/supervisor/file_shredder.h"
#include "store/supervisor/replica_checks.h"

namespace privacy_relay::store_supervisor {
namespace {

constexpr Duration kRecoveryPollPeriod = 40ms;
constexpr Duration kVoterPollPeriod = 100ms;
constexpr Duration kAuthorityPollPeriod = 500ms;
// A member that keeps failing, for example on a full disk, changes the membership at each attempt.
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 3s;
constexpr Duration kMaxJoinDelay = 150ms;
// Longer than an election, which takes 0.5 to 1 s.
constexpr Duration kLeaderTimeout = 1500ms;
// A learner that cannot see a leader among the others for this long starts again.
constexpr Duration kContactTimeout = 3s;
// A seed with a majority of voters waits this long for the rest, because its restart pauses a store of two.
constexpr Duration kLastVoterTimeout = 5s;
constexpr Duration kMaxStatusAge = 5s;
// Each recovery skips more terms than the elections after the previous one can have used. It also skips a
// random number, so that two recoveries from copies of the same disks share no term.
constexpr std::uint64_t kRecoveryTermStride = std::uint64_t{1} << 32U;

std::size_t count_voters(const std::vector<EtcdMember>& members) {
  return static_cast<std::size_t>(std::ranges::count(members, false, &EtcdMember::is_learner));
}

// A new member copies the leader's database with its free pages, and any member may become the leader.
std::int64_t find_earliest_erasure_time(const std::vector<std::optional<MemberStatus>>& statuses) {
  std::int64_t time = std::time(nullptr);
  for (const std::optional<MemberStatus>& status : statuses) {
    time = status && status->has_leader ? std::min(time, status->erasure_time) : time;
  }
  return time;
}

// etcd compares the peer URLs with the cluster's, and uses the names only to find itself.
std::string format_initial_cluster(const std::vector<EtcdMember>& members, const MemberOptions& options) {
  std::vector<std::string> entries;
  for (const EtcdMember& member : members) {
    const bool is_self = member.peer_url == options.get_peer_url();
    entries.push_back((is_self ? options.get_name() : std::to_string(member.id)) + "=" + member.peer_url);
  }
  return fmt::format("--initial-cluster={}", fmt::join(entries, ","));
}

}  // namespace

StoreSupervisor::StoreSupervisor(EventLoop& loop, EventLoop& eraser_loop, EventLoop& monitor_loop,
                                 MemberOptions options, const Metrics& metrics)
    : loop_(loop),
      eraser_loop_(eraser_loop),
      monitor_loop_(monitor_loop),
      options_(std::move(options)),
      directory_(options_.data_directory),
      client_(loop, options_.stores),
      etcd_(options_, directory_.get_lock_descriptor()),
      has_leader_gauge_(metrics.add_gauge("store_has_leader", "1 while this member knows a leader.")),
      is_leader_gauge_(metrics.add_gauge("store_is_leader", "1 while this member leads.")),
      is_voting_gauge_(metrics.add_gauge("store_is_voting", "1 while this member votes and serves.")),
      database_bytes_gauge_(metrics.add_gauge("store_database_bytes", "Size of etcd's database file.")),
      free_bytes_gauge_(metrics.add_gauge("store_free_bytes", "Free space in the data directory.")),
      required_bytes_gauge_(metrics.add_gauge("store_required_free_bytes", "What an erasure needs of it.")),
      erasure_time_gauge_(
          metrics.add_gauge("store_erasure_timestamp_seconds",
                            "Values that were deleted before this Unix time are erased from this member.")),
      join_counter_(metrics.add_counter("store_joins_total", "Attempts to join as a new member.")),
      seed_counter_(
          metrics.add_counter("store_seeds_total", "Attempts to start the cluster from this member.")),
      failure_counter_(metrics.add_counter("store_member_failures_total", "Returns to the waiting state.")) {
  spdlog::info("using {}", find_etcd_executable().string());
  metrics.add_gauge("store_erasure_period_seconds", "The longest time between two erasures.")
      .Set(to_seconds(options_.erasure_period));
  metrics.add_gauge("store_quota_bytes", "Database size at which writes fail.").Set(kEtcdQuotaBytes);
}

void StoreSupervisor::run() {
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  while (!is_stop_requested_) {
    try {
      const std::filesystem::path replica_path = wait_and_start();
      directory_.remove_replicas_except(replica_path);
      directory_.set_reserved_term(0);  // The log has the latest recovery's term now.
      spdlog::info("voting");
      backoff.reset();
      monitor_voter(replica_path);
    } catch (const std::exception& error) {
      if (is_stop_requested_) {
        hand_over_leadership();
      } else {
        failure_counter_.Increment();
        spdlog::warn("waiting again: {}", error.what());
      }
      const bool was_voting = get_status().state == MemberState::kVoting;
      stop_tokens_.set_voting(false);
      etcd_.stop();
      eraser_.reset();
      monitor_.reset();
      // Not kWaiting, which promises a session with a log that has been read.
      publish_status({.state = MemberState::kJoining, .detail = error.what()});
      if (is_stop_requested_ && was_voting) {
        deposit_stop_token();
      }
      std::this_thread::sleep_for(is_stop_requested_ ? 0s : backoff.take_delay());
    }
  }
}

MemberStatus StoreSupervisor::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void StoreSupervisor::expire_status() {
  const std::scoped_lock lock(mutex_);
  if (status_.has_leader && read_boot_clock() > status_time_ + kMaxStatusAge) {
    status_.is_leader = false;
    status_.has_leader = false;
    status_.detail = "its supervisor is blocked; its disk may have stalled";
    is_leader_gauge_.Set(0);
    has_leader_gauge_.Set(0);
  }
}

std::filesystem::path StoreSupervisor::wait_and_start() {
  directory_.remove_temporary_databases();
  const std::vector<Replica> replicas = directory_.read_replicas();
  MemberStatus status{.history = replicas.empty() ? RecoveryHistory() : replicas[0].history,
                      .session_id = loop_.generate_random(),
                      .log = replicas.empty() ? std::nullopt : std::optional(replicas[0].log),
                      .is_bootstrapping = directory_.is_bootstrapping(),
                      .reserved_term = directory_.get_reserved_term()};
  const TimePoint start_time = loop_.now();
  for (std::uint64_t term = 0;;) {
    publish_status(status);
    const Statuses statuses = client_.get_supervisor_statuses();
    const std::optional<std::size_t> contact_index = find_contact(statuses);
    // Two voters have a quorum only if one follows the other, which may take an election.
    const std::vector<std::size_t> voter_indexes = list_other_voters(statuses);
    const bool has_quorum = contact_index && has_follower(*contact_index, voter_indexes);
    if (!has_quorum && voter_indexes.size() > 1 && loop_.now() - start_time < kLeaderTimeout) {
      sleep_while_running(kRecoveryPollPeriod);
      continue;
    }
    if (!has_quorum && replicas.size() == 1 && consume_stop_token(statuses, replicas[0])) {
      spdlog::info("another member confirms that this disk is current; restarting etcd with it");
      publish_status({.state = MemberState::kVoting});
      recoveries_ = replicas[0].history.recoveries;
      etcd_.start(replicas[0].path, true);
      return replicas[0].path;
    }
    if (contact_index) {
      return join_cluster(*contact_index, statuses, replicas);
    }
    const std::optional<SeedDecision> decision = agree_on_seed(statuses, status);
    std::uint64_t highest_reserved_term = 0;
    for (const std::optional<MemberStatus>& member : statuses) {
      highest_reserved_term = std::max(highest_reserved_term, member ? member->reserved_term.value_or(0) : 0);
    }
    if (decision && decision->seed_index == options_.index) {
      if (replicas.empty()) {
        return seed_cluster({}, {});
      }
      // In an upgrade, the previous or the next seed may be of an earlier release, whose term is the Unix
      // time.
      const std::uint64_t unix_milliseconds = std::chrono::system_clock::now().time_since_epoch() / 1ms;
      if (!std::ranges::all_of(statuses,
                               [](const auto& member) { return member->reserved_term.has_value(); })) {
        return seed_cluster(replicas,
                            {decision->branch_position, std::max(decision->min_term, unix_milliseconds)});
      }
      if (const std::uint64_t min_term = std::max(decision->min_term, highest_reserved_term);
          term < min_term) {
        term = std::max(min_term, unix_milliseconds) + kRecoveryTermStride +
               loop_.generate_random() % kRecoveryTermStride;
      }
      // The next recovery may lack this disk, and must still select a higher term.
      const auto reservation_count =
          std::ranges::count_if(statuses, [&](const auto& member) { return member->reserved_term == term; });
      if (reservation_count > std::ssize(statuses) / 2) {
        return seed_cluster(replicas, {decision->branch_position, term});
      }
    }
    reserve_term(std::max(term, highest_reserved_term), status);
    sleep_while_running(kRecoveryPollPeriod);
  }
}

// A voter reports a `detail` only while it is stalled. It then cannot vote, and counts as unreachable.
std::vector<std::size_t> StoreSupervisor::list_other_voters(const Statuses& statuses) const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (index != options_.index && statuses[index] && statuses[index]->state == MemberState::kVoting &&
        statuses[index]->detail.empty()) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

// A follower keeps naming its previous leader until its election timeout, so `has_leader` is not enough.
bool StoreSupervisor::has_follower(std::size_t leader_index, const std::vector<std::size_t>& voter_indexes) {
  const std::optional<store::EtcdStatus> leader = client_.get_etcd_status(leader_index);
  return leader && std::ranges::any_of(voter_indexes, [&](std::size_t index) {
           return index != leader_index &&
                  client_.get_etcd_status(index).value_or(store::EtcdStatus{}).leader_id == leader->member_id;
         });
}

// A token outlasts a rejoin. Among three members, both others then know that its identity is removed. The log
// must end in the current term, because the token does not cover a vote in an undecided election.
void StoreSupervisor::deposit_stop_token() {
  try {
    std::vector<std::size_t> voter_indexes = list_other_voters(client_.get_supervisor_statuses());
    if (options_.stores.size() != 3 || voter_indexes.empty()) {
      return;
    }
    // A supervisor needs 1 s to notice that its etcd has stalled.
    if (voter_indexes.size() > 1 && !client_.get_etcd_status(voter_indexes[0])) {
      voter_indexes.erase(voter_indexes.begin());
    }
    const LogSummary log = directory_.read_replicas().at(0).log;
    if (log.last_position.term == log.current_term) {
      client_.send_stop_token(voter_indexes[0], "PUT", make_stop_token(options_.index, log));
    }
  } catch (const std::exception& error) {
    spdlog::warn("the next start needs both other members: {}", error.what());
  }
}

bool StoreSupervisor::consume_stop_token(const Statuses& statuses, const Replica& replica) {
  const std::string token = make_stop_token(options_.index, replica.log);
  return std::ranges::any_of(list_other_voters(statuses), [&](std::size_t index) {
    return client_.send_stop_token(index, "DELETE", token);
  });
}

// A member that cannot write stays in its session, so that the others can recover with its agreement.
void StoreSupervisor::reserve_term(std::uint64_t term, MemberStatus& status) const {
  try {
    if (term > status.reserved_term) {
      directory_.set_reserved_term(term);
      status.reserved_term = term;
    }
  } catch (const std::system_error& error) {
    status.detail = fmt::format("cannot reserve term {}: {}", term, error.what());
  }
}

// The statuses are not an atomic snapshot: a member may restart with another disk between two polls, and
// two members could each find their own log the most recent. So a member first publishes the sessions that
// it observed, and seeds only when all have published the same. Sessions never recur, and a member that
// seeds publishes no later observation, so no second member can collect an agreement.
std::optional<SeedDecision> StoreSupervisor::agree_on_seed(const Statuses& statuses,
                                                           MemberStatus& status) const {
  std::vector<MemberStatus> members;
  status.observed_session_ids.clear();
  for (const std::optional<MemberStatus>& member : statuses) {
    if (!member || member->state != MemberState::kWaiting) {
      status.observed_session_ids.clear();
      const auto absent = std::ranges::find_if_not(statuses, &std::optional<MemberStatus>::has_value);
      status.detail =
          absent != statuses.end()
              ? fmt::format("no quorum to join, and member {} is unreachable", absent - statuses.begin())
              : fmt::format("no quorum to join, and member {} is not waiting", members.size());
      return std::nullopt;
    }
    members.push_back(*member);
    status.observed_session_ids.push_back(member->session_id);
  }
  const SeedDecision decision = select_seed(members);
  status.detail = decision.seed_index ? fmt::format("member {} has the most recent log", *decision.seed_index)
                                      : decision.refusal;
  const bool is_agreed = std::ranges::all_of(members, [&](const MemberStatus& member) {
    return member.observed_session_ids == status.observed_session_ids;
  });
  return is_agreed ? std::optional(decision) : std::nullopt;
}

// Only the leader, because a follower keeps naming a dead leader until its election timeout.
std::optional<std::size_t> StoreSupervisor::find_contact(const Statuses& statuses) const {
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (index != options_.index && statuses[index] && statuses[index]->is_leader) {
      return index;
    }
  }
  return std::nullopt;
}

std::filesystem::path StoreSupervisor::join_cluster(std::size_t contact_index, const Statuses& statuses,
                                                    const std::vector<Replica>& replicas) {
  publish_status({.state = MemberState::kJoining});
  join_counter_.Increment();
  const std::optional<store::EtcdStatus> contact = client_.get_etcd_status(contact_index);
  if (!contact) {
    throw std::runtime_error(fmt::format("etcd of member {} does not answer", contact_index));
  }
  recoveries_ = statuses[contact_index]->history.recoveries;
  for (const Replica& replica : replicas) {
    check_replica_is_contained(replica, contact->cluster_id, recoveries_, contact->term);
  }
  if (!replicas.empty()) {
    check_databases_match(replicas[0].path, client_, contact_index, [this] { sleep_while_running({}); });
  }
  wait_for_learner_slot(contact_index);
  const std::vector<EtcdMember> members = client_.add_learner(contact_index, options_.get_peer_url());
  directory_.remove_replicas_except(replicas.empty() ? "" : replicas[0].path);
  directory_.set_bootstrapping(false);
  std::filesystem::path path = directory_.create_replica(find_earliest_erasure_time(statuses));
  write_recoveries(path, recoveries_);
  etcd_.start(path, true, {"--initial-cluster-state=existing", format_initial_cluster(members, options_)});

  TimePoint last_contact_time = loop_.now();
  while (true) {
    sleep_while_running(kRecoveryPollPeriod);
    const std::optional<store::EtcdStatus> status = client_.get_etcd_status(options_.index);
    if (status && !status->is_learner) {
      return path;
    }
    const std::optional<std::size_t> leader_index = find_contact(client_.get_supervisor_statuses());
    if (!leader_index) {
      if (loop_.now() - last_contact_time > kContactTimeout) {
        throw std::runtime_error("the cluster lost its leader while this member was a learner");
      }
      continue;
    }
    last_contact_time = loop_.now();
    try {
      if (status) {
        client_.promote_learner(*leader_index, status->member_id);
      }
    } catch (const std::exception& error) {
      spdlog::info("not promoted yet: {}", error.what());
    }
  }
}

// etcd allows one learner at a time. This member's own may appear late, from a request that timed out.
void StoreSupervisor::wait_for_learner_slot(std::size_t contact_index) {
  for (bool is_slot_free = false; !is_slot_free;) {
    // etcd drops the second of two simultaneous membership changes without a reply. The random delay keeps
    // two members from colliding and waiting for that timeout.
    sleep_while_running(Duration(loop_.generate_random() % kMaxJoinDelay.count()));
    is_slot_free = true;
    for (const EtcdMember& member : client_.list_members(contact_index)) {
      if (member.peer_url == options_.get_peer_url() || member.name == options_.get_name()) {
        // The removal commits without this member, which proves that a quorum of the others has the whole
        // log.
        client_.remove_member(contact_index, member.id);
      } else if (member.is_learner) {
        publish_status({.state = MemberState::kJoining,
                        .detail = fmt::format("waiting for the learner at {}", member.peer_url)});
        is_slot_free = false;
      }
    }
  }
  publish_status({.state = MemberState::kJoining});
}

// A one-member cluster would acknowledge writes from one disk, so it refuses controllers until a majority
// votes, and then restarts its etcd.
std::filesystem::path StoreSupervisor::seed_cluster(const std::vector<Replica>& replicas,
                                                    const Recovery& recovery) {
  publish_status({.state = MemberState::kSeeding});
  seed_counter_.Increment();
  std::filesystem::path path;
  if (!replicas.empty()) {
    path = replicas[0].path;
    recover_log(replicas, recovery);
    etcd_.start(path, false, {"--force-new-cluster"});
  } else {
    spdlog::info("no member has data; creating a new cluster");
    recoveries_.clear();
    directory_.remove_replicas_except("");
    path = directory_.create_replica(std::time(nullptr));
    directory_.set_bootstrapping(true);
    etcd_.start(path, false, {fmt::format("--initial-cluster-token={}", loop_.generate_random())});
  }
  std::optional<store::EtcdStatus> status;
  while (!status || !status->is_leader()) {
    sleep_while_running(kRecoveryPollPeriod);
    status = client_.get_etcd_status(options_.index);
  }
  // --force-new-cluster keeps the learners of the last snapshot, and this member's old address.
  for (const EtcdMember& member : client_.list_members(options_.index)) {
    if (member.id != status->member_id) {
      client_.remove_member(options_.index, member.id);
    } else if (member.peer_url != options_.get_peer_url()) {
      client_.update_peer_url(options_.index, member.id, options_.get_peer_url());
    }
  }
  wait_for_voters(path);
  restart_etcd(path);
  return path;
}

void StoreSupervisor::recover_log(const std::vector<Replica>& replicas, const Recovery& recovery) {
  const Replica& seed = replicas[0];
  recoveries_ = seed.history.recoveries;
  for (const Replica& replica : std::span(replicas).subspan(1)) {
    check_replica_is_contained(replica, seed.log.cluster_id, recoveries_, seed.log.current_term);
  }
  directory_.remove_replicas_except(seed.path);
  spdlog::info("recovering the cluster from term {}, index {}", seed.log.last_position.term,
               seed.log.last_position.index);
  // On a full disk, these two make room for the following files.
  shred_deleted_files(seed.path);
  truncate_log(seed.path);
  std::erase_if(recoveries_,
                [&](const Recovery& earlier) { return earlier.branch_position >= recovery.branch_position; });
  recoveries_.push_back(recovery);
  pin_last_write_position(seed.path, seed.history.last_write_position);
  write_recoveries(seed.path, recoveries_);
  commit_log_for_recovery(seed.path, recovery.term);
}

void StoreSupervisor::wait_for_voters(const std::filesystem::path& replica_path) {
  last_leader_time_ = loop_.now();
  for (TimePoint last_minority_time = loop_.now();;) {
    sleep_while_running(kRecoveryPollPeriod);
    if (!poll_etcd(MemberState::kSeeding, replica_path)) {
      continue;
    }
    const std::vector<EtcdMember> members = client_.list_members(options_.index);
    const std::size_t voter_count = count_voters(members);
    if (voter_count > 1) {
      directory_.set_bootstrapping(false);
      unpin_last_write_position(replica_path);
    }
    if (voter_count <= options_.stores.size() / 2) {
      remove_failed_learner(members);
      last_minority_time = loop_.now();
    } else if (voter_count >= options_.stores.size() ||
               loop_.now() - last_minority_time > kLastVoterTimeout) {
      return;
    }
  }
}

// Only a seed does this, because the learner may just have been promoted: the seed counts the voters again
// before it accepts controllers.
void StoreSupervisor::remove_failed_learner(const std::vector<EtcdMember>& members) {
  const auto learner = std::ranges::find_if(members, &EtcdMember::is_learner);
  if (learner == members.end()) {
    return;
  }
  const auto is_joining = [](const std::optional<MemberStatus>& status) {
    return status && status->state == MemberState::kJoining && status->detail.empty();
  };
  if (std::ranges::none_of(client_.get_supervisor_statuses(), is_joining)) {
    spdlog::warn("removing the learner at {}, whose supervisor is not joining", learner->peer_url);
    client_.remove_member(options_.index, learner->id);
  }
}

void StoreSupervisor::monitor_voter(const std::filesystem::path& replica_path) {
  eraser_.emplace(eraser_loop_, options_, replica_path);
  const VoterMonitor& monitor = monitor_.emplace(monitor_loop_, options_);
  stop_tokens_.set_voting(true);
  last_leader_time_ = loop_.now();
  for (TimePoint next_reload_time;;) {
    // The join compares each key, and keeps the replica if one differs.
    if (monitor.is_database_damaged()) {
      hand_over_leadership();
      throw std::runtime_error(
          "its database differs from that of the majority, so one of the disks is faulty");
    }
    poll_etcd(MemberState::kVoting, replica_path);
    sleep_while_running(kVoterPollPeriod);
    if (loop_.now() >= next_reload_time) {
      // The restart also closes the connections that a removed CA authenticated.
      if (etcd_.has_outdated_authorities()) {
        spdlog::info("the store CAs have changed; restarting etcd");
        restart_etcd(replica_path);
      }
      next_reload_time = loop_.now() + kAuthorityPollPeriod;
    }
  }
}

// It needs no rejoin, because this process has held the directory since the data was current.
void StoreSupervisor::restart_etcd(const std::filesystem::path& replica_path) {
  hand_over_leadership();
  etcd_.stop();
  etcd_.start(replica_path, true);
}

std::optional<store::EtcdStatus> StoreSupervisor::poll_etcd(MemberState state,
                                                            const std::filesystem::path& replica_path) {
  const std::optional<store::EtcdStatus> status = client_.get_etcd_status(options_.index);
  const std::int64_t erasure_time = eraser_ ? eraser_->get_erasure_time() : read_erasure_time(replica_path);
  const bool is_stalled = monitor_ && monitor_->is_stalled();
  const bool has_leader = status && status->leader_id != 0 && !is_stalled;
  std::error_code space_error;  // The result is then the maximum.
  const std::uint64_t free_bytes = std::filesystem::space(replica_path, space_error).available;
  const char* const stall_description = status ? store::kStallDescription : "its etcd does not answer";
  publish_status({.state = state,
                  .is_leader = status && status->is_leader() && !is_stalled,
                  .has_leader = has_leader,
                  .detail = is_stalled || !status ? stall_description : "",
                  .erasure_time = erasure_time,
                  .is_erasing = eraser_ && eraser_->is_erasing(),
                  .lacks_padding_space = free_bytes < kPaddingSpaceBytes,
                  .history = {.recoveries = recoveries_}});
  erasure_time_gauge_.Set(static_cast<double>(erasure_time));
  if (status) {
    database_bytes_gauge_.Set(static_cast<double>(status->database_bytes));
    free_bytes_gauge_.Set(static_cast<double>(free_bytes));
    required_bytes_gauge_.Set(static_cast<double>(get_erasure_space_bytes(status->used_database_bytes)));
  }
  if (has_leader) {
    last_leader_time_ = loop_.now();
  } else if (loop_.now() - last_leader_time_ > kLeaderTimeout) {
    // While a member is unreachable, stopping gains nothing: it may be paused and restore the quorum.
    const Statuses statuses = client_.get_supervisor_statuses();
    const auto running_count = std::ranges::count_if(statuses, [](const std::optional<MemberStatus>& member) {
      return member && (member->state == MemberState::kVoting || member->state == MemberState::kSeeding);
    });
    if (std::ranges::all_of(statuses, &std::optional<MemberStatus>::has_value) &&
        running_count <= std::ssize(statuses) / 2) {
      throw std::runtime_error("a majority of the members has restarted");
    }
  }
  return status;
}

// It only saves the others an election timeout, so a failure is harmless.
void StoreSupervisor::hand_over_leadership() {
  if (!get_status().is_leader) {
    return;
  }
  try {
    client_.hand_over_leadership(options_.index);
  } catch (const std::exception& error) {
    spdlog::info("leadership was not transferred: {}", error.what());
  }
}

void StoreSupervisor::sleep_while_running(Duration duration) {
  etcd_.sleep_unless_exited(duration);
  if (is_stop_requested_) {
    throw std::runtime_error("stopping");
  }
}

void StoreSupervisor::publish_status(MemberStatus status) {
  has_leader_gauge_.Set(status.has_leader ? 1 : 0);
  is_leader_gauge_.Set(status.is_leader ? 1 : 0);
  is_voting_gauge_.Set(status.state == MemberState::kVoting ? 1 : 0);
  const std::scoped_lock lock(mutex_);
  if (status.state == MemberState::kWaiting && !status.detail.empty() && status.detail != status_.detail) {
    spdlog::info("waiting: {}", status.detail);
  }
  status_ = std::move(status);
  status_time_ = read_boot_clock();
}

}  // namespace privacy_relay::store_supervisor
