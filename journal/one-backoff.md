# One backoff class

Nine places doubled a delay with their own arithmetic. `foundation/base/backoff.h` now serves the controller links, the client's controller session, relay pool, relay search
and relay selector, both delays of a worker link, and the store's supervisor and eraser.

Every delay and every random draw is the same as before, so seeded simulations repeat their earlier runs. For that reason the jitter is in whole microseconds, and the
controller session keeps its own jitter of 0.5 to 1 times the delay.

The ejection of a relay keeps its own doubling. That delay is not one between attempts: it is read many times, and it also sets the length of the ramp.
