#include "foundation/config/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <regex>

namespace privacy_relay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kPath = "/cluster/test.toml";
constexpr const char* kMinimal = R"(key_directory = "keys"
controllers = [{address = "a:1", http_address = "[::1]:2"}]
)";

TEST(Config, ResolvesPathsAgainstTheFile) {
  const Config config =
      parse_config(kMinimal + std::string(R"(transforms = ["lib/blur.so", "stand-in"])"), kPath);
  EXPECT_EQ(config.key_directory, "/cluster/keys");
  EXPECT_THAT(config.transforms, testing::ElementsAre("/cluster/lib/blur.so", "stand-in"));
  EXPECT_TRUE(config.relay.audit_directory.empty());
}

TEST(Config, FormattedValuesAreReadBack) {
  Config config = parse_config(kMinimal, kPath);
  config.key_directory = "/a \"quoted\" \\ 'directory'";
  config.verifier = VerifierKind::kWitness;
  config.worker = {.slot_count = 3, .service_median = 13'100us, .service_p99 = 26ms};
  const Config copy = parse_config(format_config(config), "/other/test.toml");
  EXPECT_EQ(copy.key_directory, config.key_directory);
  EXPECT_EQ(copy.verifier, VerifierKind::kWitness);
  EXPECT_EQ(copy.worker.slot_count, 3);
  EXPECT_EQ(copy.worker.service_median, 13'100us);
  EXPECT_EQ(copy.controllers.at(0).http_address, "[::1]:2");
}

TEST(Config, SelectsACell) {
  const std::string cell = "[[cells]]\nid = 3\ncontrollers = [{address = \"b:1\", http_address = \"b:2\"}]\n";
  const Config config = parse_config(format_config(parse_config(kMinimal + cell, kPath)), kPath);
  const Config selected = config.select_cell(CellId{3});
  EXPECT_THAT(selected.get_controller_addresses(), testing::ElementsAre("b:1"));
  EXPECT_EQ(selected.state_directory, config.state_directory / "cell-3");
  EXPECT_THAT(selected.get_cell_ids(), testing::ElementsAre(CellId{0}, CellId{3}));
  EXPECT_EQ(format_config(selected.select_cell(CellId{0})), format_config(config));
  EXPECT_THROW(std::ignore = config.select_cell(CellId{1}), std::invalid_argument);
  for (const auto& [text, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {cell + cell, "cells[1].id repeats the ID 3"},
           {absl::StrReplaceAll(cell, {{"b:1", "a:1"}}), "cells[0].controllers[0].address repeats"},
           {absl::StrReplaceAll(cell, {{"id = 3", "id = 0"}}), "cells[0].id must be an integer from 1"},
           {"[[cells]]\nid = 1", "cells[0].controllers must have 1 to 9"}}) {
    EXPECT_THAT([input = kMinimal + text] { std::ignore = parse_config(input, kPath); },
                ThrowsMessage<std::runtime_error>(HasSubstr(expected_error)));
  }
}

TEST(Config, AcceptsBomAndCrlf) {
  EXPECT_EQ(
      format_config(parse_config("\xEF\xBB\xBF" + absl::StrReplaceAll(kMinimal, {{"\n", "\r\n"}}), kPath)),
      format_config(parse_config(kMinimal, kPath)));
}

TEST(Config, ErrorsNameTheLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[relay]\nthreads = 2", R"(test.toml:4: unknown key "relay.threads")"},
      {"[relay]\nthread_count = 0", "test.toml:4: relay.thread_count must be an integer from 1 to 256"},
      {"[relay]\nthread_count = 1.5", "relay.thread_count must be an integer"},
      {"[relay]\nretention_ms = nan", "relay.retention_ms must be a number"},
      {"[relay]\nretention_ms = '5'", "relay.retention_ms must be a number"},
      {"relay = 1", "test.toml:3: relay must be a table"},
      {"verifier = 'none'", "test.toml:3: verifier must be"},
      {"transforms = []", "transforms must be an array of at least one string"},
      {"[worker]\nservice_median_ms = 5", "test.toml:4: worker.service_median_ms must not exceed"},
      {"[[stores]]\nclient_address = 'a:3'", "test.toml:3: stores[0].peer_address is required"},
      {"[[stores]]\nclient_address = 'a:65536'",
       "test.toml:4: stores[0].client_address has an invalid address"},
      {"[[stores]]\nclient_address = 'a:1'\npeer_address = 'a:3'\nhttp_address = 'a:4'",
       "repeats the address a:1"},
      {"verifier = ", "test.toml:3:"},
      {std::regex_replace(std::string(32'000, 'a'), std::regex("a"), "a.") + "a = 1",
       "test.toml:3: the line has more than 1024 dots"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { return parse_config(kMinimal + entry.first, kPath); },
                ThrowsMessage<std::runtime_error>(HasSubstr(entry.second)));
  }
}

TEST(Config, NamesAnUnreadableFile) {
  EXPECT_THAT([] { return load_config(SOURCE_DIRECTORY "/absent.toml"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("absent.toml: No such file")));
  EXPECT_THAT([] { return load_config(SOURCE_DIRECTORY); },
              ThrowsMessage<std::runtime_error>(HasSubstr("directory")));
  EXPECT_THAT([] { return load_config("/dev/zero"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("longer than 65536 bytes")));
}

TEST(Config, EachZoneBelongsToOneNamedWorkerPool) {
  const auto parse_pools = [](const std::string& second_pool) {
    return parse_config(
        kMinimal + std::string("[[worker_pools]]\nname = 'a'\nzones = ['1', '2']\n[[worker_pools]]\n") +
            second_pool,
        kPath);
  };
  const Config config = parse_config(format_config(parse_pools("name = 'b'\nzones = ['3']")), kPath);
  EXPECT_EQ(config.get_worker_pool("2"), "a");
  EXPECT_EQ(config.get_worker_pool("3"), "b");
  EXPECT_EQ(parse_config(kMinimal, kPath).get_worker_pool("3"), "");
  for (const char* pool : {"zones = ['3']", "name = 'a'\nzones = ['3']", "name = 'b'",
                           "name = 'b'\nzones = ['2']", "name = 'b'\nzones = ['']"}) {
    EXPECT_THAT([&] { return parse_pools(pool); },
                ThrowsMessage<std::runtime_error>(HasSubstr("worker_pools[1]")));
  }
}

TEST(Config, ExampleShowsEveryKeyWithItsDefault) {
  std::ifstream file(SOURCE_DIRECTORY "/packaging/privacy-relay.toml");
  const std::string example(std::istreambuf_iterator<char>(file), {});
  const std::string uncommented = std::regex_replace(example, std::regex("\n# ([a-z0-9_]+ = )"), "\n$1");
  const std::string formatted = format_config(parse_config(example, kPath));
  EXPECT_EQ(format_config(parse_config(uncommented, kPath)), formatted);
  const std::regex key_pattern("[a-z0-9_]+ = ");
  for (std::sregex_iterator key(formatted.begin(), formatted.end(), key_pattern);
       key != std::sregex_iterator(); ++key) {
    EXPECT_THAT(uncommented, HasSubstr("\n" + key->str()));
  }
}

}  // namespace
}  // namespace privacy_relay
