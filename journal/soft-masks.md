# Soft covers, hair and shoulders

**Problem.** `creator_only` showed a hairless oval in fog, and `strangers` put a blue slab on every head, also around the creator's face.

**Covers** now show the obscured scene, which has 5 colors along the shorter side. They reveal nothing that `creator_only` does not. The opaque area is unchanged, and the edge fades outward over at most a thirtieth of the picture.
The cells are subdivided along a spline, because linear interpolation drew stars. Masking takes 1.6 ms with `creator_only` and 3.3 ms with `strangers`, where it took 1.1.

## Around a shown person

There is no model of a person's silhouette, and the detector misses many faces that a head half hides, so "nobody else is found" proves little. `placements.py behind` puts a stranger partly behind the creator's head.

| Design | Result |
| --- | --- |
| The face's ellipse alone | 0 of 200 exposed |
| Sharp hair: 14% wider on each side and 32% higher, without the heads of detected strangers | 16 of 200. It looked best. |
| 10% and 18%, which I guessed that a bald head fills | 8 of 200. The test's head is cut out tightly, but a real one can be as narrow. |
| Shoulders from cells of a fifth of the creator's face | No stripe passed, so my measurement saw nothing. An independent test put a nearer, sideways face there: it had 16 cells across, and SFace recognized it. I had assumed that a face in front is about as large as the creator's. |
| **Only the ellipse is sharp. The rim of the head, the neck and the shoulders have at most 6 cells across each.** | 0 of 200 |

So a bound must hold for each area, whatever it contains, as the scene's does. The grids are fixed to the picture and have few sizes, so that a moving creator does not sample a still background at many offsets.

## Measuring exposure

The earlier measurement compared the output's colors with the input's. With covers in the scene's colors that fails: it counted 29 of 720 obscured faces as exposed, where a face had the color of its own blur.
The masks are now applied to stripes. With the old oneDNN runner and with the new one, the photographs of crowds have the same 3 exposed faces of 334, the rolled faces 87 of 389, and the cut ones 5 of 800. JPEG at quality 100 leaves 85 rolled ones.

The manual had 41 of 800 rolled faces, from five photographs and without a codec. The new inputs are LFW's faces after H.264, and are harder: two thirds of those under 48 pixels are missed. That earlier script was not kept, so the two figures cannot be compared.
The shares of visible scenery fell too, mostly because the earlier ones predate the search of rotated copies: the soft edges cost 1 to 3 points.

## The creator's own earlier boxes

A viewer's recording of the corridor showed only a sliver of the face after the first match. The history holds every face of a frame without a match, except the one at the creator's position, and it compared
all earlier frames with the newest position. Someone who walks had left that behind. Each frame is now compared with the next one. The audit log cannot show this, because a gateway applies the history after the relay's record.

## Covers with their own colors

In real footage a cover from the scene's five colors was still a gray slab, and a frame remained around the creator's head. A cover now has its own grid of at most 6 cells across, so a face has about 3 x 4 samples,
fewer than the largest face has in the obscured scene. Covers that touch share the largest cells, so that a small false box cannot sharpen a part of a large face. Around a shown person's head the cells are a sixth of the widest face there.
In 200 faces of LFW that the product had covered, at 70 to 200 pixels, the recognizer found no landmarks even when given the box; uncovered, it found them in all. No model was trained against the covers.
It takes no longer, because the shoulders and the neck are no longer drawn under a visible scene.

## Left to do

- A segmentation model on the gateway would allow sharp hair and shoulders.
- A rotated copy sometimes takes a whole torso for a face, and its cover then hides the creator. Without scores in the plugin interface, such a box cannot be told from a large sideways face.
