#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <string>

#include "foundation/config/config.h"
#include "foundation/http/http_client.h"

namespace CLI {
class App;
}

namespace privacy_relay {

struct AdminFlags {
  std::filesystem::path config_path;
  std::string token;  // Empty issues one with the admin key of the key directory.
  bool prints_json = false;
  std::optional<CellId> cell;  // Empty selects every cell.
};

// Adds --config, --token, --json and --cell. `flags` must outlive `command`.
void add_admin_flags(CLI::App& command, AdminFlags& flags);

[[nodiscard]] std::string get_admin_token(const AdminFlags& flags, const Config& config);

// Asks any controller for the cells that it knows, and describes those that `config` lacks. A result that is
// based on `config` is then incomplete. Returns an empty string if there is none, or no controller answers.
[[nodiscard]] std::string describe_unconfigured_cells(const Config& config, const std::string& admin_token);
// Like describe_unconfigured_cells(), on another thread. get() throws std::runtime_error for such a cell. It
// checks nothing if `flags` select one cell.
[[nodiscard]] std::future<void> start_configuration_check(const AdminFlags& flags);

// A blocking client of one cell's administration API.
class AdminClient {
 public:
  explicit AdminClient(const AdminFlags& flags, CellId cell = {});

  // Returns the body of the first successful response, starting with the leader. Throws std::runtime_error
  // with the cause if the request is refused or no controller can serve it.
  std::string send_request(const std::string& method, const std::string& target);
  // Sends the request to every controller, and returns the body of a successful response. Throws
  // std::runtime_error unless one succeeds, and a majority succeeds or answers 409.
  std::string broadcast_request(const std::string& method, const std::string& target);
  // Returns the response of each controller.
  [[nodiscard]] std::vector<HttpResult> fetch_statuses();
  // Returns the index of the controller that leads the highest term.
  [[nodiscard]] std::optional<std::size_t> find_leader();

  [[nodiscard]] const Config& get_config() const { return config_; }
  [[nodiscard]] const std::string& get_token() const { return token_; }

 private:
  [[nodiscard]] std::vector<HttpResult> send_to_all(const HttpCall& call);
  [[nodiscard]] std::string add_cell_parameter(const std::string& target) const;

  Config config_;
  std::string token_;
  EventLoop loop_;
  HttpClient client_;
  std::optional<std::size_t> first_index_;
  std::string silence_error_;  // Not empty if no controller has answered the last find_leader().
};

// Runs `function(AdminClient&)` for each cell that `flags` select, in parallel, so that a silent cell costs
// one timeout.
template <typename Function>
[[nodiscard]] auto start_for_cells(const AdminFlags& flags, Function function) {
  std::map<CellId, std::future<std::invoke_result_t<Function, AdminClient&>>> results;
  const Config config = load_config(flags.config_path);
  for (const CellId cell : flags.cell ? std::vector{*flags.cell} : config.get_cell_ids()) {
    results[cell] = std::async(std::launch::async, [flags, cell, function] {
      AdminClient client(flags, cell);
      return function(client);
    });
  }
  return results;
}

}  // namespace privacy_relay
