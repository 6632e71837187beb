// It must use no inline function with external linkage, because the linker could keep a copy that was
// compiled for an instruction set which the CPU lacks.
#include "media/inference/row_kernels.h"

#include <cstddef>

#if defined(__AVX2__)
#include <immintrin.h>
#endif

// NOLINTBEGIN(modernize-avoid-c-arrays,portability-simd-intrinsics)
namespace privacy_relay {
namespace {

// A tile is the pixels and the vectors of channels whose sums stay in registers.
#if defined(__AVX512VNNI__)
#define PRIVACY_RELAY_KERNELS kAvx512Kernels
constexpr std::ptrdiff_t kLaneCount = 16;
constexpr int kMaxTileVectorCount = 4;
constexpr int kMaxTileSize = 24;
#elif defined(__AVX2__)
#define PRIVACY_RELAY_KERNELS kAvx2Kernels
constexpr std::ptrdiff_t kLaneCount = 8;
constexpr int kMaxTileVectorCount = 2;
constexpr int kMaxTileSize = 10;
#else
#define PRIVACY_RELAY_KERNELS kPortableKernels
constexpr std::ptrdiff_t kLaneCount = 4;
constexpr int kMaxTileVectorCount = 2;
constexpr int kMaxTileSize = 8;
#endif
// Each pixel of a tile needs an address register.
constexpr int kMaxTileWidth = 8;

using Floats = float __attribute__((vector_size(4 * kLaneCount)));
using Integers = std::int32_t __attribute__((vector_size(4 * kLaneCount)));
using Shorts = std::int16_t __attribute__((vector_size(2 * kLaneCount)));
using WideShorts = std::int16_t __attribute__((vector_size(4 * kLaneCount)));

template <typename Value>
Value load_value(const void* address) {
  Value value;
  __builtin_memcpy(&value, address, sizeof(value));
  return value;
}

template <typename Value>
void store_value(void* address, Value value) {
  __builtin_memcpy(address, &value, sizeof(value));
}

// Each lane of `pairs` and `weights` has two int16 values. Adds both products to that lane of `sums`.
Integers add_pair_products(Integers sums, Integers pairs, Integers weights) {
#if defined(__AVX512VNNI__)
  // With the intrinsic, GCC 12 copies the sum to another register and back.
  asm("vpdpwssd %2, %1, %0" : "+v"(sums) : "v"(pairs), "v"(weights));
  return sums;
#elif defined(__AVX2__)
  sums += Integers(_mm256_madd_epi16(__m256i(pairs), __m256i(weights)));
  asm("" : "+x"(sums));  // Otherwise GCC 12 computes all products first, and spills them.
  return sums;
#else
  return sums + (pairs >> 16) * (weights >> 16) + (pairs << 16 >> 16) * (weights << 16 >> 16);
#endif
}

Shorts round_to_shorts(Floats values) {
#if defined(__AVX512VNNI__)
  return Shorts(_mm512_maskz_cvtsepi32_epi16(0xFFFF, _mm512_maskz_cvtps_epi32(0xFFFF, values)));
#elif defined(__AVX2__)
  const __m256i integers = _mm256_cvtps_epi32(values);
  return Shorts(_mm_packs_epi32(_mm256_castsi256_si128(integers), _mm256_extracti128_si256(integers, 1)));
#else
  values = values > INT16_MAX ? INT16_MAX : values < INT16_MIN ? INT16_MIN : values;
  return __builtin_convertvector(__builtin_convertvector(values + (values < 0 ? -0.5F : 0.5F), Integers),
                                 Shorts);
#endif
}

// Returns sums + values * fractions / 2^15, rounded and with saturation.
WideShorts add_fractions(WideShorts sums, WideShorts values, WideShorts fractions) {
#if defined(__AVX512VNNI__)
  return WideShorts(
      _mm512_adds_epi16(__m512i(sums), _mm512_mulhrs_epi16(__m512i(values), __m512i(fractions))));
#elif defined(__AVX2__)
  return WideShorts(
      _mm256_adds_epi16(__m256i(sums), _mm256_mulhrs_epi16(__m256i(values), __m256i(fractions))));
#else
  for (int lane = 0; lane < 2 * kLaneCount; ++lane) {
    const int sum = sums[lane] + ((values[lane] * fractions[lane] + 0x4000) >> 15);
    sums[lane] = static_cast<std::int16_t>(sum > INT16_MAX ? INT16_MAX : sum < INT16_MIN ? INT16_MIN : sum);
  }
  return sums;
#endif
}

// Applies the activation of one vector of channels, and stores it.
template <bool IsInteger, bool HasSlopes, bool HasRelu = false>
class OutputWriter {
 public:
  OutputWriter(const RowJob& job, std::ptrdiff_t channel)
      : output_(static_cast<char*>(job.output) + channel * kValueBytes),
        pixel_bytes_(job.channel_count * kValueBytes),
        slopes_(HasSlopes ? load_value<Floats>(job.negative_slopes + channel) : Floats{}) {}

