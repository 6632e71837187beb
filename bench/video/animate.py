#!/usr/bin/python3
"""Turns a photograph into a clip for cost.py and capacity.py, where no footage is at hand.

The camera sways and rolls, and has noise, so that the codecs and the recognizer work about as for real video.
"""
import argparse
import subprocess
from pathlib import Path

FILTERS = ("scale=1408:792:out_color_matrix=bt709:out_range=tv,format=yuv420p,rotate=0.05*sin(4*t),"
           "crop=1280:720:64+30*sin(1.3*t):36+8*sin(2.9*t),noise=alls=3:allf=t")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photograph", type=Path, help="With an aspect ratio of 16:9")
    parser.add_argument("clip", type=Path, help="720p at 30 frames/s, with AAC")
    parser.add_argument("--seconds", type=int, default=30)
    arguments = parser.parse_args()
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-y", "-loop", "1", "-framerate", "30",
                    "-i", arguments.photograph, "-f", "lavfi", "-i", "anoisesrc=color=pink:amplitude=0.1",
                    "-t", str(arguments.seconds), "-vf", FILTERS, "-colorspace", "bt709",
                    "-preset", "veryfast", "-bf", "0", "-g", "60", "-b:v", "2500k", "-ac", "2",
                    arguments.clip], check=True)


if __name__ == "__main__":
    main()
