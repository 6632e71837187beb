// Runs the product's enrollment and matching in one process, for recognition.py. Usage:
//   video_recognition DETECTOR MODEL_DIRECTORY embed SEED PHOTOGRAPH...
//   video_recognition DETECTOR MODEL_DIRECTORY compare <EMBEDDINGS >DISTANCES
//   video_recognition DETECTOR MODEL_DIRECTORY distance PHOTOGRAPH_COUNT
//   video_recognition DETECTOR MODEL_DIRECTORY clip VIDEO PHOTOGRAPH...
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "content/detect/decoy_band.h"
#include "content/picture/drawing.h"
#include "media/codec/decoder.h"

namespace privacy_relay {
namespace {

using Json = nlohmann::json;

constexpr int kDetectionHeight = 360;

Buffer read_photograph(const std::string& path) {
  Buffer photograph;
  decode_video({"file:" + path, 1080, 1}, [&](const Buffer& picture) { photograph = picture; });
  return photograph;
}

// Returns what a worker receives and returns if `picture` fills `area` of its scene.
std::pair<Buffer, Regions> search_scene(Detector& detector, const Buffer& picture, const Box& area) {
  const PictureSize size = limit_picture_size({1280, 720}, kDetectionHeight);
  const DecoyPattern pattern = select_decoy_pattern(detector.get_model(), 1, SequenceNumber{});
  Buffer payload = create_payload(size, pattern, SearchMode::kUpright, [&](const MutablePictureView& scene) {
    fill_picture(scene, kGray);
    scale_picture(view_picture(picture.view()), scene.crop(area));
  });
  Regions regions = find_regions(detector, payload.view()).value();
  std::ignore = remove_decoys(regions, size, pattern);
  return {std::move(payload), std::move(regions)};
}

// Prints the embedding that enrollment computes, and that of the central face when the square photograph is
// scaled at random in a scene. Each is null if the product would not use that face.
void embed_photograph(Detector& detector, const std::string& path, std::mt19937& random) {
  Buffer photograph;
  Json line = {{"enrolled", nullptr}, {"probe", nullptr}};
  try {
    photograph = read_photograph(path);
    line["enrolled"] = detector.enroll_face(photograph.view());
  } catch (const std::runtime_error& error) {
    line["refusal"] = error.what();
  }
  if (photograph.empty()) {  // The file is damaged.
    std::cout << line << '\n';
    return;
  }
  const int side = 2 * static_cast<int>(50 + random() % 101);
  const auto [payload, regions] = search_scene(detector, photograph, {100, 20, side, side});
  line["side"] = side;
  for (const FaceDescription& candidate : regions.candidates) {
    // A match with its own embedding applies every rule but the distance.
    if (contains_box(candidate.face, {100 + side / 2, 20 + side / 2, 1, 1}) &&
        identify_creator(detector.get_model(), {.candidates = {candidate}},
                         encode_reference(detector.get_model(), {candidate.embedding}),
                         view_scene(payload.view()))) {
      line["probe"] = candidate.embedding;
    }
  }
  std::cout << line << '\n';
}

// Writes an f32 distance for each reference and probe. It is NaN if enrollment refuses those photographs.
void compare_embeddings(const FaceModel& model) {
  const Json input = Json::parse(std::cin);
  const auto probes = input.at("probes").get<std::vector<Embedding>>();
  for (const auto& reference : input.at("references").get<std::vector<std::vector<Embedding>>>()) {
    const bool is_refused = model.find_different_persons(reference).has_value();
    for (const Embedding& probe : probes) {
      const float distance = is_refused ? NAN : model.compute_distance(probe, reference);
      std::cout.write(reinterpret_cast<const char*>(&distance), sizeof(distance));
    }
  }
}

// Prints the faces of each frame of a 16:9 video, and the one that is shown as the creator.
void match_clip(Detector& detector, const std::string& path, std::span<const std::string> photograph_paths) {
  std::vector<Embedding> embeddings;
  for (const std::string& photograph_path : photograph_paths) {
    embeddings.push_back(detector.enroll_face(read_photograph(photograph_path).view()));
  }
  const FaceModel& model = detector.get_model();
  const std::string reference = encode_reference(model, embeddings);
  const auto to_json = [](const Box& box) { return Json{box.left, box.top, box.width, box.height}; };
  decode_video({"file:" + path, 720, 60}, [&](const Buffer& picture) {
    const auto [payload, regions] = search_scene(detector, picture, {0, 0, 640, kDetectionHeight});
    Json line = {{"faces", Json::array()}, {"candidates", Json::array()}, {"creator", nullptr}};
    std::ranges::transform(regions.faces, std::back_inserter(line["faces"]), to_json);
    for (const FaceDescription& candidate : regions.candidates) {
      line["candidates"].push_back({{"outline", to_json(candidate.outline)},
                                    {"distance", model.compute_distance(candidate.embedding, embeddings)}});
    }
    if (const auto creator = identify_creator(model, regions, reference, view_scene(payload.view()))) {
      line["creator"] = to_json(creator->face);
    }
    std::cout << line << '\n';
  });
}

void run_command(const std::vector<std::string>& arguments) {
  Detector detector(Detector::load_plugin(arguments.at(0)), arguments.at(1));
  if (arguments.at(2) == "compare") {
    compare_embeddings(detector.get_model());
  } else if (arguments.at(2) == "distance") {
    std::cout << detector.get_model().get_match_distance(std::stoul(arguments.at(3))) << '\n';
  } else if (arguments.at(2) == "clip") {
    match_clip(detector, arguments.at(3), std::span(arguments).subspan(4));
  } else {
    std::mt19937 random(std::stoul(arguments.at(3)));
    for (const std::string& path : std::span(arguments).subspan(4)) {
      embed_photograph(detector, path, random);
    }
  }
}

}  // namespace
}  // namespace privacy_relay

int main(int argument_count, char** arguments) {
  privacy_relay::run_command({arguments + 1, arguments + argument_count});
}
