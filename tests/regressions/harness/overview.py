"""The document that the status page and `status` display."""

from .outcome import require_condition


def get_overview(cluster, controller):
    status, body = cluster.request_http(controller, "GET", "/v1/overview", timeout=10)
    require_condition(status == 200, f"/v1/overview returned {status}: {body}")
    return body
