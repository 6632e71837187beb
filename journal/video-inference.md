# YuNet and SFace without oneDNN

**Problem.** Workers took 1.15 of a stream's 2.0 cores, and embeddings most of the gateway's 0.34. oneDNN's 1 x 1 convolutions were already at the limit of f32 FMA, and every layer wrote
a tensor of up to 5 MB, which exceeds the L2 cache.

## Options

| Option | Estimate or result | |
| --- | --- | --- |
| Another runtime (OpenVINO, ONNX Runtime) | 0.8 to 1.3 times oneDNN's time, in an earlier comparison | No gain |
| Rows fused in f32 | At best 12.7 million cycles for 640 x 480 | Only the memory traffic gains |
| int8 | 7.4 million cycles | It needs calibration, and changes which faint faces are found. AVX2's 8-bit multiplication saturates. |
| **Rows fused, with 16-bit multiplications** | 9.3 million cycles | The same boxes, without calibration |

`StreamedNetwork` pulls each output row from the layers before it, so a tensor with one reader keeps only the rows of that reader's window. The first layer, the 1 x 1 ones and
SFace's last one are the same kernel: pairs of int16 values with `vpdpwssd` or `vpmaddwd`. Depthwise layers have no pairs, and stay in f32. One source with GCC's vector types is compiled for
AVX-512 with VNNI, for AVX2, and for any CPU. Highway 1.0.3, which Debian has, cannot emit `vpdpwssd`. dlib's ResNet stays on oneDNN.

**One scale for all tensors.** On three photographs and on black and white noise, YuNet's activations reached 11.7 and SFace's 53, so they saturate at 32 and 64. Each channel's weights are scaled
to a Euclidean norm of 8,160, with which no sum of YuNet can overflow. On a crowd both runners found the same 34 faces, and the two embeddings of one face had a cosine of 0.9999.

## Results

One core of a busy Xeon (Emerald Rapids, without AMX). The minimum of 40 or 200 calls, alternating. A detection includes the color conversion and three reduced copies, and an embedding six passes of YuNet for the landmarks.

| ms | Detection of 640 x 480 | Embedding | With AVX2: detection | Embedding |
| --- | --- | --- | --- | --- |
| oneDNN, f32 | 11.6 | 14.5 | 20.3 | 21.5 |
| Streamed, with the four heads of each stride merged into one of 16 channels | 5.6 | 7.1 | 10.4 | 13.8 |
| Then, in a later run: each depthwise input loaded once, sums in 16-bit lanes, and integer resampling | 6.1 to 5.7 | 8.4 to 8.1 | 10.8 to 10.4 | 14.4 to 14.1 |

The 64-channel layers take about 5.4 million cycles against a floor of 4.7 million. The depthwise ones take about 9 cycles for each vector against 6.5, because three rows of 160 x 64 floats exceed the L1 cache.
GCC 12 needed two hints: it reloaded each depthwise input for all three of its products, and the sums are kept in registers with empty `asm` statements.

For `strangers`, a worker's whole attempt went from 34 to 14 ms. The four rotated copies were drawn pixel by pixel with doubles, and now use libyuv.

The weights are shared by all detectors of a process, so sixteen streams read one copy of SFace's 19 MB.

## Depthwise layers in int16

YuNet's depthwise layers took a third of its time, in f32. They now multiply int16 by fractions with `vpmulhrsw`, and the layer before each scales its channels so that no weight exceeds 1. A detection of 640 x 416 fell from 4.6 to 4.05 ms, and with AVX2
from 8.7 to 8.05 (minima of 150, alternating). I had expected twice that gain: the dense layers now round their outputs, and the rows still exceed the L1 cache. The rounding noise of a layer is three times as large.
In 99 photographs of crowds, 1,546 of 1,565 boxes stayed within a pixel. One of 6,000 canaries of the conformance test for recognition fails since then, with `sface --seed 80`; its cause is not traced.

## Left to do

- SFace in int8 with a scale for each pixel would save about 2.7 ms of an embedding, or 0.04 cores of a stream.
- Strips of 32 columns would keep the depthwise rows in L1: at most a tenth of a detection.
- The portable kernels use no NEON multiplication of pairs, and have not been timed on Arm. Nor has anything been timed on AMD or with AMX, where oneDNN used bf16.
