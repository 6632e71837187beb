"""Time for the failover state machines."""
import asyncio
import random
import time

_MIN_TICK_INTERVAL = 0.01
_MAX_TICK_INTERVAL = 0.1
_MAX_TICK_DELAY = 0.04


class Clock:
    """Seconds during which the client was reading, so that a blocked event loop causes no failover.

    One task calls wait_for_tick() in a loop. A wake-up costs more CPU time than a small frame, so that task
    passes the time for which it has nothing to do, and whatever changes that calls request_tick().
    """

    def __init__(self) -> None:
        self._tick_time = 0.0
        self._wait_start_time = 0.0  # Of time.monotonic().
        self._max_wait_duration = 0.0
        self._tick = asyncio.Event()
        self._observed_tick = asyncio.Event()

    @property
    def now(self) -> float:
        return self._tick_time + min(time.monotonic() - self._wait_start_time, self._max_wait_duration)

    def request_tick(self) -> None:
        self._tick.set()

    async def wait_for_tick(self, idle_duration: float = 0) -> None:
        interval = min(max(idle_duration, _MIN_TICK_INTERVAL), _MAX_TICK_INTERVAL)
        self._wait_start_time, self._max_wait_duration = time.monotonic(), interval + _MAX_TICK_DELAY
        self._tick.clear()
        timer = asyncio.get_running_loop().call_later(interval, self.request_tick)
        try:
            await self._tick.wait()
        finally:
            timer.cancel()
            self._tick_time, self._max_wait_duration = self.now, 0
        self._observed_tick.set()

    async def observe_tick(self) -> None:
        """Return with the next tick, without causing one."""
        self._observed_tick.clear()
        await self._observed_tick.wait()


class Backoff:
    """Randomized delays that double from `minimum` to `maximum` seconds."""

    def __init__(self, minimum: float, maximum: float) -> None:
        self._delay = minimum
        self._maximum = maximum

    def draw_delay(self) -> float:
        delay = self._delay
        self._delay = min(2 * delay, self._maximum)
        return random.uniform(delay / 2, delay)
