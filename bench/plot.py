#!/usr/bin/env python3
"""Draw time to agree against the size of the difference, from `compare.py`'s rows. Every run is a dot.

    plot.py RUNS.csv > PLOT.svg
"""
import csv
import math
import statistics
import sys
from collections import defaultdict

WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 720, 400, 70, 110, 20, 50
BLOCK_DECADES, SECOND_DECADES = 7, 3
COLOURS = ["#0b6e4f", "#b3541e", "#3b5ba5", "#666666"]


def x(blocks):
    return LEFT + math.log10(max(1, blocks)) / BLOCK_DECADES * (WIDTH - LEFT - RIGHT)


def y(seconds):
    return HEIGHT - BOTTOM - math.log10(max(1, seconds)) / SECOND_DECADES * (HEIGHT - TOP - BOTTOM)


def text(at_x, at_y, words, anchor="middle", colour="#222"):
    print(f'<text x="{at_x:.0f}" y="{at_y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


def line(points, colour, width=1):
    path = " ".join(f"{a:.0f},{b:.0f}" for a, b in points)
    print(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}"/>')


programs = defaultdict(lambda: defaultdict(list))
with open(sys.argv[1]) as file:
    for row in csv.DictReader(file):
        programs[row["program"]][row["case"], row["scale"]].append((int(row["new_blocks"]), float(row["agree_s"])))

print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">')
print(f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>')
for blocks in (10**decade for decade in range(BLOCK_DECADES + 1)):
    line([(x(blocks), TOP), (x(blocks), HEIGHT - BOTTOM)], "#ddd")
    text(x(blocks), HEIGHT - BOTTOM + 18, f"{blocks:,}")
for seconds in (10**decade for decade in range(SECOND_DECADES + 1)):
    line([(LEFT, y(seconds)), (WIDTH - RIGHT, y(seconds))], "#ddd")
    text(LEFT - 8, y(seconds) + 4, f"{seconds:,} s", "end")
text((LEFT + WIDTH - RIGHT) / 2, HEIGHT - 10, "new blocks on each side")
for (name, cases), colour in zip(programs.items(), COLOURS):
    middles = sorted(tuple(map(statistics.median, zip(*runs))) for runs in cases.values())
    line([(x(blocks), y(seconds)) for blocks, seconds in middles], colour, 2)
    for blocks, seconds in (run for runs in cases.values() for run in runs):
        print(f'<circle cx="{x(blocks):.0f}" cy="{y(seconds):.0f}" r="3" fill="{colour}"/>')
    text(x(middles[-1][0]) + 8, y(middles[-1][1]) + 4, name, "start", colour)
print("</svg>")
