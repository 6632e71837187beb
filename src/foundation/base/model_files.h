// The model files of the detector "sface". Its thresholds and error rates hold only for these weights.
#pragma once

#include <array>
#include <string_view>

namespace privacy_relay {

struct ModelFile {
  std::string_view name;
  std::string_view base_url;  // The publisher's directory.
  std::string_view sha256;
};

inline constexpr ModelFile kYunetFile = {
    "yunet_n_dynamic.onnx", "https://github.com/ShiqiYu/libfacedetection.train/raw/dca340aa0/onnx",
    "104ee26c71d5c270ce79a6b3dced91c91013260d29a6bf18f9296c5b8c4c2b12"};
inline constexpr ModelFile kSfaceFile = {
    "face_recognition_sface_2021dec.onnx",
    "https://github.com/opencv/opencv_zoo/raw/main/models/face_recognition_sface",
    "0ba9fbfa01b5270c96627c4ef784da859931e02f04419c829e83484087c34e79"};
inline constexpr std::array kModelFiles = {kYunetFile, kSfaceFile};

}  // namespace privacy_relay
