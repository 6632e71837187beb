// Times each pass that the relay makes over a frame's bytes, and a fused checksum and check of a result.
// record_cost times TLS.
#include <fmt/format.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <vector>

#include "content/frame/frame.h"
#include "content/transform/stand_in.h"

namespace privacy_relay {
namespace {

constexpr std::uint16_t kTileCount = 49;
constexpr std::size_t kBytes = kTileCount * kTileBytes;
// 250 MB, so that an input has left the CPU caches when its turn comes, as it has when its result arrives.
constexpr std::size_t kInputCount = 20'000;

// `run_pass` receives a cold input and an equal, hot result, and returns whether it succeeded.
void print_median_time(const std::string& name, const auto& run_pass) {
  static const std::vector<std::uint8_t> inputs(kInputCount * kBytes, 7);
  std::vector<std::uint8_t> result(kBytes);
  std::mt19937 random(std::random_device{}());
  std::vector<double> times(kInputCount / 2);
  for (double& time : times) {
    std::fill(result.begin(), result.end(), 7);
    const std::uint8_t* input = &inputs[random() % kInputCount * kBytes];
    const auto start = std::chrono::steady_clock::now();
    const bool has_succeeded = run_pass(input, result.data());
    time = to_seconds(std::chrono::steady_clock::now() - start) * 1e6;
    if (!has_succeeded) {
      throw std::runtime_error(name + " failed");
    }
  }
  std::sort(times.begin(), times.end());
  fmt::print("{}: {:.2f} us\n", name, times[times.size() / 2]);
}

// With `step_tile_count` equal to kTileCount, these are the relay's two separate passes.
bool checksum_and_check(const std::uint8_t* input, const std::uint8_t* result,
                        std::uint16_t step_tile_count) {
  std::uint32_t checksum = 0;
  bool is_correct = true;
  for (std::size_t offset = 0; offset < kBytes; offset += step_tile_count * kTileBytes) {
    checksum = crc32_gzip_refl(checksum, result + offset, step_tile_count * kTileBytes);
    PrivacyRelayFrame tiles{};
    tiles.tiles = input + offset;
    tiles.column_count = step_tile_count;
    tiles.row_count = 1;
    is_correct = is_correct && check_stand_in_frame({}, tiles, result + offset);
  }
  return is_correct && checksum != 0;
}

void print_all_times() {
  print_median_time("CRC-32", [](auto* /*input*/, auto* result) {
    return compute_crc32({result, kBytes}) != 0;
  });
  print_median_time("XXH3-128", [](auto* /*input*/, auto* result) {
    return compute_hash({result, kBytes}).low != 0;
  });
  for (const std::uint16_t step_tile_count : {49, 7, 1}) {
    print_median_time(
        fmt::format("CRC-32 and check, {} tiles at a time", step_tile_count),
        [=](auto* input, auto* result) { return checksum_and_check(input, result, step_tile_count); });
  }
}

}  // namespace
}  // namespace privacy_relay

int main() {
  privacy_relay::print_all_times();
  return 0;
}
