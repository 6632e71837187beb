#include "app/bench/run/host_reports.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "support/temporary_directory.h"

namespace privacy_relay::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class HostReportsTest : public testing::Test {
 protected:
  std::filesystem::path write_report(std::size_t host_index, double start_unix_time = 1000) {
    std::filesystem::path path = directory_.get_path() / (std::to_string(++file_count_) + ".json");
    const PartialReport measurements{.sums = {{"published_frames", 10}},
                                     .maxima = {{"start_unix_time", start_unix_time}}};
    std::ofstream(path) << create_host_report(scenario_, {.hosts = {"a", "b"}, .host_index = host_index},
                                              measurements);
    return path;
  }

  void expect_merge_error(const std::vector<std::filesystem::path>& paths, const std::string& message) const {
    EXPECT_THAT([&] { return merge_host_reports(scenario_, paths); },
                ThrowsMessage<std::runtime_error>(HasSubstr(message)));
  }

  TemporaryDirectory directory_;
  Scenario scenario_;
  int file_count_ = 0;
};

TEST_F(HostReportsTest, AddsTheReportsOfAllHosts) {
  const PartialReport merged = merge_host_reports(scenario_, {write_report(1), write_report(0)});
  EXPECT_EQ(merged.sums.at("published_frames"), 20);
  EXPECT_THAT(merged.failures, ElementsAre());
}

TEST_F(HostReportsTest, MissingHostFailsTheRun) {
  EXPECT_THAT(merge_host_reports(scenario_, {write_report(0)}).failures,
              ElementsAre("host 1 (b) has no report"));
}

TEST_F(HostReportsTest, RejectsReportsThatDoNotBelongTogether) {
  expect_merge_error({write_report(0), write_report(0)}, "same host index");
  expect_merge_error({write_report(0), write_report(1, 2000)}, "not from the same run");
  const std::filesystem::path path = write_report(0);
  ++scenario_.seed;
  expect_merge_error({path}, "another scenario file or seed");
}

TEST(RunOptionsTest, RejectsInvalidRoleHosts) {
  RunOptions options{.hosts = {"a", "b", "c"}};
  for (const char* assignment : {"relay=1-3", "relay=2-1", "admin=0", "relay"}) {
    EXPECT_THAT([&] { add_role_hosts(options, assignment); },
                ThrowsMessage<std::runtime_error>(HasSubstr(assignment)));
  }
  add_role_hosts(options, "load=1-2");
  EXPECT_THAT(options.get_load_hosts(), ElementsAre(1, 2));
}

}  // namespace
}  // namespace privacy_relay::bench
