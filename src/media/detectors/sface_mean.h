#pragma once

#include <array>
#include <cstdint>

namespace privacy_relay {

// The mean of SFace's normalized outputs over the 2,869 people of the tuning half of Labeled Faces in the
// Wild, in thousandths. It is what all faces have in common, so strangers are farther apart without it. See
// journal/small-and-dim-faces.md.
inline constexpr std::array<std::int8_t, 128> kSfaceMeanThousandths = {
    -62, -12, 37,  13,  40,  32,  14,  10,  -39, 7,   -18, 32,  -7,  1,   16,  -4, -45, -13, -70,
    9,   0,   14,  16,  -22, -5,  -15, -11, -9,  -3,  -15, 3,   45,  13,  -11, 9,  11,  -28, 34,
    15,  -5,  24,  -18, -19, 6,   21,  -8,  -19, 29,  -11, 8,   -21, 10,  7,   14, -16, -25, 28,
    -18, -9,  1,   -2,  43,  -72, 1,   16,  -13, 4,   -9,  10,  -13, 35,  -15, 5,  -26, 24,  -27,
    -14, 0,   -52, 3,   -22, -4,  -16, 3,   -38, 0,   27,  -17, -8,  -10, 7,   34, 44,  23,  -29,
    -29, -5,  33,  -18, 6,   6,   -21, -23, -45, -2,  -27, -7,  12,  39,  -23, 31, -25, -24, 0,
    49,  25,  -26, -1,  10,  -4,  -13, -35, 44,  -13, 35,  -29, -15, 20};

}  // namespace privacy_relay
