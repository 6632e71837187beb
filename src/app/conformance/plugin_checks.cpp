#include <algorithm>
#include <future>

#include "app/conformance/check.h"
#include "content/transform/known_frame.h"
#include "content/transform/seeded_random.h"
#include "content/verify/decoys.h"

namespace privacy_relay {
namespace {

constexpr int kRepeatCount = 50;
constexpr Dimensions kTypicalDimensions{7, 7};

class PluginChecks {
 public:
  PluginChecks(const Transform& transform, std::uint64_t seed)
      : transform_(transform),
        random_(seed),
        reference_(transform.create_reference(random_.generate())),
        face_(transform.load_face(reference_)) {}

  void check_references() {
    for (int index = 0; index < kRepeatCount; ++index) {
      const std::uint64_t seed = random_.generate();
      const std::string reference = transform_.create_reference(seed);
      require(transform_.load_face(reference) != nullptr, "load_face() rejects create_reference({})", seed);
      require(reference == transform_.create_reference(seed), "create_reference({}) varies", seed);
      require(reference != reference_, "create_reference() ignores its seed");
    }
  }

  void check_known_tiles() {
    for (const auto kind :
         {PRIVACY_RELAY_TILE_BACKGROUND, PRIVACY_RELAY_TILE_STRANGER, PRIVACY_RELAY_TILE_CREATOR}) {
      const auto create_tiles = [&](std::uint64_t seed, char initial_byte) {
        std::vector<std::uint8_t> tiles(2 * kTileBytes, initial_byte);
        transform_.create_known_tile(seed, kind, reference_, MutableByteView(tiles).first(kTileBytes),
                                     MutableByteView(tiles).last(kTileBytes));
        return tiles;
      };
      const std::uint64_t seed = random_.generate();
      require(create_tiles(seed, 0) == create_tiles(seed, 1),
              "create_known_tile() of kind {} varies or leaves bytes unwritten", static_cast<int>(kind));
      require(create_tiles(seed, 0) != create_tiles(random_.generate(), 0),
              "create_known_tile() of kind {} ignores its seed", static_cast<int>(kind));
    }
  }

  void check_known_answers() {
    for (const Dimensions dimensions : kCheckedDimensions) {
      for (const bool has_reference : {true, false}) {
        const KnownFrame frame =
            create_known_frame(transform_, dimensions, has_reference ? reference_ : "", random_.generate());
        require(are_equal(process(has_reference ? face_ : nullptr, frame.input), frame.expected_output),
                "the output for {} x {} known tiles {} a reference face differs from their known answer",
                dimensions.column_count, dimensions.row_count, has_reference ? "with" : "without");
      }
    }
  }

  void check_output_is_overwritten() {
    const Buffer input = create_noisy_frame(kTypicalDimensions);
    require(are_equal(process(face_, input, 0x00), process(face_, input, 0xff)),
            "process_frame() is not deterministic or leaves output bytes unwritten");
  }

  void check_canaries_expose_faults() {
    for (int index = 0; index < kRepeatCount; ++index) {
      const KnownFrame frame = create_typical_frame();
      require(!are_equal(frame.input, frame.expected_output), "a worker that echoes passes a canary");
      require(!are_equal(process(nullptr, frame.input), frame.expected_output),
              "a worker that ignores the reference face passes a canary");
      require(!are_equal(process(load_other_face(), frame.input), frame.expected_output),
              "a worker that uses another creator's face passes a canary");
    }
  }

  void check_decoys() {
    for (const Dimensions dimensions : kCheckedDimensions) {
      const Buffer input = create_noisy_frame(dimensions);
      const verify::Decoys decoys(transform_, dimensions, reference_, random_.generate());
      const Buffer output = process(face_, decoys.insert_into(input.view()));
      require(decoys.check_output(output.view()) == verify::DecoyOutcome::kCorrect,
              "a decoy's output depends on its position or neighbors");
      require(are_equal(decoys.remove_from(output.view()), process(face_, input)),
              "decoys change the output of the other tiles of a {} x {} frame", dimensions.column_count,
              dimensions.row_count);
    }
  }

  void check_concurrency() {
    constexpr int kThreadCount = 8;
    std::vector<std::future<bool>> outcomes;
    outcomes.reserve(kThreadCount);
    for (int index = 0; index < kThreadCount; ++index) {
      outcomes.push_back(std::async(std::launch::async, [this, seed = random_.generate()] {
        bool is_correct = true;
        for (int frame_index = 0; frame_index < kRepeatCount; ++frame_index) {
          const KnownFrame frame = create_known_frame(transform_, {16, 16}, reference_, seed + frame_index);
          const LoadedFace face = frame_index % 2 == 0 ? face_ : transform_.load_face(reference_);
          is_correct &= are_equal(process(face, frame.input), frame.expected_output);
        }
        return is_correct;
      }));
    }
    for (auto& outcome : outcomes) {
      require(outcome.get(), "an output is wrong while {} threads call the plugin", kThreadCount);
    }
  }

