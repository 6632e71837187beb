# Timing workers from a relay that stalls

## Problem

In two benchmark runs with heavy steal time, a slow worker still received frames after 4.6 and 8.2 s.
