#include "content/transform/reference_format.h"

#include <algorithm>
#include <array>

namespace privacy_relay {
namespace {

using namespace std::string_view_literals;

struct Signature {
  std::string_view format_name;
  std::string_view prefix;  // '?' matches any byte.
  std::string_view marker;  // Occurs anywhere. It confirms a short prefix.
};

constexpr auto kSignatures = std::to_array<Signature>({
    {"JPEG", "\xff\xd8\xff", "\xff\xdb"},
    {"JPEG", "\xff\xd8\xff\xe0"},
    {"JPEG", "\xff\xd8\xff\xe1"},
    {"JPEG 2000", "\0\0\0\x0cjP"sv},
    {"JPEG XL", "\0\0\0\x0cJXL"sv},
    {"PNG", "\x89PNG"},
    {"GIF", "GIF8"},
    {"WebP or AVI", "RIFF"},
    {"HEIF, AVIF or MP4", "????ftyp"},
    {"Matroska", "\x1a\x45\xdf\xa3"},
    {"BMP", "BM????\0\0\0\0"sv},
    {"TIFF", "II*\0"sv},
    {"TIFF", "MM\0*"sv},
    {"Netpbm", "P?\n", "\n255\n"},
    {"Y4M", "YUV4MPEG"},
    {"QOI", "qoif"},
    {"PDF", "%PDF"},
    {"SVG", "<svg"},
    {"XML", "<?xml"},
    {"ZIP", "PK\3\4"},
    {"gzip", "\x1f\x8b\x08\0"sv},
    {"NumPy", "\x93NUMPY"},
    {"data URL", "data:"},
    {"base64-encoded JPEG", "/9j/"},
    {"base64-encoded PNG", "iVBORw0K"},
    {"face embedding", "EMB1"},
    {"face embedding", "EMB2"},
    {"synthetic frame", "SYN1"},
});

}  // namespace

std::optional<std::string_view> find_file_format(std::string_view reference) {
  for (const Signature& signature : kSignatures) {
    const auto is_match = [](char expected, char actual) { return expected == '?' || expected == actual; };
    if (std::ranges::equal(signature.prefix, reference.substr(0, signature.prefix.size()), is_match) &&
        reference.find(signature.marker) != std::string_view::npos) {
      return signature.format_name;
    }
  }
  return std::nullopt;
}

}  // namespace privacy_relay