  void write_pixel(int x, Floats values) const {
    if constexpr (HasSlopes) {
      values = values < 0 ? values * slopes_ : values;
    }
    if constexpr (IsInteger) {
      const Shorts shorts = round_to_shorts(values);
      store_value(output_ + x * pixel_bytes_, !HasRelu ? shorts : shorts > 0 ? shorts : 0);
    } else {
      store_value(output_ + x * pixel_bytes_, values);
    }
  }

 private:
  static constexpr std::ptrdiff_t kValueBytes = IsInteger ? 2 : 4;

  char* output_;
  std::ptrdiff_t pixel_bytes_;
  Floats slopes_;
};

// Computes VectorCount vectors of channels for the pixels from `x`, in tiles of at most TileWidth pixels.
template <typename Writer, int VectorCount, int TileWidth>
void convolve_tiles(const RowJob job, std::ptrdiff_t channel, int x) {
  const std::ptrdiff_t group_size = std::ptrdiff_t{job.window} * job.pair_count * kLaneCount;
  const std::ptrdiff_t step = job.input_step;
  for (; x + TileWidth <= job.width; x += TileWidth) {
    Integers sums[VectorCount][TileWidth] = {};
    const auto* weights = static_cast<const std::int32_t*>(job.weights) + channel / kLaneCount * group_size;
    for (int row = 0; row < job.window; ++row) {
      const auto* input = static_cast<const std::int16_t*>(job.input_rows[row]) + x * step;
      for (int index = 0; index < job.pair_count; ++index, input += 2, weights += kLaneCount) {
#pragma GCC unroll 8
        for (int pixel = 0; pixel < TileWidth; ++pixel) {
          const Integers pairs = Integers{} + load_value<std::int32_t>(input + pixel * step);
#pragma GCC unroll 4
          for (int vector = 0; vector < VectorCount; ++vector) {
            sums[vector][pixel] = add_pair_products(sums[vector][pixel], pairs,
                                                    load_value<Integers>(weights + vector * group_size));
          }
        }
      }
    }
#pragma GCC unroll 4
    for (int vector = 0; vector < VectorCount; ++vector) {
      const std::ptrdiff_t first = channel + vector * kLaneCount;
      const Writer writer(job, first);
      const auto factors = load_value<Floats>(job.factors + first);
      const auto biases = load_value<Floats>(job.biases + first);
#pragma GCC unroll 8
      for (int pixel = 0; pixel < TileWidth; ++pixel) {
        writer.write_pixel(x + pixel,
                           __builtin_convertvector(sums[vector][pixel], Floats) * factors + biases);
      }
    }
  }
  if constexpr (TileWidth > 1) {
    if (x < job.width) {
      convolve_tiles<Writer, VectorCount, TileWidth - 1>(job, channel, x);
    }
  }
}

template <typename Writer, int VectorCount = kMaxTileVectorCount>
void convolve_channels(const RowJob& job, std::ptrdiff_t channel = 0) {
  constexpr int kWidth = kMaxTileSize / VectorCount;
  for (; channel + VectorCount * kLaneCount <= job.channel_count; channel += VectorCount * kLaneCount) {
    convolve_tiles<Writer, VectorCount, (kWidth < kMaxTileWidth ? kWidth : kMaxTileWidth)>(job, channel, 0);
  }
  if constexpr (VectorCount * kLaneCount > 16) {
    convolve_channels<Writer, VectorCount / 2>(job, channel);
  }
}

struct Column {
  Floats values[3];
};

Floats load_once(const float* address) {
  auto values = load_value<Floats>(address);
#if defined(__AVX512VNNI__)
  asm("" : "+v"(values));  // Otherwise GCC 12 loads them again for each product. AVX2 lacks the registers.
#endif
  return values;
}

// Each input column is loaded once, and adds to the sums of the up to three outputs that it is under.
template <typename Writer>
void filter_channels(const RowJob job) {
  const std::ptrdiff_t channel_count = job.channel_count;
  for (std::ptrdiff_t channel = 0; channel < channel_count; channel += kLaneCount) {
    Floats weights[3][3];
    const float* rows[3];
    for (int row = 0; row < 3; ++row) {
      rows[row] = static_cast<const float*>(job.input_rows[row]) + channel;
      for (int column = 0; column < 3; ++column) {
        weights[row][column] = load_value<Floats>(static_cast<const float*>(job.weights) +
                                                  (3 * row + column) * channel_count + channel);
      }
    }
    const auto load_column = [&](std::ptrdiff_t x) {
      return Column{{load_once(rows[0] + x * channel_count), load_once(rows[1] + x * channel_count),
                     load_once(rows[2] + x * channel_count)}};
    };
    const auto add_column = [&](Floats sums, int index, const Column& column) {
      for (int row = 0; row < 3; ++row) {
        sums += weights[row][index] * column.values[row];
      }
      return sums;
    };
    const Writer writer(job, channel);
    const auto biases = load_value<Floats>(job.biases + channel);
    Floats current = add_column(biases, 0, load_column(0));
    if (job.input_step != channel_count) {
      for (int x = 0; x < job.width; ++x) {
        const Column column = load_column(2 * x + 2);
        writer.write_pixel(x, add_column(add_column(current, 1, load_column(2 * x + 1)), 2, column));
        current = add_column(biases, 0, column);
      }
      continue;
    }
    current = add_column(current, 1, load_column(1));
    Floats next = add_column(biases, 0, load_column(1));
#pragma GCC unroll 2
    for (int x = 0; x < job.width; ++x) {
      const Column column = load_column(x + 2);
      writer.write_pixel(x, add_column(current, 2, column));
      current = add_column(next, 1, column);
      next = add_column(biases, 0, column);
    }
  }
}

void filter_integer_row(const RowJob& job) {
  const std::ptrdiff_t channel_count = job.channel_count;
  const std::ptrdiff_t period = channel_count < kMaxShortLaneCount ? kMaxShortLaneCount : channel_count;
  const std::ptrdiff_t value_count = job.width * channel_count;
  auto* const output = static_cast<std::int16_t*>(job.output);
  const std::int16_t* rows[3];
  for (int row = 0; row < 3; ++row) {
    rows[row] = static_cast<const std::int16_t*>(job.input_rows[row]);
  }
  for (std::ptrdiff_t phase = 0; phase < period; phase += 2 * kLaneCount) {
    WideShorts weights[10];
    for (int tap = 0; tap < 10; ++tap) {
      weights[tap] =
          load_value<WideShorts>(static_cast<const std::int16_t*>(job.weights) + tap * period + phase);
    }
    for (std::ptrdiff_t index = phase; index < value_count; index += period) {
      WideShorts sums = weights[9];
#pragma GCC unroll 9
      for (int tap = 0; tap < 9; ++tap) {
        sums = add_fractions(sums, load_value<WideShorts>(rows[tap / 3] + index + tap % 3 * channel_count),
                             weights[tap]);
      }
      store_value(output + index, sums > 0 ? sums : 0);
    }
  }
}

template <bool IsDense>
void convolve_row(const RowJob& job) {
  const auto convolve = [&]<typename Writer>(const Writer* /*type*/) {
    if constexpr (IsDense) {
      convolve_channels<Writer>(job);
    } else {
      filter_channels<Writer>(job);
    }
  };
  if (job.is_output_integer && job.negative_slopes != nullptr) {
    convolve(static_cast<OutputWriter<true, true>*>(nullptr));
  } else if (job.has_relu) {
    convolve(static_cast<OutputWriter<true, false, true>*>(nullptr));
  } else if (job.is_output_integer) {
    convolve(static_cast<OutputWriter<true, false>*>(nullptr));
  } else if (job.negative_slopes != nullptr) {
    convolve(static_cast<OutputWriter<false, true>*>(nullptr));
  } else {
    convolve(static_cast<OutputWriter<false, false>*>(nullptr));
  }
}

void pool_rows(const std::int16_t* upper, const std::int16_t* lower, std::int16_t* output, int width,
               int channel_count) {
  const auto select_maximum = [](Shorts first, Shorts second) { return first > second ? first : second; };
  for (std::ptrdiff_t x = 0; x < width; ++x) {
    for (std::ptrdiff_t channel = 0; channel < channel_count; channel += kLaneCount) {
      const auto pool_column = [&](std::ptrdiff_t column) {
        const std::ptrdiff_t offset = column * channel_count + channel;
        return select_maximum(load_value<Shorts>(upper + offset), load_value<Shorts>(lower + offset));
      };
      store_value(output + x * channel_count + channel,
                  select_maximum(pool_column(2 * x), pool_column(2 * x + 1)));
    }
  }
}

}  // namespace

const RowKernels PRIVACY_RELAY_KERNELS = {kLaneCount, convolve_row<true>, convolve_row<false>,
                                          filter_integer_row, pool_rows};

}  // namespace privacy_relay
// NOLINTEND(modernize-avoid-c-arrays,portability-simd-intrinsics)