  void check_checker_accepts() {
    for (const Dimensions dimensions : kCheckedDimensions) {
      const Buffer input = create_noisy_frame(dimensions);
      require(transform_.check_tiles(reference_, input.view(), process(face_, input).view()) &&
                  transform_.check_tiles({}, input.view(), process(nullptr, input).view()),
              "check_frame() rejects the output for a {} x {} frame", dimensions.column_count,
              dimensions.row_count);
    }
  }

  void check_checker_rejects() {
    for (int index = 0; index < kRepeatCount; ++index) {
      const KnownFrame frame = create_typical_frame();
      const auto require_rejection = [&](const Buffer& output, std::string_view description) {
        require(are_equal(output, frame.expected_output) ||
                    !transform_.check_tiles(reference_, frame.input.view(), output.view()),
                "check_frame() accepts {}", description);
      };
      require_rejection(frame.input, "the unprocessed input");
      require_rejection(create_typical_frame().expected_output, "the output of another frame");
      require_rejection(process(load_other_face(), frame.input), "the output for another creator's face");
      for (std::size_t tile_index = 0; tile_index < get_tile_count(kTypicalDimensions); ++tile_index) {
        Buffer output = Buffer::copy_from(frame.expected_output.view());
        const MutableByteView tile = get_tile(output.mutable_view(), tile_index);
        tile[random_.generate_below(kTileBytes)] ^= 1U << random_.generate_below(8);
        write_frame_header(output.mutable_view(), kTypicalDimensions);
        require_rejection(output, "an output with one flipped bit");
        std::ranges::copy(get_tile(frame.input.view(), tile_index), tile.begin());
        write_frame_header(output.mutable_view(), kTypicalDimensions);
        require_rejection(output, "an output with one unprocessed tile");
      }
    }
  }

 private:
  // Thread-safe. The output is followed by a guard tile, which detects a write past its end.
  [[nodiscard]] Buffer process(const LoadedFace& face, const Buffer& input, std::uint8_t fill = 0xa5) const {
    Buffer memory = Buffer::allocate(input.size() + kTileBytes);
    std::ranges::fill(memory.mutable_view(), fill);
    Buffer output = memory.slice(0, input.size());
    require(transform_.process_frame(face.get(), input.view(), output.mutable_view()),
            "process_frame() rejects a valid frame of {} bytes", input.size());
    require(std::ranges::count(memory.view().last(kTileBytes), fill) == kTileBytes,
            "process_frame() writes past the end of its output");
    return output;
  }

  KnownFrame create_typical_frame() {
    return create_known_frame(transform_, kTypicalDimensions, reference_, random_.generate());
  }

  // Known tiles, with every third one replaced by bytes that the plugin did not choose.
  Buffer create_noisy_frame(Dimensions dimensions) {
    Buffer frame = create_known_frame(transform_, dimensions, reference_, random_.generate()).input;
    for (std::size_t index = 2; index < get_tile_count(dimensions); index += 3) {
      random_.fill_bytes(get_tile(frame.mutable_view(), index));
    }
    write_frame_header(frame.mutable_view(), dimensions);
    return frame;
  }

  LoadedFace load_other_face() {
    return transform_.load_face(transform_.create_reference(random_.generate()));
  }

  Transform transform_;
  SeededRandom random_;
  std::string reference_;
  LoadedFace face_;
};

}  // namespace

std::vector<CheckResult> check_plugin(const Transform& transform, std::uint64_t seed) {
  PluginChecks checks(transform, seed);
  std::vector<CheckResult> results = {
      run_check("reference faces load", [&] { checks.check_references(); }),
      run_check("known tiles depend only on their seed", [&] { checks.check_known_tiles(); }),
      run_check("output matches known answers", [&] { checks.check_known_answers(); }),
      run_check("output is deterministic", [&] { checks.check_output_is_overwritten(); }),
      run_check("canaries expose faults", [&] { checks.check_canaries_expose_faults(); }),
      run_check("tiles are independent", [&] { require_independent_tiles(transform); }),
      run_check("decoys leave other tiles unchanged", [&] { checks.check_decoys(); }),
      run_check("concurrent calls are correct", [&] { checks.check_concurrency(); }),
  };
  if (transform.has_checker()) {
    results.push_back(run_check("checker accepts correct output", [&] { checks.check_checker_accepts(); }));
    results.push_back(run_check("checker rejects wrong output", [&] { checks.check_checker_rejects(); }));
  }
  return results;
}

}  // namespace privacy_relay
