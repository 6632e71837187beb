import io
from types import SimpleNamespace

import pytest

from stream_workload import read_result_line


@pytest.mark.parametrize("result", ["publishing stream 7\n", "privacy-relay: UNAVAILABLE: no relay\n", ""])
def test_retry_is_not_the_result_of_a_request(result):
    log = f"cannot reach relay 127.0.0.1:2003: refused; retrying\nretrying after UNAVAILABLE\n{result}"
    assert read_result_line(SimpleNamespace(stderr=io.BytesIO(log.encode()))) == result
